"""Calls that a lost segment refuses."""

import shutil

import pytest

import pinrank
from support.cluster import wait_until
from support.data import PHOTOS, create_table, generate_photos
from support.promises import BrokenPromiseError, convert_errors
from support.role_cluster import RoleCluster


@pytest.mark.xfail(
    strict=True, raises=BrokenPromiseError, reason="the lookup reads the IDs of all segments"
)
def test_lost_segment_does_not_refuse_the_takedown_of_an_intact_row(tmp_path):
    with RoleCluster(tmp_path, "--replicas=1", "--member-ttl-seconds=3") as cluster:
        coordinator, intact_worker = map(cluster.start_node, ["coordinator,search", "fetch"])
        client = cluster.connect_client()
        table = create_table(client, "photos", PHOTOS)
        intact_worker.kill_process()
        lost_worker = cluster.start_node("fetch")
        table.upsert(generate_photos(100, first_id=1000))
        intact_worker.start_process()
        # The restart drops the cached IDs, and the rows from which the segment could be rewritten.
        coordinator.kill_process()
        lost_worker.kill_process()
        shutil.rmtree(coordinator.data_directory / "search")
        coordinator.start_process()
        node_id = wait_until(lambda: client.get_status()["down_nodes"])[0]["id"]
        client.declare_node_destroyed(node_id)
        assert [segment["id_range"] for segment in table.list_lost_rows()] == [[1000, 1099]]
        with convert_errors(pinrank.DataCorruptedError):
            assert table.take_down([5]).row_count == 1
