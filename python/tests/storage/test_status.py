"""The overall state and its causes, in the action, the command line, /readyz and the metrics."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest
import requests

import pinrank
from support.cluster import BINARY_PATH, Cluster, wait_until
from support.data import PHOTOS, create_table


def run_command(cluster, *arguments):
    command = [BINARY_PATH, *arguments, f"--cluster={cluster.data_directory}"]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def get_path(cluster, path, node_index=0):
    return requests.get(cluster.nodes[node_index]["http"] + path, timeout=60)


def wait_for_causes(cluster, expected_state, expected_causes):
    def get_matching_status():
        status = cluster.connect_client().get_status()
        causes = {problem["cause"] for problem in status["problems"]}
        return (status["state"], causes) == (expected_state, expected_causes) and status

    return wait_until(get_matching_status)


def test_a_killed_node_is_listed_until_it_is_removed(tmp_path):
    with Cluster(tmp_path / "cluster") as cluster:
        status = wait_for_causes(cluster, "healthy", set())
        assert run_command(cluster, "status").returncode == 0
        assert get_path(cluster, "/readyz?strict=true").text == "ok\n"
        address = cluster.urls[2].removeprefix("grpc://")
        (node_id,) = [node["id"] for node in status["nodes"] if node["address"] == address]
        assert "is running" in run_command(cluster, "remove-node", node_id).stderr

        cluster.kill_node(2)
        # No client asks for the status here, so the cluster must notice by itself.
        for index in [0, 1]:
            wait_until(
                lambda i=index: get_path(cluster, "/readyz", i).text == "degraded: node_down\n"
            )
        assert get_path(cluster, "/readyz").status_code == 200
        assert get_path(cluster, "/readyz?strict=true").status_code == 503
        wait_until(
            lambda: 'pinrank_problem{cause="node_down"} 1' in get_path(cluster, "/metrics").text
        )
        wait_until(lambda: cluster.connect_client().get_status()["down_nodes"])
        outcome = run_command(cluster, "status")
        assert outcome.returncode == 3
        assert any(
            node_id in line and "down" in line.split() for line in outcome.stdout.splitlines()
        )
        assert re.search("^node_down +Restart the node", outcome.stdout, re.MULTILINE)

        assert run_command(cluster, "remove-node", node_id).returncode == 0
        assert wait_for_causes(cluster, "healthy", set())["down_nodes"] == []
        wait_until(
            lambda: 'pinrank_problem{cause="node_down"} 0' in get_path(cluster, "/metrics").text
        )


def test_a_node_with_an_empty_disk_replaces_the_one_at_its_address(tmp_path):
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.kill_node(2)
        shutil.rmtree(cluster.nodes[2]["data_dir"])
        cluster.start_node(2)
        wait_until(lambda: len(cluster.connect_client().get_status()["nodes"]) == 3)
        assert wait_for_causes(cluster, "healthy", set())["down_nodes"] == []


def test_declaration_accepts_a_dead_node_that_its_coordinator_still_lists(tmp_path):
    with Cluster(tmp_path / "cluster") as cluster:
        client, lagging_client = (
            pinrank.connect(url, token=cluster.token) for url in cluster.urls[:2]
        )
        create_table(client, "photos", PHOTOS)
        node_ids = {node["address"]: node["id"] for node in client.get_status()["nodes"]}
        node_id = node_ids[cluster.urls[2].removeprefix("grpc://")]
        # The paused node starts the dead node's grace period only when it resumes.
        with cluster.pause_nodes(1):
            cluster.kill_node(2)
            wait_until(lambda: len(client.get_status()["down_nodes"]) == 2)
        lagging_client.declare_node_destroyed(node_id)
        table = client.open_table("photos")
        table.wait_for_erasure(
            table.erase([PHOTOS["id"][0].as_py()])["erasure_id"], timeout_seconds=60
        )
        wait_for_causes(cluster, "healthy", set())


def test_a_replaced_node_that_blocks_erasures_is_reported_until_it_is_declared_destroyed(tmp_path):
    with Cluster(tmp_path / "cluster") as cluster:
        client, address = cluster.connect_client(), cluster.urls[2].removeprefix("grpc://")
        create_table(client, "photos", PHOTOS)
        (node_id,) = [
            node["id"] for node in client.get_status()["nodes"] if node["address"] == address
        ]
        cluster.kill_node(2)
        shutil.rmtree(cluster.nodes[2]["data_dir"])
        cluster.start_node(2)
        client.drop_table("photos")
        (problem,) = wait_for_causes(cluster, "degraded", {"erasure_blocked"})["problems"]
        assert f"pinrank declare-destroyed {node_id}" in problem["message"]
        client.declare_node_destroyed(node_id)
        wait_for_causes(cluster, "healthy", set())


def test_a_coordinator_without_the_catalog_is_not_ready(tmp_path):
    with Cluster(tmp_path / "cluster", node_count=1) as cluster:
        with cluster.pause_catalog():
            wait_until(lambda: get_path(cluster, "/readyz").status_code == 503)
            assert "catalog_unreachable" in get_path(cluster, "/readyz").json()["message"]
        wait_until(lambda: get_path(cluster, "/readyz").text == "ok\n")


def test_full_disks_are_failing(tmp_path):
    options = ["--store=none", "--replicas=1", "--disk-capacity=4MiB"]
    with Cluster(tmp_path / "cluster", *options, node_count=1) as cluster:
        table = create_table(cluster.connect_client(retry_timeout=0.1), "photos", PHOTOS[:10])
        with pytest.raises(pinrank.PinrankError, match="full"):  # noqa: PT012
            while True:
                table.upsert(PHOTOS[:10])
        wait_for_causes(cluster, "failing", {"disk_full", "too_few_nodes"})
        outcome = run_command(cluster, "status", "--json")
        assert (outcome.returncode, json.loads(outcome.stdout)["state"]) == (4, "failing")


def advance_generations(cluster):
    """Record a generation that began after the call. Until then, a lost segment stops a start."""

    def list_generations():
        paths = cluster.data_directory.glob("store/pinrank-generations/*")
        return [int(path.stem) for path in paths] or [0]

    last_generation = max(list_generations())
    table = create_table(cluster.connect_client(), "other", PHOTOS[:1])
    wait_until(lambda: min(list_generations()) > last_generation)
    table.upsert(PHOTOS[:1])
    wait_until(lambda: min(list_generations()) > last_generation + 1)


def test_a_table_whose_files_are_lost_is_failing(tmp_path):
    with Cluster(tmp_path / "cluster", node_count=1) as cluster:
        create_table(cluster.connect_client(), "photos", PHOTOS)
        paths = list((cluster.data_directory / "store/files").iterdir())
        advance_generations(cluster)
        cluster.kill_node(0)
        for path in paths:
            path.unlink()
        cluster.start_node(0)
        wait_for_causes(cluster, "failing", {"store_corruption", "table_unreadable"})
        expected_text = "failing: store_corruption, table_unreadable\n"
        wait_until(lambda: get_path(cluster, "/readyz").text == expected_text)
        cluster.connect_client().drop_table("photos")
        wait_for_causes(cluster, "healthy", set())


def test_a_corrupted_disk_is_reported_after_its_repair(tmp_path):
    with Cluster(tmp_path / "cluster", "--store=none") as cluster:
        table = create_table(cluster.connect_client(), "photos", PHOTOS)
        for node in cluster.nodes[:2]:
            pack = max(Path(node["data_dir"]).glob("files/*"), key=lambda path: path.stat().st_size)
            with pack.open("r+b") as file:
                file.write(bytes(pack.stat().st_size))

        def is_reported():
            table.scan(columns=["*"]).to_arrow()
            return cluster.connect_client().get_status()["state"] != "healthy"

        wait_until(is_reported)
        wait_for_causes(cluster, "degraded", {"disk_corruption"})
