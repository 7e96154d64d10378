//! `exclude_takedowns`: reads one version without the rows that a later version bars.
//!
//! A lookup loses those IDs. Any other read runs on a snapshot in which their rows are deleted too.

use std::collections::HashMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use pinrank_catalog::FormatLevel;
use pinrank_core::api::ReadRequest;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, ErrorCode, FileId, Result, RowIds};
use pinrank_search::scatter::SearchCluster;
use pinrank_table::{
    BlocklistReader, BlocklistRecord, ExcludedRows, Pin, RowSource, Snapshot, SnapshotSelector,
    TableSelector, sort_ids,
};
use roaring::RoaringBitmap;

use super::cursor::Cursor;
use crate::coordinator::{Coordinator, Reservation};

const PAGE_ID_COUNT: usize = 16_384;

/// The IDs that `versions` barred, and that are barred in the last of them.
struct ExcludedBars {
    /// Those of that version, or of a later one.
    blocklist: BlocklistReader,
    versions: RangeInclusive<u64>,
    /// Those that `blocklist` lacks because they were lifted since, ascending.
    lifted_ids: RowIds,
}

impl Coordinator {
    /// If `request` asks for that, sets its `takedown_version` and excludes the rows of `pin` that
    /// are barred in that version. Returns the snapshot to read, unless it is that of `pin`.
    pub(super) async fn exclude_takedowns(
        &self,
        search: &SearchCluster,
        pin: &Pin,
        request: &mut ReadRequest,
        reservation: &Reservation,
    ) -> Result<Option<Arc<Snapshot>>> {
        if !request.exclude_takedowns {
            return Ok(None);
        }
        let (tables, snapshot) = (&self.context.tables, pin.snapshot());
        let table = TableSelector::with_id(pin.table_name(), snapshot.id.table_id);
        let selector =
            request.takedown_version.map_or(SnapshotSelector::Latest, SnapshotSelector::Version);
        let add_context = |error: Error| error.with_context("takedown_version");
        let has_history = tables.catalog().get_format_level() >= FormatLevel::RELEASE_0_3;
        // Nothing retains `takedown_version`. The latest version and the history also give its bars.
        let later_pin = match tables.pin_selected_table(table, selector).await {
            Err(error) if error.code == ErrorCode::SnapshotExpired && has_history => {
                tables.pin_selected_table(table, SnapshotSelector::Latest).await
            }
            outcome => outcome,
        };
        let later_pin = later_pin.map_err(add_context)?;
        let (version, later) = (snapshot.id.version, later_pin.snapshot());
        let takedown_version = *request.takedown_version.get_or_insert(later.id.version);
        if takedown_version < version {
            return Err(Error::invalid_argument(format!(
                "takedown_version is {takedown_version}, but the read is of the later version {version}"
            )));
        }
        // The snapshot has no row of an earlier takedown.
        if later.blocklist.last_version <= version {
            return Ok(None);
        }
        let (versions, mut lifted_ids) = (version + 1..=takedown_version, RowIds::default());
        if takedown_version < later.id.version {
            let listing = tables.list_lifted_ids(table, versions.clone(), later.id.version);
            lifted_ids = listing.await.map_err(add_context)?;
        }
        let blocklist = later_pin.clone().open_blocklist().await?;
        let bars = ExcludedBars { blocklist, versions, lifted_ids };
        if let Some(ids) = &request.vector_ids {
            let unbarred_ids = select_unbarred_ids(&bars, ids.clone()).await?;
            let mut unbarred_ids = unbarred_ids.iter();
            if let Some(id) = ids.iter().find(|&id| unbarred_ids.next() != Some(id)) {
                return Err(Error::not_found(format!("vector_ids: row {id} was taken down")));
            }
        }
        if let Some(ids) = request.ids.take() {
            request.ids = Some(select_unbarred_ids(&bars, ids).await?);
            return Ok(None);
        }
        let rows = Self::find_barred_rows(search, snapshot, &bars).await?;
        if rows.is_empty() {
            return Ok(None);
        }
        let feature = "a search or a scan with exclude_takedowns";
        tables.catalog().require_format_level(FormatLevel::RELEASE_0_3, feature).await?;
        // The read holds the positions, and their union with the deleted ones.
        let count_bytes = |(&index, positions): (&u32, &Arc<RoaringBitmap>)| {
            2 * positions.serialized_size()
                + snapshot.segments[index as usize].deleted.serialized_size()
        };
        let byte_count: usize = rows.iter().map(count_bytes).sum();
        reservation.grow_to(Cursor::estimate_bytes(request) + byte_count)?;
        let snapshot = snapshot.clone();
        run_blocking(move || snapshot.exclude_rows(rows).map(Some)).await
    }

    /// Returns the live rows of `snapshot` whose IDs are among `bars`.
    async fn find_barred_rows(
        search: &SearchCluster,
        snapshot: &Snapshot,
        ExcludedBars { blocklist, versions, lifted_ids }: &ExcludedBars,
    ) -> Result<ExcludedRows> {
        let mut range = BlocklistRecord::select_versions(versions.clone());
        let mut ids = read_ids(blocklist, &mut range).await?;
        if !lifted_ids.is_empty() {
            ids = ids.unite(lifted_ids);
        }
        let mut positions = HashMap::<FileId, RoaringBitmap>::new();
        while !ids.is_empty() {
            let lookup = search.find_ids(snapshot, &[], &ids);
            let (rows, next_ids) = tokio::try_join!(lookup, read_ids(blocklist, &mut range))?;
            ids = next_ids;
            for (_, address) in rows {
                positions.entry(address.segment).or_default().insert(address.position);
            }
        }
        let entries = (0..).zip(&snapshot.segments);
        let rows = entries.filter_map(|(index, entry)| {
            Some((index, positions.remove(&entry.segment.file.id)?.into()))
        });
        Ok(rows.collect())
    }
}

/// Returns the IDs of the first page of `range`, ascending, and removes that page from it.
async fn read_ids(
    blocklist: &BlocklistReader,
    range: &mut Range<BlocklistRecord>,
) -> Result<RowIds> {
    let records = blocklist.read_page(range, PAGE_ID_COUNT).await?;
    sort_ids(records.iter().map(|record| &record.id).collect()).await
}

async fn select_unbarred_ids(bars: &ExcludedBars, ids: RowIds) -> Result<RowIds> {
    let mut records = bars.blocklist.find_records(sort_ids(ids.clone()).await?).await?;
    let (versions, lifted_ids) = (bars.versions.clone(), bars.lifted_ids.clone());
    run_blocking(move || {
        records.retain(|record| versions.contains(&record.version));
        let barred_ids =
            foldhash::HashSet::<_>::from_iter(records.iter().map(|record| record.id.as_ref()));
        Ok(ids.iter().filter(|id| !barred_ids.contains(id) && !lifted_ids.contains(*id)).collect())
    })
    .await
}
