//! The pinrank command line.

mod cluster;
mod commands;
mod demo;
mod node;
mod process;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Exact, ranked vector search over versioned tables.
#[derive(Parser)]
#[command(name = "pinrank", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Stream a verified batch from a temporary cluster, under writes and a paused worker.
    Demo(demo::DemoCommand),
    /// Run a cluster on this machine.
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Run one node of a cluster.
    Node(Box<node::NodeCommand>),
    #[command(flatten)]
    Client(Box<commands::ClientCommand>),
}

#[tokio::main]
async fn main() -> ExitCode {
    process::raise_file_limit();
    let outcome = match Arguments::parse().command {
        Command::Demo(command) => command.run().await,
        Command::Cluster(command) => command.run().await,
        Command::Node(command) => command.run().await,
        Command::Client(command) => command.run().await,
    };
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if error.is::<commands::OutputClosed>() => ExitCode::SUCCESS,
        Err(error) => {
            commands::print_message(format_args!("error: {error:#}"));
            ExitCode::FAILURE
        }
    }
}
