"""Repairs start and finish beside other faults, and the status of the storage is true."""

import shutil
import signal
import time
from collections import Counter, defaultdict

from support.cluster import pause_processes, wait_until
from support.data import PHOTOS, create_table, generate_photos
from support.link_proxy import LinkProxy
from support.promises import list_causes, poll_condition
from support.role_cluster import RoleCluster


def find_holders(workers):
    """Return the workers that have a copy, for the name of each file."""
    holders = defaultdict(frozenset)
    for worker in workers:
        for path in worker.data_directory.glob("files/*.v1"):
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
    shutil.rmtree(worker.data_directory)
    wait_until(lambda: not worker.find_status(client))
    client.declare_node_destroyed(node_id)


def test_storage_controller_resumes_as_soon_as_an_outage_has_ended(tmp_path):
    with RoleCluster(tmp_path, "--replicas=1") as cluster:
        coordinator = cluster.start_node("coordinator")
        cluster.start_node("search")
        worker, client = cluster.start_node("fetch"), cluster.connect_client()
        tables = [create_table(client, f"photos-{index}", PHOTOS) for index in range(3)]

        def get_round_start_time():
            replication = wait_until(lambda: get_replication(client), 120)
            return time.monotonic() - replication["age_ms"] / 1000

        with pause_processes([worker.process.pid]):
            # A new controller must read the pack list of each table.
            coordinator.restart_process()
            wait_until(lambda: "table_unreadable" in list_causes(client), 120)
            first_start_time = get_round_start_time()
            wait_until(lambda: get_round_start_time() > first_start_time + 5, 120)
        for table in tables:
            assert len(table.scan(columns=["image"]).to_arrow()) == 100
        # A pause of four times the listings' waits would take at least 60 s.
        wait_until(lambda: "table_unreadable" not in list_causes(client), 40)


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
        wait_until(lambda: count_single_copies() == 0)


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

        def restart_until_repaired():
            controller.restart_process()
            # The new controller has ended a round.
            wait_until(lambda: get_replication(client))
            return poll_condition(lambda: len(find_holders(workers)[name]) == 2, 2)

        wait_until(restart_until_repaired)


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

        wait_until(lambda: count_single_copies() == 0)


def test_placement_map_stops_growing_while_a_writer_is_cut_off_from_a_zone(tmp_path):
    # These workers need about 40 groups, and the map's limit is 80.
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

        def has_no_move():
            replication = get_replication(client)
            return replication and replication["moving_group_count"] == 0 and replication

        # The spreading of the writer's groups makes each upsert add another one.
        for _ in range(90):
            table.upsert(PHOTOS[:1])
            assert wait_until(has_no_move)["group_count"] <= max_group_count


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

        wait_until(has_all_files)
        for _ in range(2):
            assert table.update({"caption": "free"}, ids=[2], request_id="claim-2").row_count == 1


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
            replication = wait_until(lambda: get_replication(client))
            return replication["write_fault_tolerance"], replication["zone_write_fault_tolerance"]

        wait_until(are_disks_full)
        wait_until(lambda: get_tolerances() == (1, 0))


def test_status_names_the_only_worker_for_a_repair_until_it_reaches_the_others(tmp_path):
    with RoleCluster(tmp_path, "--replicas=2", "--replace-after-seconds=2") as cluster:
        coordinator = cluster.start_node("coordinator,search")
        (dead_worker, _), (_, proxy) = [start_proxied_worker(cluster) for _ in range(2)]
        client = cluster.connect_client()
        create_table(client, "photos", PHOTOS[:1])
        assert cluster.run_wait_replicated(coordinator, 60)
        dead_worker.kill_process()
        new_worker = cluster.create_node("fetch")
        new_worker.process = cluster.start_process(new_worker.command)
        proxy.blocked_process_id = new_worker.process.pid
        expected = f"worker {new_worker.get_id(client)} does not reach"
        wait_until(lambda: expected in str(client.get_status()["problems"]))
        proxy.blocked_process_id = None
        assert cluster.run_wait_replicated(coordinator, 60)
