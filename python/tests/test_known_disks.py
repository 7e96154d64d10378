"""What the nodes' lists of the cluster's disks protect after a restore of the catalog."""

import shutil
import subprocess

import pytest

from support.cluster import Cluster, find_files, wait_until
from support.data import create_table, generate_photos
from support.rollback import accept_rollback, stop_cluster

PHOTOS = generate_photos(20, blob_bytes=20_000)
IMAGE = PHOTOS["image"][0].as_py()
OPTIONS = ["--store=none", "--replicas=1"]


def list_node_ids(cluster):
    nodes = cluster.connect_client().get_status()["nodes"]
    return [node["id"] for url in cluster.urls for node in nodes if url.endswith(node["address"])]


def replace_options(command, *options):
    names = {option.partition("=")[0] for option in options}
    return [*(word for word in command if word.partition("=")[0] not in names), *options]


def start_worker(cluster, directory):
    options = ["--listen=127.0.0.1:0", "--http-listen=127.0.0.1:0", f"--data-dir={directory}"]
    command = replace_options(cluster.nodes[0]["command"], "--roles=fetch", *options)
    cluster.restarted_nodes.append(worker := subprocess.Popen(command))
    return worker


def wait_for_record(directory, url):
    path, address = directory / "known-disks", url.partition("//")[2].encode()
    wait_until(lambda: path.exists() and address in path.read_bytes())


def test_fetch_worker_makes_an_erasure_wait_for_a_later_node(tmp_path):
    directory = tmp_path / "cluster"
    with Cluster(directory, *OPTIONS, node_count=1) as cluster:
        worker = start_worker(cluster, tmp_path / "worker")
        wait_for_record(tmp_path / "worker", cluster.urls[0])
        nodes = cluster.connect_client().get_status()["nodes"]
        for node in nodes:
            wait_for_record(tmp_path / "worker", f"//{node['address']}")
        worker.terminate()
        worker.wait()
        stop_cluster(cluster)
        shutil.copy(directory / "catalog.db", tmp_path)
    with Cluster(directory, *OPTIONS, node_count=2) as cluster:
        lost_id, later_id = list_node_ids(cluster)
        start_worker(cluster, tmp_path / "worker")
        wait_for_record(tmp_path / "worker", cluster.urls[1])
        stop_cluster(cluster)
    shutil.rmtree(directory / "node-0")
    shutil.copy(tmp_path / "catalog.db", directory)
    cluster = Cluster(directory, *OPTIONS, node_count=1)
    accept_rollback(cluster)
    with cluster:
        cluster.connect_client().declare_node_destroyed(lost_id)
        table = create_table(cluster.connect_client(), "photos", PHOTOS)
        erasure_id = table.erase([0])["erasure_id"]
        start_worker(cluster, tmp_path / "worker")

        def has_blocker():
            erasure = table.describe_erasure(erasure_id)
            assert erasure["state"] != "finished"
            return any(later_id in blocker for blocker in erasure["blockers"])

        wait_until(has_blocker)


@pytest.fixture
def clusters(tmp_path):
    """A cluster whose node 1 has the only replicas, and a copy of it from before they existed."""
    with Cluster(tmp_path / "original", *OPTIONS, node_count=2) as original:
        stop_cluster(original)
        ignore = shutil.ignore_patterns("node-*")
        shutil.copytree(original.data_directory, tmp_path / "copy", ignore=ignore)
        original.start_processes()
        original.connect_client().drain_node(list_node_ids(original)[0])
        create_table(original.connect_client(), "photos", PHOTOS)
        for url in original.urls:
            wait_for_record(tmp_path / "original/node-1", url)
        copy = Cluster(tmp_path / "copy", *OPTIONS, node_count=1)
        accept_rollback(copy)
        with copy:
            yield original, copy


WITHOUT_RUNNING_PEER = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="it looks like a return after a restore"
)


@pytest.mark.parametrize(
    "is_original_running", [True, pytest.param(False, marks=WITHOUT_RUNNING_PEER)]
)
def test_node_refuses_the_catalog_of_its_clusters_copy(tmp_path, clusters, is_original_running):
    original, copy = clusters
    directory, log_path = original.data_directory / "node-1", tmp_path / "refusal.log"
    original.kill_node(1)
    if not is_original_running:
        original.kill_processes()
    options = [word for word in copy.nodes[0]["command"] if word.startswith("--catalog")]
    with log_path.open("w") as log:
        command = replace_options(original.nodes[1]["command"], *options)
        copy.restarted_nodes.append(node := subprocess.Popen(command, stderr=log))
    wait_until(lambda: node.poll() is not None or not find_files([directory], IMAGE))
    if not find_files([directory], IMAGE):
        pytest.fail("the node has lost its replicas")
    assert "--catalog is not the catalog of this data directory" in log_path.read_text()
    original.start_node(1)
    rows = original.connect_client().open_table("photos").scan(columns=["image"]).to_arrow()
    assert rows.sort_by("id")["image"].to_pylist() == PHOTOS["image"].to_pylist()


def test_copy_of_a_directory_joins_the_copy_while_the_original_runs(tmp_path, clusters):
    original, copy = clusters
    with original.pause_nodes(1):
        shutil.copytree(original.data_directory / "node-1", tmp_path / "worker")
    assert find_files([tmp_path / "worker"], IMAGE)
    start_worker(copy, tmp_path / "worker")
    wait_until(lambda: not find_files([tmp_path / "worker"], IMAGE))
    assert find_files([original.data_directory], IMAGE)


@pytest.mark.parametrize("moved_index", [0, 1])
def test_node_refuses_the_copy_if_the_coordinator_has_no_other_role(tmp_path, moved_index):
    with Cluster(tmp_path / "original", *OPTIONS, node_count=2) as original:
        stop_cluster(original)
        ignore = shutil.ignore_patterns("node-*")
        shutil.copytree(original.data_directory, tmp_path / "copy", ignore=ignore)
        original.start_processes()
        roles, nodes = ["coordinator", "fetch"], []
        # The lists keep the addresses of the first two nodes, which have all roles.
        urls = [url.replace("127.0.0.1", "127.0.0.2") for url in original.urls]
        for role, url in zip(roles, urls, strict=True):
            options = [f"--roles={role}", f"--data-dir={tmp_path / role}"]
            options += [f"--listen={url.partition('//')[2]}", "--http-listen=127.0.0.1:0"]
            nodes.append(subprocess.Popen(replace_options(original.nodes[0]["command"], *options)))
        original.restarted_nodes += nodes
        for role, url in zip(roles, urls, strict=True):
            wait_for_record(tmp_path / role, url)
        original.kill_node(0)
        original.kill_node(1)
        for role, url in zip(roles, reversed(urls), strict=True):
            wait_for_record(tmp_path / role, url)
        copy = Cluster(tmp_path / "copy", *OPTIONS, node_count=1)
        accept_rollback(copy)
        with copy:
            nodes[moved_index].kill()
            nodes[moved_index].wait()
            options = [word for word in copy.nodes[0]["command"] if word.startswith("--catalog")]
            command = replace_options(nodes[moved_index].args, *options)
            result = subprocess.run(command, capture_output=True, text=True, timeout=30)
        assert "--catalog is not the catalog of this data directory" in result.stderr
