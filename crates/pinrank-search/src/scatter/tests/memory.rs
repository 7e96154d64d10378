//! Tables that do not fit in a search node's memory.

use std::fs;
use std::path::{Path, PathBuf};

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use pinrank_core::ErrorCode;
use pinrank_table::RowCondition;
use pinrank_table::{Preloader, Readiness, RowSource};
use tempfile::TempDir;

use crate::LocalDirectory;
use crate::SearchConfig;
use crate::testing::cluster::{TestCluster, TestNode, create_config, wait_until};
use crate::testing::table::{TestTable, list_live_rows};

/// Large enough for a prefilter. A segment's scan codes take 1.5 MB, and its rows as much again.
const ROW_COUNT: usize = 9000;

async fn add_node(cluster: &mut TestCluster, directory: &Path, budget_bytes: usize) -> TestNode {
    let local_directory =
        Some(LocalDirectory { path: directory.to_owned(), reserved_bytes: 0, cache_key: None });
    let config =
        SearchConfig { memory_budget_bytes: budget_bytes, local_directory, ..create_config() };
    cluster.add_node(None, config).await
}

fn list_files(directory: &Path, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|other| other == extension)).collect()
}

/// Returns a node that has room for the scan codes of three segments, but not for their rows.
async fn start_small_node(directory: &Path) -> (TestCluster, TestNode, TestTable) {
    let mut cluster = TestCluster::start().await;
    let node = add_node(&mut cluster, directory, 6 << 20).await;
    let table = TestTable::create_random(&cluster, &[ROW_COUNT; 3]).await;
    wait_until(|| node.search.get_status().file_segment_count >= 2).await;
    wait_until(|| list_files(directory, "index").len() == 3).await;
    (cluster, node, table)
}

