//! The client commands: thin layers over `pinrank-client`.

mod backup;
mod columns;
mod connection;
mod display;
mod erase;
mod export;
mod history;
mod ids;
mod import;
mod input;
mod lost_rows;
mod output;
mod read;
mod snapshot;
mod status;
mod table;
mod takedown;
mod takedown_choices;
mod token;
mod upgrade;
mod write;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};

use self::connection::CommonOptions;
pub use self::output::{OutputClosed, print_message, print_result};

#[derive(Subcommand)]
pub enum ClientCommand {
    /// Load Parquet, Arrow IPC, CSV, JSON or .npy files into a table, creating it if needed.
    Import(Invocation<import::ImportCommand>),
    /// Write one snapshot of a table to Parquet files that `import` reads.
    Export(Invocation<export::ExportCommand>),
    /// Create, list, restore and prune incremental backups.
    Backup(Invocation<Group<backup::BackupCommand>>),
    /// Find the rows that best match query vectors.
    Search(Invocation<read::SearchCommand>),
    /// Print rows by ID.
    Get(Invocation<read::GetCommand>),
    /// Print all rows, or those that match a predicate.
    Scan(Invocation<read::ScanCommand>),
    /// Delete rows.
    Delete(Invocation<write::DeleteCommand>),
    /// Set columns of rows to constant values.
    Update(Invocation<write::UpdateCommand>),
    /// Set columns to different values for each ID, from files as `import` reads them, in one commit.
    Merge(Invocation<import::MergeCommand>),
    /// Delete rows, and bar their IDs until an admin lifts the takedown.
    TakeDown(Invocation<takedown::TakeDownCommand>),
    /// Let barred IDs have rows again.
    LiftTakedown(Invocation<takedown::LiftTakedownCommand>),
    /// List barred IDs with their reasons.
    ListTakedowns(Invocation<takedown::ListTakedownsCommand>),
    /// List the writes of a table or of some IDs, with their times, tokens and reasons.
    History(Invocation<history::HistoryCommand>),
    /// Print the rows that have changed after a version, in commit order.
    Changes(Invocation<history::ChangesCommand>),
    /// Take rows down and remove their bytes from every disk and cache.
    Erase(Invocation<erase::EraseCommand>),
    /// List erasures and wait for them.
    Erasure(Invocation<Group<erase::ErasureCommand>>),
    /// Create, inspect, change and drop tables.
    Table(Invocation<Group<table::TableCommand>>),
    /// Retain a version for a limited time.
    Lease(Invocation<Group<snapshot::LeaseCommand>>),
    /// Name a version and retain it indefinitely.
    Tag(Invocation<Group<snapshot::TagCommand>>),
    /// Create, list and revoke access tokens.
    Token(Invocation<Group<token::TokenCommand>>),
    /// Follow and finalize an upgrade to this release.
    Upgrade(Invocation<Group<upgrade::UpgradeCommand>>),
    /// Merge small segments and drop deleted rows.
    Compact(Invocation<table::CompactCommand>),
    /// Delete the files that no retained version needs.
    Gc(Invocation<table::GcCommand>),
    /// Print the cluster's state, problems and nodes. Exits with 3 if degraded, and 4 if failing.
    Status(Invocation<status::StatusCommand>),
    /// Move a node's files and shards to the other nodes. Erasures still wait for its disk.
    Drain(Invocation<status::DrainCommand>),
    /// Declare that a stopped node's disk is destroyed, so that erasures finish without it.
    ///
    /// pinrank cannot verify this. If the disk still exists, it keeps the rows of erasures that are
    /// reported as finished, until its node is started again.
    DeclareDestroyed(Invocation<status::DeclareDestroyedCommand>),
    /// Stop listing a node that is down and will not return.
    RemoveNode(Invocation<status::RemoveNodeCommand>),
}

// A command with the common options. A doc comment here would replace the command's help text.
#[derive(Args)]
pub struct Invocation<T: Args> {
    #[command(flatten)]
    command: T,
    #[command(flatten)]
    options: CommonOptions,
}

#[derive(Args)]
pub struct Group<T: Subcommand> {
    #[command(subcommand)]
    subcommand: T,
}

impl ClientCommand {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Import(call) => call.command.run(&call.options).await,
            Self::Export(call) => call.command.run(&call.options).await,
            Self::Backup(call) => call.command.subcommand.run(&call.options).await,
            Self::Search(call) => call.command.run(&call.options).await,
            Self::Get(call) => call.command.run(&call.options).await,
            Self::Scan(call) => call.command.run(&call.options).await,
            Self::Delete(call) => call.command.run(&call.options).await,
            Self::Update(call) => call.command.run(&call.options).await,
            Self::Merge(call) => call.command.run(&call.options).await,
            Self::TakeDown(call) => call.command.run(&call.options).await,
            Self::LiftTakedown(call) => call.command.run(&call.options).await,
            Self::ListTakedowns(call) => call.command.run(&call.options).await,
            Self::History(call) => call.command.run(&call.options).await,
            Self::Changes(call) => call.command.run(&call.options).await,
            Self::Erase(call) => call.command.run(&call.options).await,
            Self::Erasure(call) => call.command.subcommand.run(&call.options).await,
            Self::Table(call) => call.command.subcommand.run(&call.options).await,
            Self::Lease(call) => call.command.subcommand.run(&call.options).await,
            Self::Tag(call) => call.command.subcommand.run(&call.options).await,
            Self::Token(call) => call.command.subcommand.run(&call.options).await,
            Self::Upgrade(call) => call.command.subcommand.run(&call.options).await,
            Self::Compact(call) => call.command.run(&call.options).await,
            Self::Gc(call) => call.command.run(&call.options).await,
            Self::Status(call) => call.command.run(&call.options).await,
            Self::RemoveNode(call) => call.command.run(&call.options).await,
            Self::DeclareDestroyed(call) => call.command.run(&call.options).await,
            Self::Drain(call) => call.command.run(&call.options).await,
        }
    }
}

/// Parses an argument of the form `NAME=VALUE`.
fn parse_pair(text: &str) -> Result<(String, String)> {
    let (name, value) = text.split_once('=').context("expected NAME=VALUE")?;
    Ok((name.to_owned(), value.to_owned()))
}
