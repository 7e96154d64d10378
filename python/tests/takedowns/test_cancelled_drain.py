"""The cancellation of a drain withdraws the declaration that the node's disk is destroyed."""

import json
from pathlib import Path

import numpy as np
import pytest

from support.cluster import Cluster, wait_until


@pytest.mark.parametrize("store_options", [[], ["--store=none", "--replicas=2"]])
def test_offline_node_blocks_an_erasure_after_its_drain_is_cancelled(tmp_path, store_options):
    with Cluster(tmp_path, *store_options) as cluster:
        client = cluster.connect_client()
        rows = {"id": np.arange(4), "embedding": np.eye(4, dtype=np.float32)}
        table = client.create_table("photos", rows, vector_column="embedding")
        identity_path = Path(cluster.nodes[2]["data_dir"], "identity.json")
        node_id = json.loads(identity_path.read_text())["node_id"]
        cluster.kill_node(2)

        def wait_for_blocker(erasure_id):
            def is_blocked():
                erasure = table.describe_erasure(erasure_id)
                assert erasure["state"] != "finished"
                return any(f"offline node {node_id}" in text for text in erasure["blockers"])

            wait_until(is_blocked)

        def wait_for_completion(erasure_id):
            wait_until(lambda: table.describe_erasure(erasure_id)["state"] == "finished")

        erasure_id = table.erase([0])["erasure_id"]
        wait_for_blocker(erasure_id)
        client.declare_node_destroyed(node_id)
        wait_for_completion(erasure_id)

        client.cancel_drain(node_id)
        erasure_id = table.erase([1])["erasure_id"]
        wait_for_blocker(erasure_id)
        cluster.start_node(2)
        wait_for_completion(erasure_id)
