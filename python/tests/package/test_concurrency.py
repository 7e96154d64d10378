"""Threads, processes, signals and failing nodes."""

import multiprocessing
import os
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

from support.data import PHOTOS, QUERIES, create_table, generate_photos, generate_vectors
from support.oracle import assert_rows_equal, search_rows


def read_partition(client, partition):
    return partition.read(client).to_arrow()


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
def test_partitions_are_read_in_other_processes(client, table, start_method):
    with table.pin() as snapshot, multiprocessing.get_context(start_method).Pool(2) as pool:
        partitions = snapshot.plan_search(QUERIES, 20, partitions=4, columns=["*"])
        table.delete(where="id >= 0")
        tables = pool.starmap(read_partition, [(client, partition) for partition in partitions])
    assert_rows_equal(pa.concat_tables(tables), search_rows(PHOTOS, QUERIES, 20))


def test_forked_children_use_inherited_handles_without_affecting_the_parent(table):
    def run_child(row_id):
        with pytest.raises(RuntimeError, match="fork"):
            next(result)
        assert_rows_equal(snapshot.get([row_id], columns=["*"]).to_arrow(), PHOTOS.take([row_id]))
        # Children that inherited one random state would send equal request IDs.
        table.delete([row_id])

    with table.pin() as snapshot:
        result = snapshot.search(QUERIES, 100, columns=["*"])
        context = multiprocessing.get_context("fork")
        children = [context.Process(target=run_child, args=[row_id]) for row_id in range(12)]
        for child in children:
            child.start()
        for child in children:
            child.join()
            assert child.exitcode == 0
        assert_rows_equal(result.to_arrow(), search_rows(PHOTOS, QUERIES, 100))
    assert table.describe()["row_count"] == 88


def test_children_that_are_forked_from_c_send_distinct_request_ids(cluster, table):
    # uWSGI forks like this, which runs no handler of `os.register_at_fork`.
    script = """if True:
        import ctypes, os, sys
        import pinrank

        table = pinrank.connect().open_table(sys.argv[1])
        for row_id in range(4):
            if not (process_id := ctypes.PyDLL(None).fork()):
                table.take_down([row_id])
                os._exit(0)
            assert os.waitpid(process_id, 0)[1] == 0
    """
    environment = os.environ | cluster.get_environment()
    subprocess.run([sys.executable, "-c", script, table.name], env=environment, check=True)
    assert table.list_takedowns()["id_count"] == 4


def test_threads_share_a_client(table):
    def write_and_read_row(row_id):
        row = generate_photos(1, first_id=row_id)
        commit = table.upsert(row)
        assert_rows_equal(table.get([row_id], columns=["*"]).to_arrow(), row)
        return commit

    with ThreadPoolExecutor(8) as executor:
        assert len(set(executor.map(write_and_read_row, range(100, 164)))) == 64


@pytest.fixture
def interrupt_handler():
    """A shell's background job ignores SIGINT, and Python then installs no handler."""
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    yield
    signal.signal(signal.SIGINT, previous_handler)


@pytest.mark.usefixtures("interrupt_handler")
def test_blocked_calls_release_the_gil_and_are_interrupted(private_cluster, large_photos):
    table = create_table(private_cluster.connect_client(buffer_bytes=8 << 20), "t", large_photos)
    result, batches = table.get(range(1000), columns=["*"]), []
    calls = [
        lambda: batches.extend(result),
        lambda: table.search(QUERIES),
        lambda: table.upsert(large_photos),
        table.describe,
    ]
    with private_cluster.pause_nodes(0, 1, 2):
        for call in calls:
            # The timer's thread can run only while the call does not hold the GIL.
            threading.Timer(0.5, signal.raise_signal, [signal.SIGINT]).start()
            with pytest.raises(KeyboardInterrupt):
                call()
    assert_rows_equal(pa.Table.from_batches([*batches, *result]), large_photos)


def test_result_is_complete_although_each_node_is_killed(private_cluster, large_photos):
    table = create_table(private_cluster.connect_client(buffer_bytes=8 << 20), "t", large_photos)
    queries = generate_vectors(20)
    expected = search_rows(large_photos.drop_columns("image"), queries, 1000)
    row_count, killed_node_count = 0, 0
    for batch in table.search(queries, 1000, columns=["image"]):
        rows = pa.table(batch)
        assert_rows_equal(rows.drop_columns("image"), expected.slice(row_count, len(rows)))
        assert rows["image"].equals(large_photos["image"].take(rows["id"]))
        row_count += len(rows)
        if row_count > 5000 * (killed_node_count + 1):
            private_cluster.kill_node(killed_node_count)
            table.delete([killed_node_count])
            private_cluster.start_node(killed_node_count)
            killed_node_count += 1
    assert (row_count, killed_node_count) == (20_000, 3)
