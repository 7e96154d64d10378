//! Verifies the newest chunk of an import that a release before 0.2.0 began. Such a chunk has neither
//! a request record nor recorded options, so its rows are the only evidence. A restore of the cluster
//! loses the newest chunk first.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use anyhow::{Result, ensure};
use arrow::array::{AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::Int64Type;
use futures::TryStreamExt;
use itertools::{Itertools, izip};
use pinrank_client::{Client, Table};
use pinrank_core::api::{ListVersions, MAX_LISTED_IDS, TableDescription};
use tokio::task::block_in_place;

use super::chunks::{Chunk, ChunkReader, RowConverter};
use super::progress::ChunkRecord;
use super::survey::Survey;
use crate::commands::input::InputFile;

/// Fails if the table shows that it did not commit `rows` of `file`, as they read now, as `version`.
pub(super) async fn verify_chunk(
    client: &Client,
    description: &TableDescription,
    survey: &Survey,
    converter: &RowConverter,
    (file, ChunkRecord { rows, version, .. }): (&Arc<InputFile>, ChunkRecord),
) -> Result<()> {
    let location = format!("{}: rows {} to {}", file.path.display(), rows.start, rows.end - 1);
    let split = survey.find_split(file, rows.start)?;
    let read_chunk = |converter: &RowConverter| {
        block_in_place(|| ChunkReader::new(split.clone()).read_range(converter, rows.clone()))
    };
    // A read returns a reference's object, not its URI.
    let mut skipped_columns = HashSet::<_>::from_iter(converter.schema.list_reference_columns());
    let chunk = read_chunk(converter).or_else(|_| {
        // The files of committed rows may have been removed.
        skipped_columns.extend(
            converter.assembler.blob_loader.iter().flat_map(|loader| loader.list_blob_columns()),
        );
        read_chunk(&converter.create_dry_run())
    })?;
    let table = Table::new(client.clone(), &description.table);
    let list_versions = ListVersions { table: description.table.clone() };
    let versions = client.call_action(&list_versions).await?.versions;
    let version = version.filter(|&version| versions.iter().any(|info| info.version == version));
    ensure!(
        chunk.overlaps_table(&table, &description.id_column, version).await?,
        "{location} were committed, but the table has none of them: they were deleted, or lost in a \
         restore of the cluster; --restart writes all rows again"
    );
    let [different_count, equal_count] =
        compare_rows(&chunk, &table, &description.id_column, &skipped_columns, version).await?;
    // In the latest version, a difference may also be a later update.
    ensure!(
        different_count == 0 || version.is_none() && equal_count > 0,
        "{location} were committed, but {different_count} of them have other values in the table: \
         --blob-root or its files have changed, or the rows were {}lost in a restore of the cluster; \
         resume with the earlier files, or pass --restart to write all rows again",
        if version.is_none() { "updated, or " } else { "" }
    );
    Ok(())
}

/// Counts the rows of `version`, or else of the latest, that differ from the chunk's and that equal them.
async fn compare_rows(
    chunk: &Chunk,
    table: &Table,
    id_column: &str,
    skipped_columns: &HashSet<String>,
    version: Option<u64>,
) -> Result<[u64; 2]> {
    let ids = chunk.list_ids(id_column);
    let rows =
        chunk.batches.iter().flat_map(|batch| (0..batch.num_rows()).map(move |row| (batch, row)));
    let expected_rows: HashMap<i64, (&RecordBatch, usize)> =
        izip!(ids.iter().copied(), rows).collect();
    let fields = chunk.batches[0].schema_ref().fields().iter();
    let fields = fields.filter(|field| !skipped_columns.contains(field.name())).collect_vec();
    let mut counts = [0, 0];
    for ids in ids.chunks(MAX_LISTED_IDS) {
        let mut query =
            table.get(ids.to_vec()).columns(fields.iter().map(|field| field.name().as_str()));
        if let Some(version) = version {
            query = query.version(version);
        }
        let mut batches = query.await?;
        while let Some(batch) = batches.try_next().await? {
            let columns: Vec<_> = fields
                .iter()
                .map(|field| cast(&batch[field.name()], field.data_type()))
                .try_collect()?;
            for (row, id) in
                batch[id_column].as_primitive::<Int64Type>().values().iter().enumerate()
            {
                let (expected, expected_row) = expected_rows[id];
                let is_equal = izip!(&fields, &columns).all(|(field, column)| {
                    column.slice(row, 1) == expected[field.name()].slice(expected_row, 1)
                });
                counts[usize::from(is_equal)] += 1;
            }
        }
    }
    Ok(counts)
}
