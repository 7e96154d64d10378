"""Writes, versions and maintenance through the package."""

import datetime
import decimal
import math
import re

import lance
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.dataset
import pytest

import pinrank
from support.cluster import REPOSITORY_ROOT
from support.data import (
    PHOTOS,
    create_rows,
    create_table,
    generate_photos,
    generate_vectors,
    get_ids,
)
from support.oracle import assert_rows_equal

SOURCES = {
    "table": lambda rows, _: rows,
    "batch": lambda rows, _: rows.to_batches()[0],
    "reader": lambda rows, _: rows.to_reader(max_chunksize=7),
    "generator": lambda rows, _: (batch for batch in rows.to_batches(max_chunksize=7)),
    "mapping": lambda rows, _: rows.to_pydict(),
    "rows": lambda rows, _: rows.to_pylist(),
    "dataset": lambda rows, _: pyarrow.dataset.dataset(rows),
    "pandas": lambda rows, _: rows.to_pandas().sample(frac=1, random_state=0),
    "pandas_with_index": lambda rows, _: rows.to_pandas().set_index("id"),
    "polars": lambda rows, _: pl.DataFrame(rows),
    "polars_lazy": lambda rows, _: pl.DataFrame(rows).lazy(),
    "lance_dataset": lambda rows, path: lance.write_dataset(rows, path),
    "lance_scanner": lambda rows, path: lance.write_dataset(rows, path).scanner(batch_size=7),
}


def read_table(table, **options):
    return table.scan(columns=["*"], **options).to_arrow().sort_by("id")


@pytest.mark.parametrize("source", SOURCES)
def test_upsert_accepts_any_arrow_source(table, source, tmp_path):
    rows = generate_photos(33, first_id=87, seed=1).slice(3)
    assert table.upsert(SOURCES[source](rows, tmp_path)) == pinrank.Commit(2, 0, 30)
    assert_rows_equal(read_table(table), pa.concat_tables([PHOTOS[:90], rows]))


def test_table_is_created_from_a_schema(client, table_name):
    schema = pa.schema({"key": pa.int32(), "vector": pa.list_(pa.float64())})
    definition = {"id_column": "key", "vector_column": "vector", "dimension": 8}
    table = client.create_table(table_name, schema, **definition)
    assert table.get_schema().types == [pa.int64(), pa.list_(pa.float32(), 8)]
    assert table.upsert({"key": np.arange(4), "vector": generate_vectors(4)}).row_count == 4
    assert table.describe()["metric"] == "cosine"
    with pytest.raises(pinrank.AlreadyExistsError):
        client.create_table(table_name, schema, **definition)


@pytest.mark.parametrize("batch_count", [1, 20])
@pytest.mark.parametrize("error_class", [ZeroDivisionError, KeyboardInterrupt])
def test_exception_in_the_source_propagates_and_commits_nothing(table, batch_count, error_class):
    def generate_batches():
        for index in range(batch_count):
            yield generate_photos(4, first_id=4 * index, blob_bytes=1 << 20)
        raise error_class

    with pytest.raises(error_class):
        table.upsert(generate_batches(), request_id="load")
    assert table.upsert(PHOTOS[:1], request_id="load") == pinrank.Commit(2, 0, 1)
    assert_rows_equal(read_table(table), PHOTOS)


def test_source_is_not_materialized(table):
    allocated_bytes = []

    def generate_batches():
        for index in range(64):
            allocated_bytes.append(pa.total_allocated_bytes())
            yield generate_photos(4, first_id=4 * index, blob_bytes=1 << 20)

    assert table.upsert(generate_batches()).row_count == 256
    assert max(allocated_bytes) - allocated_bytes[0] < 100 << 20


def test_refused_write_stops_reading_its_source(table):
    def generate_batches():
        while True:
            yield generate_photos(4, blob_bytes=1 << 20).drop_columns("embedding")

    with pytest.raises(pinrank.InvalidArgumentError, match="embedding"):
        table.upsert(generate_batches())


@pytest.mark.parametrize(
    "data", [7, "photos.parquet", [], {"id": 1}, [PHOTOS[:1], PHOTOS[1:].select([0, 1])]]
)
def test_bad_source_is_refused(table, data):
    with pytest.raises(ValueError, match=r"Arrow data|schema|single value|same columns"):
        table.upsert(data)
    assert table.describe()["version"] == 1


