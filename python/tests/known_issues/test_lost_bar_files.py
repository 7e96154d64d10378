"""Bar files of which no copy remains."""

import shutil

import pytest

from support.cluster import find_files, wait_until
from support.data import PHOTOS, create_table
from support.flight import StockClient
from support.promises import BrokenPromiseError, check_promise, list_causes, poll_condition
from support.role_cluster import RoleCluster


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="a dropped table keeps its bars")
def test_status_recovers_from_the_lost_bar_files_of_a_dropped_table(tmp_path):
    with RoleCluster(tmp_path, "--replicas=1", "--member-ttl-seconds=3") as cluster:
        _, lost_worker = map(cluster.start_node, ["coordinator,search", "fetch"])
        client = cluster.connect_client()
        node_id = lost_worker.get_id(client)
        dropped_table = create_table(client, "staging", PHOTOS)
        # A compaction writes this many bars to a file.
        dropped_table.take_down(range(1000, 61_000))
        dropped_table.compact()
        table_id = dropped_table.describe()["table_id"]
        client.drop_table("staging")
        # The table is collected once its bar files have been copied.
        image = PHOTOS["image"][0].as_py()
        wait_until(lambda: not find_files([lost_worker.data_directory / "files"], image))
        lost_worker.kill_process()
        shutil.rmtree(lost_worker.data_directory)
        cluster.start_node("fetch")
        wait_until(lambda: client.get_status()["down_nodes"])
        client.declare_node_destroyed(node_id)
        table = create_table(client, "photos", PHOTOS)
        wait_until(lambda: "files_unavailable" in list_causes(client))
        table.discard_lost_rows(max_row_count=0)

        def has_all_files():
            table.collect_garbage()
            return "files_unavailable" not in list_causes(client)

        has_recovered = poll_condition(has_all_files, 10)
        if not has_recovered:
            # The workaround shows that no other file is the cause.
            admin = StockClient(cluster.coordinators[0].url, cluster.token)
            admin.call_action("discard_takedowns", table="staging", table_id=table_id)
            wait_until(has_all_files)
        check_promise(has_recovered, "status reports files_unavailable after discard-lost")
