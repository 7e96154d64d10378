use std::sync::Arc;

use arrow::array::StringArray;
use arrow::datatypes::{DataType, Field, Schema};
use arrow::json::ReaderBuilder;
use bytes::Bytes;
use pinrank_catalog::Catalog;
use pinrank_core::{ErrorCode, Metric, Predicate};
use serde_json::{Value, json};

use super::*;
use crate::write_packs;

/// Returns rows in stored form that have a column of every supported type. Odd IDs have nulls.
fn create_rows(ids: &[i64]) -> (TableSchema, RecordBatch) {
    let columns = [
        ("Boolean", json!(true)),
        ("Int8", json!(-1)),
        ("UInt64", json!(u64::MAX)),
        ("Float16", json!(0.5)),
        ("Decimal32(1, 1)", json!("0.5")),
        ("Decimal64(12, 2)", json!("-1.25")),
        ("Decimal128(5, 2)", json!("-1.25")),
        ("Decimal256(60, 2)", json!("-1.25")),
        ("Utf8", json!("caption")),
        ("LargeUtf8", json!("")),
        ("LargeBinary", json!("00ff")),
        ("FixedSizeBinary(2)", json!("00ff")),
        ("Date32", json!(-1)),
        ("Date64", json!(86_400_000)),
        ("Time32(s)", json!(1)),
        ("Time64(ns)", json!(1)),
        ("Duration(s)", json!(1)),
        (r#"Timestamp(s, "Europe/Paris")"#, json!(1)),
        ("Timestamp(ns)", json!(1)),
        ("LargeList(List(non-null Utf8, field: 'element'))", json!([["a"], [], null])),
        ("FixedSizeList(2 x Float64)", json!([1, null])),
        (r#"Struct("a": non-null Int8, "b": List(Utf8View))"#, json!({"a": 1, "b": ["c"]})),
        (
            r#"Map("pairs": non-null Struct("k": non-null Utf8, "v": Int8), unsorted)"#,
            json!({"a": 1}),
        ),
    ];
    let mut fields = vec![Field::new("image", DataType::Binary, true)];
    fields.extend(columns.iter().map(|(name, _)| Field::new(*name, name.parse().unwrap(), true)));
    fields.push(Field::new("vector", DataType::new_list(DataType::Float32, true), true));
    fields.push(Field::new("id", DataType::Int64, true));
    let arrow_schema = Arc::new(Schema::new(fields));
    let schema =
        TableSchema::new(&arrow_schema, "id", "vector", Some(3), Metric::Dot, &["image".into()])
            .unwrap();

    let mut decoder =
        ReaderBuilder::new(arrow_schema).with_batch_size(ids.len()).build_decoder().unwrap();
    for id in ids {
        let mut row = Value::from_iter(columns.iter().filter(|_| id % 2 == 0).cloned());
        (row["id"], row["vector"]) = (json!(id), json!([id, 0.5, -1]));
        decoder.decode(row.to_string().as_bytes()).unwrap();
    }
    let rows = schema.normalize_batch(&decoder.flush().unwrap().unwrap(), 0).unwrap();
    let rows = replace_handles(&schema, &rows, encode_handles(ids.iter().map(|_| None)).unwrap());
    (schema, rows)
}

fn replace_handles(schema: &TableSchema, rows: &RecordBatch, handles: ArrayRef) -> RecordBatch {
    let columns = [&[handles], &rows.columns()[1..]].concat();
    RecordBatch::try_new(schema.stored_schema().clone(), columns).unwrap()
}

pub async fn begin_upload() -> (Storage, Upload) {
    let storage = Storage::in_memory(Catalog::in_memory());
    let upload = storage.begin_upload().await.unwrap();
    (storage, upload)
}

#[tokio::test]
async fn every_supported_type_round_trips() {
    let (storage, upload) = begin_upload().await;
    let (schema, rows) = create_rows(&[4, -7, 10, 1]);
    let batches = vec![rows.slice(0, 1), rows.slice(1, 3)];
    let reference = write_segment(&upload, &schema, batches, &[]).await.unwrap();
    assert_eq!((reference.row_count, reference.min_id, reference.max_id), (4, -7, 10));

    let segment = Segment::load(&storage, &reference).await.unwrap();
    assert_eq!(segment.get_rows(&schema), rows);
    assert_eq!(segment.vectors()[3..6], [-7.0, 0.5, -1.0]);
    assert_eq!(segment.find_ids(&[-7, 5, 10].into()), [1, 2].into());
    assert_eq!(segment.find_ids(&(0..10).collect()), [0, 3].into());

    let extended = schema.add_columns(&[Field::new("added", DataType::Utf8, true)]).unwrap();
    assert_eq!(segment.get_rows(&extended), rows);
    for (text, expected_count) in
        [("added IS NULL", 4), ("added <> 'a' OR added = 'a'", 0), ("(Utf8 < added) IS UNKNOWN", 4)]
    {
        let matches = Predicate::parse(text, &extended).unwrap().evaluate(&rows).unwrap();
        assert_eq!(matches.count_set_bits(), expected_count, "{text}");
    }
    let taken = segment
        .take_rows(&extended, &[2, 0, 2], &[schema.id_column(), rows.num_columns()])
        .unwrap();
    assert_eq!(taken["id"].as_primitive::<Int64Type>().values(), &[10, 4, 10]);
    assert_eq!(taken["added"].null_count(), 3);
    assert!(segment.take_rows(&schema, &[4], &[0]).is_err());
}

#[tokio::test]
async fn pack_list_is_a_separate_file_only_for_a_large_segment() {
    for (row_count, expected_file_count) in [(2, 1), (2000, 2)] {
        let (storage, upload) = begin_upload().await;
        let used = write_packs(&upload, vec![Bytes::from("blob"); row_count]).await.unwrap();
        let unused = write_packs(&upload, vec![Bytes::from("other")]).await.unwrap();
        let (schema, rows) = create_rows(&Vec::from_iter(0..row_count as i64));
        let rows = replace_handles(
            &schema,
            &rows,
            encode_handles(used.handles.into_iter().map(Some)).unwrap(),
        );

        let error =
            write_segment(&upload, &schema, vec![rows.clone()], &unused.packs).await.unwrap_err();
        assert!(error.message.contains("unknown pack"), "{error}");
        let packs = [unused.packs[0], used.packs[0]];
        let segment = write_segment(&upload, &schema, vec![rows], &packs).await.unwrap();
        assert_eq!(
            storage.list_stored_files().await.unwrap().len(),
            packs.len() + expected_file_count
        );
        let expected = PackUsage { pack: used.packs[0], referenced_bytes: 4 * row_count as u64 };
        assert_eq!(read_pack_list(&storage, &segment).await.unwrap(), [expected]);
    }
}

#[test]
fn unknown_format_version_is_refused() {
    let (schema, rows) = create_rows(&[1]);
    let mut bytes =
        encode_segment(&schema, split_row_groups(&schema, &[rows]), None, 1000).unwrap().to_vec();
    let entry = b"pinrank.format_version\x18\x011";
    let offset = bytes.windows(entry.len()).position(|window| window == entry).unwrap();
    bytes[offset + entry.len() - 1] = b'3';
    let error = decode_segment(bytes.into(), u64::MAX).err().unwrap();
    assert_eq!(error.code, ErrorCode::DataCorrupted);
    assert!(error.message.contains("format version 3"), "{error}");
}

/// Decodes 40 adjacent rows of 1 MiB among 4,000 short ones, in batches of 1 MiB by the mean row.
fn check_batches_of_skewed_rows(
    create_groups: fn(&TableSchema, &[RecordBatch]) -> Vec<encoding::RowGroup>,
) {
    let (schema, rows) = create_rows(&Vec::from_iter(0..4000));
    let captions = (0..4000).map(|row| "c".repeat(usize::from(row < 40) << 20));
    let (column, mut columns) = (schema.find_column("Utf8").unwrap(), rows.columns().to_vec());
    columns[column] = Arc::new(StringArray::from_iter_values(captions));
    let rows = [RecordBatch::try_new(rows.schema(), columns).unwrap()];
    let bytes = encode_segment(&schema, create_groups(&schema, &rows), None, 50 << 20).unwrap();
    assert!(decode_segment(bytes.clone(), 50 << 20).unwrap().1 == rows[0].columns());
    for batch in SegmentDecoder::new(bytes, 50 << 20).unwrap().read_other_columns(100).unwrap() {
        let byte_count = count_array_bytes(batch.unwrap().columns()).unwrap();
        assert!(byte_count <= 17 << 20, "a batch has {byte_count} bytes");
    }
}

#[test]
fn adjacent_large_rows_are_decoded_in_small_batches() {
    check_batches_of_skewed_rows(split_row_groups);
}

/// Releases before 0.2.0 cut row groups by their compressed size.
#[test]
#[should_panic(expected = "a batch has")]
fn adjacent_large_rows_of_one_row_group_are_decoded_in_small_batches() {
    check_batches_of_skewed_rows(|_, rows| {
        vec![encoding::RowGroup { batches: rows.to_vec(), ..Default::default() }]
    });
}

#[tokio::test]
async fn id_column_is_read_alone_and_verified() {
    let (storage, upload) = begin_upload().await;
    let (schema, rows) = create_rows(&Vec::from_iter((0..3000).map(|id| 7777 - 3 * id)));
    // The footer of this many row groups exceeds the first read.
    let groups = (0..3000).step_by(50).map(|start| encoding::RowGroup {
        batches: vec![rows.slice(start, 50)],
        ..Default::default()
    });
    let small = write_segment(&upload, &schema, vec![rows.clone()], &[]).await.unwrap();
    let bytes = encode_segment(&schema, groups.collect(), None, small.memory_bytes).unwrap();
    let write_file =
        async |bytes: Bytes| SegmentRef { file: upload.write_file(bytes).await.unwrap(), ..small };
    for segment in [small, write_file(bytes.clone()).await] {
        let ids = read_id_column(&storage, &schema, &segment).await.unwrap();
        assert_eq!(ids.as_ref(), Some(rows.column(schema.id_column())));
    }
    let read_damaged_file = async |pattern: &[u8]| {
        let mut bytes = bytes.to_vec();
        let offset = bytes.windows(pattern.len()).position(|window| window == pattern).unwrap();
        bytes[offset] ^= 1;
        read_id_column(&storage, &schema, &write_file(bytes.into()).await).await
    };
    let error = read_damaged_file(&7774_i64.to_le_bytes()).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::DataCorrupted);
    assert_eq!(read_damaged_file(b"pinrank.id_checksum").await, Ok(None));
}
