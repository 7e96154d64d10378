"""Stops a cluster, and accepts its restored catalog."""

import re
import subprocess

from support.cluster import wait_until


def stop_cluster(cluster):
    cluster.process.terminate()
    cluster.process.wait()


def accept_rollback(cluster):
    """Add the option that a refused start names to the command of the stopped `cluster`."""
    log_path = cluster.data_directory / "node-0.log"
    log_path.unlink(missing_ok=True)
    with log_path.open("a") as log:
        cluster.process = subprocess.Popen(cluster.command, stderr=log)
    try:
        option = wait_until(lambda: re.search(r"(--accept-rollback=\d+)\D", log_path.read_text()))
    finally:
        stop_cluster(cluster)
    cluster.command.append(option[1])
