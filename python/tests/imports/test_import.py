"""Import stores the values of binary files exactly, or refuses the files."""

import datetime
import io

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.commands import Importer, create_rows

UNCOMPRESSED = {"compression": "none", "use_dictionary": False, "write_statistics": False}


@pytest.fixture
def importer(cluster, client, table_name, tmp_path):
    return Importer(cluster, client, table_name, tmp_path)


def test_int96_timestamps_are_preserved(importer):
    dates = [datetime.datetime(9999, 12, 31), datetime.datetime(1650, 6, 1), None]
    instants = pa.array([1, -1, None], pa.timestamp("ns"))
    rows = create_rows(
        [1, 2, 3], nested=[{"a": "x", "b": [date]} for date in dates], date=dates, instant=instants
    )
    importer.write_parquet(
        "spark.parquet", rows, use_deprecated_int96_timestamps=True, store_schema=False
    )
    actual = importer.import_rows()
    assert actual.drop_columns("instant").to_pylist() == rows.drop_columns("instant").to_pylist()
    assert actual["instant"].combine_chunks() == instants


@pytest.mark.parametrize(
    ("marker", "format_name"),
    [
        ("_delta_log/00000000000000000000.json", "Delta Lake"),
        ("metadata/v1.metadata.json", "Iceberg"),
        (".hoodie/hoodie.properties", "Hudi"),
        ("_versions/1.manifest", "Lance"),
    ],
)
def test_table_formats_with_deleted_rows_are_refused(importer, marker, format_name):
    importer.write_text(f"table/{marker}", "{}")
    importer.write_parquet("table/data/removed.parquet", create_rows([1]))
    for path in [".", "table", "table/data", "table/data/removed.parquet"]:
        importer.assert_refused(format_name, path)


def test_lance_blob_descriptors_are_refused(importer):
    descriptors = pa.array([{"position": 64, "size": 2}])
    field = pa.field("image", descriptors.type, metadata={"lance-encoding:blob": "true"})
    importer.write_parquet("rows.parquet", create_rows([1]).append_column(field, descriptors))
    importer.assert_refused("blob_handling")


def test_page_checksums_are_verified(importer):
    rows = create_rows([1], image=[b"content-1"])
    path = importer.write_parquet("rows.parquet", rows, write_page_checksum=True, **UNCOMPRESSED)
    path.write_bytes(path.read_bytes().replace(b"content-1", b"content-2"))
    importer.assert_refused("checksum")


def test_flipped_bit_in_an_export_is_refused(importer, client):
    name = f"{importer.table_name}-source"
    client.create_table(name, create_rows([1], image=[b"content"]), vector_column="embedding")
    importer.run_command("export", name, "backup.parquet")
    client.drop_table(name)
    path = importer.directory / "backup.parquet"
    content = path.read_bytes()
    # The header holds the checksum, and the footer declares it.
    offsets = {*range(52), *range(0, len(content), 41), *range(len(content) - 8, len(content))}
    for offset in offsets | {content.index(b"pinrank version"), content.index(b"pinrank.export")}:
        path.write_bytes(
            content[:offset] + bytes([content[offset] ^ 1 << offset % 8]) + content[offset + 1 :]
        )
        importer.assert_refused("backup.parquet")
    path.write_bytes(content)
    assert importer.import_rows()["image"].to_pylist() == [b"content"]


def test_export_has_temporal_types_that_other_readers_know(importer, client):
    instant = datetime.datetime(2024, 5, 1, 12, 30)
    rows = create_rows(
        [1],
        instant=pa.array([instant], pa.timestamp("s")),
        zoned=pa.array([[instant]], pa.list_(pa.timestamp("s", "Europe/Paris"))),
        time=pa.array([instant.time()], pa.time32("s")),
        date=pa.array([instant.date()], pa.date64()),
    )
    expected = (
        client.create_table(importer.table_name, rows, vector_column="embedding")
        .scan(columns=["*"])
        .to_arrow()
    )
    importer.run_command("export", importer.table_name, "day=1")
    exported = pq.read_table(importer.directory / "day=1", partitioning=None)
    assert exported.to_pylist() == [rows.to_pylist()[0] | {"date": datetime.datetime(2024, 5, 1)}]
    client.drop_table(importer.table_name)
    assert importer.import_rows() == expected


