"""The names and the order of input files never give a row another row's vector or a wrong value."""

import bz2
import gzip
import io
import lzma
from datetime import date, datetime

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from support.commands import Importer, create_rows

COMPRESSORS = {
    "gz": gzip.compress,
    "zst": lambda data: pa.compress(data, "zstd", asbytes=True),
    "bz2": bz2.compress,
    "xz": lzma.compress,
}


@pytest.fixture
def importer(cluster, client, table_name, tmp_path):
    return Importer(cluster, client, table_name, tmp_path)


@pytest.mark.parametrize("extension", ["gz", "zst", "bz2", "xz"])
@pytest.mark.parametrize(
    ("name", "lines"),
    [
        ("feed.csv", ["id,rights\n", "1,revoked\n"]),
        ("feed.jsonl", ["\n", '{"id": 1, "rights": "revoked"}\n']),
    ],
)
def test_compressed_feed_is_merged_unless_it_is_truncated(importer, name, lines, extension):
    rows = create_rows([0, 1], rights=["cleared"] * 2)
    table = importer.client.create_table(importer.table_name, rows, vector_column="embedding")
    importer.write_text("plain.csv", "id,rights\n0,expired\n")
    # `cat` and parallel compressors write several members.
    data = b"".join(COMPRESSORS[extension](line.encode()) for line in lines)
    path = importer.create_path(f"{name}.{extension}")
    path.write_bytes(data[:-3])
    assert "cannot decompress" in importer.run_command("merge", table.name, ".", expected_status=1)
    path.write_bytes(data)
    importer.run_command("merge", table.name, ".")
    assert table.get([0, 1]).to_arrow()["rights"].to_pylist() == ["expired", "revoked"]


@pytest.mark.parametrize("name", ["feed.xlsx", "feed.txt", "part-00000", "_feed.zip", "a/b.gz"])
def test_file_of_an_unknown_type_in_a_directory_is_refused(importer, name):
    importer.write_parquet("rows.parquet", create_rows([0]))
    for skipped_name in ["_SUCCESS", "README.txt", "notes.md", "images/0.JPG", ".rows.crc"]:
        importer.write_text(skipped_name, "")
    importer.write_text(name, "id,rights\n0,revoked\n")
    importer.assert_refused(f"{name} may hold rows")
    (importer.directory / name).unlink()
    assert importer.import_rows().to_pylist() == create_rows([0]).to_pylist()


def test_directory_that_encloses_a_feed_does_not_replace_values(importer):
    rows, name = create_rows([1], year=[1968], rights=["cleared"]), importer.table_name
    table = importer.client.create_table(name, rows, vector_column="embedding")
    path = importer.write_parquet("year=2027/month=1/feed.parquet", rows.drop_columns("year"))
    root, importer.directory = importer.directory, path.parent
    commands = [("merge", argument) for argument in [path.name, ".", path, root / "year=2027"]]
    for command, argument in [*commands, ("import", path.name), ("import", ".")]:
        message = importer.run_command(command, name, argument, expected_status=1)
        assert "sets column 'year'" in message
    assert table.get([1]).to_arrow()["year"].to_pylist() == [1968]
    importer.run_command("merge", name, root)
    assert table.get([1]).to_arrow()["year"].to_pylist() == [2027]
    assert "sets column 'year'" in importer.run_command("import", name, path)


def test_symlink_gives_the_extension_of_a_cached_file(importer):
    importer.write_text(".cache/f3a9", 'id,embedding\n1,"[1,1]"\n')
    importer.create_path("rows.csv").symlink_to(".cache/f3a9")
    assert importer.import_rows().to_pylist() == create_rows([1]).to_pylist()


def test_truncated_stream_whose_last_batch_ends_like_the_marker_is_refused(importer):
    rows = create_rows(range(16), value=pa.array([-1, 0] * 8, pa.int32()))
    writer = pa.ipc.new_stream(output := io.BytesIO(), rows.schema)
    writer.write_table(rows)
    assert output.getvalue().endswith(b"\xff" * 4 + bytes(4))
    importer.create_path("rows.arrows").write_bytes(output.getvalue())
    importer.assert_refused("truncated")
    writer.close()
    importer.create_path("rows.arrows").write_bytes(output.getvalue())
    assert importer.import_rows().to_pylist() == rows.to_pylist()


@pytest.mark.parametrize("method_name", ["to_parquet", "to_feather"])
def test_ids_in_a_range_index_of_pandas_are_not_renumbered(importer, method_name):
    np.save(importer.create_path("vectors.npy"), np.array([[1, 7], [1, 5], [1, 3]], np.float32))
    frame = pd.DataFrame({"rights": list("abc")}, pd.RangeIndex(7, 2, -2, name="id"))
    path = importer.write_parquet("rows.parquet", pa.Table.from_pandas(frame).slice(1))
    importer.assert_refused("range index 'id'")
    getattr(frame, method_name)(path)
    importer.assert_refused("range index 'id'")
    getattr(frame.reset_index(), method_name)(path)
    rows = importer.import_rows(".", "--chunk-size=1")
    assert rows.to_pylist() == create_rows([3, 5, 7], rights=list("cba")).to_pylist()


