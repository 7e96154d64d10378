//! The pinrank command line.

mod allocator;
mod cluster;
mod commands;
mod demo;
mod host;
mod node;
mod process;
mod recover;

use std::process::ExitCode;
use std::time::Duration;

use clap::{Parser, Subcommand};

/// Each thread holds allocator pages. Blocking threads take tasks in turn, so with tokio's default
/// of 10 s a light load keeps all threads of the largest burst. See journal/scaling-faults.md.
const BLOCKING_THREAD_IDLE_TIMEOUT: Duration = Duration::from_millis(200);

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
    /// Run one machine of a cluster that spans several.
    #[command(subcommand)]
    Host(host::HostCommand),
    /// Run one node of a cluster.
    Node(Box<node::NodeCommand>),
    /// Report what a store can recover of its lost catalog, and the ID with which nodes then do so.
    Recover(recover::RecoverCommand),
    #[command(flatten)]
    Client(Box<commands::ClientCommand>),
}

fn main() -> ExitCode {
    allocator::configure_allocator();
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .enable_all()
        .thread_keep_alive(BLOCKING_THREAD_IDLE_TIMEOUT)
        .build();
    runtime.expect("the runtime must start").block_on(run_command())
}

/// Checks the arguments with which `command` would run this program, and a node's settings.
fn check_arguments(command: &std::process::Command) -> anyhow::Result<()> {
    let arguments = std::iter::once(command.get_program()).chain(command.get_args());
    match Arguments::try_parse_from(arguments)?.command {
        Command::Node(command) => command.validate(),
        _ => Ok(()),
    }
}

async fn run_command() -> ExitCode {
    process::raise_file_limit();
    let outcome = match Arguments::parse().command {
        Command::Demo(command) => command.run().await,
        Command::Cluster(command) => command.run().await,
        Command::Host(command) => command.run().await,
        Command::Node(command) => command.run().await,
        Command::Recover(command) => command.run().await,
        Command::Client(command) => command.run().await,
    };
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if error.is::<commands::OutputClosed>() => ExitCode::SUCCESS,
        Err(error) => {
            if let Some(process::ExitStatus(code)) = error.downcast_ref() {
                return ExitCode::from(*code);
            }
            commands::print_message(format_args!("error: {error:#}"));
            ExitCode::FAILURE
        }
    }
}
