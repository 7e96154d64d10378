//! The client commands.

mod token;

use anyhow::Result;
use clap::Subcommand;

#[derive(Subcommand)]
pub enum ClientCommand {
    /// Create access tokens.
    #[command(subcommand)]
    Token(token::TokenCommand),
}

impl ClientCommand {
    pub async fn run(self) -> Result<()> {
        let Self::Token(command) = self;
        command.run()
    }
}
