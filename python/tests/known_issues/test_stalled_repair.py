"""Repairs that do not start or do not finish, and the status of the storage."""

import shutil
import signal
import time
from collections import Counter, defaultdict
from pathlib import Path

import pytest

import pinrank
from support.cluster import wait_until
from support.data import PHOTOS, create_table, generate_photos
from support.link_proxy import LinkProxy
from support.promises import (
    BrokenPromiseError,
    check_promise,
    convert_errors,
    list_causes,
    poll_condition,
)
from support.role_cluster import RoleCluster


def get_data_directory(node):
    [option] = [option for option in map(str, node.command) if option.startswith("--data-dir=")]
    return Path(option.partition("=")[2])


def find_holders(workers):
    """Return the workers that have a copy, for the name of each file."""
    holders = defaultdict(frozenset)
    for worker in workers:
        for path in get_data_directory(worker).glob("files/*.v1"):
            holders[path.name] |= {worker}
    return holders


def get_replication(client):
    return client.get_status()["storage"]["replication"]


def start_proxied_worker(cluster, *options):
    """Return a worker, and the proxy through which all other processes reach it."""
    worker = cluster.create_node(
        "fetch", "--advertise=127.0.0.2", "--member-ttl-seconds=3", *options
    )
    proxy = cluster.resources.enter_context(LinkProxy(worker.port, ("127.0.0.2", worker.port)))
    worker.start_process()
    return worker, proxy


def destroy_worker(client, worker):
    node_id = worker.get_id(client)
    worker.kill_process()
    shutil.rmtree(get_data_directory(worker))
    wait_until(lambda: not worker.find_status(client))
    client.declare_node_destroyed(node_id)


