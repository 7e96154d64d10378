"""`read_partitions` on a real Ray instance."""

import gc
import importlib.util
import json
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from itertools import chain

import pyarrow as pa
import pytest

import pinrank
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
        # This long after a worker's SIGTERM, Ray sends SIGKILL to whichever process has its ID.
        patch.setenv("RAY_kill_worker_timeout_milliseconds", str(86_400_000))
        patch.setenv("PYTHONPATH", os.pathsep.join(sys.path))
        import ray

        import pinrank.ray

        interrupt_handler = signal.getsignal(signal.SIGINT)
        ray.init("local", num_cpus=3, include_dashboard=False, object_store_memory=512 << 20)
        yield pinrank.ray.read_partitions
        ray.shutdown()
        # Ray Train leaves a handler that would start Ray again, without these settings.
        signal.signal(signal.SIGINT, interrupt_handler)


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


def check_shards(shards, expected_ids):
    assert [sorted(ids) for ids in shards] == shards
    assert sorted(row_id for ids in shards for row_id in ids) == list(expected_ids)
    assert max(map(len, shards)) - min(map(len, shards)) <= 1


def read_shard(shard):
    return [row["id"] for row in shard.iter_rows()]


@pytest.mark.parametrize(
    ("derive_dataset", "expected_ids"),
    [
        (lambda dataset: dataset, range(100)),
        (
            lambda dataset: dataset.filter(lambda row: row["id"] < 12 or row["id"] % 9 == 0),
            [*range(12), *range(18, 100, 9)],
        ),
        (lambda dataset: dataset.limit(2), range(2)),
        (lambda dataset: dataset.train_test_split(0.2)[0], range(80)),
    ],
    ids=["whole", "filter", "limit", "train_test_split"],
)
def test_default_shards_have_every_row_in_order(
    read_partitions, table, derive_dataset, expected_ids
):
    from ray.train import DataConfig

    with table.pin() as snapshot, ThreadPoolExecutor(3) as executor:
        dataset = derive_dataset(read_partitions(snapshot, snapshot.plan_scan(partitions=11)))
        workers = DataConfig().configure({"train": dataset}, 3, None, None)
        for _ in range(2):
            shards = executor.map(read_shard, [worker["train"] for worker in workers])
            check_shards(list(shards), expected_ids)


def test_trainer_gets_every_row_in_order(read_partitions, table, tmp_path):
    from ray import train
    from ray.train.v2.api.data_parallel_trainer import DataParallelTrainer

    def record_shard():
        ids = [row["id"] for row in train.get_dataset_shard("train").iter_rows()]
        (tmp_path / f"{train.get_context().get_world_rank()}.json").write_text(json.dumps(ids))

    with table.pin() as snapshot:
        partitions = snapshot.plan_scan(where="id < 99", partitions=7)
        DataParallelTrainer(
            record_shard,
            scaling_config=train.ScalingConfig(num_workers=2),
            run_config=train.RunConfig(storage_path=str(tmp_path / "runs")),
            datasets={"train": read_partitions(snapshot, partitions).select_columns(["id"])},
        ).fit()
    check_shards([json.loads(path.read_text()) for path in tmp_path.glob("*.json")], range(99))


def test_distributed_training_finishes_without_join(read_partitions, table, tmp_path):
    torch = pytest.importorskip("torch")
    import ray
    from ray.train import DataConfig

    @ray.remote(num_cpus=0, max_calls=1, max_retries=0)
    def train_on_shard(rank, shard):
        os.environ["GLOO_SOCKET_IFNAME"] = "lo"
        torch.distributed.init_process_group(
            "gloo", f"file://{tmp_path}/store", timedelta(minutes=2), world_size=2, rank=rank
        )
        model, ids = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(1, 1)), []
        for batch in shard.iter_batches(batch_size=7):
            model(torch.ones(len(batch["id"]), 1)).sum().backward()
            ids += batch["id"].tolist()
        torch.distributed.barrier()
        torch.distributed.destroy_process_group()
        return ids

    with table.pin() as snapshot:
        dataset = read_partitions(snapshot, snapshot.plan_scan(where="id < 99", partitions=7))
        workers = DataConfig().configure({"train": dataset}, 2, None, None)
        tasks = [train_on_shard.remote(rank, workers[rank]["train"]) for rank in range(2)]
        check_shards(ray.get(tasks), range(99))


