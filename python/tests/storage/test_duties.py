"""Every duty leaves the coordinators that lack a dependency, unless all of them lack it."""

import time

import pytest
import requests

from support.cluster import wait_until
from support.data import PHOTOS, create_table
from support.duties import (
    MEMBER_TTL_OPTION,
    create_linked_node,
    read_catalog,
    read_duties,
    set_store_partition,
    start_linked_node,
)
from support.link_proxy import ProcessFilter
from support.role_cluster import RoleCluster, is_ready
from support.s3 import S3

# The number of coordinators that have each duty.
RANKED_DUTIES = {"table": 1, "cluster-tasks": 1, "lease-expiry": 3, "status": 1, "storage": 1}
ELECTED_DUTIES = {"search-assignment": 1, "archive": 1}
# These need only the catalog, without which a node loses the election's lease.
CATALOG_ELECTIONS = {"clock", "history"}
# A verdict takes four rounds of 2 s.
OBSERVATION_SECONDS = 11


@pytest.fixture
def s3(tmp_path):
    with S3(tmp_path) as server:
        server.call("PUT", "/store")
        yield server


def count_holders(nodes):
    duties = [read_duties(node) for node in nodes]
    return {duty: sum(counts[duty] for counts in duties) for duty in duties[0]}


def count_ranked_duties(nodes):
    return [[duties[duty] for duty in RANKED_DUTIES] for duties in map(read_duties, nodes)]


@pytest.mark.parametrize("dependency", ["store", "search", "fetch"])
def test_every_duty_follows_the_dependency(tmp_path, s3, dependency):
    with RoleCluster(tmp_path, MEMBER_TTL_OPTION, store="s3://store/cluster") as cluster:
        holders, proxies = [start_linked_node(cluster, s3, "coordinator") for _ in range(3)], {}
        for role in ("search", "fetch"):
            node = create_linked_node(cluster, s3, role, "--advertise=127.0.0.2")
            proxy = ProcessFilter(node.port, ("127.0.0.2", node.port))
            proxies[role] = cluster.resources.enter_context(proxy)
            node.start_process()
        # Its second role gives it the lowest priority.
        spare_roles = "coordinator,fetch" if dependency == "search" else "coordinator,search"
        spare = start_linked_node(cluster, s3, spare_roles)
        create_table(cluster.connect_client(), "photos", PHOTOS)

        def allow_access(nodes):
            """Disconnect all other coordinators, unless `nodes` is None."""
            if dependency == "store":
                for node in cluster.coordinators:
                    set_store_partition(node, nodes is not None and node not in nodes)
            else:
                proxies[dependency].allowed_nodes = nodes

        def read_readiness(node):
            return requests.get(f"{node.http_url}/readyz", timeout=60)

        all_duties = RANKED_DUTIES | ELECTED_DUTIES
        assert read_duties(spare).keys() == all_duties.keys()
        elections = ELECTED_DUTIES.keys() | CATALOG_ELECTIONS
        wait_until(lambda: read_catalog(cluster, "cluster/leaders/").keys() == elections)
        wait_until(lambda: count_holders(cluster.coordinators) == all_duties)
        wait_until(lambda: count_holders(holders).items() >= RANKED_DUTIES.items())
        first_counts = count_ranked_duties(cluster.coordinators)

        allow_access([])
        end_time = time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < end_time:
            assert count_ranked_duties(cluster.coordinators) == first_counts
            for node in cluster.coordinators:
                assert "node_partitioned" not in read_readiness(node).text
            time.sleep(0.5)
        wait_until(lambda: all(is_ready(f"{node.http_url}/readyz") for node in holders))

        allow_access([spare])
        start_time = time.monotonic()
        wait_until(lambda: read_duties(spare) == dict.fromkeys(all_duties, 1))
        remaining_duties = {duty: count - 1 for duty, count in all_duties.items()}
        wait_until(lambda: count_holders(holders) == remaining_duties)
        wait_until(lambda: all(read_readiness(node).status_code == 503 for node in holders))
        print(f"all duties have moved after {time.monotonic() - start_time:.1f} s")
        wait_until(lambda: read_readiness(spare).ok)
        assert "node_partitioned" in read_readiness(holders[0]).text

        allow_access(None)
        wait_until(lambda: all(read_readiness(node).ok for node in holders))


class DelayingProxy(ProcessFilter):
    """Delays the calls of `delayed_node` in both directions, together beyond a probe's timeout."""

    delayed_node = None

    def is_blocked(self, client_address):
        if self.delayed_node and self.is_connection_of(self.delayed_node, client_address):
            time.sleep(0.9)
        return False


def test_late_replies_of_a_worker_change_no_verdict(tmp_path):
    with RoleCluster(tmp_path, MEMBER_TTL_OPTION, "--replicas=1") as cluster:
        node, _ = [cluster.start_node("coordinator") for _ in range(2)]
        worker = cluster.create_node("fetch", "--advertise=127.0.0.2")
        with DelayingProxy(worker.port, ("127.0.0.2", worker.port)) as proxy:
            worker.start_process()
            wait_until(lambda: worker.find_status(cluster.connect_client(node))["status"])
            proxy.delayed_node = node
            deadline = time.monotonic() + 2 * OBSERVATION_SECONDS
            while time.monotonic() < deadline:
                assert "node_partitioned" not in requests.get(f"{node.http_url}/readyz").text
                time.sleep(0.2)
