"""The state of a cluster whose disks are full, and the ways to free them."""

import time

import pytest

import pinrank
from support.cluster import Cluster, wait_until
from support.data import create_table, generate_photos

# The disk holds one blob of 10 MiB, and the room for a purge of it.
OPTIONS = ["--store=none", "--replicas=1", "--disk-capacity=40MiB"]


def test_refused_insert_is_failing_until_it_fits(tmp_path):
    photos = generate_photos(1, blob_bytes=10 << 20)
    with Cluster(tmp_path, *OPTIONS, node_count=1) as cluster:
        client = cluster.connect_client()
        create_table(client, "first", photos)
        with pytest.raises(pinrank.OverloadedError, match="full"):
            create_table(cluster.connect_client(retry_timeout=1), "second", photos)
        status = client.get_status()
        assert status["state"] == "failing"
        assert "disk_full" in {problem["cause"] for problem in status["problems"]}
        client.drop_table("first")
        wait_until(lambda: client.get_status()["state"] == "healthy")
        create_table(client, "second", photos)


def test_refused_insert_of_several_packs_is_reported(tmp_path):
    photos = generate_photos(100, blob_bytes=1 << 20)
    with Cluster(tmp_path, *OPTIONS[:2], "--disk-capacity=80MiB", node_count=1) as cluster:
        client = cluster.connect_client(retry_timeout=1)
        with pytest.raises(pinrank.OverloadedError, match="full"):
            create_table(client, "photos", photos)
        files_path = tmp_path / "node-0/files"
        assert files_path.is_dir()
        wait_until(lambda: not list(files_path.glob("*.v1")))
        # The cause must outlast the accounting of the deleted packs.
        for _ in range(20):
            assert "disk_full" in {problem["cause"] for problem in client.get_status()["problems"]}
            time.sleep(0.25)
