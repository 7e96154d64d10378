"""The names and the order of input files never give a row another row's vector or a wrong value."""

import io
from datetime import date, datetime

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from support.commands import Importer, create_rows

SHARD_INDEXES = range(12)


@pytest.fixture
def importer(cluster, client, table_name, tmp_path):
    return Importer(cluster, client, table_name, tmp_path)


def expand_pattern(importer, pattern):
    """Return the paths in the order of a shell."""
    return sorted(map(str, importer.directory.glob(pattern)))


def write_shards(importer, get_matrix_name, has_metadata):
    for index in SHARD_INDEXES:
        np.save(importer.create_path(get_matrix_name(index)), np.array([[1, index]], np.float32))
        if has_metadata:
            importer.write_parquet(f"metadata/rows_{index}.parquet", pa.table({"id": [index]}))


def assert_own_vectors(rows):
    assert rows.to_pylist() == create_rows(SHARD_INDEXES).to_pylist()


def test_metadata_in_shell_order_is_joined_only_with_matrices_in_that_order(importer):
    write_shards(importer, "vectors/{}/matrix.npy".format, has_metadata=True)
    metadata, matrices = (expand_pattern(importer, f"{name}/*") for name in ["metadata", "vectors"])
    importer.assert_refused("numeric order", "vectors", *metadata)
    importer.assert_refused("numeric order", *matrices, "metadata")
    assert_own_vectors(importer.import_rows(*matrices, *metadata))


def test_directories_of_matrices_in_shell_order_are_refused(importer):
    write_shards(importer, "shard_{}/matrix.npy".format, has_metadata=False)
    importer.assert_refused("numeric order", *expand_pattern(importer, "*"))
    assert_own_vectors(importer.import_rows())


def test_numbered_names_with_a_hash_are_read_in_numeric_order(importer):
    write_shards(importer, lambda n: f"vectors/part_{n}_{40_503 * (n + 1):x}.npy", True)
    importer.assert_refused("numeric order", *expand_pattern(importer, "vectors/*"), "metadata")
    assert_own_vectors(importer.import_rows())


def test_hexadecimal_names_of_a_fixed_width_keep_their_order(importer):
    write_shards(importer, lambda index: f"part_{index + 9:02x}.npy", has_metadata=False)
    assert_own_vectors(importer.import_rows())


def test_shards_with_different_gaps_in_their_numbers_are_not_joined(importer):
    write_shards(importer, "vectors/{}.npy".format, has_metadata=True)
    for name in ["vectors/3.npy", "metadata/rows_8.parquet"]:
        (importer.directory / name).unlink()
    importer.assert_refused("a shard is missing")


def write_numbered_shards(importer, matrix_numbers, file_numbers):
    for index, (matrix_number, number) in enumerate(zip(matrix_numbers, file_numbers, strict=True)):
        np.save(importer.create_path(f"emb_{matrix_number}.npy"), np.float32([[1, index]]))
        importer.write_parquet(f"meta_{number}.parquet", pa.table({"id": [index]}))


