//! Creates the table and loads a shard of its rows.

use std::num::{NonZeroU64, NonZeroUsize};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use pinrank_client::api::{Acknowledgment, CreateTable, WriteCommand, WriteRows};
use pinrank_client::{Client, ErrorCode};

use crate::clock::parse_seconds;
use crate::dataset::{Dataset, DatasetOptions, Row, VECTOR_COLUMN};
use crate::options::Shard;

const MEAN_RETRY_DELAY: Duration = Duration::from_secs(2);
const DEFAULT_COMMIT_ROWS: u64 = 40_000;

/// Which rows to load, and in how many commits.
#[derive(Clone, Debug, Parser)]
pub struct LoadOptions {
    /// The part of the rows that this process loads
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1")]
    pub(crate) shard: Shard,
    /// The number of commits into which the shard is divided [default: one for each 40,000 rows]
    #[arg(long, value_name = "N")]
    pub(crate) commits: Option<NonZeroU64>,
    /// The number of commits in flight
    #[arg(long, value_name = "N", default_value = "4")]
    pub(crate) concurrency: NonZeroUsize,
    /// How long after its first failure a commit is still retried
    #[arg(long, value_name = "SECONDS", default_value = "300", value_parser = parse_seconds)]
    pub(crate) retry_timeout: Duration,
}

/// The size and the duration of a load.
pub struct LoadSummary {
    row_count: u64,
    /// The size of the vectors and the blobs.
    byte_count: f64,
    duration: Duration,
}

impl std::fmt::Display for LoadSummary {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (row_count, size, seconds) =
            (self.row_count, self.byte_count / 1e9, self.duration.as_secs_f64());
        write!(
            formatter,
            "loaded {row_count} rows ({size:.2} GB) in {seconds:.2} s: {:.3} GB/s",
            size / seconds
        )
    }
}

/// Creates the table unless it exists, and loads the shard. Request IDs depend only on the rows, so
/// a repeat within the hour for which the cluster remembers them changes nothing.
pub async fn load_table(
    client: &Client,
    dataset: &DatasetOptions,
    options: &LoadOptions,
) -> Result<LoadSummary> {
    let (dataset, start_time) = (&Arc::new(Dataset::open(dataset)?), Instant::now());
    retry_write(options.retry_timeout, || create_table(client, dataset))
        .await
        .context("cannot create the table")?;

    let Range { start, end } = options.shard.select_range(dataset.options.row_count);
    let row_count = end - start;
    let count = options.commits.map_or(row_count.div_ceil(DEFAULT_COMMIT_ROWS), NonZeroU64::get);
    let load_range = |offsets: Range<u64>| async move {
        let positions = start + offsets.start..start + offsets.end;
        let write = || {
            let source = dataset.clone();
            let rows = positions.clone().map(move |position| source.get_loaded_row(position));
            upsert_rows(client, dataset, rows, format!("bench-load-{positions:?}"))
        };
        retry_write(options.retry_timeout, write)
            .await
            .map(drop)
            .with_context(|| format!("cannot load rows {positions:?}"))
    };
    let ranges = (0..count).map(|index| Shard { index, count }.select_range(row_count));
    stream::iter(ranges)
        .map(load_range)
        .buffer_unordered(options.concurrency.get())
        .try_collect::<()>()
        .await?;

    let byte_count = row_count as f64 * (4 * dataset.dimension + dataset.count_blob_bytes()) as f64;
    Ok(LoadSummary { row_count, byte_count, duration: start_time.elapsed() })
}

pub(crate) async fn upsert_rows(
    client: &Client,
    dataset: &Arc<Dataset>,
    rows: impl Iterator<Item = Row> + Send + 'static,
    request_id: String,
) -> pinrank_client::Result<Acknowledgment> {
    let command = WriteCommand::Upsert(WriteRows {
        table: dataset.options.table.clone(),
        request_id: Some(request_id),
        base_version: None,
        table_id: None,
    });
    client.write_rows(command, dataset.stream_rows(rows)).await
}

async fn create_table(client: &Client, dataset: &Dataset) -> pinrank_client::Result<()> {
    let definition = CreateTable {
        table: dataset.options.table.clone(),
        vector_column: VECTOR_COLUMN.to_owned(),
        metric: dataset.options.metric,
        blob_columns: dataset.list_blob_columns().map(|(name, _)| name.to_owned()).collect(),
        ..CreateTable::default()
    };
    match client.create_table(definition, dataset.build_batch(&[])).await {
        Err(error) if error.code != ErrorCode::AlreadyExists => Err(error),
        _ => Ok(()),
    }
}

async fn retry_write<T, F: Future<Output = pinrank_client::Result<T>>>(
    timeout: Duration,
    write: impl Fn() -> F,
) -> Result<T> {
    let mut first_failure_time = None;
    loop {
        let error = match write().await {
            Ok(value) => return Ok(value),
            Err(error) => error,
        };
        if !error.is_retryable()
            || first_failure_time.get_or_insert_with(Instant::now).elapsed() >= timeout
        {
            return Err(error.into());
        }
        eprintln!("retrying a write: {error}");
        tokio::time::sleep(MEAN_RETRY_DELAY.mul_f64(rand::random_range(0.5..1.5))).await;
    }
}
