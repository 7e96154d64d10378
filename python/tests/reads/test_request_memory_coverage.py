"""Every action and every field of a read has a case that checks its memory, or a stated bound."""

import json
from contextlib import ExitStack, closing

import numpy as np
import pyarrow as pa
import pytest
import requests

from support.cluster import Cluster, wait_until
from support.data import create_table
from support.flight import MAX_MESSAGE_BYTES, StockClient
from support.http import open_connection, read_request_memory
from support.memory import (
    MEASURED_ENVIRONMENT,
    MIB,
    generate_long_ids,
    generate_rows,
    limit_memory_growth,
)
from support.role_cluster import RoleCluster

POOL_BYTES = 256 * MIB
CALLER_COUNT = 8
ROW_COUNT = 30_000
IDS = generate_long_ids(ROW_COUNT)
REASON = "r" * 1000
QUERIES = np.random.default_rng(1).standard_normal((100, 2)).tolist()

# The requests or the results of these list IDs. They run in this order.
ACTION_CASES = {
    "update": {"ids": IDS[:10_000], "values": {"rating": 1}},
    "merge": {"rows": [{"id": f"a{row_id[1:]}", "rating": 2} for row_id in IDS[:14_000]]},
    "take_down": {"ids": IDS[10_000:], "reason": REASON},
    "upsert": {"rows": [{"id": row_id, "embedding": [1, 1]} for row_id in IDS[17_000:]]},
    "list_takedowns": {"ids": IDS},
    "list_history": {"ids": IDS[:10_000]},
    "list_changes": {"from_version": 0},
    "restore_version": {"version": 2},
    "lift_takedown": {"ids": IDS[10_000:]},
    "delete": {"ids": IDS[10_000:]},
}
# The memory of these follows no number of rows or IDs.
BOUNDED_ACTIONS = {
    "by one schema": """create_table describe_table set_display add_columns add_vector_column
        set_default_vector_column drop_columns""",
    "by one catalog record": """drop_table pin renew_lease release_lease describe_lease create_tag
        delete_tag set_retention describe_erasure discard_takedowns describe_lineage extend_lineage
        cancel_backup_restore drain_node cancel_drain declare_node_destroyed remove_node
        create_token revoke_token""",
    "by the number of nodes": """get_cluster_status describe_upgrade finalize_upgrade
        declare_unknown_nodes_destroyed""",
    "by the chunks of an import": """describe_import list_import_chunks join_import begin_import
        discard_import_chunks finish_import list_import_records release_import_records""",
    "by the catalog records that it lists; the reply is reserved": """list_tables list_leases
        list_versions list_tags list_erasures list_dropped_tables list_related_tables list_tokens
        list_backups""",
}
# These have no case here.
UNMEASURED_ACTIONS = {
    "commits like take_down": "copy_takedowns erase",
    "runs a maintenance task": """compact collect_garbage list_lost_rows discard_lost_rows
        create_backup restore_backup prune_backups""",
}

NO_COLUMNS = {"columns": []}
READ_CASES = [
    {"vectors": QUERIES, "k": 1000, "vector_column": "embedding", **NO_COLUMNS},
    {"vectors": QUERIES, "k": 1000, "min_score": -1000, **NO_COLUMNS},
    {"vectors": QUERIES[:4], "min_score": -1000, **NO_COLUMNS},
    {"vector_ids": IDS[:20], "k": 500, "group_by": "rating", "group_size": 2, **NO_COLUMNS},
    {"ids": IDS[:4000], "columns": ["added"]},
    {"scan": True, "where": "rating < 4000", "columns": ["added"]},
    {
        "scan": True,
        "order_by": "id DESC",
        "version": 1,
        "offset": 1,
        "limit": ROW_COUNT,
        **NO_COLUMNS,
    },
    {"count_by": "id"},
    {"scan": True, "version": 1, "exclude_takedowns": True, "takedown_version": 2, **NO_COLUMNS},
]
FEED_CASES = [
    {"from_version": 0, "to_version": 1, "page_row_count": 30_000, **NO_COLUMNS},
    {"from_version": 3, "columns": ["added"]},
]
# These select a snapshot or a position, or make a result smaller.
SELECTOR_FIELDS = {
    "ReadRequest": "lease tag table_id commit_id references page_token timeout_ms",
    "ReadChanges": "cursor from_commit_id to_commit_id table_id",
}