@pytest.mark.parametrize("method_name", ["split", "streaming_split"])
def test_equal_shards_have_equal_batch_counts(read_partitions, table, method_name):
    def read_batches(**options):
        def read_shard_batches(shard):
            return [batch["id"].tolist() for batch in shard.iter_batches(**options)]

        return list(executor.map(read_shard_batches, shards))

    with table.pin() as snapshot, ThreadPoolExecutor(3) as executor:
        dataset = read_partitions(snapshot, snapshot.plan_scan(partitions=7))
        shards = getattr(dataset, method_name)(3, equal=True)
        for batch_size, batch_count in [(1, 33), (11, 3), (10, 4)]:
            shard_batches = read_batches(batch_size=batch_size)
            assert list(map(len, shard_batches)) == [batch_count] * 3
            check_shards([list(chain(*batches)) for batches in shard_batches], range(100))
        for batches in read_batches(batch_size=17, drop_last=True):
            assert list(map(len, batches)) == [17]


def read_batches_of_shards(shards, batch_size):
    def read_batches(shard):
        return [batch["id"].tolist() for batch in shard.iter_batches(batch_size=batch_size)]

    with ThreadPoolExecutor(len(shards)) as executor:
        return list(executor.map(read_batches, shards))


def test_materialized_streaming_shards_have_equal_batch_counts(read_partitions, table):
    with table.pin() as snapshot, ThreadPoolExecutor(3) as executor:
        dataset = read_partitions(snapshot, snapshot.plan_scan(where="id < 97", partitions=4))
        shards = dataset.streaming_split(3, equal=True)
        shards = list(executor.map(lambda shard: shard.materialize(), shards))
    for datasets in [shards, [shard.map(lambda row: {"id": row["id"]}) for shard in shards]]:
        shard_batches = read_batches_of_shards(datasets, 4)
        assert list(map(len, shard_batches)) == [8] * 3
        check_shards([list(chain(*batches)) for batches in shard_batches], range(97))


@pytest.mark.parametrize("method_name", ["split", "streaming_split"])
def test_shard_with_an_extra_row_is_split_again(read_partitions, table, method_name):
    with table.pin() as snapshot:
        dataset = read_partitions(snapshot, snapshot.plan_scan(where="id < 23", partitions=4))
        shards = getattr(dataset.split(2, equal=True)[0], method_name)(2, equal=True)
        shard_batches = read_batches_of_shards(shards, 5)
    assert list(map(len, shard_batches)) == [2, 2]
    check_shards([list(chain(*batches)) for batches in shard_batches], range(12))


@pytest.mark.parametrize(
    ("row_count", "batch_size", "is_transformed"),
    [
        (21, None, False),
        (21, 5, True),
        pytest.param(
            1,
            5,
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a shard has no row"
            ),
        ),
    ],
    ids=["no_batch_size", "transformed", "fewer_rows_than_shards"],
)
def test_equal_shards_always_have_equal_batch_counts(
    read_partitions, table, row_count, batch_size, is_transformed
):
    with table.pin() as snapshot:
        partitions = snapshot.plan_scan(where=f"id < {row_count}", partitions=1)
        shards = read_partitions(snapshot, partitions).repartition(1).split(2, equal=True)
        if is_transformed:
            shards = [shard.map(lambda row: {"id": row["id"]}) for shard in shards]
        first_batches, second_batches = read_batches_of_shards(shards, batch_size)
    assert len(first_batches) == len(second_batches)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only one extra row joins a batch")
def test_shards_whose_rows_are_multiplied_have_equal_batch_counts(read_partitions, table):
    with table.pin() as snapshot:
        dataset = read_partitions(snapshot, snapshot.plan_scan(where="id < 25", partitions=1))
        shards = dataset.split(2, equal=True)
        shards = [shard.flat_map(lambda row: [{"id": row["id"]}] * 2) for shard in shards]
        first_batches, second_batches = read_batches_of_shards(shards, 4)
    assert len(first_batches) == len(second_batches)


