//! `exclude_takedowns`: reads one version without the rows that a later version bars.
//!
//! A lookup loses those IDs. Any other read runs on a snapshot in which their rows are deleted too.

use std::collections::HashMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use pinrank_catalog::FormatLevel;
use pinrank_core::api::ReadRequest;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, FileId, Result, RowIds};
use pinrank_table::{
    BlocklistReader, BlocklistRecord, ExcludedRows, Pin, RowSource, Snapshot, SnapshotSelector,
    TableSelector, sort_ids,
};
use roaring::RoaringBitmap;

use super::cursor::Cursor;
use crate::coordinator::{Coordinator, Reservation};

const PAGE_ID_COUNT: usize = 16_384;

impl Coordinator {
    /// If `request` asks for that, sets its `takedown_version` and excludes the rows of `pin` that
    /// are barred in that version. Returns the snapshot to read, unless it is that of `pin`.
    pub(super) async fn exclude_takedowns(
        &self,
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
            return Ok(None);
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
            return Ok(None);
        }
        let rows = self.find_barred_rows(snapshot, &blocklist, versions).await?;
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

    /// Returns the live rows of `snapshot` whose IDs `versions` barred.
    async fn find_barred_rows(
        &self,
        snapshot: &Snapshot,
        blocklist: &BlocklistReader,
        versions: RangeInclusive<u64>,
    ) -> Result<ExcludedRows> {
        let mut range = BlocklistRecord::select_versions(versions);
        let mut ids = read_ids(blocklist, &mut range).await?;
        let mut positions = HashMap::<FileId, RoaringBitmap>::new();
        while !ids.is_empty() {
            let lookup = self.search.find_ids(snapshot, &[], &ids);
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
