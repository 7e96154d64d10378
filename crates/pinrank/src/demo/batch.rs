//! Streams a batch while writes land and a worker is paused, and compares it with brute force.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use arrow::array::{Float64Array, RecordBatch, UInt64Array};
use arrow::compute::take;
use futures::TryStreamExt;
use pinrank_client::api::{Acknowledgment, RowSelector};
use pinrank_client::{ResultStream, Table};
use pinrank_core::{Metric, compare_ranks, compute_score};
use rayon::prelude::*;
use rustix::process::{Pid, Signal, kill_process};

use super::archive::{Archive, INGEST_ROW_COUNT, INITIAL_ROW_COUNT};

/// The queries are the vectors of the first rows.
const QUERY_COUNT: usize = 200;
const K: usize = 1000;
const FILTER: &str = "rights_status = 'cleared'";
const REVOKED_AGENCY: &str = "Meridian";
const PRINTED_ROW_COUNT: usize = 5;
const PAUSE_DURATION: Duration = Duration::from_secs(2);

/// The score and the ID of each row of a result.
type Ranking = Vec<(f64, i64)>;

pub async fn demonstrate_batch(table: &Table, archive: &Archive, worker_pid: u32) -> Result<()> {
    let worker = Pid::from_raw(worker_pid.try_into()?).context("the worker's process ID is 0")?;
    println!(
        "\nSearching for the top {K} of {QUERY_COUNT} queries where {FILTER}, with the images:"
    );
    let expected = rank_photos(archive, QUERY_COUNT, |id| id < INITIAL_ROW_COUNT);
    let best_ids: Vec<_> = expected.iter().step_by(K).map(|&(_, id)| id).collect();
    let mut batch = CheckedSearch::start(table, archive, expected).await?;

    kill_process(worker, Signal::STOP)?;
    println!(
        "\nWhile the batch streams:\n  paused worker process {worker_pid} for {PAUSE_DURATION:?}"
    );
    let resume_worker = tokio::spawn(async move {
        tokio::time::sleep(PAUSE_DURATION).await;
        kill_process(worker, Signal::CONT)
    });
    // The second half is read after the writes, so that it includes rows that are already deleted.
    tokio::try_join!(
        batch.check_rows(QUERY_COUNT * K / 2),
        commit_writes(table, archive, &best_ids)
    )?;
    batch.check_remainder().await?;
    let (seconds, statistics) =
        (batch.start_time.elapsed().as_secs_f64(), batch.stream.get_statistics());
    println!(
        "\nReceived {} rows ({:.0} MB) in {seconds:.2} s.",
        batch.row_count,
        batch.byte_count as f64 / 1e6,
    );
    println!(
        "The paused worker made {} images late, so they were requested from a second worker. \
         The longest wait for the next rows was {:.0?}.",
        statistics.hedged_blob_count + statistics.retried_blob_count,
        batch.longest_wait
    );
    println!(
        "Verified: order, scores, columns and image bytes equal a brute-force search of version {}.",
        batch.stream.snapshot().version
    );

    println!("\nThe first query again, after the writes:");
    let is_visible =
        |id: usize| !best_ids.contains(&(id as i64)) && archive.photos[id].agency != REVOKED_AGENCY;
    CheckedSearch::start(table, archive, rank_photos(archive, 1, is_visible))
        .await?
        .check_remainder()
        .await?;
    println!("Verified: it has the new photos, and none that were deleted or revoked.\n");
    Ok(resume_worker.await??)
}

async fn commit_writes(table: &Table, archive: &Archive, deleted_ids: &[i64]) -> Result<()> {
    print_write(
        "deleted each query's best match",
        table.delete(RowSelector::Ids(deleted_ids.to_vec())),
    )
    .await?;
    print_write(
        "ingested new photos",
        table.upsert(archive.rows.slice(INITIAL_ROW_COUNT, INGEST_ROW_COUNT)),
    )
    .await?;
    let values = [("rights_status".to_owned(), "revoked".into())].into_iter().collect();
    let predicate = format!("agency = '{REVOKED_AGENCY}'");
    print_write(
        &format!("revoked {predicate}"),
        table.update(values, RowSelector::Predicate(predicate)),
    )
    .await
}

async fn print_write(
    description: &str,
    write: impl Future<Output = pinrank_core::Result<Acknowledgment>>,
) -> Result<()> {
    let start_time = Instant::now();
    let Acknowledgment { version, row_count, .. } = write.await?;
    println!("  {description}: {row_count} rows, version {version} ({:.1?})", start_time.elapsed());
    Ok(())
}

