//! The pinrank-bench executable.

use std::process::ExitCode;

use clap::Parser;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use pinrank_bench::CommandLine;
use tracing_subscriber::EnvFilter;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[tokio::main]
async fn main() -> ExitCode {
    tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::from_default_env())
        .with_writer(std::io::stderr)
        .init();
    // A client keeps connections to every worker. If the system refuses, the soft limit stays.
    let _ = getrlimit(Resource::RLIMIT_NOFILE)
        .and_then(|(_, limit)| setrlimit(Resource::RLIMIT_NOFILE, limit, limit));
    let outcome =
        CommandLine::parse().run().await.inspect_err(|error| eprintln!("error: {error:#}"));
    if outcome.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
