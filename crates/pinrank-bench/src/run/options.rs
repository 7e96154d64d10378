//! The options of `run`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Parser, value_parser};

use crate::barrier::Barrier;
use crate::clock::parse_seconds;
use crate::options::parse_fraction;
use crate::timeline::Event;
use crate::workload::{Columns, FilterChoice};

/// The parts of the mixed load that one process runs. Each part is off by default.
#[derive(Clone, Debug, Parser)]
pub struct RunOptions {
    /// When to start, in seconds since the Unix epoch [default: now]
    #[arg(long, value_name = "TIME", value_parser = parse_seconds)]
    pub(crate) start_at: Option<Duration>,
    /// How long to run [default: until --batch-count is reached, or SIGINT or SIGTERM]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    pub(crate) duration: Option<Duration>,
    /// The file for `verify` and `report`, named *.bench [default: verify and report at the end,
    /// which requires that no other process writes to the table]
    #[arg(long, value_name = "FILE")]
    pub(crate) output: Option<PathBuf>,
    /// The seconds between progress lines; 0 prints none
    #[arg(long, value_name = "SECONDS", default_value_t = 5)]
    pub(crate) progress_interval: u16,
    /// Record the nodes' CPU time and memory; one process of a measurement does this
    #[arg(long)]
    pub(crate) monitor: bool,
    /// The seed of the queries, which should differ between processes [default: random]
    #[arg(long, value_name = "N")]
    pub(crate) query_seed: Option<u64>,
    /// A float32 .npy file from which queries are drawn uniformly [default: perturbed rows]
    #[arg(long, value_name = "FILE")]
    pub(crate) query_file: Option<PathBuf>,
    /// The number of batch queries, and of editors' queries, to keep for the oracle
    #[arg(long, value_name = "N", default_value_t = 8)]
    pub(crate) oracle_samples: usize,
    /// The fraction of blobs of which every byte is compared
    #[arg(long, value_name = "FRACTION", default_value_t = 1.0, value_parser = parse_fraction)]
    pub(crate) blob_sample: f64,

    /// The number of closed-loop batch jobs
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub(crate) batch_jobs: u16,
    /// End the run when each job has sent this many batches
    #[arg(long, value_name = "N", requires = "batch_jobs")]
    pub(crate) batch_count: Option<u64>,
    /// The query vectors in a batch
    #[arg(long, value_name = "N", default_value_t = 500, value_parser = value_parser!(u16).range(1..))]
    pub(crate) batch_queries: u16,
    /// The rows for each query of a batch
    #[arg(long, value_name = "K", default_value_t = 1000)]
    pub(crate) batch_k: usize,
    /// The columns of a batch
    #[arg(long, value_name = "COLUMNS", default_value = "all")]
    pub(crate) batch_columns: Columns,
    /// recurring; new, or only its dates or lists; realistic, which is 60% new and 40% recurring;
    /// mixed; none; cleared; or the percentage of rows that match
    #[arg(long, value_name = "FILTER", default_value = "none")]
    pub(crate) batch_filter: FilterChoice,
    /// The rows per second that each batch job consumes [default: unlimited]
    #[arg(long = "batch-row-rate", value_name = "RATE", value_parser = parse_rate)]
    pub(crate) batch_row_interval: Option<Duration>,

    /// The editors' searches per second, as Poisson arrivals in an open loop; 0 sends none
    #[arg(long, value_name = "RATE", default_value = "0", value_parser = parse_rate_or_zero)]
    pub(crate) editor_rate: f64,
    /// The rows for each search of an editor, or `mixed` for 10 to 500 [default: mixed; 50 with
    /// --profile baseline]
    #[arg(long, value_name = "K", value_parser = parse_k_choice)]
    pub(crate) editor_k: Option<KChoice>,
    /// The columns of an editor's search
    #[arg(long, value_name = "COLUMNS", default_value = "narrow")]
    pub(crate) editor_columns: Columns,
    /// As --batch-filter [default: realistic; mixed with --profile baseline]
    #[arg(long, value_name = "FILTER")]
    pub(crate) editor_filter: Option<FilterChoice>,
    /// The share of editors' queries that are text [default: 0.9; 0 with --profile baseline]
    #[arg(long, value_name = "FRACTION", value_parser = parse_fraction)]
    pub(crate) text_share: Option<f64>,
    /// The languages of text queries, each with its own offset
    #[arg(long = "languages", value_name = "N", default_value_t = 6, value_parser = value_parser!(u8).range(1..))]
    pub(crate) language_count: u8,
    /// The time in which the next language becomes the most frequent one; 0 keeps the mix
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_seconds)]
    pub(crate) language_drift: Duration,
    /// The share of editors' conditions on agencies that depend on the query: half select the agency
    /// of its best matches, and half exclude it
    #[arg(long, value_name = "FRACTION", default_value_t = 0.5, value_parser = parse_fraction)]
    pub(crate) filter_correlation: f64,
    /// The time after which an editor's search counts as failed
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = parse_seconds)]
    pub(crate) editor_timeout: Duration,

    /// The time between ingest commits; one process of a measurement does this
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    pub(crate) ingest_interval: Option<Duration>,
    /// The takedowns per second, or 0; one process of a measurement does this
    #[arg(long, value_name = "RATE", default_value = "0", value_parser = parse_rate_or_zero)]
    pub(crate) takedown_rate: f64,
    /// This many of the table's last takedowns are left for a later run.
    #[arg(skip)]
    pub reserved_takedown_count: u64,

    /// The events of a `machine` run, with their starts in seconds from that of the run.
    #[arg(skip)]
    pub(crate) events: Vec<(u64, Event)>,
    /// Replaces `query_seed` for batches. The machines that share jobs have the same value.
    #[arg(skip)]
    pub(crate) job_seed: Option<u64>,
    /// The machines among which each batch is divided.
    #[arg(skip)]
    pub(crate) job_barrier: Option<Barrier>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum KChoice {
    Mixed,
    Fixed(usize),
}

fn parse_k_choice(text: &str) -> Result<KChoice> {
    Ok(if text == "mixed" { KChoice::Mixed } else { KChoice::Fixed(text.parse()?) })
}

fn parse_rate_or_zero(text: &str) -> Result<f64> {
    let rate = text.parse()?;
    if rate == 0.0 { Ok(rate) } else { parse_rate(text).map(|_| rate) }
}

/// Converts a rate per second to the mean interval.
fn parse_rate(text: &str) -> Result<Duration> {
    let rate: f64 = text.parse()?;
    ensure!((1e-6..=1e6).contains(&rate), "the rate must be from 0.000001 to 1000000");
    Ok(Duration::from_secs_f64(rate.recip()))
}