/// Ranks the cleared photos whose ID satisfies `is_visible` for the first `query_count` queries.
fn rank_photos(
    archive: &Archive,
    query_count: usize,
    is_visible: impl Fn(usize) -> bool,
) -> Ranking {
    let rows: Vec<_> = (archive.photos.iter().enumerate())
        .filter(|&(id, photo)| photo.rights_status == "cleared" && is_visible(id))
        .map(|(id, photo)| (photo.get_vector(), id as i64))
        .collect();
    let rank_rows = |query_index: usize| {
        let query = archive.photos[query_index].get_vector();
        let mut ranking: Ranking = rows
            .iter()
            .map(|(row, id)| (compute_score(Metric::Cosine, &query, row), *id))
            .collect();
        ranking.sort_unstable_by(|&left, &right| compare_ranks(left, right));
        ranking.into_iter().take(K)
    };
    (0..query_count).into_par_iter().flat_map_iter(rank_rows).collect()
}

/// A search whose rows are compared with the archive as they arrive.
struct CheckedSearch<'a> {
    archive: &'a Archive,
    expected: Ranking,
    stream: ResultStream,
    start_time: Instant,
    row_count: usize,
    byte_count: usize,
    /// The longest wait for a batch after the first.
    longest_wait: Duration,
}

impl<'a> CheckedSearch<'a> {
    /// Sends the queries that `expected` answers, and prints the snapshot and the first rows.
    async fn start(table: &Table, archive: &'a Archive, expected: Ranking) -> Result<Self> {
        let vectors = archive.photos[..expected.len() / K]
            .iter()
            .map(|photo| photo.get_vector().to_vec())
            .collect();
        let start_time = Instant::now();
        let stream = table.search(vectors, K).filter(FILTER).columns(["*"]).await?;
        let snapshot = stream.snapshot();
        let mut search = Self {
            archive,
            expected,
            stream,
            start_time,
            row_count: 0,
            byte_count: 0,
            longest_wait: Duration::ZERO,
        };
        search.check_rows(PRINTED_ROW_COUNT).await?;
        println!(
            "  version {} of table {}; first rows after {:.1?}",
            snapshot.version,
            snapshot.table_id,
            start_time.elapsed()
        );
        println!("  rank  score        id  agency        caption");
        for (rank, &(score, id)) in search.expected[..PRINTED_ROW_COUNT].iter().enumerate() {
            let photo = &archive.photos[id as usize];
            println!("  {rank:>4}  {score:.6}  {id:>5}  {:<12}  {}", photo.agency, photo.caption);
        }
        Ok(search)
    }

    /// Reads until at least `row_count` rows in total have been checked.
    async fn check_rows(&mut self, row_count: usize) -> Result<()> {
        while self.row_count < row_count {
            let wait_start = Instant::now();
            let batch = self.stream.try_next().await?;
            if self.row_count > 0 {
                self.longest_wait = self.longest_wait.max(wait_start.elapsed());
            }
            self.check_batch(
                &batch
                    .with_context(|| format!("the result ended after {} rows", self.row_count))?,
            )?;
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    async fn check_remainder(&mut self) -> Result<()> {
        self.check_rows(self.expected.len()).await?;
        ensure!(self.stream.try_next().await?.is_none(), "the result has too many rows");
        Ok(())
    }

    fn check_batch(&mut self, batch: &RecordBatch) -> Result<()> {
        let range = self.row_count..self.row_count + batch.num_rows();
        let ranking = self.expected.get(range.clone()).context("the result has too many rows")?;
        let mut check_column = |name: &str, expected: &dyn arrow::array::Array| {
            let is_equal =
                batch.column_by_name(name).is_some_and(|actual| actual.as_ref() == expected);
            ensure!(
                is_equal,
                "column {name} of rows {range:?} differs from the brute-force result"
            );
            self.byte_count += expected.to_data().get_slice_memory_size()?;
            Ok(())
        };
        check_column(
            "_score",
            &Float64Array::from_iter_values(ranking.iter().map(|&(score, _)| score)),
        )?;
        let indexes = UInt64Array::from_iter_values(ranking.iter().map(|&(_, id)| id as u64));
        for (field, column) in
            self.archive.rows.schema_ref().fields().iter().zip(self.archive.rows.columns())
        {
            check_column(field.name(), &take(column, &indexes, None)?)?;
        }
        self.row_count = range.end;
        Ok(())
    }
}
