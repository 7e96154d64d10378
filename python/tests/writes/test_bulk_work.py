"""Large writes and compactions run on fetch workers, and need none."""

import re
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests

import pinrank
from support.cluster import Cluster, wait_until
from support.data import create_table, generate_photos
from support.oracle import assert_rows_equal

COORDINATOR, WORKER = 0, 1
ROWS = generate_photos(300, blob_bytes=64 << 10)
BLOB_BYTES = 300 << 16


@pytest.fixture
def store_options():
    return []


@pytest.fixture
def cluster(tmp_path, store_options):
    """One node that coordinates and searches, and one that is only a fetch worker."""
    with Cluster(tmp_path / "cluster", *store_options, node_count=2) as cluster:
        # A coordinator that has called the stopped worker avoids it until its next ping.
        for index, roles in [(WORKER, "fetch"), (COORDINATOR, "coordinator,search")]:
            cluster.kill_node(index)
            cluster.nodes[index]["command"].append(f"--roles={roles}")
            cluster.start_node(index)
        yield cluster


@pytest.fixture
def client(cluster):
    client = pinrank.connect(cluster.urls[COORDINATOR], cluster.token)
    wait_until(lambda: all(node["status"] for node in client.get_status()["nodes"]))
    return client


def get_uploaded_bytes(cluster, index):
    text = requests.get(f"{cluster.nodes[index]['http']}/metrics", timeout=60).text
    match = re.search(r"^pinrank_storage_uploaded_bytes_total (\d+)$", text, re.MULTILINE)
    return int(match[1]) if match else 0


def read_rows(table):
    return table.scan(columns=["*"]).to_arrow().sort_by("id")


@pytest.mark.parametrize("store_options", [[], ["--store=none", "--replicas=1"]])
def test_the_coordinator_uploads_neither_a_load_nor_its_purge(cluster, client):
    table = create_table(client, "photos", ROWS)
    first = table.upsert(ROWS, request_id="load")
    loaded_bytes = get_uploaded_bytes(cluster, WORKER)
    assert loaded_bytes > 2 * BLOB_BYTES
    assert table.upsert(ROWS, request_id="load") == first

    table.delete([0])
    table.compact(purge=True)
    assert get_uploaded_bytes(cluster, WORKER) > loaded_bytes + BLOB_BYTES * 0.99
    assert get_uploaded_bytes(cluster, COORDINATOR) < 1 << 20
    assert_rows_equal(read_rows(table), ROWS[1:])


def test_a_load_is_repeated_when_its_worker_is_killed(cluster, client):
    rows = generate_photos(4000, blob_bytes=64 << 10)
    table = create_table(client, "photos", rows[:0])
    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(table.upsert, rows)
        # That is the first of eight packs.
        while get_uploaded_bytes(cluster, WORKER) == 0 and not load.done():
            pass
        cluster.kill_node(WORKER)
    assert load.result().row_count == 4000
    cluster.start_node(WORKER)
    assert len(table.list_versions()) == 2
    assert_rows_equal(read_rows(table), rows)


def test_a_paused_worker_fails_neither_a_load_nor_a_purge(cluster, client):
    with cluster.pause_nodes(WORKER):
        table = create_table(client, "photos", ROWS)
        table.delete([0])
        table.compact(purge=True)
    assert get_uploaded_bytes(cluster, COORDINATOR) > BLOB_BYTES * 1.99
    assert_rows_equal(read_rows(table), ROWS[1:])


def test_large_create_has_the_retention_of_the_coordinator(cluster, client):
    cluster.kill_node(WORKER)
    cluster.nodes[WORKER]["command"].append("--retain-seconds=1")
    cluster.start_node(WORKER)
    expected = create_table(client, "small", ROWS[:1]).describe()["retention"]
    assert create_table(client, "large", ROWS).describe()["retention"] == expected
    assert get_uploaded_bytes(cluster, WORKER) >= BLOB_BYTES
