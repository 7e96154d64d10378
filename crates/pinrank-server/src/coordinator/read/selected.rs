//! The order of results that are not ranked: lookups by ID, and scans.

use arrow::array::{Array, AsArray};
use arrow::datatypes::Float32Type;
use foldhash::{HashMap, HashSet};
use pinrank_core::api::ReadRequest;
use pinrank_core::blocking::run_computation;
use pinrank_core::{Error, Result, RowIds, VectorColumn};
use pinrank_table::{RowAddress, RowCondition, RowSource, SegmentRef, Snapshot};
use roaring::RoaringBitmap;

use pinrank_search::scatter::SearchCluster;

/// Sorting this many IDs takes about half a millisecond.
const MAX_INLINE_ID_COUNT: usize = 8192;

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
        let predicate = request.filter.map(RowCondition::Predicate);
        let Some(ids) = request.ids else {
            return Ok(Self::Scan(match predicate {
                Some(predicate) => find_matches(search, snapshot, &predicate).await?,
                None => list_live_rows(snapshot),
            }));
        };
        let addresses = locate_ids(search, snapshot, &ids, predicate).await?;
        Ok(Self::Lookup(addresses.into_iter().flatten().collect()))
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
    ids: &RowIds,
) -> Result<(Vec<Vec<f32>>, Vec<RowAddress>)> {
    let addresses = locate_ids(search, snapshot, ids, None).await?;
    let get_address = |(id, address): (_, Option<_>)| {
        address.ok_or_else(|| {
            Error::not_found(format!("vector_ids: version {} has no row {id}", snapshot.id.version))
        })
    };
    let addresses: Vec<_> = ids.iter().zip(addresses).map(get_address).collect::<Result<_>>()?;
    let rows = search.take_rows(snapshot, &addresses, &[column.index]).await?;
    if let Some(index) = (0..ids.len()).find(|&index| rows.column(0).is_null(index)) {
        let (id, name) = (ids.get_id(index), snapshot.schema.get_column_name(column.index));
        return Err(Error::invalid_argument(format!(
            "vector_ids: row {id} has no vector in column '{name}'"
        )));
    }
    let components = rows.column(0).as_fixed_size_list().values().as_primitive::<Float32Type>();
    let vectors = components.values().chunks(column.dimension).map(Vec::from);
    Ok((vectors.collect(), addresses))
}

/// Returns the address of each of `ids` that has a row which satisfies `predicate`.
async fn locate_ids(
    search: &SearchCluster,
    snapshot: &Snapshot,
    ids: &RowIds,
    predicate: Option<RowCondition>,
) -> Result<Vec<Option<RowAddress>>> {
    let (is_expensive, ids) = (ids.len() > MAX_INLINE_ID_COUNT, ids.clone());
    let (sorted_ids, id_indexes) =
        run_computation(is_expensive, move || Ok(ids.sort_and_locate())).await?;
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
    let mut addresses = vec![None; sorted_ids.len()];
    rows.into_iter().for_each(|(id_index, address)| addresses[id_index] = Some(address));
    Ok(id_indexes.into_iter().map(|index| addresses[index as usize]).collect())
}

async fn find_matches(
    search: &SearchCluster,
    snapshot: &Snapshot,
    selector: &RowCondition,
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