@pytest.mark.xfail(
    strict=True, raises=BrokenPromiseError, reason="each round queues the failing files first again"
)
def test_files_without_a_source_do_not_stop_the_repair_of_others(tmp_path):
    options = ["--replicas=2", "--replace-after-seconds=2", "--member-ttl-seconds=3"]
    with RoleCluster(tmp_path, *options) as cluster:
        coordinator = cluster.start_node("coordinator,search")
        workers, client = [cluster.start_node("fetch") for _ in range(4)], cluster.connect_client()
        for index in range(130):
            create_table(client, f"photos-{index}", PHOTOS[:1])
        assert cluster.run_wait_replicated(coordinator, 60)
        holders = find_holders(workers)
        # A worker copies the groups with the highest IDs first, which are in the files' names.
        names = sorted(holders, key=lambda name: -int(name.split("-")[1]))
        first_holders = Counter(holders[name] for name in names[: len(names) // 2])
        [(silent_workers, _)] = first_holders.most_common(1)
        survivors = set(workers) - silent_workers

        def count_single_copies():
            copies = find_holders(survivors)
            return sum(len(copies[name]) == 1 for name in holders)

        for worker in silent_workers:
            worker.process.send_signal(signal.SIGSTOP)
        is_repaired = poll_condition(lambda: count_single_copies() == 0, 20)
        check_promise(is_repaired, f"{count_single_copies()} files have one copy")


@pytest.mark.xfail(
    strict=True, raises=BrokenPromiseError, reason="each controller counts the offline time anew"
)
def test_dead_worker_is_replaced_while_a_coordinator_keeps_restarting(tmp_path):
    replace_after_seconds = 8
    options = ["--replicas=2", f"--replace-after-seconds={replace_after_seconds}"]
    with RoleCluster(tmp_path, *options) as cluster:
        coordinators = [cluster.start_node("coordinator,search") for _ in range(2)]
        workers = [cluster.start_node("fetch", "--member-ttl-seconds=3") for _ in range(3)]
        client = cluster.connect_client()
        create_table(client, "photos", PHOTOS)
        assert cluster.run_wait_replicated(coordinators[0], 60)
        # The coordinator with the lowest ID is the storage controller.
        controller = min(coordinators, key=lambda node: node.get_id(client))
        name, (dead_worker, _) = find_holders(workers).popitem()
        dead_worker.kill_process()
        workers.remove(dead_worker)
        deadline = time.monotonic() + replace_after_seconds + 20
        while not poll_condition(lambda: len(find_holders(workers)[name]) == 2, 2):
            check_promise(time.monotonic() < deadline, f"{name} has one copy")
            controller.restart_process()


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="no move's progress is checked")
def test_new_worker_that_reaches_no_other_is_replaced_in_a_repair(tmp_path):
    with RoleCluster(tmp_path, "--replicas=2", "--replace-after-seconds=2") as cluster:
        coordinator = cluster.start_node("coordinator,search")
        workers, proxies = zip(*[start_proxied_worker(cluster) for _ in range(3)], strict=True)
        client = cluster.connect_client()
        for index in range(20):
            create_table(client, f"photos-{index}", PHOTOS[:1])
        new_worker = cluster.create_node("fetch")
        new_worker.process = cluster.start_process(new_worker.command)
        for proxy in proxies:
            proxy.blocked_process_id = new_worker.process.pid
        new_worker.get_id(client)
        assert cluster.run_wait_replicated(coordinator, 60)
        names = list(find_holders(workers[:1]))
        workers[0].kill_process()

        def count_single_copies():
            copies = find_holders([*workers[1:], new_worker])
            return sum(len(copies[name]) < 2 for name in names)

        is_repaired = poll_condition(lambda: count_single_copies() == 0, 20)
        check_promise(is_repaired, f"{count_single_copies()} files have one copy")


@pytest.mark.xfail(
    strict=True, raises=BrokenPromiseError, reason="the controller spreads each group of the writer"
)
def test_placement_map_stops_growing_while_a_writer_is_cut_off_from_a_zone(tmp_path):
    # These workers need about 40 groups.
    max_group_count = 100
    with RoleCluster(tmp_path) as cluster:
        coordinators = [cluster.start_node("coordinator,search", f"--zone={zone}") for zone in "ab"]
        for zone in "aabb":
            cluster.start_node("fetch", f"--zone={zone}")
        _, proxy = start_proxied_worker(cluster, "--zone=c")
        client = cluster.connect_client()
        # The coordinator with the lowest ID is the storage controller.
        writer = max(coordinators, key=lambda node: node.get_id(client))
        table = create_table(cluster.connect_client(writer), "photos", PHOTOS[:1])
        assert cluster.run_wait_replicated(writer, 60)
        proxy.blocked_process_id = writer.process.pid

        def is_map_too_large():
            table.upsert(PHOTOS[:1])
            return get_replication(client)["group_count"] > max_group_count

        check_promise(not poll_condition(is_map_too_large, 120), f"over {max_group_count} groups")


@pytest.mark.xfail(
    strict=True, raises=BrokenPromiseError, reason="the lookup reads the IDs of all segments"
)
def test_lost_segment_does_not_refuse_the_takedown_of_an_intact_row(tmp_path):
    with RoleCluster(tmp_path, "--replicas=1", "--member-ttl-seconds=3") as cluster:
        coordinator, intact_worker = map(cluster.start_node, ["coordinator,search", "fetch"])
        client = cluster.connect_client()
        table = create_table(client, "photos", PHOTOS)
        intact_worker.kill_process()
        lost_worker = cluster.start_node("fetch")
        table.upsert(generate_photos(100, first_id=1000))
        intact_worker.start_process()
        # The restart drops the cached IDs, and the rows from which the segment could be rewritten.
        coordinator.kill_process()
        lost_worker.kill_process()
        shutil.rmtree(get_data_directory(coordinator) / "search")
        coordinator.start_process()
        node_id = wait_until(lambda: client.get_status()["down_nodes"])[0]["id"]
        client.declare_node_destroyed(node_id)
        assert [segment["id_range"] for segment in table.list_lost_rows()] == [[1000, 1099]]
        with convert_errors(pinrank.DataCorruptedError):
            assert table.take_down([5]).row_count == 1


@pytest.mark.xfail(
    strict=True, raises=BrokenPromiseError, reason="`discard-lost` keeps a lost fingerprint key"
)
def test_status_recovers_from_a_lost_fingerprint_key(tmp_path):
    with RoleCluster(tmp_path, "--replicas=1", "--member-ttl-seconds=3") as cluster:
        _, worker = map(cluster.start_node, ["coordinator,search", "fetch"])
        client = cluster.connect_client()
        table = create_table(client, "photos", PHOTOS.drop(["image"]))
        table.update({"caption": "revoked"}, ids=[1], request_id="claim-1")
        cluster.wait_until_indexed()
        cluster.start_node("fetch")
        destroy_worker(client, worker)
        assert table.discard_lost_rows(max_row_count=0) == 0
        table.set_retention(versions=1, seconds=0)

        def has_all_files():
            table.collect_garbage()
            return client.get_status()["state"] == "healthy"

        check_promise(poll_condition(has_all_files, 15), f"the causes are {list_causes(client)}")


@pytest.mark.xfail(
    strict=True, raises=BrokenPromiseError, reason="a worker with a full disk counts as writable"
)
def test_write_tolerances_exclude_full_disks(tmp_path):
    with RoleCluster(tmp_path) as cluster:
        cluster.start_node("coordinator,search", "--zone=a")
        for zone in "aabb":
            cluster.start_node("fetch", f"--zone={zone}")
        for _ in range(2):
            cluster.start_node("fetch", "--zone=c", "--disk-capacity=8MiB")
        client = cluster.connect_client()
        table = create_table(client, "photos", PHOTOS[:0])

        def are_disks_full():
            table.upsert(generate_photos(1, blob_bytes=1 << 20))
            return list_causes(client).count("disk_full") == 2

        def get_tolerances():
            replication = get_replication(client)
            return replication["write_fault_tolerance"], replication["zone_write_fault_tolerance"]

        wait_until(are_disks_full)
        is_correct = poll_condition(lambda: get_tolerances() == (1, 0), 5)
        check_promise(is_correct, f"the tolerances are {get_tolerances()}, expected (1, 0)")
