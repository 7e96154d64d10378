//! `pinrank token`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Subcommand;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use pinrank_core::TokenId;
use pinrank_core::api::{CreateToken, CreatedToken, ListTokens, RevokeToken, Role};
use pinrank_rpc::TokenLimits;

use super::connection::CommonOptions;
use super::output::{print_result, write_output};
use crate::node::read_secret;

#[derive(Subcommand)]
pub enum TokenCommand {
    /// Create a token and print it. The cluster does not store it.
    Create {
        /// What the token may do
        #[arg(long, value_parser = create_role_parser())]
        role: Role,
        /// A description for `token list`
        #[arg(long, conflicts_with = "secret_file")]
        name: Option<String>,
        /// The only tables that the token may use [default: all]
        #[arg(long, value_name = "NAMES", value_delimiter = ',')]
        tables: Option<Vec<String>>,
        /// Let a token with --tables reference the objects under this directory or
        /// s3://BUCKET/PREFIX. Repeat it for several [default: none]
        #[arg(long = "reference-prefix", value_name = "PREFIX", requires = "tables")]
        reference_prefixes: Vec<String>,
        /// How long the token is valid [default: until it is revoked]
        #[arg(long, value_name = "N")]
        ttl_seconds: Option<u64>,
        /// Sign the token with the nodes' secret, without contacting the cluster
        #[arg(long, value_name = "FILE")]
        secret_file: Option<PathBuf>,
    },
    /// List the tokens that the cluster created.
    List,
    /// Revoke a token and end its leases. A token starts with pinrank_ROLE_ID.
    Revoke { token_id: TokenId },
}

impl TokenCommand {
    pub async fn run(self, options: &CommonOptions) -> Result<()> {
        let created = match self {
            Self::Create {
                role,
                tables,
                reference_prefixes,
                ttl_seconds,
                secret_file: Some(path),
                ..
            } => {
                options.refuse_connection_options("--secret-file")?;
                let token_id = TokenId::generate();
                let limits = TokenLimits::new(tables, ttl_seconds)?
                    .with_reference_prefixes(&reference_prefixes)?;
                let token = read_secret(&path)?.create_limited_token(role, token_id, &limits);
                CreatedToken { token_id, token }
            }
            Self::Create {
                role,
                name,
                tables,
                reference_prefixes,
                ttl_seconds,
                secret_file: None,
            } => {
                let name = name.unwrap_or_default();
                let action = CreateToken { role, name, tables, reference_prefixes, ttl_seconds };
                options.connect().await?.call_action(&action).await?
            }
            Self::List => return options.run_action(ListTokens {}).await,
            Self::Revoke { token_id } => return options.run_action(RevokeToken { token_id }).await,
        };
        if options.is_json {
            print_result(&created, true)
        } else {
            write_output(&(created.token + "\n"))
        }
    }
}

fn create_role_parser() -> impl TypedValueParser<Value = Role> {
    PossibleValuesParser::new(["read", "write", "admin"]).try_map(|name| name.parse::<Role>())
}
