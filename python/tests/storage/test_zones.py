"""The procedures of docs/operations/zones.md, on six nodes in three zones."""

import re
import shutil
from collections import defaultdict
from urllib.request import urlopen

import pytest

import pinrank
from support.cluster import Cluster, wait_until
from support.data import create_table, generate_photos
from support.host_cluster import HostCluster
from support.releases import run_command
from support.runbooks import Load, get_node_ids, read_rows, run_runbook

ZONES = ["a", "b", "c"] * 2
ZONE_C = [2, 5]
ROWS = generate_photos(1000, blob_bytes=1000)


def get_replication(client):
    return client.get_status()["storage"]["replication"] or {}


def count_fewest_zones(cluster):
    """Return the number of zones whose disks have the least spread file."""
    zones_by_file = defaultdict(set)
    for node, zone in zip(cluster.nodes, ZONES, strict=True):
        for path in (cluster.data_directory / node["data_dir"] / "files").glob("*.v1"):
            zones_by_file[path.name].add(zone)
    return min(map(len, zones_by_file.values()))


def test_zones_are_added_and_one_is_down_and_then_lost(tmp_path):
    with Cluster(tmp_path / "cluster", "--store=none", node_count=6) as cluster:
        client = cluster.connect_client()
        with Load(create_table(client, "photos", ROWS), ROWS) as load:
            assert get_replication(client)["zone_fault_tolerance"] is None
            for index, zone in enumerate(ZONES):
                cluster.kill_node(index)
                cluster.nodes[index]["command"].append(f"--zone={zone}")
                cluster.start_node(index)
                wait_until(lambda: get_replication(client).get("under_replicated_file_count") == 0)
            run_runbook(cluster, "zones.md", "Adding zones to a running cluster")
            wait_until(lambda: get_replication(client).get("zone_fault_tolerance") == 2)
            assert sorted(node["zone"] for node in client.get_status()["nodes"]) == sorted(ZONES)
            node_ids = get_node_ids(cluster)

            with cluster.pause_nodes(*ZONE_C):
                load.wait_for_progress()
                wait_until(lambda: get_replication(client).get("zone_fault_tolerance") == 1)
            run_runbook(cluster, "zones.md", "A zone is down")
            wait_until(lambda: get_replication(client).get("zone_fault_tolerance") == 2)

            for index in ZONE_C:
                cluster.kill_node(index)
                shutil.rmtree(cluster.nodes[index]["data_dir"])
            load.wait_for_progress()
            wait_until(lambda: len(client.get_status()["down_nodes"]) == len(ZONE_C))
            lost_node_ids = " ".join(node_ids[index] for index in ZONE_C)
            run_runbook(cluster, "zones.md", "A zone is lost", LOST_NODE_IDS=lost_node_ids)
            assert get_replication(client)["zone_fault_tolerance"] == 1
            for index in ZONE_C:
                cluster.start_node(index)
            load.wait_for_progress()
        wait_until(lambda: count_fewest_zones(cluster) == 3)
        load.assert_table_complete()


def count_sent_bytes(node):
    metrics = urlopen(f"{node['http']}/metrics").read().decode()
    return sum(map(float, re.findall(r"^pinrank_fetch_sent_bytes_total (.*)$", metrics, re.M)))


def test_blobs_come_from_the_zone_of_the_client(tmp_path, monkeypatch):
    with Cluster(tmp_path / "cluster", "--store=none", "--zones=a,b,c") as cluster:
        create_table(cluster.connect_client(), "photos", ROWS)
        monkeypatch.setenv("PINRANK_ZONE", "b")
        table = cluster.connect_client().open_table("photos")
        for row_id in range(100):
            table.get([row_id], columns=["image"]).to_arrow()
        sent_bytes = [count_sent_bytes(node) for node in cluster.nodes]
        # A late reply is hedged to another zone.
        assert sent_bytes[1] > sent_bytes[0] + sent_bytes[2]
        assert read_rows(table)["image"].to_pylist() == ROWS["image"].to_pylist()

        monkeypatch.setenv("PINRANK_ZONE", "Zone B")
        with pytest.raises(pinrank.InvalidArgumentError, match="zone 'Zone B'"):
            cluster.connect_client().open_table("photos").get([0]).to_arrow()


def test_runbook_for_a_lost_zone_returns_once_its_etcd_member_is_removed(tmp_path):
    specifications = [f"etcd,coordinator,search,fetch --zone={zone}" for zone in "abc"]
    with HostCluster(tmp_path, specifications, "--replicas=2") as cluster:
        client, (host, _, lost_host) = cluster.connect_client(), cluster.hosts
        wait_until(lambda: len(client.get_status()["nodes"]) == 3)
        [node_id] = [node["id"] for node in client.get_status()["nodes"] if node["zone"] == "c"]
        lost_host.kill_processes()
        wait_until(lambda: run_command(cluster, "declare-destroyed", node_id).returncode == 0)
        arguments = ["status", "--wait-replicated", "--timeout-seconds=5"]
        blocker = f"the etcd member at 127.0.0.1:{lost_host.port + 2} is down"
        wait_until(lambda: blocker in run_command(cluster, *arguments).stderr)

        lines = (tmp_path / "hosts").read_text().splitlines(keepends=True)
        (tmp_path / "hosts").write_text("".join(lines[:-1]))
        members = wait_until(lambda: host.run_etcdctl("member", "list"))["members"]
        [member] = [item for item in members if f":{lost_host.port + 2}" in item["clientURLs"][0]]
        wait_until(lambda: host.run_etcdctl("member", "remove", f"{member['ID']:x}"))
        result = run_command(cluster, "status", "--wait-replicated", "--timeout-seconds=100")
        assert result.returncode == 0, result.stderr
