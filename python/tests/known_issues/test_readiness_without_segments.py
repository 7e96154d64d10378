"""Without a store, a search node becomes ready once its first loads have failed."""

import shutil

import pytest

from support.cluster import wait_until
from support.data import PHOTOS, create_table
from support.promises import BrokenPromiseError, check_promise, poll_condition
from support.role_cluster import RoleCluster, is_ready


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="it waits only for a store")
def test_search_node_is_not_ready_while_the_worker_with_its_segment_is_down(tmp_path):
    with RoleCluster(tmp_path, "--replicas=1") as cluster:
        _, worker, node = map(cluster.start_node, ["coordinator", "fetch", "search"])
        client = cluster.connect_client()
        create_table(client, "photos", PHOTOS)
        cluster.wait_until_indexed()
        worker.kill_process()
        node.kill_process()
        shutil.rmtree(node.data_directory / "search")
        node.process = cluster.start_process(node.command)
        has_become_ready = poll_condition(lambda: is_ready(f"{node.http_url}/readyz"), 60)
        status = wait_until(lambda: (node.find_status(client) or {}).get("status"))
        assert status["search"]["loaded_segment_count"] == 0
        check_promise(not has_become_ready, "/readyz passes although no segment is loaded")
