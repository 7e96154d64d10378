"""`DoAction` through a stock client: rows, leases, retention and maintenance."""

import time

import pytest

from support.cluster import REPOSITORY_ROOT, wait_until
from support.data import PHOTOS, QUERIES, get_ids
from support.flight import expect_error
from support.oracle import assert_rows_equal, search_rows


@pytest.fixture
def call_action(stock_client, photos):
    """Performs an action on the table `photos`."""
    return lambda action, **body: stock_client.call_action(action, **{"table": photos} | body)


def list_versions(call_action):
    return sorted(entry["version"] for entry in call_action("list_versions")["versions"])


def test_every_listed_action_is_documented(stock_client):
    reference = (REPOSITORY_ROOT / "docs/reference/flight.md").read_text()
    actions = [action.type for action in stock_client.connection.list_actions(stock_client.options)]
    assert "delete" in actions
    assert [action for action in actions if f"| `{action}` |" not in reference] == []


def test_update_and_delete_select_by_id_or_predicate(stock_client, photos, call_action):
    acknowledgments = [
        call_action("update", where="agency_id = 7", values={"caption": "revoked"}),
        call_action("update", ids=[1, 1, 777], values={"caption": None, "agency_id": 7}),
        call_action("delete", ids=[7, 777]),
        call_action("delete", where="id > 17"),
    ]
    assert acknowledgments == [
        {"version": version, "sequence": 0, "row_count": row_count}
        for version, row_count in enumerate([10, 1, 1, 82], start=2)
    ]
    rows = stock_client.read_rows(table=photos, scan=True, where="agency_id = 7", columns=["*"])
    assert rows.sort_by("id")["caption"].to_pylist() == [None, "revoked"]
    assert_rows_equal(rows.sort_by("id").select(["id", "image"]), PHOTOS.take([1, 17]))
    assert call_action("describe_table")["row_count"] == 17
    assert call_action("describe_table", version=1)["row_count"] == 100


def test_write_that_matches_no_row_creates_no_version(call_action):
    acknowledgment = call_action("delete", where="caption = 'x'", request_id="takedown")
    assert (acknowledgment["version"], acknowledgment["row_count"]) == (1, 0)
    call_action("update", ids=[1], values={"caption": "x"})
    assert call_action("delete", where="caption = 'x'", request_id="takedown") == acknowledgment
    assert call_action("describe_table")["row_count"] == 100


@pytest.mark.parametrize(
    ("action", "body", "code"),
    [
        ("truncate", {}, "INVALID_ARGUMENT"),
        ("delete", {}, "INVALID_ARGUMENT"),
        ("delete", {"where": ""}, "INVALID_ARGUMENT"),
        ("delete", {"ids": [1], "where": "id ="}, "INVALID_ARGUMENT"),
        ("delete", {"ids": [1, 1.5]}, "INVALID_ARGUMENT"),
        ("delete", {"ids": [1, 2**63]}, "INVALID_ARGUMENT"),
        ("delete", {"ids": [1], "dryrun": True}, "INVALID_ARGUMENT"),
        ("delete", {"ids": [1], "request_id": "x" * 1025}, "INVALID_ARGUMENT"),
        ("delete", {"ids": [1], "table": "missing"}, "NOT_FOUND"),
        ("update", {"ids": [1], "values": {}}, "INVALID_ARGUMENT"),
        ("update", {"ids": [1], "values": {"id": 2}}, "INVALID_ARGUMENT"),
        ("update", {"ids": [1], "values": {"missing": 2}}, "INVALID_ARGUMENT"),
        ("update", {"ids": [1], "values": {"agency_id": "x"}}, "INVALID_ARGUMENT"),
        ("update", {"ids": [1], "values": {"embedding": [1.0]}}, "INVALID_ARGUMENT"),
        ("pin", {"ttl_seconds": 1}, "INVALID_ARGUMENT"),
        ("pin", {"ttl_seconds": 2**64 - 1}, "INVALID_ARGUMENT"),
        ("pin", {"version": 2}, "NOT_FOUND"),
        ("describe_table", {"version": 2}, "NOT_FOUND"),
        ("create_tag", {"tag": "a/b"}, "INVALID_ARGUMENT"),
        ("create_tag", {"tag": "next", "version": 2}, "NOT_FOUND"),
        ("delete_tag", {"tag": "missing"}, "NOT_FOUND"),
        ("set_retention", {"versions": 0}, "INVALID_ARGUMENT"),
        ("restore_version", {"version": 2}, "NOT_FOUND"),
        ("add_columns", {"columns": [{"name": "x", "type": "Text"}]}, "INVALID_ARGUMENT"),
        ("add_columns", {"columns": [{"name": "_score", "type": "Utf8"}]}, "INVALID_ARGUMENT"),
        ("drop_table", {"table": "missing"}, "NOT_FOUND"),
        ("compact", {"table": "missing"}, "NOT_FOUND"),
        ("collect_garbage", {"table": "missing"}, "NOT_FOUND"),
    ],
)
def test_bad_action_is_refused_and_commits_nothing(call_action, action, body, code):
    description = call_action("describe_table")
    with expect_error(code):
        call_action(action, **body)
    assert call_action("describe_table") == description


