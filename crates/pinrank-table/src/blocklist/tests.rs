use std::collections::{BTreeMap, BTreeSet};

use pinrank_catalog::{Catalog, FormatLevel, decode_value, encode_value};
use pinrank_core::Result;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::file::{BLOCK_RECORD_COUNT, EncodedFile};
use super::*;
use crate::Tables;
use crate::tests::fixture::Cluster;

/// The bars of a table, and what they must be.
struct Fixture {
    tables: Tables,
    limits: LevelLimits,
    blocklist: Blocklist,
    expected: BTreeMap<i64, BlocklistRecord>,
    written_record_count: u64,
}

impl Fixture {
    async fn new(limits: LevelLimits) -> Result<Self> {
        let tables = Cluster::open(Catalog::in_memory_at(FormatLevel::NEWEST)).await?.node;
        let (blocklist, expected) = Default::default();
        Ok(Self { tables, limits, blocklist, expected, written_record_count: 0 })
    }

    /// Both values go through their stored form.
    fn apply_edit(&mut self, edit: &BlocklistEdit) -> Result<()> {
        let next = self.blocklist.apply_edits(&[decode_value(&encode_value(edit))?]).unwrap();
        self.blocklist = decode_value(&encode_value(&next))?;
        Ok(())
    }

    /// Without an `entry`, it lifts the bars.
    fn change_ids(&mut self, ids: BTreeSet<i64>, entry: Option<BlocklistEntry>) -> Result<()> {
        for &id in &ids {
            match &entry {
                Some(BlocklistEntry { version, reason }) => {
                    let record = BlocklistRecord {
                        id: id.into(),
                        version: *version,
                        reason: (**reason).into(),
                    };
                    self.expected.entry(id).or_insert(record);
                }
                None => drop(self.expected.remove(&id)),
            }
        }
        let change = BlocklistChange { ids: Vec::from_iter(ids).into(), entry };
        self.apply_edit(&BlocklistEdit::Append(change.into()))
    }

    async fn merge_files(&mut self) -> Result<()> {
        let upload = self.tables.storage().begin_upload().await?;
        let reader = self.tables.open_blocklist(&self.blocklist).await?;
        let edit = reader.merge_files(&upload, self.limits).await?;
        upload.mark_committed();
        self.written_record_count += edit.added.iter().map(|file| file.record_count).sum::<u64>();
        self.apply_edit(&BlocklistEdit::Merge(edit.into()))
    }

    async fn write_legacy_file(&mut self) -> Result<()> {
        let upload = self.tables.storage().begin_upload().await?;
        let reader = self.tables.open_blocklist(&self.blocklist).await?;
        let file = upload.write_file(reader.encode_legacy_file().await?).await?;
        upload.mark_committed();
        self.apply_edit(&BlocklistEdit::Compact { file, change_count: reader.changes.len() })
    }

    /// Returns a reader whose caches are empty.
    async fn open_cold_reader(&self) -> Result<BlocklistReader> {
        let mut reader = self.tables.open_blocklist(&self.blocklist).await?;
        reader.store = BlocklistStore::new(self.tables.storage().clone());
        Ok(reader)
    }
}

/// Returns the numbers of indexes and of blocks that `reader` has read.
fn count_reads(reader: &BlocklistReader) -> (usize, usize) {
    (reader.store.indexes.iter().count(), reader.store.blocks.iter().count())
}

#[tokio::test]
async fn lookups_pages_and_counts_equal_a_model() -> Result<()> {
    for seed in 0..4 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let file_count = [30, 1500][seed as usize % 2];
        let mut fixture = Fixture::new(LevelLimits { first_level_count: 16, file_count }).await?;
        for step in 0..150 {
            let count = 1 << rng.random_range(0..9);
            let mut ids = BTreeSet::from_iter((0..count).map(|_| rng.random_range(-3000..3000)));
            ids.extend([i64::MIN, i64::MAX].into_iter().filter(|_| rng.random_bool(0.1)));
            let reason = "r".repeat(rng.random_range(0..3));
            let entry = BlocklistEntry { version: 1 + step / 3, reason };
            fixture.change_ids(ids, rng.random_bool(0.75).then_some(entry))?;
            while rng.random_bool(0.5) {
                match step < 10 * seed {
                    true => fixture.write_legacy_file().await?,
                    false => fixture.merge_files().await?,
                }
            }
            let reader = fixture.open_cold_reader().await?;
            assert_eq!(reader.count_ids().await?, fixture.expected.len() as u64);
            let mut ids = BTreeSet::from_iter((0..200).map(|_| rng.random_range(-3000..3000)));
            ids.extend([i64::MIN, i64::MAX]);
            let expected =
                Vec::from_iter(ids.iter().filter_map(|id| fixture.expected.get(id)).cloned());
            assert_eq!(reader.find_records(ids.into_iter().collect()).await?, expected);

            let versions = rng.random_range(1..=1 + step / 6)..=rng.random_range(step / 4..=step);
            let (mut range, limit) =
                (BlocklistRecord::select_versions(versions.clone()), rng.random_range(100..1000));
            let mut expected = Vec::from_iter(fixture.expected.values().cloned());
            expected.retain(|record| versions.contains(&record.version));
            expected.sort();
            for page in expected.chunks(limit) {
                assert_eq!(reader.read_page(&mut range, limit).await?, page);
            }
            assert_eq!(reader.read_page(&mut range, limit).await?, []);
            assert!(range.is_empty());
        }
        let levels = fixture.blocklist.stored.get_levels().unwrap();
        assert!(levels.files.iter().any(|file| file.level >= 3));
    }
    Ok(())
}

