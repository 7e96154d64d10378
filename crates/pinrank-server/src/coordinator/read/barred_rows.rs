//! Refuses a read of an older version whose result could depend on a row that has been taken down.
//!
//! Omitting the row would be a silently wrong answer. The decision uses only the row's ID: a refusal
//! that depended on its values would reveal them. See journal/barred-reads.md.

use std::sync::Arc;

use pinrank_core::api::ReadRequest;
use pinrank_core::blocking::{run_bulk_computation, run_computation};
use pinrank_core::{Error, Predicate, Result, RowIds, RowIdsBuilder};
use pinrank_rpc::{Caller, Role};
use pinrank_table::{BlocklistReader, BlocklistRecord, Pin, RowSource, Snapshot, sort_ids};

use pinrank_search::scatter::SearchCluster;

/// A read looks up this many barred IDs at a time, so its memory does not depend on their number.
const CHUNK_ID_COUNT: usize = 4096;
/// A page this short needs no thread switch and no large allocation. For those, the allocator keeps
/// megabytes for each thread, and concurrent reads use many threads.
const PAGE_ID_COUNT: usize = 512;

/// The bars that bind one read. The default has none.
#[derive(Default)]
pub(super) struct BarredRows {
    /// With the last version whose takedowns bind the read.
    blocklist: Option<(BlocklistReader, u64)>,
    /// Set once the rows that this version bars have been excluded from the read.
    pub excluded_version: Option<u64>,
}

impl BarredRows {
    /// It costs no I/O for an admin, for the latest version, or for a lease taken on the latest.
    pub async fn load(caller: &Caller, pin: &Pin) -> Result<Self> {
        if caller.role >= Role::Admin {
            return Ok(Self::default());
        }
        Ok(Self { blocklist: pin.load_later_blocklist().await?, excluded_version: None })
    }

    /// Fails with `PERMISSION_DENIED` if `snapshot` has a barred row that `request` does not
    /// exclude by its ID.
    pub async fn check_request(
        self,
        search: &SearchCluster,
        snapshot: &Snapshot,
        request: &ReadRequest,
    ) -> Result<()> {
        let Some((blocklist, last_version)) = self.blocklist else { return Ok(()) };
        // `describe_table` gives the schema and the row count too.
        if request.scan && request.filter.is_none() && request.limit == Some(0) {
            return Ok(());
        }
        // The snapshot has no row of an earlier takedown.
        let versions = self.excluded_version.unwrap_or(snapshot.id.version) + 1..=last_version;
        if versions.is_empty() {
            return Ok(());
        }
        let (schema, filter) = (snapshot.schema.clone(), request.filter.clone());
        let parse_filter = move || {
            let predicate = filter.map(|filter| Predicate::parse(&filter, &schema)).transpose()?;
            Ok(predicate
                .map(|predicate| predicate.restrict_to_columns(&[schema.id_column()]).into()))
        };
        let predicate = run_computation(request.filter.is_some(), parse_filter).await?;
        let find_barred_ids = async |ids: &Option<RowIds>| {
            let ids = sort_ids(ids.clone().unwrap_or_default()).await?;
            let mut records = blocklist.find_records(ids).await?;
            records.retain(|record| versions.contains(&record.version));
            Ok::<_, Error>(RowIds::from_iter(records.iter().map(|record| &record.id)))
        };
        let ids = select_ids(find_barred_ids(&request.ids).await?, predicate.clone()).await?;
        check_ids(search, snapshot, &ids.unite(&find_barred_ids(&request.vector_ids).await?))
            .await?;
        let mut range = BlocklistRecord::select_versions(versions.clone());
        while request.ids.is_none() && !range.is_empty() {
            let mut ids = RowIdsBuilder::with_capacity(snapshot.schema.id_type(), CHUNK_ID_COUNT);
            while ids.len() < CHUNK_ID_COUNT && !range.is_empty() {
                let records = blocklist.read_page(&mut range, PAGE_ID_COUNT).await?;
                ids.extend(records.iter().map(|record| record.id.as_ref()));
            }
            check_ids(search, snapshot, &select_ids(ids.finish(), predicate.clone()).await?)
                .await?;
        }
        Ok(())
    }
}

/// Fails if `snapshot` has a row with one of the barred `ids`.
async fn check_ids(search: &SearchCluster, snapshot: &Snapshot, ids: &RowIds) -> Result<()> {
    if ids.is_empty() {
        return Ok(());
    }
    match search.find_ids(snapshot, &[], ids).await?.iter().map(|row| ids.get_id(row.0)).min() {
        None => Ok(()),
        Some(id) => Err(Error::permission_denied(format!(
            "the read depends on the row with ID {id}, which was taken down after version {}; \
             set exclude_takedowns, or use role admin or a lease from before the takedown",
            snapshot.id.version
        ))),
    }
}

/// Returns those of `ids` that `predicate`, which reads no other column, accepts, ascending.
async fn select_ids(ids: RowIds, predicate: Option<Arc<Predicate>>) -> Result<RowIds> {
    let is_expensive = ids.len() > CHUNK_ID_COUNT || predicate.is_some() && !ids.is_empty();
    run_bulk_computation(is_expensive, move || {
        let ids = ids.sort_unique();
        let Some(predicate) = predicate.filter(|_| !ids.is_empty()) else { return Ok(ids) };

        let matches = predicate
            .evaluate(&predicate.create_batch(&[ids.to_array(ids.get_type())], ids.len())?)?;
        Ok(ids.take(matches.set_indices()))
    })
    .await
}
