use pinrank_catalog::Catalog;
use pinrank_core::{ErrorCode, FileRef, GroupId, Metric, TableSchema};
use pinrank_storage::Storage;
use tempfile::TempDir;

use super::*;
use crate::LocalDirectory;
use crate::SearchConfig;
use crate::node::files::local_files::DiskSpace;
use crate::node::files::local_files::tests::create_schema;

const SEGMENT_BYTES: u64 = 40 << 20;

/// Returns a cache with space for two segments, of which it loads one at a time.
fn create_cache() -> (Arc<SegmentCache>, Arc<TableSchema>) {
    let config = SearchConfig { memory_budget_bytes: 100 << 20, ..SearchConfig::default() };
    let loader = SegmentLoader::new(Storage::in_memory(Catalog::in_memory()), &config).unwrap();
    (SegmentCache::new(loader, config.memory_budget_bytes), Arc::new(create_schema(Metric::Dot)))
}

/// Returns a segment whose file does not exist.
fn create_segment(schema: &Arc<TableSchema>, index: u8) -> TableSegment {
    let id = FileId([index; 16]);
    let segment = SegmentRef {
        file: FileRef { id, group: GroupId(0), length: SEGMENT_BYTES, checksum: 0 },
        pack_list: None,
        row_count: 1,
        min_id: 0,
        max_id: 0,
        dropped_column_count: 0,
        blob_bytes: 0,
        memory_bytes: SEGMENT_BYTES,
        shard: Default::default(),
    };
    TableSegment { table_id: TableId([0; 16]), schema: schema.clone(), segment }
}

async fn acquire_permits(
    cache: &SegmentCache,
    source: &TableSegment,
    load_priority: LoadPriority,
) -> impl Sized + use<> {
    let promotion = CancellationToken::new();
    if load_priority == LoadPriority::NewRows {
        promotion.cancel();
    }
    cache.loader.acquire_permits(&source.segment, &promotion).await
}

#[tokio::test]
async fn new_rows_and_requests_overtake_background_loads() {
    let (cache, schema) = create_cache();
    let segments = [0, 1, 2].map(|index| create_segment(&schema, index));
    let _permits = acquire_permits(&cache, &segments[0], LoadPriority::Background).await;
    let loads =
        segments.each_ref().map(|segment| cache.start_preload(segment, LoadPriority::Background));
    tokio::task::yield_now().await;
    assert!(cache.start_preload(&segments[1], LoadPriority::NewRows).await.is_err());
    assert!(cache.start_loads(&segments[2..]).remove(0).await.is_err());
    assert!(loads[0].peek().is_none());
}

#[tokio::test(start_paused = true)]
async fn full_disk_keeps_the_row_files_of_segments_that_may_be_owned() {
    let (directory, schema) = (TempDir::new().unwrap(), Arc::new(create_schema(Metric::Dot)));
    let segments = [0, 1].map(|index| create_segment(&schema, index));
    let paths = segments
        .each_ref()
        .map(|source| directory.path().join(format!("{}.rows", source.segment.file.id)));
    paths.iter().for_each(|path| std::fs::write(path, []).unwrap());
    let local_directory = Some(LocalDirectory {
        path: directory.path().to_owned(),
        reserved_bytes: 0,
        cache_key: None,
    });
    let config = SearchConfig { local_directory, ..SearchConfig::default() };
    let loader = SegmentLoader::new(Storage::in_memory(Catalog::in_memory()), &config).unwrap();
    let cache = SegmentCache::new(loader, config.memory_budget_bytes);

    cache.free_disk_space(Some(DiskSpace::Full)).await;
    assert_eq!(paths.each_ref().map(|path| path.exists()), [true, true]);
    cache.set_owned_segments(&segments[..1]);
    cache.free_disk_space(Some(DiskSpace::Full)).await;
    assert_eq!(paths.each_ref().map(|path| path.exists()), [true, false]);
    cache.state.lock().stores_rows = false;
    assert_eq!(cache.get_status().required_bytes, segments[0].estimate_required_bytes(true));
}

#[tokio::test]
async fn owned_segment_revokes_the_memory_of_unowned_ones_that_are_in_use() {
    let (cache, schema) = create_cache();
    let segments = [0, 1, 2].map(|index| create_segment(&schema, index));
    let old_loads = cache.start_loads(&segments[..2]);
    assert_eq!(old_loads.len(), 2);
    cache.set_owned_segments(&segments[2..]);
    assert!(cache.start_loads(&segments[2..]).is_empty());
    assert!(cache.start_loads(&segments[..2]).len() < 2);
}

#[tokio::test]
async fn compressible_segments_are_loaded_one_at_a_time() {
    let (cache, schema) = create_cache();
    let mut source = create_segment(&schema, 0);
    source.segment.file.length = 1000;
    let _permits = acquire_permits(&cache, &source, LoadPriority::NewRows).await;
    assert!(acquire_permits(&cache, &source, LoadPriority::NewRows).now_or_never().is_none());
}

#[tokio::test]
async fn large_load_prepares_the_allocator_before_it_reads() {
    static PREPARED_BYTES: Mutex<u64> = Mutex::new(0);
    let prepare_allocation = |byte_count| *PREPARED_BYTES.lock() = byte_count;
    let config = SearchConfig { prepare_allocation, ..SearchConfig::default() };
    let loader = SegmentLoader::new(Storage::in_memory(Catalog::in_memory()), &config).unwrap();
    let source = create_segment(&Arc::new(create_schema(Metric::Dot)), 0);
    assert!(loader.load_segment(&source, &CancellationToken::new()).await.is_err());
    assert!(*PREPARED_BYTES.lock() >= 2 * SEGMENT_BYTES);
}

#[tokio::test]
async fn waiting_preload_takes_no_memory_and_ends_with_its_ownership() {
    let (cache, schema) = create_cache();
    let segments = [0, 1, 2].map(|index| create_segment(&schema, index));
    let permits = (
        acquire_permits(&cache, &segments[0], LoadPriority::Background).await,
        acquire_permits(&cache, &segments[0], LoadPriority::NewRows).await,
    );
    cache.set_owned_segments(&segments);
    let loads =
        segments.each_ref().map(|segment| cache.start_preload(segment, LoadPriority::Background));
    tokio::task::yield_now().await;
    assert_eq!(cache.get_status().memory_bytes, 0);

    cache.set_owned_segments(&segments[..1]);
    let _request = cache.start_loads(&segments[1..2]).remove(0);
    assert_eq!(cache.get_status().memory_bytes, segments[1].estimate_required_bytes(true));
    drop(permits);
    for (load, is_abandoned) in loads.into_iter().zip([false, false, true]) {
        let error = load.await.err().unwrap();
        assert_eq!(error.code == ErrorCode::Conflict, is_abandoned, "{error}");
    }
    assert_eq!(cache.get_status().loading_segment_count, 0);
}
