"""`read_partitions` on a real Ray instance."""

import gc
import importlib.util
import os
import sys
import time

import pyarrow as pa
import pytest

from support.cluster import wait_until
from support.data import QUERIES
from support.oracle import assert_rows_equal

pytestmark = pytest.mark.skipif(not importlib.util.find_spec("ray"), reason="ray is not installed")


@pytest.fixture(scope="module")
def read_partitions(tmp_path_factory):
    """Start Ray so that it contacts nothing but the loopback address."""
    home = tmp_path_factory.mktemp("home")
    # Without this file, Ray asks the cloud metadata address even if usage statistics are off.
    (home / "ray_bootstrap_config.yaml").write_text("{}")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("HOME", str(home))
        patch.setenv("RAY_USAGE_STATS_ENABLED", "0")
        # Despite its name, this selects the loopback address on Linux too. The import reads it.
        patch.setenv("RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER", "0")
        patch.setenv("PYTHONPATH", os.pathsep.join(sys.path))
        import ray

        import pinrank.ray

        ray.init("local", num_cpus=3, include_dashboard=False, object_store_memory=512 << 20)
        yield pinrank.ray.read_partitions
        ray.shutdown()


def collect_rows(dataset):
    return pa.concat_tables(dataset.iter_batches(batch_size=None, batch_format="pyarrow"))


def test_rank_order_is_kept_when_the_first_block_finishes_last(read_partitions, table):
    def delay_first_query(rows):
        if rows["_query_index"][0].as_py() == 0:
            time.sleep(3)
        return rows

    with table.pin() as snapshot:
        partitions = snapshot.plan_search(QUERIES * 2, 20, columns=["*"], partitions=7)
        table.delete(where="agency_id < 5")
        dataset = read_partitions(snapshot, partitions)
        dataset = dataset.map_batches(delay_first_query, batch_format="pyarrow", batch_size=None)
        assert collect_rows(dataset).equals(
            snapshot.search(QUERIES * 2, 20, columns=["*"]).to_arrow()
        )


@pytest.mark.parametrize("has_own_options", [False, True])
def test_ray_train_shards_keep_the_order(read_partitions, table, has_own_options):
    from ray.data import DataContext, ExecutionOptions
    from ray.train import DataConfig

    def delay_first_partition(rows):
        if rows["id"][0].as_py() == 0:
            time.sleep(3)
        return rows

    config = DataConfig(execution_options=ExecutionOptions() if has_own_options else None)
    with table.pin() as snapshot:
        dataset = read_partitions(snapshot, snapshot.plan_scan(partitions=5))
        dataset = dataset.map_batches(
            delay_first_partition, batch_format="pyarrow", batch_size=None
        )
        # A trainer calls this to create the iterator of each worker.
        (shards,) = config.configure({"train": dataset}, 1, None, None)
        assert collect_rows(shards["train"]).equals(snapshot.scan().to_arrow())
    assert not DataContext.get_current().execution_options.preserve_order


def test_a_task_that_dies_between_blocks_yields_no_duplicate(
    read_partitions, large_table, large_photos, tmp_path
):
    marker_path = tmp_path / "died"

    def exit_once(rows):
        if 400 in rows["id"].to_pylist() and not marker_path.exists():
            marker_path.touch()
            os._exit(1)
        return rows

    with large_table.pin() as snapshot:
        dataset = read_partitions(snapshot, snapshot.plan_scan(partitions=2, columns=["*"]))
        # Each task has 32 MiB, so the first has delivered several blocks when it dies.
        dataset.context.target_max_block_size = 4 << 20
        rows = collect_rows(dataset.map_batches(exit_once, batch_format="pyarrow", batch_size=None))
    assert marker_path.exists()
    assert_rows_equal(rows, large_photos)


def test_the_lease_lives_as_long_as_the_dataset(read_partitions, table):
    snapshot = table.pin(ttl_seconds=3)
    dataset = read_partitions(snapshot, snapshot.plan_scan(partitions=2))
    del snapshot
    gc.collect()
    # The TTL, and the longest delay of an expiry.
    time.sleep(3 + 4)
    assert collect_rows(dataset).num_rows == 100
    del dataset
    wait_until(lambda: gc.collect() >= 0 and not table.list_leases())