def test_partition_keys_become_columns(importer):
    rows = create_rows(
        [1, 2, 3],
        rights=["a/b c", "revoked", None],
        year=[2023, 2024, 2024],
        code=["007", "1", "2"],
    )
    pq.write_to_dataset(rows, importer.directory, partition_cols=["rights", "year", "code"])
    assert importer.import_rows().to_pylist() == rows.to_pylist()
    paths = importer.directory.rglob("*.parquet")
    assert importer.import_rows(*paths, "--restart").to_pylist() == rows.to_pylist()


def test_sheet_without_an_id_column_gets_ids_only_on_request(importer):
    importer.write_text("assets.csv", "asset_id\nA-2\nA-3\n")
    np.save(importer.create_path("assets.npy"), np.ones((2, 2), np.float32))
    importer.assert_refused("--id-column, or pass --first-id 0")
    assert importer.import_rows(".", "--first-id=5")["id"].to_pylist() == [5, 6]


@pytest.mark.parametrize(
    "options",
    [
        ["--column=a=Utf8", "--column=a=Int32"],
        ["--blob-from=image=a", "--blob-from=image=b", "--blob-root=."],
    ],
)
def test_option_that_names_a_column_twice_is_refused(importer, options):
    importer.write_parquet("rows.parquet", create_rows([1], a=["1"], b=["2"]))
    importer.assert_refused("twice", ".", *options)


def test_matrix_beside_rows_with_ids_gets_ids_only_on_request(importer):
    importer.write_parquet("rows.parquet", create_rows([7]))
    importer.assert_refused("--first-id has no effect", ".", "--first-id=0")
    np.save(importer.create_path("more.npy"), np.ones((2, 2), np.float32))
    importer.assert_refused("pass --first-id")
    assert importer.import_rows(".", "--first-id=8")["id"].to_pylist() == [7, 8, 9]


def test_numbered_shards_get_ids_in_numeric_order(importer):
    embeddings = [[float(index), 1.0] for index in range(12)]
    for index, embedding in enumerate(embeddings):
        np.save(importer.create_path(f"shard_{index}.npy"), np.array([embedding], np.float32))
    rows = importer.import_rows(*sorted(importer.directory.iterdir()))
    assert rows["embedding"].to_pylist() == embeddings


@pytest.mark.parametrize("dtype", ["<f2", ">f4", "<f8", "i1", ">i2", "<i8", "<u4"])
@pytest.mark.parametrize("order", ["C", "F"])
def test_npy_layouts(importer, dtype, order):
    embeddings = [[1, 2, 3], [4, 5, 6]]
    np.save(importer.create_path("embeddings.npy"), np.array(embeddings, dtype, order=order))
    assert importer.import_rows()["embedding"].to_pylist() == embeddings


def test_metadata_beside_npy_files_is_matched_by_row(importer):
    embeddings = np.arange(1.0, 11.0).reshape(5, 2)
    np.save(importer.create_path("vectors_0.npy"), embeddings[:2])
    np.save(importer.create_path("vectors_1.npy"), np.asfortranarray(embeddings[2:]))
    importer.write_text("metadata.csv", "caption\na\nb\nc\nd\n")
    importer.write_text(".manifest", "metadata.csv,vectors_0.npy,vectors_1.npy")
    arguments = [".", "--manifest=.manifest", "--first-id=0"]
    importer.assert_refused("lists 4 rows, but 5 vectors", *arguments)
    importer.write_text("metadata.csv", "caption\na\nb\nc\nd\ne\n")
    expected = {"id": [0, 1, 2, 3, 4], "caption": list("abcde"), "embedding": embeddings.tolist()}
    assert importer.import_rows(*arguments, "--chunk-size", "50").to_pydict() == expected

    importer.client.drop_table(importer.table_name)
    (importer.directory / "metadata.csv").unlink()
    importer.write_parquet("metadata_0.parquet", pa.table({"id": [10, 20, 30]}))
    importer.write_parquet("metadata_1.parquet", pa.table({"id": [40, 50]}))
    importer.assert_refused("vectors_0.npy has 2 vectors")
    importer.write_parquet("metadata_0.parquet", pa.table({"id": [10, 20]}))
    importer.write_parquet("metadata_1.parquet", pa.table({"id": [30, 40, 50]}))
    assert importer.import_rows().to_pydict() == {
        "id": [10, 20, 30, 40, 50],
        "embedding": embeddings.tolist(),
    }


