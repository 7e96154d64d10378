//! Files and catalog values. Each mutated file gets a valid checksum, so that it is decoded.

use pinrank_catalog::{Catalog, encode_value};
use pinrank_core::{CommitId, FileId, FileRef, GroupId, Result, TableId};
use pinrank_storage::Storage;
use pinrank_table::{
    BlocklistChange, BlocklistEdit, BlocklistEntry, LogEntry, PackUsage, Patch, PatchEdit,
    PatchValues, PayloadFormat, Segment, SegmentRef, Snapshot, read_pack_list, write_segment,
};

use crate::fuzzer::fuzz_decoder;
use crate::samples::{create_runtime, create_stored_table, create_table};

fn create_reference(id: u8) -> SegmentRef {
    let file = FileRef { id: FileId([id; 16]), group: GroupId(7), length: 9000, checksum: 1 };
    let (row_count, blob_bytes, memory_bytes) = (100_000, 1, 1);
    SegmentRef {
        file,
        pack_list: None,
        row_count,
        min_id: 0,
        max_id: 1,
        dropped_column_count: 0,
        blob_bytes,
        memory_bytes,
        shard: Default::default(),
    }
}

/// Like [`fuzz_decoder`], for a decoder that reads its input from a file.
fn fuzz_file<T>(name: &str, sample: &[u8], read: impl AsyncFn(&Storage, FileRef) -> Result<T>) {
    let runtime = create_runtime();
    fuzz_decoder(name, &[sample], |input| {
        runtime.block_on(async {
            let storage = Storage::in_memory(Catalog::in_memory());
            let upload = storage.begin_upload().await.unwrap();
            let file = upload.write_file(input.to_vec()).await.unwrap();
            upload.mark_committed();
            read(&storage, file).await.is_ok()
        })
    });
}

#[test]
fn fuzz_segments() {
    let sample = create_runtime().block_on(async {
        let (storage, (schema, rows)) =
            (Storage::in_memory(Catalog::in_memory()), create_stored_table());
        let upload = storage.begin_upload().await?;
        storage.read_file(&write_segment(&upload, &schema, vec![rows], &[]).await?.file).await
    });
    let sample = sample.unwrap();
    fuzz_file("segments", &sample, async |storage, file| {
        let reference =
            SegmentRef { file, row_count: 2, memory_bytes: 1000, ..create_reference(0) };
        read_pack_list(storage, &reference).await?;
        Ok(Segment::load(storage, &reference).await?.find_ids(&[1].into()))
    });
}

#[test]
fn fuzz_pack_lists() {
    let packs = [1, 2].map(|id| PackUsage { pack: create_reference(id).file, referenced_bytes: 5 });
    let sample = postcard::to_extend(&packs[..], b"PRPL\x01\0\0\0".to_vec()).unwrap();
    fuzz_file("pack lists", &sample, async |storage, file| {
        read_pack_list(storage, &SegmentRef { pack_list: Some(file), ..create_reference(0) }).await
    });
}

/// Returns version 1 of a table, and the entries of two alternatives for version 2.
fn create_history() -> (Snapshot, [LogEntry; 2]) {
    let [first, second, third] = [1, 2, 3].map(create_reference);
    let schema = create_table().0;
    let narrow_column = schema.select_columns(None).unwrap()[1];
    let patch = Patch::new([2, 9].into(), vec![narrow_column], PatchValues::File(third.file));
    let values = PatchValues::Encrypted { key_file: second.file, ciphertext: vec![7; 20].into() };
    let encrypted_patch = Patch::new([3].into(), vec![narrow_column], values);
    let entry = Some(BlocklistEntry { version: 1, reason: "court order".into() });
    let creation = LogEntry {
        commit_id: CommitId([0; 16]),
        schema: Some(schema),
        added_segments: vec![first, second],
        deleted_rows: vec![(first.file.id, [1, 5, 70_000].into())],
        patch_edits: vec![PatchEdit {
            segment_id: first.file.id,
            kept_count: 0,
            added: vec![patch, encrypted_patch],
        }],
        blocklist_edits: vec![
            BlocklistEdit::Append(BlocklistChange { ids: vec![3, 9].into(), entry }.into()),
            BlocklistEdit::MarkErasure { version: 1 },
        ],
        value_key: Some(second.file),
        ..LogEntry::new("create")
    };
    let update = LogEntry {
        removed_segments: vec![second.file.id],
        added_segments: vec![third],
        deleted_rows: vec![(first.file.id, [2, 5].into())],
        ..creation.clone()
    };
    let entries = [LogEntry { schema: None, ..update.clone() }, update];
    (Snapshot::create(TableId([0; 16]), &creation).unwrap(), entries)
}

/// Panics unless `snapshot` has the invariants that its readers rely on.
fn check_snapshot(snapshot: Snapshot) {
    let schema = &snapshot.schema;
    schema.stored_schema().project(&schema.select_columns(None).unwrap()).unwrap();
    schema.stored_schema().project(schema.blob_columns()).unwrap();
    let row_count: u64 = snapshot.segments.iter().map(|entry| entry.count_live_rows()).sum();
    assert_eq!(snapshot.summary.row_count, row_count);
}

#[test]
fn fuzz_log_entries() {
    let (snapshot, entries) = create_history();
    // Serde alone produces format version 1.
    let samples = entries.map(|entry| [encode_value(&entry), entry.encode()]).concat();
    fuzz_decoder("log entries", &samples, |input| {
        LogEntry::decode(input).and_then(|entry| snapshot.apply(&entry)).map(check_snapshot).is_ok()
    });
}

#[test]
fn fuzz_checkpoints() {
    let (snapshot, [entry, _]) = create_history();
    fuzz_decoder("checkpoints", &[encode_value(&snapshot), snapshot.encode()], |input| {
        Snapshot::decode(input)
            .and_then(|snapshot| snapshot.apply(&entry))
            .map(check_snapshot)
            .is_ok()
    });
}
