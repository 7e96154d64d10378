"""The request records of one token do not fill the catalog."""

import numpy as np
import pyarrow as pa
import pytest

import pinrank
from support.data import create_table
from support.memory import MIB, generate_long_ids, generate_rows
from support.role_cluster import RoleCluster


def test_merges_of_absent_ids_leave_room_for_other_writes(tmp_path):
    etcd_options = [f"--quota-backend-bytes={640 * MIB}"]
    with RoleCluster(tmp_path, "--replicas=1", etcd_options=etcd_options) as cluster:
        node = cluster.start_node("coordinator,search,fetch")
        client = cluster.connect_client()
        admin_table = create_table(client, "photos", generate_rows(["a", "b"], rating=[0, 0]))
        other_table = create_table(client, "archive", generate_rows(["a"]))
        token = client.create_token("write")["token"]
        table = cluster.connect_client(token=token, retry_timeout=2).open_table("photos")
        # They fill one list of an acknowledgment.
        ids = generate_long_ids(1538)
        rows = pa.table({"id": ids, "rating": np.zeros(len(ids), np.int64)})
        first_acknowledgment = table.merge(rows, request_id="first")

        def merge_until_refusal(max_count):
            for _ in range(max_count):
                try:
                    assert table.merge(rows).absent_count == len(ids)
                except pinrank.OverloadedError as error:
                    if "absent_ids" in str(error):
                        return
                except (pinrank.UnavailableError, pinrank.CommitUnknownError):
                    # A busy machine can exceed the short retry timeout.
                    continue
            pytest.fail(f"none of {max_count} merges was refused")

        list(cluster.executor.map(merge_until_refusal, [2000] * 4))
        node.restart_process()
        merge_until_refusal(100)

        table = cluster.connect_client(token=token).open_table("photos")
        assert table.merge(rows, request_id="first") == first_acknowledgment
        assert table.merge({"id": ["a"], "rating": [1]}).row_count == 1
        assert table.take_down(["b"]).row_count == 1
        assert other_table.take_down(["a"]).row_count == 1
        assert admin_table.merge(rows).absent_ids == ids
