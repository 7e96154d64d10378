"""What a collection reads of the catalog, beside many leased or tagged versions."""

import numpy as np
import pytest

from support.data import create_rows, create_table
from support.flight import StockClient
from support.link_proxy import LinkProxy
from support.role_cluster import RoleCluster, sum_metric


def hold_versions(cluster, table, version_count, kind):
    """Lease or tag `version_count` new versions. HTTP pages beside takedowns lease them."""
    client = StockClient(cluster.nodes[0].url, cluster.token)
    for row_id in range(version_count):
        table.take_down([row_id])
        if kind == "lease":
            client.call_action("pin", table=table.name, ttl_seconds=600)
        else:
            table.create_tag(f"tag-{row_id}")


def create_numbered_table(cluster, row_count):
    rows = create_rows(np.arange(row_count), np.ones((row_count, 1)))
    return create_table(cluster.connect_client(), "photos", rows)


def measure_catalog_bytes(cluster, function):
    """Return the bytes that etcd sends during `function()`."""
    metric = "etcd_network_client_grpc_sent_bytes_total"
    initial_bytes = sum_metric(cluster.etcd_url, metric)
    function()
    return sum_metric(cluster.etcd_url, metric) - initial_bytes


@pytest.mark.parametrize("kind", ["lease", "tag"])
def test_collection_is_linear_in_the_held_versions(tmp_path, kind):
    version_count = 600
    with RoleCluster(tmp_path, "--replicas=1") as cluster:
        cluster.start_node("coordinator,search,fetch")
        table = create_numbered_table(cluster, 1000)
        hold_versions(cluster, table, version_count, kind)

        def collect_garbage():
            table.set_retention(versions=1, seconds=0)
            table.collect_garbage()

        max_version_bytes = {"lease": 8000, "tag": 35_000}[kind]
        version_bytes = measure_catalog_bytes(cluster, collect_garbage) / version_count
        assert version_bytes < max_version_bytes
        assert len(table.list_versions()) >= version_count


@pytest.mark.parametrize("kind", ["lease", "tag"])
def test_collection_succeeds_on_a_slow_link_beside_many_held_versions(tmp_path, kind):
    with RoleCluster(tmp_path, "--replicas=1", "--member-ttl-seconds=60") as cluster:
        link = cluster.resources.enter_context(LinkProxy(cluster.catalog_port))
        cluster.catalog_port = link.port
        cluster.start_node("coordinator,search,fetch")
        table = create_numbered_table(cluster, 500_000)
        # Their bitmap makes each checkpoint almost as large as an inline value may be.
        table.delete(1000 + np.random.default_rng(0).choice(499_000, 22_000, replace=False))
        hold_versions(cluster, table, 100, kind)
        table.set_retention(versions=1, seconds=0)
        table.collect_garbage()
        link.reply_bytes_per_second = 1 << 20
        cluster.call_with_timeout(table.collect_garbage, 60)