def test_update_converts_python_values(client, table_name):
    values = {
        "flag": np.True_,
        "count": np.int64(3),
        "rating": -math.inf,
        "price": decimal.Decimal("1.25"),
        "day": datetime.date(2024, 5, 1),
        "taken_at": datetime.datetime(2024, 5, 1, 12, 30, tzinfo=datetime.timezone.utc),
        "digest": b"\x00\xff",
        "tags": ["cat", None],
        "exif": {"iso": 100},
    }
    table = create_table(client, table_name, create_rows([1], [[1, 0]]))
    table.add_columns(pa.Table.from_pylist([values]).schema)
    assert table.update(values | {"embedding": np.array([0.5, 2])}, ids=[1]).row_count == 1
    assert read_table(table).to_pylist() == [{"id": 1, "embedding": [0.5, 2]} | values]
    assert read_table(table, version=1).column_names == ["id", "embedding"]


def test_dry_run_counts_rows_and_changes_nothing(table):
    assert table.delete(where="agency_id = 7", dry_run=True).row_count == 10
    assert table.update({"caption": None}, ids=range(3), dry_run=True).row_count == 3
    assert table.describe()["version"] == 1


def test_tagged_version_survives_collection_and_can_be_restored(table):
    assert table.create_tag("release") == {"tag": "release", "version": 1}
    assert table.set_retention(versions=1, seconds=0) == {"versions": 1, "seconds": 0}
    table.delete(np.arange(1, 100))
    assert table.compact(purge=True) == 3
    assert any("release" in blocker for blocker in table.collect_garbage()["blockers"])
    assert sorted(version["version"] for version in table.list_versions()) == [1, 3]
    with pytest.raises(pinrank.SnapshotExpiredError):
        table.scan(version=2)
    assert get_ids(read_table(table)) == [0]
    assert_rows_equal(read_table(table, tag="release"), PHOTOS)

    assert table.restore_version(1).row_count == 100
    table.delete_tag("release")
    assert table.list_tags() == []
    table.collect_garbage()
    assert_rows_equal(read_table(table), PHOTOS)


def test_record_types_declare_the_fields_that_the_cluster_returns(client, table):
    token = client.create_token("read", "viewer")
    with table.pin():
        records = {
            pinrank.TableDescription: table.describe(),
            pinrank.VersionInfo: table.list_versions()[0],
            pinrank.LeaseInfo: table.list_leases()[0],
            pinrank.GarbageReport: table.collect_garbage(),
            pinrank.CreatedToken: token,
            pinrank.TokenInfo: client.list_tokens()[0],
        }
    client.revoke_token(token["token_id"])
    for record_type, record in records.items():
        assert record.keys() == record_type.__annotations__.keys()


def test_status_lists_the_nodes(client, cluster):
    assert len(client.get_status()["nodes"]) == len(cluster.nodes)


def test_every_error_code_has_an_exported_class():
    source = (REPOSITORY_ROOT / "crates/pinrank-core/src/error.rs").read_text()
    definitions = re.findall(r'(\w+), "([A-Z_]+)", \w+;', source)
    assert len(definitions) == len(pinrank.PinrankError.__subclasses__())
    for variant, code in definitions:
        assert getattr(pinrank, f"{variant}Error").code == code


def test_error_of_a_result_that_is_the_source_keeps_its_class(table):
    result = table.scan(columns=["*"])
    result.close()
    with pytest.raises(pinrank.InvalidArgumentError, match="the result is closed"):
        table.upsert(result)


def test_series_whose_labels_are_in_different_orders_are_refused(table):
    feed = pd.DataFrame({"id": [0, 1], "caption": ["pier", "dock"]})
    with pytest.raises(pinrank.InvalidArgumentError, match="'id' and 'caption' are pandas series"):
        table.merge({"id": feed["id"], "caption": feed["caption"].sort_values()})
    table.merge({"id": feed["id"], "caption": feed["caption"].set_axis(["a", "b"])})
    assert table.get([0, 1]).to_arrow()["caption"].to_pylist() == ["pier", "dock"]


def test_refusals_of_nan_name_it(table):
    nan = float("nan")
    rows = [{"id": 1, "caption": "a"}, {"id": 2, "caption": nan}]
    for call, message in [
        (lambda: table.search(vector_ids=[1], min_score=nan), "'min_score' has NaN"),
        (lambda: table.take_down([1, nan], reason="expired"), "'ids' has NaN"),
        (lambda: table.merge(rows), "column 'caption': value 1 is NaN"),
    ]:
        with pytest.raises(pinrank.InvalidArgumentError, match=message):
            call()
