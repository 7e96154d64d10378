"""A search node whose memory holds either of two versions, but not both."""

import numpy as np
import pytest

from support.data import create_table
from support.memory import generate_rows
from support.promises import BrokenPromiseError, check_promise, poll_condition
from support.role_cluster import RoleCluster, sum_metric

# Compaction leaves a segment of this size in its shard.
SEGMENT_ROW_COUNT = 140_000
SEGMENT_COUNT, DIMENSION = 3, 32


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="both versions do not fit")
def test_batches_on_a_version_from_before_a_purge_do_not_reload_its_segments(tmp_path):
    rows = generate_rows(np.arange(SEGMENT_COUNT * SEGMENT_ROW_COUNT), DIMENSION)
    first_ids, queries = range(0, len(rows), SEGMENT_ROW_COUNT), np.ones((32, DIMENSION))
    with RoleCluster(tmp_path, "--replicas=1") as cluster:
        cluster.start_node("coordinator,fetch")
        # A loaded segment takes 15 MiB, and the budget is 72 MiB.
        node = cluster.start_node("search", "--search-memory=80MiB")
        table = create_table(cluster.connect_client(), "photos", rows[:0])
        for first_id in first_ids:
            table.upsert(rows.slice(first_id, SEGMENT_ROW_COUNT))
        snapshot = table.pin()
        table.delete(first_ids)
        table.compact(purge=True)
        cluster.wait_until_indexed()

        def count_loads_after_searches():
            for reader in (snapshot, table):
                assert len(reader.search(queries, 50, columns=[]).to_arrow()) == len(queries) * 50
            return sum_metric(node.http_url, "pinrank_search_load_seconds_count")

        # This allows one more load of each segment of both versions.
        max_count = count_loads_after_searches() + 2 * SEGMENT_COUNT
        has_reloads = poll_condition(lambda: count_loads_after_searches() > max_count, 60)
        check_promise(not has_reloads, f"the search node has made over {max_count:.0f} loads")
