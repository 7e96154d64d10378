"""`merge`, upserts that omit columns, and `base_version`."""

import pickle

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import pinrank
from support.data import PHOTOS, QUERIES, create_table, generate_photos, get_ids, replace_column
from support.oracle import assert_rows_equal, search_rows


def read_rows(table, **options):
    return table.scan(columns=["*"], **options).to_arrow().sort_by("id")


def test_merge_sets_a_value_for_each_id_and_reports_absent_ids(table):
    commit = table.merge({"id": [2**62, 7, 3, -1], "caption": ["a", "b", None, "d"]})
    assert commit == pinrank.Commit(2, 0, 2, absent_count=2, absent_ids=[-1, 2**62])
    captions = [{3: None, 7: "b"}.get(row_id, f"photo {row_id}") for row_id in range(100)]
    assert_rows_equal(read_rows(table), replace_column(PHOTOS, "caption", captions))
    assert_rows_equal(read_rows(table, version=1), PHOTOS)
    assert table.describe()["segment_count"] == 1
    with pytest.raises(ValueError, match="same columns"):
        table.merge([{"id": 1, "caption": "a"}, {"id": 2, "agency_id": 1}])


def test_stock_flight_client_merges(stock_client, photos):
    feed = pa.table({"id": [1, 500], "agency_id": [77, 77]})
    table_id = stock_client.call_action("describe_table", table=photos)["table_id"]
    acknowledgment = stock_client.write_rows(
        feed, table=photos, mode="merge", base_version=1, table_id=table_id
    )
    assert (acknowledgment["row_count"], acknowledgment["absent_ids"]) == (1, [500])
    assert get_ids(stock_client.read_rows(table=photos, scan=True, where="agency_id = 77")) == [1]


def test_filtered_searches_follow_every_update_in_every_version(client, table_name):
    """The filter is cached from the first search on, and the patches are compacted in between."""
    rows, random = generate_photos(6000, blob_bytes=1), np.random.default_rng(0)
    table = create_table(client, table_name, rows)
    agencies, versions = rows["agency_id"].to_numpy().copy(), {}

    def check_version(version):
        expected = versions[version].filter(pc.field("agency_id") < 5)
        result = table.search(QUERIES, 40, where="agency_id < 5", columns=["*"], version=version)
        assert_rows_equal(result.to_arrow(), search_rows(expected, QUERIES, 40))
        assert_rows_equal(read_rows(table, where="agency_id < 5", version=version), expected)

    for step in range(80):
        ids = random.choice(len(rows), 3000 if step % 20 == 5 else 30, replace=False)
        agencies[ids] = random.integers(10, size=len(ids) if step % 2 else 1)
        if step % 2:
            commit = table.merge({"id": ids, "agency_id": agencies[ids]})
        else:
            commit = table.update({"agency_id": agencies[ids[0]]}, ids=ids)
        versions[commit.version] = replace_column(rows, "agency_id", agencies.copy())
        if step % 8 == 7:
            table.compact()
            check_version(commit.version)
            check_version(int(random.choice(list(versions))))


def test_old_feed_keeps_working_after_add_columns(table):
    table.add_columns({"credit": pa.string()})
    table.update({"credit": "AP"}, where="id >= 98")
    new_rows = generate_photos(2, first_id=99, seed=1)
    assert table.upsert(new_rows).row_count == 2
    expected = new_rows.append_column("credit", [["AP", None]])
    assert_rows_equal(read_rows(table, where="id >= 99"), expected)

    table.upsert(new_rows.select(["id", "embedding"]))
    assert_rows_equal(read_rows(table, where="id >= 99"), expected)


def test_edit_of_a_stale_row_does_not_undo_a_revocation(table):
    result = table.get([5, 6], columns=["*"])
    version, rows = result.version, result.to_arrow()
    table.update({"agency_id": -1}, ids=[5])
    with pytest.raises(pinrank.ConflictError, match="ID 5 changed"):
        table.upsert(rows, base_version=version)
    with pytest.raises(pinrank.ConflictError):
        table.delete([5], base_version=version, dry_run=True)
    assert table.upsert(rows[1:], base_version=version).row_count == 1
    assert table.get([5]).to_arrow()["agency_id"].to_pylist() == [-1]

    table.add_columns({"credit": pa.string()}, base_version=version)
    with pytest.raises(pinrank.ConflictError, match="schema"):
        table.add_columns({"rating": pa.int8()}, base_version=version)


def test_version_of_a_dropped_table_is_no_base_for_its_successor(client, table):
    result = table.get([5], columns=["*"])
    version, rows = pickle.loads(pickle.dumps(result.version)), result.to_arrow()
    client.drop_table(table.name)
    successor = create_table(client, table.name, PHOTOS)
    with pytest.raises(pinrank.NotFoundError, match=result.table_id):
        successor.upsert(rows, base_version=version)
    with pytest.raises(pinrank.NotFoundError):
        successor.restore_version(version)
    with pytest.raises(pinrank.InvalidArgumentError, match="table_id"):
        successor.delete([5], base_version=int(version))
    table_id = successor.describe()["table_id"]
    assert successor.delete([5], base_version=1, table_id=table_id).version == 2


def test_repeat_of_a_json_merge_is_acknowledged_after_its_column_is_replaced(stock_client, table):
    table.add_columns({"rating": pa.int64()})
    body = {"table": table.name, "rows": [{"id": 1, "rating": 5}], "request_id": "rating"}
    expected = stock_client.call_action("merge", **body)
    table.restore_version(1)
    assert stock_client.call_action("merge", **body) == expected
    table.add_columns({"rating": pa.float64()})
    assert stock_client.call_action("merge", **body) == expected


def test_ids_and_where_select_the_rows_that_satisfy_both(table):
    assert table.update({"caption": "x"}, ids=[1, 2, 11], where="agency_id = 1").row_count == 2
    assert table.delete([1, 2], where="caption = 'x'").row_count == 1
    assert get_ids(read_rows(table, where="id < 3 OR caption = 'x'")) == [0, 2, 11]
