"""The tokens of a secret that was replaced."""

import re
import subprocess

import numpy as np

from support.cluster import Cluster, wait_until
from support.data import PHOTOS, create_table
from support.flight import StockClient


def create_leases(cluster):
    """Lease `photos` with a new token, and with the admin token, which is not listed."""
    tokens = [cluster.connect_client().create_token("read")["token"], cluster.token]
    clients = [StockClient(cluster.urls[0], token) for token in tokens]
    return {
        client.call_action("pin", table="photos", ttl_seconds=3600)["lease"] for client in clients
    }


def list_leases(cluster):
    return {lease["lease"] for lease in cluster.connect_client().open_table("photos").list_leases()}


def replace_secret(cluster, seed):
    cluster.kill_processes()
    (cluster.data_directory / "secret").write_text(np.random.default_rng(seed).bytes(32).hex())
    environment = {"XDG_STATE_HOME": str(cluster.data_directory / "state")}
    refusal = subprocess.run(
        cluster.command, env=environment, capture_output=True, timeout=60, check=False
    )
    cluster.command.append(re.search(r"--replace-secret=\w+", refusal.stderr.decode())[0])
    cluster.start_processes()
    cluster.command.pop()


def test_leases_end_with_the_secret_of_their_token(tmp_path):
    with Cluster(tmp_path / "cluster", node_count=1) as cluster:
        table = create_table(cluster.connect_client(), "photos", PHOTOS)
        create_leases(cluster)
        erasure_id = table.erase([0])["erasure_id"]
        replace_secret(cluster, seed=0)
        wait_until(lambda: not list_leases(cluster))
        assert cluster.connect_client().list_tokens() == []
        table = cluster.connect_client().open_table("photos")
        wait_until(lambda: table.describe_erasure(erasure_id)["state"] == "finished")


def test_only_tokens_of_the_last_secret_keep_their_leases_after_a_restart(tmp_path):
    with Cluster(tmp_path / "cluster", node_count=1) as cluster:
        create_table(cluster.connect_client(), "photos", PHOTOS)
        for seed in range(2):
            replace_secret(cluster, seed)
            expected_leases = create_leases(cluster)
        wait_until(lambda: list_leases(cluster) == expected_leases)
        for _ in range(2):
            cluster.kill_processes()
            cluster.start_processes()
            assert len(cluster.connect_client().list_tokens()) == 1
            cluster.connect_client().open_table("photos").collect_garbage()
            assert list_leases(cluster) == expected_leases
