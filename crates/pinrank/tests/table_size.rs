//! The small version of `pinrank-bench table-size`: what a request costs does not grow with the table.

use anyhow::{Result, ensure};
use clap::Parser;
use pinrank_bench::{TableSizeFigures, TableSizeOptions};

/// The rows of a full segment.
const SEGMENT_ROW_COUNT: u64 = 1 << 18;
const SEGMENT_COUNTS: [u64; 2] = [2, 16];
/// A row has an ID, 4 components and a 32-bit column.
const SEGMENT_BYTES: f64 = 28.0 * SEGMENT_ROW_COUNT as f64;

async fn measure_table(segment_count: u64) -> Result<TableSizeFigures> {
    let row_count = segment_count * SEGMENT_ROW_COUNT;
    let options = TableSizeOptions::try_parse_from([
        "table-size",
        &format!("--rows={row_count}"),
        &format!("--bars={}", row_count / 12),
        "--duration=2",
        "--search-threads=2",
        concat!("--binary=", env!("CARGO_BIN_EXE_pinrank")),
    ])?;
    options.run(std::future::pending()).await
}

#[tokio::test(flavor = "multi_thread")]
async fn files_bytes_and_calls_do_not_grow_with_the_table() -> Result<()> {
    let small = measure_table(SEGMENT_COUNTS[0]).await?;
    let large = measure_table(SEGMENT_COUNTS[1]).await?;
    let check_limit = |name: &str, limit: f64| {
        let value = large.get_figure(name)?;
        ensure!(value <= limit, "'{name}' is {value}, but the limit is {limit}");
        Ok(())
    };
    // The figures include background work, so they may triple. The table is eight times as large.
    let check_growth =
        |name: &str, minimum: f64| check_limit(name, 3.0 * small.get_figure(name)?.max(minimum));
    ensure!(
        large.get_figure("load: segments")? == SEGMENT_COUNTS[1] as f64,
        "a segment is not full"
    );
    for step in ["search", "takedown", "get", "upsert", "erasure"] {
        check_growth(&format!("{step}: search node calls"), 1.0)?;
        check_growth(&format!("{step}: catalog calls"), 1.0)?;
        check_growth(&format!("{step}: new files"), 1.0)?;
        check_growth(&format!("{step}: uploaded bytes"), 10_000.0)?;
    }
    // Every segment has deleted rows, but only one has the erased row.
    check_limit("erasure: uploaded bytes", 1.5 * SEGMENT_BYTES)?;
    // A feed of a tenth of the rows writes no segment again.
    check_limit("feed: uploaded bytes", 0.25 * SEGMENT_COUNTS[1] as f64 * SEGMENT_BYTES)
}
