"""Every call ends: in a signal handler, after a fork, in a pool and with few descriptors."""

import asyncio
import multiprocessing
import os
import pickle
import resource
import signal
import threading
import types
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

import pinrank
from pinrank import aio
from support.cluster import Cluster, pause_processes
from support.data import QUERIES, create_table

# Less than the 60 s after which a stream without progress fails by itself.
TIMEOUT_SECONDS = 45


def run_in_process(function, *arguments):
    """Fail instead of hanging if `function` deadlocks."""
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        return pool.apply_async(function, arguments).get(2 * TIMEOUT_SECONDS)


@pytest.fixture(scope="module")
def pausable_table(tmp_path_factory, large_photos):
    """A table whose scan exceeds its client's buffer, and the process ID of its node."""
    with Cluster(tmp_path_factory.mktemp("cluster"), "--replicas=1", node_count=1) as cluster:
        client = cluster.connect_client(buffer_bytes=4 << 20)
        yield create_table(client, "t", large_photos), cluster.nodes[0]["pid"]


def use_result_in_signal_handler(table, node_process_id, is_closed):
    result, batches = table.scan(columns=["*"]), []

    def handle_signal(*_):
        os.kill(node_process_id, signal.SIGCONT)
        result.close() if is_closed else batches.append(next(result))

    signal.signal(signal.SIGALRM, handle_signal)
    with pause_processes([node_process_id]):
        signal.setitimer(signal.ITIMER_REAL, 0.5)
        try:
            batches.extend(result)
        except pinrank.InvalidArgumentError as error:
            return error.message
    return sum(map(len, batches))


@pytest.mark.parametrize(("is_closed", "expected"), [(True, "the result is closed"), (False, 1000)])
def test_signal_handler_may_use_a_waiting_result(pausable_table, is_closed, expected):
    assert run_in_process(use_result_in_signal_handler, *pausable_table, is_closed) == expected


@pytest.mark.parametrize("is_thread", [False, True])
def test_close_ends_the_wait_of_another_task_or_thread(pausable_table, is_thread):
    table, node_process_id = pausable_table

    async def close_during_read():
        result = await aio.AsyncTable(table).scan(columns=["*"])
        with pause_processes([node_process_id]):
            read = asyncio.create_task(
                asyncio.to_thread(result.blocking.to_arrow) if is_thread else result.to_arrow()
            )
            await asyncio.wait([read], timeout=0.5)
            await result.close()
            with pytest.raises(pinrank.InvalidArgumentError, match="the result is closed"):
                await read

    asyncio.run(close_during_read())


def fork_during_reads(table, fork_count):
    """Return the exit status of the first child that fails, or 0."""
    is_finished = threading.Event()

    def read_continuously():
        while not is_finished.is_set():
            for _ in table.scan(columns=["image"]):
                pass

    batches = list(table.get([0], columns=["image"]))
    with ThreadPoolExecutor(4) as executor:
        reads = [executor.submit(read_continuously) for _ in range(4)]
        for _ in range(fork_count):
            if (process_id := os.fork()) == 0:
                signal.alarm(TIMEOUT_SECONDS)
                batches.clear()
                os._exit(0)
            if status := os.waitpid(process_id, 0)[1]:
                break
        is_finished.set()
    assert not any(read.exception() for read in reads)
    return status


def test_child_that_is_forked_during_reads_frees_its_batches(large_table):
    assert run_in_process(fork_during_reads, large_table, 200) == 0


def test_pool_reports_the_lost_lease_of_a_task(table):
    with table.pin() as snapshot:
        pass
    with pytest.raises(pinrank.LeaseLostError):
        run_in_process(pinrank.Snapshot.count_rows, snapshot)


def test_first_call_of_an_unpickled_object_is_retried(private_cluster, large_photos):
    client = pinrank.connect(private_cluster.urls[0], token=private_cluster.token)
    table = create_table(client, "t", large_photos[:10])
    pickles = [pickle.dumps(table), pickle.dumps(table.pin())]
    private_cluster.kill_node(0)
    with ThreadPoolExecutor() as executor:
        calls = [executor.submit(pickle.loads(data).count_rows) for data in pickles]
        assert not wait(calls, timeout=0.5).done
        private_cluster.start_node(0)
        assert [call.result() for call in calls] == [10, 10]


def search_with_few_descriptors(table, search_count):
    async def count_matches():
        return len(await (await aio.AsyncTable(table).search(QUERIES[0], k=5)).to_arrow())

    async def search_concurrently(task_count):
        return sum(await asyncio.gather(*(count_matches() for _ in range(task_count))))

    resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128))
    # Neither a waiting call nor a closed loop holds a descriptor.
    task_counts = [search_count, *[1] * search_count]
    return sum(asyncio.run(search_concurrently(task_count)) for task_count in task_counts)


def test_asynchronous_searches_share_their_descriptors(table):
    assert run_in_process(search_with_few_descriptors, table, 200) == 2 * 200 * 5


@pytest.mark.parametrize("property_name", ["schema", "row_counts"])
def test_child_that_is_forked_during_a_property_call_can_call_it(table, property_name):
    def read_property():
        getattr(table.scan(), property_name)

    def create_batch_after_fork():
        has_entered.set()
        has_forked.wait()
        return stream.create_empty_batch()

    result, has_entered, has_forked = table.scan(), threading.Event(), threading.Event()
    stream = result._stream
    result._stream = types.SimpleNamespace(create_empty_batch=create_batch_after_fork)
    thread = threading.Thread(target=getattr, args=(result, property_name))
    child = multiprocessing.get_context("fork").Process(target=read_property)
    thread.start()
    has_entered.wait()
    child.start()
    has_forked.set()
    thread.join()
    child.join(60)
    child.kill()
    assert child.exitcode == 0