@pytest.mark.parametrize(
    ("first", "second"),
    [
        (pa.nulls(1), pa.array(["pier"])),
        (pa.nulls(1), pa.nulls(1)),
        (pa.array([None], pa.float64()), pa.array(["pier"])),
        (pa.array([[]]), pa.array([["pier"]])),
        (pa.array([1], pa.int8()), pa.array([2**40])),
        (pa.array([1]), pa.array([0.5])),
        (pa.array(["a"]).dictionary_encode(), pa.array(["b"], pa.large_string())),
        (pa.array([True]).dictionary_encode(), pa.array([False]).dictionary_encode()),
        (pa.array([1.5]).dictionary_encode(), pa.array([2.5]).dictionary_encode()),
        (
            pa.array([["a"]], pa.list_(pa.dictionary(pa.int8(), pa.string()))),
            pa.array([["b", None]]),
        ),
        (pa.array([1], pa.timestamp("ms")), pa.array([1], pa.timestamp("us"))),
        (pa.array([{"a": None, "b": 1}]), pa.array([{"b": 2, "a": "x"}])),
    ],
    ids=lambda array: str(array.type),
)
@pytest.mark.parametrize("extension", ["parquet", "arrow"])
def test_shards_may_differ_harmlessly(importer, first, second, extension):
    for index, values in enumerate([first, second]):
        rows, path = (
            create_rows([index], value=values),
            importer.create_path(f"{index}.{extension}"),
        )
        with (pq.ParquetWriter if extension == "parquet" else pa.ipc.new_file)(
            path, rows.schema
        ) as writer:
            writer.write_table(rows)
    assert importer.import_rows()["value"].to_pylist() == first.to_pylist() + second.to_pylist()


def test_pandas_index_and_categoricals(importer):
    frame = (
        create_rows(range(4), is_public=[True, False] * 2)
        .to_pandas()
        .astype({"is_public": "category"})
    )
    frame.iloc[[0, 1, 3]].to_parquet(importer.create_path("0.parquet"))
    frame.iloc[2:3].to_parquet(importer.create_path("1.parquet"))
    pd.DataFrame({"id": []}).to_parquet(importer.create_path("2.parquet"))
    assert (
        importer.import_rows().to_pylist()
        == create_rows(range(4), is_public=[True, False] * 2).to_pylist()
    )


@pytest.mark.parametrize(
    ("rows", "expected_message"),
    [
        (create_rows(range(1, 3001), year=[None] * 2999 + ["new"]), "'year'"),
        (pa.table({"id": [1], "year": [1]}), "'embedding'"),
        (pa.table({"id": [1], "embedding": [[1.0, 2.0, 3.0]], "year": [1]}), "'embedding'"),
    ],
)
def test_all_shards_are_checked_before_the_first_commit(importer, rows, expected_message):
    importer.write_parquet("0.parquet", create_rows([0], year=[2024]))
    importer.write_parquet("1.parquet", rows)
    importer.assert_refused(expected_message)
    table = importer.client.create_table(
        importer.table_name, create_rows([-1], year=[1]), vector_column="embedding"
    )
    assert expected_message in importer.run_command(
        "import", importer.table_name, ".", "--jobs=1", expected_status=1
    )
    assert table.scan().to_arrow()["id"].to_pylist() == [-1]


