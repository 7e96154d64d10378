"""`pinrank cluster up`: its manifest, its files, and what survives the loss of its processes."""

import shutil
import signal
import stat

import pytest

from support.cluster import Cluster, is_listening
from support.data import PHOTOS, generate_photos
from support.flight import StockClient, expect_error
from support.oracle import assert_rows_equal


def read_photos(stock_client, **snapshot):
    return stock_client.read_rows(table="photos", ids=list(range(100)), columns=["*"], **snapshot)


def test_manifest_is_private_and_commands_hold_no_secret(cluster):
    assert stat.S_IMODE(cluster.manifest_path.stat().st_mode) == 0o600
    paths = [cluster.data_directory / name for name in ("secret", "catalog-password")]
    secrets = [cluster.token, *(path.read_text().strip() for path in paths)]
    for node in cluster.nodes:
        assert node.keys() >= {"pid", "flight", "http", "data_dir", "command"}
        assert node["flight"].startswith("grpc://127.0.0.1:")
        assert is_listening(node["http"])
        assert not any(secret in " ".join(node["command"]) for secret in secrets)
    assert (cluster.data_directory / "catalog.db").is_file()


@pytest.mark.parametrize("stop_signal", [signal.SIGINT, signal.SIGTERM])
def test_signal_stops_the_nodes_and_removes_the_manifest(private_cluster, stop_signal):
    private_cluster.process.send_signal(stop_signal)
    assert private_cluster.process.wait() == 0
    assert not private_cluster.manifest_path.exists()
    assert not any(map(is_listening, private_cluster.urls))


def test_command_restarts_a_node_with_an_empty_data_directory(private_cluster):
    cluster = private_cluster
    stock_client = StockClient(cluster.urls[0], cluster.token)
    stock_client.create_table("photos", PHOTOS)
    cluster.kill_node(1)
    assert_rows_equal(read_photos(stock_client), PHOTOS)
    assert cluster.process.poll() is None
    assert not is_listening(cluster.urls[1])
    shutil.rmtree(cluster.nodes[1]["data_dir"])
    cluster.start_node(1)
    assert_rows_equal(read_photos(StockClient(cluster.urls[1], cluster.token)), PHOTOS)


@pytest.mark.parametrize("store_options", [[], ["--store=none"]], ids=["directory", "replicas"])
def test_commits_leases_and_request_ids_survive_a_kill_of_the_cluster(tmp_path, store_options):
    delete = {"table": "photos", "where": "id < 50", "request_id": "takedown"}
    new_rows = generate_photos(100, seed=1)
    retention_options = ["--retain-versions=1", "--retain-seconds=0"]
    with Cluster(tmp_path, *store_options, *retention_options) as cluster:
        stock_client = StockClient(cluster.urls[0], cluster.token)
        stock_client.create_table("photos", PHOTOS)
        lease = stock_client.call_action("pin", table="photos")["lease"]
        deleted = stock_client.call_action("delete", **delete)
        upserted = stock_client.upsert_rows("photos", new_rows, request_id="load")

    with Cluster(tmp_path, *store_options) as restarted_cluster:
        stock_client = StockClient(restarted_cluster.urls[1], cluster.token)
        assert stock_client.call_action("delete", **delete) == deleted
        assert stock_client.upsert_rows("photos", new_rows, request_id="load") == upserted
        stock_client.call_action("collect_garbage", table="photos")
        assert_rows_equal(read_photos(stock_client), new_rows)
        assert_rows_equal(read_photos(stock_client, lease=lease), PHOTOS)
        # The table recorded its retention, which the restarted nodes' defaults do not change.
        with expect_error("SNAPSHOT_EXPIRED"):
            read_photos(stock_client, version=deleted["version"])


def test_rows_stay_readable_while_a_node_drains(tmp_path):
    with Cluster(tmp_path, "--store=none", "--replicas=2") as cluster:
        stock_client = StockClient(cluster.urls[0], cluster.token)
        stock_client.create_table("photos", PHOTOS)
        nodes = stock_client.call_action("get_cluster_status")["nodes"]
        assert {f"grpc://{node['address']}" for node in nodes} == set(cluster.urls)
        assert stock_client.call_action("drain_node", node_id=nodes[0]["id"]) == {}
        assert_rows_equal(read_photos(stock_client), PHOTOS)


def test_purge_and_collection_remove_a_blob_from_the_store(private_cluster):
    def is_blob_stored():
        paths = (private_cluster.data_directory / "store").rglob("*")
        return any(path.is_file() and blob in path.read_bytes() for path in paths)

    stock_client = StockClient(private_cluster.urls[0], private_cluster.token)
    blob = PHOTOS["image"][3].as_py()
    stock_client.create_table("photos", PHOTOS)
    stock_client.call_action("set_retention", table="photos", versions=1, seconds=0)
    stock_client.call_action("delete", table="photos", ids=[3])
    assert is_blob_stored()
    assert stock_client.call_action("compact", table="photos", purge=True) == {"version": 3}
    report = stock_client.call_action("collect_garbage", table="photos")
    assert report["blockers"] == []
    assert not is_blob_stored()
