//! `pinrank token`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Subcommand;
use pinrank_core::TokenId;
use pinrank_core::api::Role;

use crate::node::read_secret;

#[derive(Subcommand)]
pub enum TokenCommand {
    /// Create a token and print it.
    Create {
        /// What the token may do: read, write or admin
        #[arg(long)]
        role: Role,
        /// Sign the token with the nodes' secret, without contacting the cluster
        #[arg(long, value_name = "FILE")]
        secret_file: PathBuf,
    },
}

impl TokenCommand {
    pub fn run(self) -> Result<()> {
        let Self::Create { role, secret_file } = self;
        println!("{}", read_secret(&secret_file)?.create_token(role, TokenId::generate()));
        Ok(())
    }
}