@pytest.mark.parametrize("command", ["import", "merge"])
@pytest.mark.parametrize("name", ["id", "rank"])
def test_range_index_of_a_sorted_file_changes_no_row(importer, command, name):
    rows = create_rows([0, 1, 2], rank=[0, 1, 2], rights=list("cba"))
    frame = rows.drop_columns(name).to_pandas().set_axis(pd.RangeIndex(3, name=name))
    frame.to_parquet(importer.create_path("rows.parquet"), index=True)
    importer.import_rows()
    importer.write_parquet("rows.parquet", pa.Table.from_pandas(frame).sort_by("rights"))
    message = importer.run_command(command, importer.table_name, ".", expected_status=1)
    assert f"range index '{name}'" in message
    table = importer.client.open_table(importer.table_name)
    assert table.scan(columns=["*"]).to_arrow().to_pylist() == rows.to_pylist()


def test_range_index_that_is_no_column_of_the_table_is_reported(importer):
    rows = create_rows([0, 1])
    frame = rows.to_pandas().rename_axis("line")
    frame.to_parquet(importer.create_path("rows.parquet"))
    assert "range index 'line'" in importer.run_command("import", importer.table_name, ".")
    assert importer.import_rows(".", "--restart").to_pylist() == rows.to_pylist()


def test_values_in_a_footer_are_no_boundary_of_concatenated_files(importer):
    rows = create_rows([1, 2], ARROW1ARROW1=["PAR1PAR1"] * 2)
    importer.write_parquet("1.parquet", rows.slice(0, 1), write_page_index=True)
    with pa.ipc.new_file(importer.create_path("2.arrow"), rows.schema) as writer:
        writer.write_table(rows.slice(1))
    assert importer.import_rows().to_pylist() == rows.to_pylist()


def test_range_index_that_is_a_column_of_another_file_is_refused(importer):
    for first_id, index in [(0, pd.RangeIndex(3)), (3, pd.Index([9, 4, 7]))]:
        frame = create_rows(list(range(first_id, first_id + 3))).to_pandas()
        frame.set_axis(index.rename("rank")).to_parquet(importer.create_path(f"{first_id}.parquet"))
    importer.assert_refused("range index 'rank'")


def test_null_partition_of_duckdb_is_null_in_a_numeric_column(importer):
    for row_id, value in enumerate(["2024", "NULL"]):
        importer.write_parquet(f"year={value}/rows.parquet", create_rows([row_id]))
    assert importer.import_rows()["year"].to_pylist() == [2024, None]


@pytest.mark.parametrize(
    ("value", "expected"), [("__HIVE_DEFAULT_PARTITION__", None), ("%4EULL", "NULL")]
)
def test_null_partition_of_duckdb_is_refused_in_a_text_column(importer, value, expected):
    path = importer.write_parquet("rights=NULL/rows.parquet", create_rows([0]))
    importer.assert_refused(f"rights={value}")
    path.parent.rename(importer.directory / f"rights={value}")
    assert importer.import_rows()["rights"].to_pylist() == [expected]


def test_null_partition_of_a_column_that_the_table_lacks_is_ignored(importer):
    importer.import_rows(importer.write_parquet("rows.parquet", create_rows([0])))
    importer.write_parquet("rights=NULL/rows.parquet", create_rows([1]))
    assert importer.import_rows().to_pylist() == create_rows([0, 1]).to_pylist()


@pytest.mark.parametrize(
    ("value", "entries", "is_shifted"),
    [
        (date(1582, 10, 14), {"legacyDateTime": ""}, True),
        ([{"label": "a", "day": date(1500, 3, 11)}], {"version": "2.4.8"}, True),
        (datetime(1500, 3, 11), {"version": "3.0.3"}, True),
        (datetime(1850, 1, 1), {"legacyINT96": "", "timeZone": "Europe/Prague"}, True),
        (datetime(1900, 1, 1), {"legacyINT96": "", "timeZone": "Europe/Prague"}, False),
        (datetime(1850, 1, 1), {"legacyINT96": "", "timeZone": "Etc/UTC"}, False),
        (date(1582, 10, 15), {"legacyDateTime": "", "timeZone": "Europe/Prague"}, False),
        (date(1500, 3, 11), {"legacyINT96": ""}, False),
        (datetime(1849, 12, 31, 23), {"version": "2.4.8"}, True),
        (datetime(1900, 1, 1), {"version": "2.4.8"}, False),
    ],
)
def test_value_that_the_legacy_calendar_of_spark_shifts_is_refused(
    importer, value, entries, is_shifted
):
    entries = {"version": "3.5.1"} | entries
    metadata = {f"org.apache.spark.{name}": text for name, text in entries.items()}
    rows = create_rows([0, 1], created=[None, value]).replace_schema_metadata(metadata)
    importer.write_parquet("rows.parquet", rows, use_deprecated_int96_timestamps=True)
    if is_shifted:
        importer.assert_refused("column 'created' has values before 1900 in Spark's legacy")
    else:
        assert importer.import_rows()["created"].to_pylist() == [None, value]
