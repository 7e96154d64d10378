"""Only `declare-destroyed` lets an erasure finish without a disk that may have its rows."""

import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

from support.cluster import BINARY_PATH, Cluster, find_files, wait_until
from support.data import create_table, generate_photos
from support.rollback import restore_catalog, stop_cluster, wait_for_blocker

PHOTOS = generate_photos(20, blob_bytes=20_000)
IMAGES = PHOTOS["image"].to_pylist()
OPTIONS = ["--store=none", "--replicas=2"]


def run_command(cluster, *arguments):
    command = [BINARY_PATH, *arguments, f"--cluster={cluster.data_directory}"]
    return subprocess.run(command, capture_output=True, text=True, timeout=90, check=False)


def find_holder(cluster):
    """Return the index, the ID and the directory of a node with the first image, but not node 0."""
    directories = [Path(node["data_dir"]) for node in cluster.nodes]
    index = next(index for index in [1, 2] if find_files([directories[index]], IMAGES[0]))
    node_id = json.loads((directories[index] / "identity.json").read_text())["node_id"]
    return index, node_id, directories[index]


def test_drained_node_that_has_stopped_blocks_an_erasure(tmp_path):
    with Cluster(tmp_path, *OPTIONS) as cluster:
        client = cluster.connect_client()
        table = create_table(client, "photos", PHOTOS)
        index, node_id, directory = find_holder(cluster)
        # The node stops during the first drain, and is down at the second.
        os.kill(cluster.nodes[index]["pid"], signal.SIGSTOP)
        client.drain_node(node_id)
        cluster.kill_node(index)
        wait_until(lambda: client.get_status()["down_nodes"])
        assert run_command(cluster, "drain", node_id).returncode == 0
        wait_until(lambda: client.get_status()["storage"]["is_replicated"])

        erasure_id = table.erase([0])["erasure_id"]
        wait_for_blocker(table, erasure_id, f"pinrank declare-destroyed {node_id}")
        assert f"pinrank declare-destroyed {node_id}" in run_command(cluster, "status").stdout
        assert find_files([directory], IMAGES[0])
        cluster.start_node(index)
        table.wait_for_erasure(erasure_id, timeout_seconds=60)
        assert find_files([tmp_path], IMAGES[0]) == []


def test_declared_node_that_returns_deletes_the_erased_rows(tmp_path):
    with Cluster(tmp_path, *OPTIONS) as cluster:
        client = cluster.connect_client()
        table = create_table(client, "photos", PHOTOS)
        index, node_id, directory = find_holder(cluster)
        refusal = run_command(cluster, "declare-destroyed", node_id)
        assert refusal.returncode == 1
        assert "is running" in refusal.stderr

        cluster.kill_node(index)
        wait_until(lambda: client.get_status()["down_nodes"])
        assert run_command(cluster, "declare-destroyed", node_id).returncode == 0
        # A drain does not withdraw the declaration.
        client.drain_node(node_id)
        table.wait_for_erasure(table.erase([0])["erasure_id"], timeout_seconds=60)
        wait_until(lambda: client.get_status()["state"] == "healthy")
        assert find_files([directory], IMAGES[0])

        cluster.start_node(index)
        wait_until(lambda: not find_files([tmp_path], IMAGES[0]))
        rows = table.scan(columns=["image"]).to_arrow().sort_by("id")
        assert rows["image"].to_pylist() == IMAGES[1:]
        # Its return has ended the declaration.
        wait_until(lambda: len(client.get_status()["nodes"]) == 3)
        cluster.kill_node(index)
        wait_for_blocker(table, table.erase([1])["erasure_id"], node_id)


def test_each_rollback_without_a_store_needs_one_declaration(tmp_path):
    directory = tmp_path / "cluster"
    with Cluster(directory, "--store=none", "--replicas=1", node_count=1) as cluster:
        create_table(cluster.connect_client(), "photos", PHOTOS)
        command = list(cluster.command)
        for row_id in [0, 1]:
            stop_cluster(cluster)
            shutil.copy(directory / "catalog.db", tmp_path)
            cluster.command = list(command)
            cluster.start_processes()
            client = cluster.connect_client()
            wait_until(lambda client=client: client.get_status()["state"] == "healthy")
            client.open_table("photos").upsert(generate_photos(1, 100))
            restore_catalog(cluster, tmp_path / "catalog.db")

            table = cluster.connect_client().open_table("photos")
            erasure_id = table.erase([row_id])["erasure_id"]
            remedy = "pinrank declare-destroyed --unknown-nodes"
            wait_for_blocker(table, erasure_id, remedy)
            assert remedy in run_command(cluster, "status").stdout
            assert run_command(cluster, *remedy.split()[1:]).returncode == 0
            table.wait_for_erasure(erasure_id, timeout_seconds=60)