/// Asserts that lookups by ID and by predicate, and a take of every row, are right.
async fn verify_lookups(cluster: &TestCluster, table: &TestTable) {
    let (search, snapshot) = (&cluster.search, &table.snapshot);
    let (ids, addresses): (Vec<_>, Vec<_>) = list_live_rows(snapshot).unzip();
    let mut expected = Vec::from_iter(list_live_rows(snapshot).filter(|(id, _)| id % 4000 == 1));
    expected.sort_by_key(|&(id, _)| id);
    let selected_ids = expected.iter().map(|&(id, _)| id).collect();
    let expected = Vec::from_iter(expected.iter().map(|&(_, address)| address).enumerate());
    assert_eq!(search.find_ids(snapshot, &[], &selected_ids).await.unwrap(), expected);

    let segments = snapshot.list_segments();
    let selector = RowCondition::Predicate(
        "caption LIKE '%07' AND bucket < 50 AND embedding IS NOT NULL".into(),
    );
    let matches = search.find_rows(snapshot, &segments, &selector).await.unwrap();
    let matching_ids = segments.iter().zip(&matches).flat_map(|(segment, positions)| {
        positions.iter().map(|position| segment.min_id + i64::from(position))
    });
    itertools::assert_equal(
        matching_ids,
        ids.iter().copied().filter(|&id| id > 100 && id % 100 == 7),
    );

    let rows = search.take_rows(snapshot, &addresses, &[2, 0]).await.unwrap();
    let [buckets, taken_ids] =
        [0, 1].map(|index| rows.column(index).as_primitive::<Int64Type>().values());
    assert_eq!(taken_ids, &ids);
    assert!(buckets.iter().zip(&ids).all(|(bucket, id)| *bucket == id % 100));
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_in_files_give_the_same_results_also_when_the_files_are_damaged() {
    let directory = TempDir::new().unwrap();
    let (cluster, node, mut table) = start_small_node(directory.path()).await;
    table.delete_rows(|id| id % 13 == 0).await;
    let damages: [fn(&mut Vec<u8>); 3] =
        [|_| {}, |bytes| bytes.iter_mut().step_by(50).for_each(|byte| *byte ^= 1), Vec::clear];
    for (round, damage) in damages.iter().flat_map(|damage| [damage; 2]).enumerate() {
        wait_until(|| node.search.get_status().file_segment_count >= 2).await;
        for path in list_files(directory.path(), "rows") {
            let mut bytes = fs::read(&path).unwrap();
            damage(&mut bytes);
            fs::write(&path, bytes).unwrap();
        }
        match round % 2 {
            0 => table.verify_mixed_requests().await,
            _ => verify_lookups(&cluster, &table).await,
        }
    }
    wait_until(|| node.search.get_status().memory_bytes <= 6 << 20).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn first_filter_on_a_small_column_without_codes_reads_no_row_file() {
    let (directory, mut cluster) = (TempDir::new().unwrap(), TestCluster::start().await);
    let mut node = add_node(&mut cluster, directory.path(), 6 << 20).await;
    // The captions are too many for filter codes.
    let table = TestTable::create_random(&cluster, &[3 * ROW_COUNT]).await;
    for is_restarted in [false, true] {
        if is_restarted {
            node.membership.leave().await.unwrap();
            drop(node);
            node = add_node(&mut cluster, directory.path(), 6 << 20).await;
        }
        wait_until(|| node.search.get_status().file_segment_count == 1).await;
        wait_until(|| node.search.get_status().optimizing_segment_count == 0).await;
        let path = list_files(directory.path(), "rows").remove(0);
        let contents = fs::read(&path).unwrap();
        // A failed read would delete or replace the file.
        fs::write(&path, []).unwrap();
        let selector = RowCondition::Predicate("caption LIKE '%12345'".into());
        let segments = table.snapshot.list_segments();
        let matches = cluster.search.find_rows(&table.snapshot, &segments, &selector).await;
        assert_eq!(matches.unwrap(), [[12345].into()]);
        assert_eq!(fs::metadata(&path).unwrap().len(), 0);
        fs::write(&path, contents).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_that_do_not_all_fit_leave_memory_free_for_loads() {
    const BUDGET_BYTES: usize = 16 << 20;
    let (directory, mut cluster) = (TempDir::new().unwrap(), TestCluster::start().await);
    let node = add_node(&mut cluster, directory.path(), BUDGET_BYTES).await;
    let _table = TestTable::create_random(&cluster, &[ROW_COUNT; 6]).await;
    wait_until(|| {
        let status = node.search.get_status();
        (status.loaded_segment_count, status.optimizing_segment_count) == (6, 0)
            && status.memory_bytes <= status.budget_bytes / 100 * 60
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_node_reuses_intact_files_and_rebuilds_damaged_ones() {
    let directory = TempDir::new().unwrap();
    let (mut cluster, node, mut table) = start_small_node(directory.path()).await;
    node.membership.leave().await.unwrap();
    drop(node);
    let paths = list_files(directory.path(), "index");
    let contents = Vec::from_iter(paths.iter().map(|path| fs::read(path).unwrap()));
    let get_write_time = |path: &PathBuf| fs::metadata(path).and_then(|file| file.modified()).ok();
    let intact_time = get_write_time(&paths[2]);
    let mut flipped = contents[0].clone();
    flipped[100_000] ^= 1;
    fs::write(&paths[0], flipped).unwrap();
    fs::write(&paths[1], &contents[2]).unwrap();

    let node = add_node(&mut cluster, directory.path(), 100 << 20).await;
    node.search.wait_until_ready().await;
    table.verify_mixed_requests().await;
    wait_until(|| {
        (0..2).all(|index| fs::read(&paths[index]).is_ok_and(|bytes| bytes == contents[index]))
    })
    .await;
    assert_eq!(get_write_time(&paths[2]), intact_time);
    wait_until(|| node.search.get_status().file_segment_count == 0).await;
    table.verify_mixed_requests().await;
    verify_lookups(&cluster, &table).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lookups_work_and_upserts_are_refused_when_scan_codes_do_not_fit() {
    for has_disk in [true, false] {
        let (directory, mut cluster) = (TempDir::new().unwrap(), TestCluster::start().await);
        let node = add_node(&mut cluster, directory.path(), 2 << 20).await;
        if !has_disk {
            fs::remove_dir(directory.path()).unwrap();
        }
        let mut table = TestTable::create_random(&cluster, &[ROW_COUNT; 3]).await;
        verify_lookups(&cluster, &table).await;
        let error = cluster.search.rank(table.create_request(1, 10, 100)).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::Overloaded, "{error}");
        let status = node.search.get_status();
        assert!(status.required_bytes > status.budget_bytes);

        let (snapshot, segments) = (&table.snapshot, table.snapshot.list_segments());
        let check = cluster.search.check_capacity(
            snapshot.id.table_id,
            &snapshot.schema,
            &segments[1..],
            &segments[..1],
        );
        let error = check.await.unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidArgument, "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn preload_is_refused_only_if_no_replica_can_store_its_rows() {
    let (directories, mut cluster) =
        ([(); 2].map(|()| TempDir::new().unwrap()), TestCluster::start().await);
    let full_node = add_node(&mut cluster, directories[0].path(), 8 << 20).await;
    fs::remove_dir(directories[0].path()).unwrap();
    let mut table = TestTable::create_random(&cluster, &[ROW_COUNT]).await;
    wait_until(|| full_node.search.get_status().loaded_segment_count == 1).await;
    let [small, large] = [100, 3 * ROW_COUNT].map(|row_count| table.generate_vectors(row_count));
    let [small, large] = [table.write_segment(small).await, table.write_segment(large).await];
    let (search, snapshot) = (cluster.search.clone(), table.snapshot.clone());
    let preload_segment = async |segment| {
        let (table_id, schema) = (snapshot.id.table_id, &snapshot.schema);
        search.preload_segments(table_id, schema, &[segment], Readiness::OneReplica).await
    };

    let error = preload_segment(large).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::InvalidArgument, "{error}");
    assert!(error.message.contains("its disk is full"), "{error}");
    assert_eq!(full_node.search.get_status().loaded_segment_count, 1);
    preload_segment(small).await.unwrap();
    table.verify_mixed_requests().await;

    let _other_node = add_node(&mut cluster, directories[1].path(), 12 << 20).await;
    preload_segment(large).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn patch_values_count_against_the_budget_and_every_version_stays_exact() {
    let directory = TempDir::new().unwrap();
    let (cluster, node, mut table) = start_small_node(directory.path()).await;
    // Feed `step` sets 200 bytes in every `step`-th row, so the first alone is most of the budget.
    let create_caption = |step: i64, id: i64| (id % step == 0).then(|| format!("{step} {id:0200}"));
    let (mut snapshots, mut file_ids) = (Vec::new(), Vec::new());
    for step in 1..=3 {
        file_ids.push(table.merge_captions(|id| create_caption(step, id)).await);
        snapshots.push(table.snapshot.clone());
    }
    let cache = node.search.get_file_cache();
    for last_step in [1, 3, 2, 3, 1] {
        let snapshot = &snapshots[last_step as usize - 1];
        let (ids, addresses): (Vec<_>, Vec<_>) = list_live_rows(snapshot).unzip();
        let rows = cluster.search.take_rows(snapshot, &addresses, &[3, 0]).await.unwrap();
        let expected =
            ids.iter().map(|&id| (1..=last_step).rev().find_map(|step| create_caption(step, id)));
        let captions = rows.column(0).as_string::<i32>().iter();
        itertools::assert_equal(captions.map(|caption| caption.map(String::from)), expected);
        assert!(cache.list_files().contains(&file_ids[0]));
        wait_until(|| node.search.get_status().memory_bytes <= 6 << 20).await;
    }
    cache.remove_files(&file_ids).unwrap();
    assert!(cache.list_files().iter().all(|id| !file_ids.contains(id)));
}

#[tokio::test(flavor = "multi_thread")]
async fn first_predicate_on_a_coded_column_reads_no_row_file() {
    let directory = TempDir::new().unwrap();
    let (cluster, _node, mut table) = start_small_node(directory.path()).await;
    table.delete_rows(|id| id % 13 == 0).await;
    // A read of an empty file would have the node load the segment again, and replace that file.
    let paths = list_files(directory.path(), "rows");
    paths.iter().for_each(|path| fs::write(path, []).unwrap());
    let (snapshot, segments) = (&table.snapshot, table.snapshot.list_segments());
    let matches =
        cluster.search.find_written_rows(snapshot, &segments, "bucket = 7").await.unwrap();
    for (segment, positions) in segments.iter().zip(matches) {
        itertools::assert_equal(
            positions.iter().map(|position| segment.min_id + i64::from(position)),
            (segment.min_id..=segment.max_id).filter(|id| id % 100 == 7 && id % 13 != 0),
        );
    }
    assert!(paths.iter().all(|path| fs::read(path).is_ok_and(|bytes| bytes.is_empty())));
}

/// A query can be the vector of a row that is erased later.
#[tokio::test(flavor = "multi_thread")]
async fn index_files_do_not_depend_on_queries() {
    // Queries with an offset are unlike the rows, so the structures are fitted to them.
    for offset in [0.0, 3.0] {
        let (directories, mut cluster) =
            ([(); 2].map(|()| TempDir::new().unwrap()), TestCluster::start().await);
        let is_optimized = |node: &TestNode| {
            let status = node.search.get_status();
            (status.loaded_segment_count, status.optimizing_segment_count) == (2, 0)
        };
        let queried_node = add_node(&mut cluster, directories[0].path(), 100 << 20).await;
        let mut table = TestTable::create_random(&cluster, &[100]).await;
        let mut request = table.create_request(300, 1, 100);
        request.vectors.iter_mut().flatten().for_each(|component| *component += offset);
        table.verify_request(request).await;
        table.append_random_segments(&[ROW_COUNT]).await;
        wait_until(|| is_optimized(&queried_node)).await;
        let idle_node = add_node(&mut cluster, directories[1].path(), 100 << 20).await;
        wait_until(|| is_optimized(&idle_node)).await;

        let expected = fs::read(&list_files(directories[1].path(), "index")[0]).unwrap();
        let paths = list_files(directories[0].path(), "index");
        assert!(paths.iter().all(|path| fs::read(path).unwrap() == expected), "offset {offset}");
        assert_eq!(paths.len(), usize::from(offset == 0.0));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn query_data_is_removed_only_after_the_fitted_index_is_replaced() {
    let (directory, mut cluster) = (TempDir::new().unwrap(), TestCluster::start().await);
    let node = add_node(&mut cluster, directory.path(), 100 << 20).await;
    let mut table = TestTable::create_random(&cluster, &[100]).await;
    let mut request = table.create_request(300, 1, 100);
    request.vectors.iter_mut().flatten().for_each(|component| *component += 3.0);
    table.verify_request(request).await;
    table.append_random_segments(&[ROW_COUNT]).await;
    let find_fitted_index =
        || node.search.list_indexes().into_iter().find(|index| index.is_fitted_to_queries());
    wait_until(|| find_fitted_index().is_some()).await;

    let (scanned_index, cache) = (find_fitted_index(), node.search.get_file_cache());
    wait_until(|| {
        assert!(!cache.remove_query_data(7));
        find_fitted_index().is_none()
    })
    .await;
    assert!(!cache.remove_query_data(7));
    drop(scanned_index);
    wait_until(|| cache.remove_query_data(7)).await;
    let request = table.create_request(3, 10, 100);
    table.verify_request(request).await;
}
