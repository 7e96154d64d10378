use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::*;

const TABLE_IDS: [TableId; 2] = [TableId([1; 16]), TableId([2; 16])];

fn load_segment(
    index: &Arc<IdIndex>,
    table_id: TableId,
    ids: impl IntoIterator<Item = i64>,
) -> SegmentIds {
    let segment = SegmentIds::new(index.clone(), table_id, ids.into_iter().collect()).unwrap();
    segment.insert_rows();
    segment
}

fn generate_ids(rng: &mut StdRng, max_count: usize) -> Vec<i64> {
    let count = rng.random_range(0..max_count);
    let ids = BTreeSet::from_iter((0..count).map(|_| rng.random_range(-3000..3000)));
    let mut ids = Vec::from_iter(ids);
    ids.shuffle(rng);
    ids
}

fn count_index_bytes(index: &IdIndex) -> usize {
    index.partitions.iter().map(Partition::memory_bytes).sum()
}

#[test]
fn lookups_equal_a_scan_while_segments_are_loaded_and_dropped() {
    let (rng, index) = (&mut StdRng::seed_from_u64(0), IdIndex::new());
    let mut segments = Vec::new();
    for _ in 0..300 {
        let table_id = TABLE_IDS[rng.random_range(0..2)];
        segments.push(load_segment(&index, table_id, generate_ids(rng, 3000)));
        segments.retain(|_| rng.random_bool(0.95));
        if rng.random_bool(0.2) {
            index.remove_released_rows();
        }
        let mut selected = Vec::from_iter(segments.iter());
        selected.retain(|segment| segment.table_id == table_id && rng.random_bool(0.7));
        selected.extend(selected.first().copied());
        let mut ids = generate_ids(rng, 500);
        ids.sort_unstable();
        let scan_segment = |segment: &&SegmentIds| {
            let find_row = |(position, id)| Some((position, ids.binary_search(&id).ok()? as u32));
            Vec::from_iter((0..).zip(segment.ids().to_integers()).filter_map(find_row))
        };
        let expected = Vec::from_iter(selected.iter().map(scan_segment));
        assert_eq!(find_id_rows(selected, &ids.into()), expected);
    }
    assert!(index.slots.lock().last_slot < 100, "slots are reused");
}

#[test]
fn candidate_with_another_id_is_omitted() {
    let index = IdIndex::new();
    let segment = load_segment(&index, TABLE_IDS[0], [5]);
    // This is the state after a collision of the hashes of 5 and 6.
    index.insert_ids(TABLE_IDS[0], segment.slot, &[6].into());
    assert_eq!(find_id_rows([&segment], &[5, 6].into()), [[(0, 0)]]);
}

#[test]
fn concurrent_resizes_and_removals_hide_no_row() {
    let (index, is_finished) = (IdIndex::new(), AtomicBool::new(false));
    let (segment, ids) = (load_segment(&index, TABLE_IDS[0], 0..5000), (0..5000).collect());
    let expected = [Vec::from_iter((0..5000).zip(0..))];
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut others = Vec::new();
            for round in 0..30 {
                others.push(load_segment(
                    &index,
                    TABLE_IDS[0],
                    round * 2000..round * 2000 + 90_000,
                ));
                if round % 10 == 9 {
                    others.clear();
                    index.remove_released_rows();
                }
            }
            is_finished.store(true, Ordering::Relaxed);
        });
        while !is_finished.load(Ordering::Relaxed) {
            assert_eq!(find_id_rows([&segment], &ids), expected);
        }
    });
}

#[test]
fn memory_and_candidates_do_not_depend_on_the_number_of_segments() {
    const SEGMENT_ROW_COUNT: i64 = 50_000;
    let (index, mut segments) = (IdIndex::new(), Vec::new());
    for start in (0..60).map(|number| number * SEGMENT_ROW_COUNT) {
        segments.push(load_segment(&index, TABLE_IDS[0], start..start + SEGMENT_ROW_COUNT));
        if segments.len() >= 10 {
            let row_count = start + SEGMENT_ROW_COUNT;
            assert!(count_index_bytes(&index) <= row_count as usize * ID_INDEX_BYTES_PER_ROW);
            let ids = RowIds::from_iter((-1000..1000).map(|number| number * (row_count / 1000)));
            assert!((1000..1005).contains(&index.find_candidates(TABLE_IDS[0], &ids).len()));
        }
    }
    segments.pop();
    assert!(!index.needs_removal());
    segments.truncate(10);
    assert!(index.needs_removal());
    index.remove_released_rows();
    assert!(count_index_bytes(&index) <= 500_000 * ID_INDEX_BYTES_PER_ROW);
}

#[test]
fn long_strings_with_a_common_prefix_rarely_collide() {
    let index = IdIndex::new();
    let ids = Vec::from_iter((0..200_000).map(|number| format!("{number:/>256}")));
    let ids = RowIds::from_iter(ids.iter().map(String::as_str));
    let (present_ids, absent_ids) = (&ids.slice(..100_000), &ids.slice(100_000..));
    index.insert_ids(TABLE_IDS[0], 1, present_ids);
    assert!((100_000..100_005).contains(&index.find_candidates(TABLE_IDS[0], present_ids).len()));
    assert!(index.find_candidates(TABLE_IDS[0], absent_ids).len() < 5);
    assert!(index.find_candidates(TABLE_IDS[1], present_ids).len() < 5);
}