def test_every_action_and_field_is_covered(cluster):
    document = requests.get(f"{cluster.nodes[0]['http']}/v1/openapi.json", timeout=120).json()
    actions = [path.rpartition("/")[2] for path in document["paths"] if "/actions/" in path]
    exempt_actions = " ".join((BOUNDED_ACTIONS | UNMEASURED_ACTIONS).values()).split()
    assert sorted(actions) == sorted([*ACTION_CASES, *exempt_actions])
    for name, cases in [("ReadRequest", READ_CASES), ("ReadChanges", FEED_CASES)]:
        fields = document["components"]["schemas"][name]["properties"]
        assert set(fields) == set(SELECTOR_FIELDS[name].split()).union(*cases)


@pytest.fixture
def measured_cluster(tmp_path):
    """Has long IDs, long reasons and wide nulls. Its first node has only the coordinator role."""
    with RoleCluster(tmp_path, "--replicas=1") as cluster:
        option = f"--request-memory={POOL_BYTES}"
        cluster.start_node("coordinator", option, environment=MEASURED_ENVIRONMENT)
        cluster.start_node("search,fetch")
        rows = generate_rows(IDS, rating=np.arange(ROW_COUNT))
        table = create_table(cluster.connect_client(), "photos", rows)
        table.take_down(IDS[-1000:], reason=REASON)
        yield cluster, table


def check_calls(cluster, calls):
    """Each call succeeds alone, and succeeds or is refused beside its copies."""

    def call_unless_refused(call):
        try:
            call()
        except pa.ArrowException as error:
            if "OVERLOADED" not in str(error):
                raise
            return False
        return True

    # The peak includes free pages of the allocator, and the maintenance that follows the writes.
    with limit_memory_growth(cluster.nodes[0], 2 * POOL_BYTES) as check_growth:
        for call in calls:
            # The previous calls return their memory just after their replies.
            wait_until(lambda call=call: call_unless_refused(call))
            list(cluster.executor.map(call_unless_refused, [call] * CALLER_COUNT))
            check_growth()


def test_actions_stay_within_the_request_memory(measured_cluster):
    cluster, _ = measured_cluster
    client = StockClient(cluster.nodes[0].url, cluster.token, MAX_MESSAGE_BYTES)

    def create_call(action, body):
        return lambda: client.call_action(action, table="photos", **body)

    check_calls(cluster, [create_call(*case) for case in ACTION_CASES.items()])


def test_reads_stay_within_the_request_memory(measured_cluster):
    cluster, table = measured_cluster
    table.update({"rating": -1}, ids=IDS[:1])
    table.update({"rating": -2}, ids=IDS[:4000])
    table.add_vector_column("added", 4096)
    client = StockClient(cluster.nodes[0].url, cluster.token, MAX_MESSAGE_BYTES)

    def create_call(ticket):
        def read_rows():
            assert sum(chunk.data.num_rows for chunk in client.open_stream(**ticket)) >= 4000

        return read_rows

    tickets = [{"table": "photos", **case} for case in READ_CASES]
    tickets += [{"changes": {"table": "photos", **case}} for case in FEED_CASES]
    check_calls(cluster, map(create_call, tickets))


def test_unread_result_of_an_action_is_reserved(tmp_path):
    with Cluster(tmp_path / "cluster", node_count=1) as cluster, ExitStack() as stack:
        table = create_table(cluster.connect_client(), "photos", generate_rows(IDS[:1]))
        # JSON has six bytes for each of these characters, so that no socket takes the whole page.
        for row_id in IDS[:800]:
            table.take_down([row_id], reason="\x01" * 1000)
        connection = stack.enter_context(closing(open_connection(cluster)))
        headers = {"authorization": f"Bearer {cluster.token}"}
        body = json.dumps({"table": "photos"})
        connection.request("POST", "/v1/actions/list_takedowns", body, headers)
        with connection.getresponse() as response:
            assert read_request_memory(cluster, "bulk_reads") >= response.length > 4 * MIB
            assert len(json.load(response)["takedowns"]) == 800
        wait_until(lambda: not read_request_memory(cluster, "bulk_reads"))