def test_transformed_shard_keeps_its_rows(read_partitions, table):
    def read_batches(dataset, batch_size, **options):
        batches = dataset.iter_batches(batch_size=batch_size, **options)
        return [batch["id"].tolist() for batch in batches]

    with table.pin() as snapshot:
        dataset = read_partitions(snapshot, snapshot.plan_scan(where="id < 7", partitions=3))
        first, second = dataset.select_columns("id").split(2, equal=True)
    frames = first.map_batches(lambda frame: frame, batch_format="pandas", batch_size=None)
    for shard in [frames, frames.materialize()]:
        assert read_batches(shard, 3) == [[0, 1, 2, 3]]
        assert read_batches(shard, 2, drop_last=True) == [[0, 1]]
    assert read_batches(first.limit(3), 3, drop_last=True) == [[0, 1, 2]]
    assert read_batches(first.union(second), 3) == [[0, 1, 2], [3, 4, 5], [6]]
    assert [row["id"] for row in first.iter_rows()] == [0, 1, 2, 3]


@pytest.mark.parametrize("equal", [False, True])
def test_split_with_locality_hints_keeps_the_order(read_partitions, table, equal):
    import ray

    @ray.remote(num_cpus=0)
    class Consumer:
        pass

    with table.pin() as snapshot:
        dataset = read_partitions(snapshot, snapshot.plan_scan(where="id < 99", partitions=6))
        shards = dataset.split(2, equal=equal, locality_hints=[Consumer.remote() for _ in range(2)])
        assert list(chain(*map(read_shard, shards))) == list(range(99))


@pytest.mark.parametrize(
    "create_iterable",
    [
        lambda dataset: dataset.iter_batches(batch_size=10),
        lambda dataset: dataset.iterator().iter_rows(),
        lambda dataset: dataset.streaming_split(1)[0].iter_batches(),
    ],
    ids=["batches", "rows", "shard"],
)
def test_iterator_keeps_raising_after_an_exception(read_partitions, table, create_iterable):
    def reject_second_partition(rows):
        if rows["id"][0] == 25:
            raise ValueError("cannot decode")
        return rows

    with table.pin() as snapshot:
        dataset = read_partitions(snapshot, snapshot.plan_scan(partitions=4))
        iterator = iter(
            create_iterable(dataset.map_batches(reject_second_partition, batch_size=None))
        )
        with pytest.raises(Exception, match="cannot decode"):
            list(iterator)
        for _ in range(2):
            with pytest.raises(pinrank.InvalidArgumentError, match="cannot continue"):
                list(iterator)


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


def test_materialized_dataset_keeps_its_own_methods(read_partitions, table):
    with table.pin() as snapshot:
        dataset = read_partitions(snapshot, snapshot.plan_scan(partitions=2))
        assert dataset.repartition(4).materialize().num_blocks() == 4


def test_iterator_can_be_closed(read_partitions, table):
    with table.pin() as snapshot:
        dataset = read_partitions(snapshot, snapshot.plan_scan(partitions=2))
        batches = iter(dataset.iter_batches(batch_size=10))
        next(batches)
        batches.close()
        with pytest.raises(pinrank.InvalidArgumentError, match=r"after close\(\)"):
            next(batches)


@pytest.mark.parametrize("is_equal", [True, False])
def test_union_of_materialized_shards_is_split_without_loss(read_partitions, table, is_equal):
    with table.pin() as snapshot, ThreadPoolExecutor(4) as executor:
        dataset = read_partitions(snapshot, snapshot.plan_scan(where="id < 23", partitions=4))
        shards = dataset.streaming_split(4, equal=True)
        first, *others = executor.map(lambda shard: shard.materialize(), shards)
    shards = first.union(*others).streaming_split(2, equal=is_equal)
    assert sorted(chain(*chain(*read_batches_of_shards(shards, 5)))) == list(range(23))


def test_split_of_materialized_streaming_shards_loses_no_row(read_partitions, table):
    with table.pin() as snapshot, ThreadPoolExecutor(4) as executor:
        dataset = read_partitions(snapshot, snapshot.plan_scan(where="id < 23", partitions=4))
        shards = dataset.streaming_split(4, equal=True)
        first, *others = executor.map(lambda shard: shard.materialize(), shards)
    for seed in range(3):
        shards = first.union(*others).randomize_block_order(seed=seed).split(2, equal=True)
        shuffled_shards = [shard.randomize_block_order(seed=1) for shard in shards]
        for datasets in [[shards[0].union(shards[1])], shuffled_shards]:
            assert sorted(chain(*chain(*read_batches_of_shards(datasets, 5)))) == list(range(23))
