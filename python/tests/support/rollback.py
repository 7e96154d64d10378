"""Stops a cluster, accepts its restored catalog, and waits for the blockers of an erasure."""

import json
import os
import re
import shutil
import subprocess

import pytest

from support.cluster import BINARY_PATH, Cluster, wait_until


def stop_cluster(cluster):
    cluster.process.terminate()
    cluster.process.wait()


def restart_cluster(cluster, binary_path):
    stop_cluster(cluster)
    cluster.command[0] = binary_path
    cluster.start_processes()


def accept_rollback(cluster):
    add_suggested_option(cluster, "--accept-rollback")


def add_suggested_option(cluster, name):
    """Add the option `name` that a refused start names to the command of the stopped `cluster`."""
    log_path = cluster.data_directory / "node-0.log"
    log_path.unlink(missing_ok=True)
    with log_path.open("a") as log:
        cluster.process = subprocess.Popen(cluster.command, stderr=log)
    try:
        option = wait_until(lambda: re.search(rf"({name}=\d+)\D", log_path.read_text()))
    finally:
        stop_cluster(cluster)
    cluster.command.append(option[1])


def restore_catalog(cluster, backup_path):
    stop_cluster(cluster)
    shutil.copy(backup_path, cluster.data_directory)
    accept_rollback(cluster)
    cluster.start_processes()


def save_catalog(cluster, directory):
    """Copy the catalog of `cluster`, which restarts, to `directory`, and return the copy's path."""
    stop_cluster(cluster)
    backup_path = shutil.copy(cluster.data_directory / "catalog.db", directory)
    cluster.start_processes()
    return backup_path


def recover_copy(cluster, directory):
    """Return a cluster that recovers a copy of the store of the stopped `cluster`."""
    store = shutil.copytree(cluster.data_directory / "store", directory / "store-copy")
    command = [BINARY_PATH, "recover", f"--store={store}", "--json"]
    recovery_id = json.loads(subprocess.check_output(command))["recovery_id"]
    (directory / "recovered").mkdir()
    shutil.copy(cluster.data_directory / "secret", directory / "recovered")
    options = [f"--store={store}", f"--accept-rollback={recovery_id}"]
    return Cluster(directory / "recovered", *options, node_count=1)


def wait_for_blocker(table, erasure_id, text):
    def has_blocker():
        erasure = table.describe_erasure(erasure_id)
        if erasure["state"] == "finished":
            pytest.fail(f"the erasure finished without a blocker that names {text}")
        return any(text in blocker for blocker in erasure["blockers"])

    wait_until(has_blocker)


def snapshot_file(source, destination):
    """Copy a file, but keep the inodes that identify a cluster, as a snapshot of a volume does."""
    is_identity = source.endswith(("/pinrank-store.json", "/identity.json"))
    (os.link if is_identity else shutil.copy2)(source, destination)
