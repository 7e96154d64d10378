"""Leases and partitions through the package."""

import pickle
import time

import pyarrow as pa
import pytest

import pinrank
from support.cluster import wait_until
from support.data import PHOTOS, QUERIES, generate_vectors
from support.oracle import assert_rows_equal, search_rows


def test_snapshot_is_renewed_and_unaffected_by_writes_and_collection(table):
    table.set_retention(versions=1, seconds=0)
    with table.pin(ttl_seconds=2) as snapshot:
        table.delete(where="id >= 0")
        table.compact(purge=True)
        time.sleep(6.5)
        table.collect_garbage()
        rows = snapshot.search(QUERIES, 50, columns=["*"]).to_arrow()
        assert_rows_equal(rows, search_rows(PHOTOS, QUERIES, 50))
        assert_rows_equal(snapshot.get([1, 2]).to_arrow(), PHOTOS[1:3])
        assert snapshot.scan().version == snapshot.version == 1
    assert snapshot.lease not in [entry["lease"] for entry in table.list_leases()]
    # A hedge of the pin has its own lease, until the client has released it.
    wait_until(lambda: not table.list_leases())
    with pytest.raises(pinrank.LeaseLostError):
        snapshot.scan()


def test_dropped_snapshot_can_be_reattached_until_it_expires(cluster, table):
    lease = table.pin(ttl_seconds=3).lease
    snapshot = cluster.connect_client().open_snapshot(lease)
    table.delete([1])
    assert (snapshot.table_name, snapshot.version, snapshot.lease) == (table.name, 1, lease)
    assert_rows_equal(snapshot.get([1]).to_arrow(), PHOTOS[1:2])
    del snapshot
    wait_until(lambda: not table.list_leases())
    with pytest.raises(pinrank.LeaseLostError):
        cluster.connect_client().open_snapshot(lease)


def test_failed_result_repeats_its_error(large_table):
    with large_table.pin() as snapshot:
        result = snapshot.search(generate_vectors(20), 1000, columns=["*"])
        next(result)
    for _ in range(2):
        with pytest.raises(pinrank.LeaseLostError):
            sum(map(len, result))


@pytest.mark.parametrize(("partition_count", "row_counts"), [(2, [14, 21]), (8, [7] * 5)])
def test_partitions_split_between_queries(client, table, partition_count, row_counts):
    expected = search_rows(PHOTOS, QUERIES, 7)
    with table.pin() as snapshot:
        partitions = snapshot.plan_search(QUERIES, 7, partitions=partition_count, columns=["*"])
        assert pickle.loads(pickle.dumps(partitions)) == partitions
        assert [partition.row_count for partition in partitions] == row_counts
        tables = [partition.read(client).to_arrow() for partition in partitions]
        assert_rows_equal(pa.concat_tables(tables), expected)
        for offset in (3, row_counts[-1], 1000):
            result = partitions[-1].read(client, offset)
            assert result.row_counts == [7] * 5
            assert_rows_equal(result.to_arrow(), expected[partitions[-1].start_row + offset :])
        assert list(partitions[0].read(client, offset=row_counts[0])) == []


def test_partitions_of_an_empty_result_are_empty(client, table):
    with table.pin() as snapshot:
        partitions = snapshot.plan_search(vector_ids=[1, 2], where="id < 0", partitions=2)
        assert [len(partition.read(client).to_arrow()) for partition in partitions] == [0, 0]