def test_every_node_refuses_a_released_lease(stock_clients, photos, call_action):
    pinned = call_action("pin")
    lease = pinned["lease"]
    assert (pinned["version"], pinned["ttl_seconds"]) == (1, 60)
    assert [entry["lease"] for entry in call_action("list_leases")["leases"]] == [lease]
    call_action("delete", ids=[1])
    for stock_client in stock_clients:
        assert stock_client.call_action("renew_lease", lease=lease) == {}
        assert stock_client.call_action("describe_lease", lease=lease) == pinned
        assert get_ids(stock_client.read_rows(table=photos, lease=lease, ids=[1])) == [1]
    assert stock_clients[1].call_action("release_lease", lease=lease) == {}
    for stock_client in stock_clients:
        with expect_error("LEASE_LOST"):
            stock_client.read_rows(table=photos, lease=lease, ids=[1])
        with expect_error("LEASE_LOST"):
            stock_client.call_action("renew_lease", lease=lease)


def test_open_stream_does_not_renew_an_explicit_lease(stock_client, large_table):
    lease = stock_client.call_action("pin", table=large_table.name, ttl_seconds=2)["lease"]
    request = {"table": large_table.name, "lease": lease, "vectors": QUERIES, "k": 1000}
    stream = stock_client.open_stream(**request, columns=["*"])
    # The TTL, and the 4 s within which an expiry takes effect.
    time.sleep(2 + 4)
    with expect_error("LEASE_LOST"):
        stock_client.read_rows(**request)
    with expect_error("LEASE_LOST"):
        stream.read_all()


def test_broken_stream_resumes_under_its_server_held_lease(stock_clients, table_name, large_photos):
    first_client, second_client, _ = stock_clients
    first_client.create_table(table_name, large_photos)
    first_client.call_action("set_retention", table=table_name, versions=1, seconds=0)
    request = {"table": table_name, "vectors": QUERIES, "k": 1000, "columns": ["*"]}
    stream = first_client.open_stream(**request)
    offset = len(stream.read_chunk().data)
    stream.cancel()
    first_client.call_action("delete", table=table_name, where="id >= 0")
    first_client.call_action("compact", table=table_name, purge=True)
    first_client.call_action("collect_garbage", table=table_name)
    (lease,) = first_client.call_action("list_leases", table=table_name)["leases"]
    assert lease["ttl_seconds"] >= 60
    rows = second_client.read_rows(**request, version=1, offset=offset, limit=100)
    assert_rows_equal(rows, search_rows(large_photos, QUERIES[:1], 1000).slice(offset, 100))


def test_versions_are_retained_by_age_count_lease_or_tag(stock_client, photos, call_action):
    for row_id in range(8):
        call_action("delete", ids=[row_id])
    assert call_action("describe_table")["retention"] == {"versions": 6, "seconds": 3600}
    assert list_versions(call_action) == list(range(1, 10))
    lease = call_action("pin", version=2)["lease"]
    assert call_action("create_tag", tag="release", version=4) == {"tag": "release", "version": 4}
    assert call_action("list_tags") == {"tags": [{"tag": "release", "version": 4}]}
    with expect_error("ALREADY_EXISTS", "release"):
        call_action("create_tag", tag="release")

    assert call_action("set_retention", versions=2, seconds=1) == {"versions": 2, "seconds": 1}
    wait_until(lambda: list_versions(call_action) == [2, 4, 8, 9])
    call_action("collect_garbage")
    assert len(stock_client.read_rows(table=photos, scan=True, version=2)) == 99
    assert len(stock_client.read_rows(table=photos, scan=True, tag="release")) == 97
    stock_client.call_action("release_lease", lease=lease)
    call_action("delete_tag", tag="release")
    wait_until(lambda: list_versions(call_action) == [8, 9])
    for version in (1, 2, 4, 7):
        with expect_error("SNAPSHOT_EXPIRED"):
            stock_client.read_rows(table=photos, scan=True, version=version)
        for action in ("pin", "restore_version", "describe_table"):
            with expect_error("SNAPSHOT_EXPIRED"):
                call_action(action, version=version)


def test_added_column_is_null_until_a_restore_removes_it(stock_client, photos, call_action):
    call_action("add_columns", columns=[{"name": "tags", "type": "List(Utf8)"}])
    call_action("update", ids=[2], values={"tags": ["cat"]})
    assert stock_client.read_rows(table=photos, ids=[1, 2])["tags"].to_pylist() == [None, ["cat"]]
    assert call_action("restore_version", version=1)["version"] == 4
    assert "tags" not in stock_client.read_rows(table=photos, ids=[2]).column_names
