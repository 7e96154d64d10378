//! `pinrank token`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Subcommand;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use pinrank_core::TokenId;
use pinrank_core::api::{CreateToken, CreatedToken, ListTokens, RevokeToken, Role};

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
        /// Sign the token with the nodes' secret, without contacting the cluster
        #[arg(long, value_name = "FILE")]
        secret_file: Option<PathBuf>,
    },
    /// List the tokens that the cluster created.
    List,
    /// Revoke a token, which has the form pinrank_ROLE_ID_SIGNATURE, by its ID.
    Revoke { token_id: TokenId },
}

impl TokenCommand {
    pub async fn run(self, options: &CommonOptions) -> Result<()> {
        let created = match self {
            Self::Create { role, secret_file: Some(path), .. } => {
                let token_id = TokenId::generate();
                CreatedToken { token_id, token: read_secret(&path)?.create_token(role, token_id) }
            }
            Self::Create { role, name, secret_file: None } => {
                let action = CreateToken { role, name: name.unwrap_or_default() };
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
