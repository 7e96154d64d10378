//! Turns stored blob handles into what an assembler needs to fetch the blobs itself.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{Array, AsArray, FixedSizeBinaryArray, RecordBatch};
use arrow::datatypes::SchemaBuilder;
use pinrank_catalog::Zone;
use pinrank_core::blocking::run_bulk_computation;
use pinrank_core::{BlobHandle, GroupId, LeaseId, Result};
use pinrank_rpc::plan::{Locations, PlanBlock, ReadHeader, SignedHandle};

use crate::context::NodeContext;

/// Signing this many rows takes about half a millisecond.
const MAX_INLINE_ROW_COUNT: usize = 1024;

pub(super) async fn create_plan_block(
    context: &Arc<NodeContext>,
    rows: RecordBatch,
    blob_columns: &[usize],
    lease: LeaseId,
) -> Result<PlanBlock> {
    let is_expensive = rows.num_rows() * blob_columns.len() > MAX_INLINE_ROW_COUNT;
    let mut block = run_bulk_computation(is_expensive, {
        let (context, blob_columns) = (context.clone(), blob_columns.to_vec());
        move || sign_handles(&context, rows, &blob_columns, lease)
    })
    .await?;
    let storage = context.tables.storage();
    let destroyed_groups = storage.select_destroyed_groups(block.locations.keys().copied());
    if !destroyed_groups.is_empty() {
        Box::pin(probe_packs(context, &block.rows, blob_columns, destroyed_groups)).await?;
    }
    // A pack can be in a group that is newer than this node's placement map.
    if block.locations.values().any(Vec::is_empty) {
        storage.refresh_placement().await?;
        for (group, addresses) in &mut block.locations {
            *addresses = storage.locate_group(*group);
        }
    }
    Ok(block)
}

/// Fails if a pack of `rows` in `groups` is lost. An assembler would retry it until its own timeout.
async fn probe_packs(
    context: &NodeContext,
    rows: &RecordBatch,
    blob_columns: &[usize],
    groups: HashSet<GroupId>,
) -> Result<()> {
    let (storage, mut packs) = (context.tables.storage(), HashSet::new());
    for &index in blob_columns {
        let values = rows.column(index).as_fixed_size_binary().iter().flatten();
        let handles = values.map(|bytes| SignedHandle::from_bytes(bytes).handle);
        let handles = handles.filter(|handle| handle.length > 0 && groups.contains(&handle.group));
        packs.extend(handles.map(|handle| (handle.pack, handle.group)));
    }
    for (pack, group) in packs {
        storage.probe_file(pack, group).await?;
    }
    Ok(())
}

/// Returns [`ReadHeader::zone_workers`]. A result of one block names only the workers that it uses.
pub(super) fn list_zone_workers(
    context: &NodeContext,
    zone: Option<Zone>,
    header: &ReadHeader,
    first_block: &PlanBlock,
) -> Vec<String> {
    let Some(zone) = zone.filter(|_| !header.blob_columns.is_empty()) else { return Vec::new() };
    let mut addresses = context.tables.storage().list_zone_workers(&zone);
    if header.session.is_none() {
        let used_addresses: HashSet<_> = first_block.locations.values().flatten().collect();
        addresses.retain(|address| used_addresses.contains(address));
    }
    addresses
}

pub(super) fn count_blob_bytes(rows: &RecordBatch, blob_columns: &[usize]) -> u64 {
    let handles = blob_columns.iter().flat_map(|&index| rows.column(index).as_fixed_size_binary());
    handles.flatten().map(|bytes| u64::from(BlobHandle::from_bytes(bytes).length)).sum()
}

fn sign_handles(
    context: &NodeContext,
    rows: RecordBatch,
    blob_columns: &[usize],
    lease: LeaseId,
) -> Result<PlanBlock> {
    let (secret, storage) = (context.authenticator.secret(), context.tables.storage());
    let mut locations = Locations::new();
    let mut sign_handle = |bytes: &[u8]| {
        let handle = BlobHandle::from_bytes(bytes);
        if handle.length > 0 {
            locations.entry(handle.group).or_insert_with(|| storage.locate_group(handle.group));
        }
        SignedHandle::sign(secret, lease, handle).to_bytes()
    };
    let (schema, mut columns, _) = rows.into_parts();
    let mut schema = SchemaBuilder::from(&*schema);
    for &index in blob_columns {
        let handles = columns[index].as_fixed_size_binary().iter();
        let signed_handles = FixedSizeBinaryArray::try_from_sparse_iter_with_size(
            handles.map(|handle| handle.map(&mut sign_handle)),
            SignedHandle::ENCODED_LENGTH as i32,
        )?;
        Arc::make_mut(schema.field_mut(index)).set_data_type(signed_handles.data_type().clone());
        columns[index] = Arc::new(signed_handles);
    }
    Ok(PlanBlock { rows: RecordBatch::try_new(Arc::new(schema.finish()), columns)?, locations })
}
