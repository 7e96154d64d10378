"""Writes and leases that fill the catalog, or that make a collection read too much of it."""

import numpy as np
import pytest

from support.data import create_rows, create_table
from support.flight import StockClient
from support.link_proxy import LinkProxy
from support.role_cluster import NoReplyError, RoleCluster, sum_metric


class CatalogTrafficError(Exception):
    pass


def lease_versions(cluster, table, version_count):
    """Lease `version_count` new versions, as HTTP pages beside takedowns do."""
    client = StockClient(cluster.nodes[0].url, cluster.token)
    for row_id in range(version_count):
        table.take_down([row_id])
        client.call_action("pin", table=table.name, ttl_seconds=600)


def create_numbered_table(cluster, row_count):
    rows = create_rows(np.arange(row_count), np.ones((row_count, 1)))
    return create_table(cluster.connect_client(retry_timeout=2), "photos", rows)


@pytest.mark.xfail(
    strict=True,
    raises=CatalogTrafficError,
    reason="the checkpoint of each leased version lists all earlier checkpoints",
)
def test_collection_is_linear_in_the_leased_versions(tmp_path):
    version_count = 300
    with RoleCluster(tmp_path, "--replicas=1") as cluster:
        cluster.start_node("coordinator,search,fetch")
        table = create_numbered_table(cluster, 1000)
        lease_versions(cluster, table, version_count)
        metric = "etcd_network_client_grpc_sent_bytes_total"
        initial_bytes = sum_metric(cluster.etcd_url, metric)
        table.set_retention(versions=1, seconds=0)
        table.collect_garbage()
        version_bytes = (sum_metric(cluster.etcd_url, metric) - initial_bytes) / version_count
        if version_bytes > 8000:
            raise CatalogTrafficError(f"etcd sent {version_bytes:.0f} bytes for each version")


@pytest.mark.xfail(
    strict=True,
    raises=NoReplyError,
    reason="checkpoints are listed with their values, in pages that must arrive within 2 s",
)
def test_collection_succeeds_on_a_slow_link_beside_many_leases(tmp_path):
    with RoleCluster(tmp_path, "--replicas=1", "--member-ttl-seconds=60") as cluster:
        link = cluster.resources.enter_context(LinkProxy(cluster.catalog_port))
        cluster.catalog_port = link.port
        cluster.start_node("coordinator,search,fetch")
        table = create_numbered_table(cluster, 500_000)
        # Their bitmap makes each checkpoint almost as large as an inline value may be.
        table.delete(1000 + np.random.default_rng(0).choice(499_000, 22_000, replace=False))
        lease_versions(cluster, table, 100)
        table.set_retention(versions=1, seconds=0)
        table.collect_garbage()
        link.reply_bytes_per_second = 1 << 20
        cluster.call_with_timeout(table.collect_garbage, 15)
