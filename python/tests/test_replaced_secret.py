"""The tokens of a secret that was replaced."""

import re
import subprocess

import numpy as np
import pytest

from support.cluster import BINARY_PATH, Cluster


class RemainingLeaseError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=RemainingLeaseError, reason="no token is revoked")
def test_leases_end_with_the_secret_of_their_token(tmp_path):
    with Cluster(tmp_path / "cluster", node_count=1) as cluster:
        client, rows = cluster.connect_client(), {"id": [0], "embedding": np.ones((1, 4), "f4")}
        client.create_table("photos", rows, vector_column="embedding")
        environment = cluster.get_environment()
        environment["PINRANK_TOKEN"] = client.create_token("read")["token"]
        command = [BINARY_PATH, "lease", "create", "photos", "--ttl-seconds=3600"]
        subprocess.run(command, env=environment, check=True)

        cluster.kill_processes()
        (cluster.data_directory / "secret").write_text(np.random.default_rng(0).bytes(32).hex())
        environment = {"XDG_STATE_HOME": str(tmp_path / "state")}
        refusal = subprocess.run(
            cluster.command, env=environment, capture_output=True, timeout=60, check=False
        )
        cluster.command.append(re.search(r"--replace-secret=\w+", refusal.stderr.decode())[0])
        cluster.start_processes()
        if leases := cluster.connect_client().open_table("photos").list_leases():
            raise RemainingLeaseError(leases)