#[tokio::test]
async fn costs_follow_what_is_touched_at_two_sizes() -> Result<()> {
    let rng = &mut StdRng::seed_from_u64(0);
    let mut fixture =
        Fixture::new(LevelLimits { first_level_count: 1024, file_count: 4096 }).await?;
    for (bar_count, level_count) in [(10_000, 3), (100_000, 4)] {
        while fixture.expected.len() < bar_count {
            let entry =
                BlocklistEntry { version: fixture.blocklist.last_version + 1, reason: "r".into() };
            fixture.change_ids((0..1000).map(|_| rng.random()).collect(), Some(entry))?;
            while !fixture.blocklist.changes.is_empty() {
                let previous_count = fixture.written_record_count;
                fixture.merge_files().await?;
                assert!(fixture.written_record_count - previous_count <= 16 * 4096);
            }
        }
        // In each of the two orders.
        assert!(fixture.written_record_count <= 2 * 5 * level_count as u64 * bar_count as u64);

        let reader = fixture.open_cold_reader().await?;
        let barred_id = *fixture.expected.keys().nth(bar_count / 2).unwrap();
        assert_eq!(reader.find_records([barred_id].into()).await?.len(), 1);
        assert!(matches!(count_reads(&reader), (index_count, 1) if index_count <= level_count));

        let reader = fixture.open_cold_reader().await?;
        let other_ids = BTreeSet::<i64>::from_iter((0..1000).map(|_| rng.random()));
        assert_eq!(reader.find_records(other_ids.into_iter().collect()).await?, []);
        assert_eq!(count_reads(&reader).1, 0);
        let index_bytes: usize =
            reader.store.indexes.iter().map(|(_, index)| index.memory_bytes()).sum();
        assert!(index_bytes <= 4 * bar_count, "{index_bytes} bytes");

        let reader = fixture.open_cold_reader().await?;
        let mut range = BlocklistRecord::select_versions(1..=fixture.blocklist.last_version / 2);
        assert_eq!(reader.read_page(&mut range, 2 * BLOCK_RECORD_COUNT).await?.len(), 1024);
        assert!(count_reads(&reader).1 <= 8, "{:?}", count_reads(&reader));
    }
    Ok(())
}

#[tokio::test]
async fn concurrent_readers_of_a_version_share_its_delta() -> Result<()> {
    let mut fixture = Fixture::new(LevelLimits::DEFAULT).await?;
    fixture.change_ids([1].into(), Some(BlocklistEntry { version: 1, reason: String::new() }))?;
    let (first, second) = (fixture.open_cold_reader().await?, fixture.open_cold_reader().await?);
    assert!(Arc::ptr_eq(first.get_delta().await?, second.get_delta().await?));

    let lifting = BlocklistEdit::Append(BlocklistChange { ids: [1].into(), entry: None }.into());
    let next = fixture.blocklist.apply_edits(&[lifting]).unwrap();
    assert_eq!(fixture.tables.open_blocklist(&next).await?.count_ids().await?, 0);
    let delta = Arc::downgrade(first.get_delta().await?);
    drop((first, second));
    assert!(delta.upgrade().is_none());
    Ok(())
}

#[test]
fn stored_blocklist_of_an_earlier_release_has_the_same_encoding() {
    let id = pinrank_core::FileId([7; 16]);
    let file = FileRef { id, group: pinrank_core::GroupId(1), length: 2, checksum: 3 };
    assert_eq!(encode_value(&StoredBlocklist::None), encode_value(&None::<FileRef>));
    assert_eq!(encode_value(&StoredBlocklist::Legacy(file)), encode_value(&Some(file)));
}

/// Another hash in a new version of the filter's library would make stored filters miss their IDs.
#[tokio::test]
async fn encoding_of_a_file_is_stable() -> Result<()> {
    let create_record =
        |id: i64| BlocklistRecord { id: id.into(), version: 1, reason: "lawsuit".into() };
    let encoded = EncodedFile::new(RecordOrder::Id, &Vec::from_iter((0..1000).map(create_record)))?;
    let upload = pinrank_storage::Storage::in_memory(Catalog::in_memory()).begin_upload().await?;
    let file = encoded.write(&upload, 0).await?.0.file;
    assert_eq!((file.length, file.checksum), (7776, 4_128_612_844));
    Ok(())
}
