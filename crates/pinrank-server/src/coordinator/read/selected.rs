//! The order of results that are not ranked: lookups by ID, and scans.

use arrow::array::{Array, AsArray};
use arrow::datatypes::Float32Type;
use foldhash::{HashMap, HashSet};
use pinrank_core::api::{ReadRequest, RowSelector};
use pinrank_core::{Error, Result, VectorColumn};
use pinrank_table::{RowAddress, RowSource, SegmentRef, Snapshot};
use roaring::RoaringBitmap;

use pinrank_search::scatter::SearchCluster;

/// The matching positions of each segment, in the snapshot's order.
type Matches = Vec<(SegmentRef, RoaringBitmap)>;

pub(super) enum SelectedRows {
    Lookup(Vec<RowAddress>),
    Scan(Matches),
}

impl SelectedRows {
    pub async fn open(
        search: &SearchCluster,
        snapshot: &Snapshot,
        request: ReadRequest,
    ) -> Result<Self> {
        let predicate = request.filter.map(RowSelector::Predicate);
        let Some(ids) = request.ids else {
            return Ok(Self::Scan(match predicate {
                Some(predicate) => find_matches(search, snapshot, &predicate).await?,
                None => list_live_rows(snapshot),
            }));
        };
        let addresses = locate_ids(search, snapshot, &ids, predicate).await?;
        Ok(Self::Lookup(ids.iter().filter_map(|id| addresses.get(id).copied()).collect()))
    }

    pub fn row_count(&self) -> u64 {
        match self {
            Self::Lookup(addresses) => addresses.len() as u64,
            Self::Scan(matches) => matches.iter().map(|(_, positions)| positions.len()).sum(),
        }
    }

    pub fn get_addresses(&self, offset: u64, row_count: usize) -> Vec<RowAddress> {
        match self {
            Self::Lookup(addresses) => addresses[offset as usize..][..row_count].to_vec(),
            Self::Scan(matches) => list_addresses(matches, offset, row_count),
        }
    }
}

/// Returns the vectors and addresses of the rows `ids`, all of which must have one in `column`.
pub(super) async fn read_vectors(
    search: &SearchCluster,
    snapshot: &Snapshot,
    column: VectorColumn,
    ids: &[i64],
) -> Result<(Vec<Vec<f32>>, Vec<RowAddress>)> {
    let addresses_by_id = locate_ids(search, snapshot, ids, None).await?;
    let get_address = |id| {
        addresses_by_id.get(id).copied().ok_or_else(|| {
            Error::not_found(format!("vector_ids: version {} has no row {id}", snapshot.id.version))
        })
    };
    let addresses: Vec<_> = ids.iter().map(get_address).collect::<Result<_>>()?;
    let rows = search.take_rows(snapshot, &addresses, &[column.index]).await?;
    if let Some(index) = (0..ids.len()).find(|&index| rows.column(0).is_null(index)) {
        let (id, name) = (ids[index], snapshot.schema.get_column_name(column.index));
        return Err(Error::invalid_argument(format!(
            "vector_ids: row {id} has no vector in column '{name}'"
        )));
    }
    let components = rows.column(0).as_fixed_size_list().values().as_primitive::<Float32Type>();
    let vectors = components.values().chunks(column.dimension).map(Vec::from);
    Ok((vectors.collect(), addresses))
}

async fn locate_ids(
    search: &SearchCluster,
    snapshot: &Snapshot,
    ids: &[i64],
    predicate: Option<RowSelector>,
) -> Result<HashMap<i64, RowAddress>> {
    let mut sorted_ids = ids.to_vec();
    sorted_ids.sort_unstable();
    sorted_ids.dedup();
    let mut rows = search.find_ids(snapshot, &[], &sorted_ids).await?;
    if let Some(predicate) = predicate {
        let segment_ids: HashSet<_> = rows.iter().map(|(_, address)| address.segment).collect();
        let mut segments = snapshot.list_segments();
        segments.retain(|segment| segment_ids.contains(&segment.file.id));
        let positions = search.find_rows(snapshot, &segments, &predicate).await?;
        let matches: HashMap<_, _> =
            segments.iter().map(|segment| segment.file.id).zip(positions).collect();
        rows.retain(|(_, address)| matches[&address.segment].contains(address.position));
    }
    Ok(rows.into_iter().collect())
}

async fn find_matches(
    search: &SearchCluster,
    snapshot: &Snapshot,
    selector: &RowSelector,
) -> Result<Matches> {
    let segments = snapshot.list_segments();
    let positions = search.find_rows(snapshot, &segments, selector).await?;
    Ok(segments.into_iter().zip(positions).filter(|(_, positions)| !positions.is_empty()).collect())
}

fn list_live_rows(snapshot: &Snapshot) -> Matches {
    snapshot.segments.iter().map(|entry| (entry.segment, entry.list_live_positions())).collect()
}

fn list_addresses(matches: &Matches, mut offset: u64, row_count: usize) -> Vec<RowAddress> {
    let mut addresses = Vec::with_capacity(row_count);
    for (segment, positions) in matches {
        if addresses.len() == row_count {
            break;
        }
        if offset < positions.len() {
            let selected = positions.iter().skip(offset as usize).take(row_count - addresses.len());
            addresses
                .extend(selected.map(|position| RowAddress { segment: segment.file.id, position }));
        }
        offset = offset.saturating_sub(positions.len());
    }
    addresses
}
