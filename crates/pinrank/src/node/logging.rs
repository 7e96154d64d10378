//! Writes a process's log to standard error.
//!
//! A busy node logs slow requests all the time, and one blocked write would stop each runtime thread
//! at its next line. So those lines go through a queue. Warnings and errors are written at once,
//! because they must survive a crash that follows them.

use std::io::{IsTerminal, stderr};

use tracing::Level;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::writer::MakeWriterExt;

use super::LogFormat;

/// Further lines are dropped.
const MAX_QUEUED_LINE_COUNT: usize = 16_384;

/// Dropping the result writes the queued lines.
pub fn initialize_logging(format: LogFormat) -> WorkerGuard {
    let filter = EnvFilter::builder().with_default_directive(Level::INFO.into()).from_env_lossy();
    let (queue, guard) =
        NonBlockingBuilder::default().buffered_lines_limit(MAX_QUEUED_LINE_COUNT).finish(stderr());
    // Reporting a failed log write would panic when the log's disk is full.
    let logger = tracing_subscriber::fmt()
        .log_internal_errors(false)
        .with_env_filter(filter)
        .with_writer(stderr.with_max_level(Level::WARN).or_else(queue));
    match format {
        LogFormat::Text => logger.with_ansi(stderr().is_terminal()).init(),
        LogFormat::Json => logger.json().init(),
    }
    guard
}