@pytest.mark.parametrize(
    ("matrix_numbers", "file_numbers"),
    [
        ([0, 1, 2], [0, 1, 3]),
        ([1, 2, 3], [0, 1, 3]),
        ([0, 2], [0, 1]),
        ([2, 3, 4], [0, 1, 2]),
        ([0, 1], [2, 3]),
        ([0, 1000, 2000], [0, 2000, 3000]),
        ([0, 1000], [0, 2000]),
        ([20240101, 20240108, 20240115], [20240108, 20240115, 20240122]),
        ([20240101, 20240102], [20240101, 20240108]),
        (["l14_2024-01-22", "l14_2024-01-29"], ["2024-01-29", "2024-02-05"]),
        (["2024-01-15", "2024-01-22", "2024-02-05"], ["2024-01-15", "2024-01-29", "2024-02-05"]),
        (["0_0", "0_1", "1_0"], ["0_0", "0_2", "1_0"]),
        (["2024-01-01", "2024-01-15"], ["2024-01-15", "2024-02-01"]),
        (["animals", "food", "sport"], ["animals", "cities", "sport"]),
        (["aa", "ab", "ac"], ["ab", "ac", "ad"]),
        (["0a", "0c", "0d"], ["0a", "0b", "0d"]),
        (["01-29_93b8", "01-31_9e68", "02-01_683e"], ["01-29_93b8", "01-30_55a5", "02-01_683e"]),
        (["0_0", "0_1", "0_2"], ["0_0", "0_2", "1_0"]),
        ([0, 1, 2], ["0_0", "0_1", "1_1"]),
        ([0, 1, 2], [0, 2000, 3000]),
        ([0, 1, 3], ["animals", "food", "sport"]),
        (["0_999", "2000_2999", "3000_3999"], ["1_1000", "1001_2000", "3001_4000"]),
        (["2024-01-29", "2024-01-31", "2024-02-01"], [20240129, 20240130, 20240201]),
        (["2024-01-01", "2024-01-02", "2024-01-03"], ["2024-01-01", "2024-01-03", "2024-02-01"]),
        (["2024-01", "2024-02", "2024-03"], ["2024-01", "2024-03", "2025-01"]),
        (["2024-1-8", "2024-1-9"], [20240109, 20240110]),
        ([2, 3, 4], [1, 2, 3]),
        (["1-of-3", "2-of-3"], [0, 1]),
        (["art", "news", "news_local", "sport"], ["art", "news_local", "news_local_old", "sport"]),
        pytest.param(
            [0, 1],
            [0, 5],
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="one side may count in another unit"
            ),
        ),
        pytest.param(
            [1, 2, 3],
            [0, 1, 2],
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="one side may count from 1"
            ),
        ),
    ],
)
def test_shards_are_not_joined_if_a_first_or_last_one_is_missing(
    importer, matrix_numbers, file_numbers
):
    write_numbered_shards(importer, matrix_numbers, file_numbers)
    importer.assert_refused("a shard is missing")


@pytest.mark.parametrize("numbers", [[1, 2, 3], [0, 1000, 1990], [20240130, 20240131, 20240201]])
def test_shards_that_count_from_1_or_in_rows_or_dates_are_joined(importer, numbers):
    write_numbered_shards(importer, [0, 1, 2], numbers)
    assert importer.import_rows().to_pylist() == create_rows([0, 1, 2]).to_pylist()


@pytest.mark.parametrize(
    ("matrix_numbers", "file_numbers"),
    [
        ([0, 1, 2, 3], [0, 3, 6, 9]),
        ([0, 1000], [1, 1001]),
        ([0, 1000], [999, 1999]),
        (["0_1000", "1000_2000"], ["0_1000", "1000_1990"]),
        ([1700000000, 1700000060], [1700000004, 1700000067]),
        ([1, 2, 3], ["2024-01-01", "2024-01-08", "2024-01-15"]),
        ([1, 2, 3], ["2024-01-22", "2024-01-29", "2024-02-05"]),
        (["l14_01-22", "l14_01-29", "l14_02-05"], ["01-22", "01-29", "02-05"]),
        (["0_0", "0_1", "1_0"], ["0_1", "0_2", "1_1"]),
        (["v1_0", "v1_1", "v1_2"], ["rank0_part0", "rank0_part1", "rank1_part0"]),
        (["v1_1", "v1_2", "v1_3", "v1_4"], ["7_00_00", "7_00_01", "7_01_00", "7_01_01"]),
        (["v1_0", "v1_1000", "v1_2000"], ["0_0", "0_1", "1_0"]),
        (["v0_1", "v0_1001", "v0_2001"], ["0_0", "0_1", "1_0"]),
        (["train_0", "train_1", "train_2", "val_0"], ["train_1", "train_2", "train_3", "val_1"]),
        (["test", "train", "val"], ["test", "train", "validation"]),
        (["0_93b8", "1_9e68", "2_683e"], ["0_93b8", "1_55a5", "2_683e"]),
        ([f"{index:02x}" for index in range(20)], [f"{index + 1:02x}" for index in range(20)]),
    ],
)
def test_complete_shards_with_different_numbers_are_joined(importer, matrix_numbers, file_numbers):
    write_numbered_shards(importer, matrix_numbers, file_numbers)
    assert importer.import_rows().to_pylist() == create_rows(range(len(file_numbers))).to_pylist()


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
    assert importer.import_rows().to_pylist() == rows.to_pylist()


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
        pytest.param(
            datetime(1849, 12, 31, 23),
            {"version": "2.4.8"},
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the file does not name its local zone"
            ),
        ),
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
