//! `exclude_takedowns`: reads one version without the rows that a later version bars.
//!
//! The request is rewritten to exclude those rows by ID, so the result is exact like any other.

use std::ops::RangeInclusive;

use itertools::Itertools;
use pinrank_core::api::ReadRequest;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, MAX_PREDICATE_BYTES, Predicate, Result, RowIds, RowIdsBuilder};
use pinrank_table::{
    BlocklistReader, BlocklistRecord, Pin, RowSource, SnapshotSelector, TableSelector, sort_ids,
};

use super::cursor::Cursor;
use crate::coordinator::{Coordinator, Reservation};

/// Bounds the lookup of the barred IDs. The size limit of a filter bounds those that have rows.
const MAX_EXCLUDED_ID_COUNT: usize = 200_000;
const PAGE_ID_COUNT: usize = 16_384;

impl Coordinator {
    /// If `request` asks for that, sets its `takedown_version` and excludes the rows of `pin` that
    /// are barred in that version.
    pub(super) async fn exclude_takedowns(
        &self,
        pin: &Pin,
        request: &mut ReadRequest,
        reservation: &Reservation,
    ) -> Result<()> {
        if !request.exclude_takedowns {
            return Ok(());
        }
        let (tables, snapshot) = (&self.context.tables, pin.snapshot());
        let table = TableSelector::with_id(pin.table_name(), snapshot.id.table_id);
        let selector =
            request.takedown_version.map_or(SnapshotSelector::Latest, SnapshotSelector::Version);
        let later_pin = tables.pin_selected_table(table, selector).await;
        let later_pin = later_pin.map_err(|error| error.with_context("takedown_version"))?;
        let (version, later) = (snapshot.id.version, later_pin.snapshot());
        if later.id.version < version {
            return Err(Error::invalid_argument(format!(
                "takedown_version is {}, but the read is of the later version {version}",
                later.id.version
            )));
        }
        request.takedown_version = Some(later.id.version);
        // The snapshot has no row of an earlier takedown.
        if later.blocklist.last_version <= version {
            return Ok(());
        }
        let (blocklist, versions) =
            (later_pin.clone().open_blocklist().await?, version + 1..=later.id.version);
        if let Some(ids) = &request.vector_ids {
            let unbarred_ids =
                select_unbarred_ids(&blocklist, versions.clone(), ids.clone()).await?;
            let mut unbarred_ids = unbarred_ids.iter();
            if let Some(id) = ids.iter().find(|&id| unbarred_ids.next() != Some(id)) {
                return Err(Error::not_found(format!("vector_ids: row {id} was taken down")));
            }
        }
        if let Some(ids) = request.ids.take() {
            request.ids = Some(select_unbarred_ids(&blocklist, versions, ids).await?);
            return Ok(());
        }
        let ids = list_barred_ids(blocklist, versions).await?;
        if ids.len() > MAX_EXCLUDED_ID_COUNT {
            return Err(Error::invalid_argument(format!(
                "exclude_takedowns: more than {MAX_EXCLUDED_ID_COUNT} IDs were taken down after version \
                 {version}; read a later version, or select rows with ids"
            )));
        }
        let rows = self.search.find_ids(snapshot, &[], &ids).await?;
        if rows.is_empty() {
            return Ok(());
        }
        let name = snapshot.schema.arrow_schema().field(snapshot.schema.id_column()).name();
        let ids =
            rows.iter().map(|row| row.0).sorted_unstable().map(|index| ids.get_id(index)).join(",");
        let mut filter = format!("\"{}\" NOT IN ({ids})", name.replace('"', "\"\""));
        if let Some(own_filter) = &request.filter {
            // A complete expression cannot close the parenthesis, and a line ends its last comment.
            Predicate::parse(own_filter, &snapshot.schema)?;
            filter += &format!(" AND ({own_filter}\n)");
        }
        if filter.len() > MAX_PREDICATE_BYTES {
            return Err(Error::invalid_argument(format!(
                "exclude_takedowns: version {version} has {} barred rows, whose IDs exceed the limit of \
                 {MAX_PREDICATE_BYTES} bytes for a filter; read a later version, or select rows with ids",
                rows.len()
            )));
        }
        request.filter = Some(filter);
        reservation.grow_to(Cursor::estimate_bytes(request))
    }
}

async fn select_unbarred_ids(
    blocklist: &BlocklistReader,
    versions: RangeInclusive<u64>,
    ids: RowIds,
) -> Result<RowIds> {
    let mut records = blocklist.find_records(sort_ids(ids.clone()).await?).await?;
    run_blocking(move || {
        records.retain(|record| versions.contains(&record.version));
        let barred_ids =
            foldhash::HashSet::<_>::from_iter(records.iter().map(|record| record.id.as_ref()));
        Ok(ids.iter().filter(|id| !barred_ids.contains(id)).collect())
    })
    .await
}

/// Returns the ascending IDs that `versions` barred, or more than [`MAX_EXCLUDED_ID_COUNT`] of them.
async fn list_barred_ids(
    blocklist: BlocklistReader,
    versions: RangeInclusive<u64>,
) -> Result<RowIds> {
    let (mut range, mut ids) =
        (BlocklistRecord::select_versions(versions), RowIdsBuilder::default());
    while !range.is_empty() && ids.len() <= MAX_EXCLUDED_ID_COUNT {
        let records = blocklist.read_page(&mut range, PAGE_ID_COUNT).await?;
        ids.extend(records.iter().map(|record| record.id.as_ref()));
    }
    sort_ids(ids.finish()).await
}