def test_shard_may_omit_a_nullable_column_of_an_existing_table(importer):
    table = importer.client.create_table(
        importer.table_name, create_rows([-1], year=[1]), vector_column="embedding"
    )
    importer.write_parquet("0.parquet", create_rows([0], year=[2024]))
    importer.write_parquet("1.parquet", create_rows([1]))
    importer.run_command("import", importer.table_name, ".")
    assert table.scan().to_arrow().sort_by("id")["year"].to_pylist() == [1, 2024, None]


def test_hugging_face_images_become_blobs(importer):
    importer.write_parquet(
        "train.parquet", create_rows([1], image=[{"bytes": None, "path": "pier.png"}])
    )
    importer.assert_refused("a path but no bytes", ".", "--blob-column", "image")
    importer.write_parquet(
        "train.parquet", create_rows([1, 2], image=[{"bytes": b"PNG", "path": "pier.png"}, None])
    )
    rows = importer.import_rows(".", "--blob-column", "image")
    assert (rows["image"].to_pylist(), rows["image_path"].to_pylist()) == (
        [b"PNG", None],
        ["pier.png", None],
    )


def test_large_dictionary_value_is_not_copied_into_one_batch(importer):
    """A batch of all rows would exceed the 2 GiB that a binary array can hold."""
    images = pa.DictionaryArray.from_arrays(np.zeros(1000, np.int32), pa.array([bytes(3_000_000)]))
    rows = create_rows(range(1000), image=images, extra=np.zeros(1000))
    importer.write_parquet("rows.parquet", rows, store_schema=False)
    importer.client.create_table(
        importer.table_name, create_rows([1], image=[b""]), vector_column="embedding"
    )
    # The unknown column ends the import after the first batch is decoded, before 3 GB are stored.
    assert "'extra'" in importer.run_command("import", importer.table_name, ".", expected_status=1)


@pytest.mark.parametrize("field_index", [1, 3], ids=["uncompressed_page_size", "num_values"])
def test_impossible_page_size_is_refused(importer, field_index):
    path = importer.write_parquet("rows.parquet", create_rows(range(50)), compression="none")
    content, column = path.read_bytes(), pq.read_metadata(path).row_group(0).column(0)
    end = column.dictionary_page_offset
    for index in range(field_index + 1):
        start = end = end + (2 if index == 3 else 1)
        while content[end] & 0x80:
            end += 1
        end += 1
    max_int32 = b"\xfe\xff\xff\xff\x0f"
    page_end = column.data_page_offset - len(max_int32) + end - start
    path.write_bytes(
        content[:start] + max_int32 + content[end:page_end] + content[column.data_page_offset :]
    )
    importer.assert_refused("a page is corrupt")


@pytest.mark.parametrize("create_writer", [pq.ParquetWriter, pa.ipc.new_file, pa.ipc.new_stream])
def test_concatenated_files_are_refused(importer, create_writer):
    content = b""
    for rows in [create_rows([1, 2]), create_rows([3, 4])]:
        with create_writer(output := io.BytesIO(), rows.schema) as writer:
            writer.write_table(rows)
        content += output.getvalue()
    importer.create_path("rows.arrow").write_bytes(content)
    importer.assert_refused("rows.arrow")


def test_stream_that_ends_between_batches_is_refused(importer):
    rows = create_rows([1])
    writer = pa.ipc.new_stream(output := io.BytesIO(), rows.schema)
    writer.write_table(rows)
    importer.create_path("rows.arrows").write_bytes(output.getvalue())
    importer.assert_refused("truncated")


def test_row_counts_in_the_footer_are_verified(importer):
    path = importer.write_parquet("rows.parquet", create_rows(range(50)), **UNCOMPRESSED)
    content = path.read_bytes()
    # 0x16 starts a 64-bit field of the footer, and 0x64 encodes 50.
    file_count_offset = content.index(b"\x16\x64\x19\x1c")
    path.write_bytes(content.replace(b"\x16\x64", b"\x16\x60"))
    importer.assert_refused("corrupt")
    path.write_bytes(content[:file_count_offset] + b"\x16\x00" + content[file_count_offset + 2 :])
    assert importer.import_rows().num_rows == 50
