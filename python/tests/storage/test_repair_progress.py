"""Repairs start and finish beside other faults."""

import time

from support.cluster import pause_processes, wait_until
from support.data import PHOTOS, create_table
from support.promises import list_causes
from support.role_cluster import RoleCluster


def get_replication(client):
    return client.get_status()["storage"]["replication"]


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
