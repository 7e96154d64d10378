"""Tokens that are limited to tables or expire, and the leases that end with them."""

import json
import subprocess
from collections import Counter
from functools import partial

import pytest
import requests

import pinrank
from support.cluster import BINARY_PATH, Cluster, wait_until
from support.data import PHOTOS, QUERIES, create_table
from support.flight import COMMIT_MARKER, StockClient, expect_error


@pytest.fixture
def other_table(client, table_name):
    yield create_table(client, f"{table_name}-other", PHOTOS)
    client.drop_table(f"{table_name}-other")


def send_request(cluster, token, method, path, **options):
    headers = {"authorization": f"Bearer {token}"}
    url = cluster.nodes[0]["http"] + path
    return requests.request(method, url, headers=headers, timeout=60, **options)


def test_a_table_list_limits_every_interface(cluster, client, table, other_table):
    created = client.create_token("admin", "agency", tables=[table.name])
    token, name = created["token"], other_table.name
    (entry,) = [item for item in client.list_tokens() if item["token_id"] == created["token_id"]]
    assert (entry["tables"], entry["expires_at"]) == ([table.name], None)
    native, stock = pinrank.connect(cluster.urls, token), StockClient(cluster.urls[1], token)
    assert native.list_tables() == [table.name]
    with native.open_table(table.name).pin() as snapshot:
        assert snapshot.search(QUERIES[0], 3, columns=["*"]).to_arrow().num_rows == 3
    stock.upsert_rows(table.name, PHOTOS[:1])
    assert stock.call_action("delete", table=table.name, ids=[1])["row_count"] == 1

    with other_table.pin() as snapshot:
        calls = [
            partial(stock.read_rows, table=name, scan=True),
            partial(stock.read_rows, table=name, scan=True, lease=snapshot.lease),
            partial(stock.read_rows, table="missing", scan=True),
            partial(stock.get_flight_info, table=name, scan=True),
            partial(stock.upsert_rows, name, PHOTOS[:1]),
            partial(stock.create_table, "new", PHOTOS[:1]),
            partial(stock.call_action, "delete", table=name, ids=[1]),
            partial(stock.call_action, "drop_table", table=name),
            partial(stock.call_action, "release_lease", lease=snapshot.lease),
            partial(stock.call_action, "create_token", role="admin"),
            partial(stock.call_action, "get_cluster_status"),
        ]
        for call in calls:
            with expect_error("PERMISSION_DENIED"):
                call()
    with pytest.raises(pinrank.PermissionDeniedError):
        pinrank.Table(native, name).scan().to_arrow()
    send = partial(send_request, cluster, token)
    assert send("POST", f"/v1/tables/{name}/search", json={"scan": True}).status_code == 403
    assert send("GET", f"/v1/tables/{name}/rows/0/blobs/image").status_code == 403
    assert send("GET", f"/v1/tables/{table.name}/rows/0/blobs/image").status_code == 200
    assert other_table.describe()["version"] == 1


def test_an_array_body_does_not_pass_for_a_table(cluster, client):
    token = client.create_token("admin", tables=["admin"])["token"]
    body = ["admin", "", None, None]
    response = send_request(cluster, token, "POST", "/v1/actions/create_token", json=body)
    assert response.status_code == 400


@pytest.mark.parametrize(
    "limits",
    [{"tables": []}, {"tables": ["a/b"]}, {"tables": ["a" * 200] * 8}, {"ttl_seconds": 0}],
)
def test_invalid_limits_are_refused(client, limits):
    with pytest.raises(pinrank.InvalidArgumentError, match=r"table|ttl_seconds"):
        client.create_token("read", **limits)


def test_the_longest_table_list_fits_every_transport(cluster, client):
    token = client.create_token("read", tables=[str(index) * 249 for index in range(6)])["token"]
    assert pinrank.connect(cluster.urls, token).list_tables() == []
    assert StockClient(cluster.urls[0], token).call_action("list_tables") == {"tables": []}


def test_an_expired_token_is_refused_and_its_lease_ends(cluster, client, table):
    created = client.create_token("read", ttl_seconds=5)
    stock = StockClient(cluster.urls[1], created["token"])
    stock.call_action("pin", table=table.name, ttl_seconds=3600)
    wait_until(lambda: table.list_leases() == [])
    with expect_error("UNAUTHENTICATED", "expired"):
        stock.call_action("list_tables")
    assert created["token_id"] not in [item["token_id"] for item in client.list_tokens()]


def test_a_token_creates_none_that_outlives_it(cluster, client):
    admin = pinrank.connect(cluster.urls, client.create_token("admin", ttl_seconds=3600)["token"])
    admin.create_token("read", ttl_seconds=60)
    for ttl_seconds in [None, 7200]:
        with pytest.raises(pinrank.PermissionDeniedError, match="ttl_seconds"):
            admin.create_token("read", ttl_seconds=ttl_seconds)


def test_revocation_ends_leases_blob_urls_and_an_open_write(cluster, client, stock_client, table):
    created = client.create_token("write")
    stock = StockClient(cluster.urls[0], created["token"])
    stock.call_action("pin", table=table.name, ttl_seconds=3600)
    stock.get_flight_info(table=table.name, scan=True)
    path, body = f"/v1/tables/{table.name}/search", {"ids": [0], "columns": ["image"]}
    page = send_request(cluster, created["token"], "POST", path, json=body).json()
    other_page = send_request(cluster, cluster.token, "POST", path, json=body).json()
    # The blob URLs of both pages share a lease of the server.
    token_ids = Counter(lease.get("token_id") for lease in table.list_leases())
    assert token_ids == {created["token_id"]: 2, None: 1}
    writer, _ = stock.start_write(PHOTOS.schema, mode="upsert", table=table.name)
    writer.write_table(PHOTOS[:1])

    stock_client.call_action("revoke_token", token_id=created["token_id"])
    assert [lease.get("token_id") for lease in table.list_leases()] == [None]
    assert requests.get(page["rows"][0]["image"], timeout=60).json()["code"] == "LEASE_LOST"
    assert requests.get(other_page["rows"][0]["image"], timeout=60).status_code == 200
    with expect_error("UNAUTHENTICATED", "revoked"), writer:
        writer.write_metadata(COMMIT_MARKER)
    assert table.describe()["version"] == 1


def test_a_renewed_lease_below_admin_ends_at_the_maximum_age(tmp_path):
    with Cluster(tmp_path / "cluster", "--max-lease-age-seconds=3", node_count=1) as cluster:
        table = create_table(cluster.connect_client(), "photos", PHOTOS)
        command = [BINARY_PATH, "token", "create", "--role=read", "--tables=photos,other", "--json"]
        command += ["--ttl-seconds=3600", f"--secret-file={cluster.data_directory / 'secret'}"]
        token = json.loads(subprocess.check_output(command))["token"]
        reader = pinrank.connect(cluster.urls, token).open_table("photos")
        with pytest.raises(pinrank.PermissionDeniedError, match="ends after 3 s"):
            reader.pin(ttl_seconds=4)
        with table.pin(ttl_seconds=60) as admin_snapshot, reader.pin(ttl_seconds=2) as snapshot:
            wait_until(lambda: len(table.list_leases()) == 1)
            with pytest.raises(pinrank.LeaseLostError):
                snapshot.scan().to_arrow()
            assert admin_snapshot.scan().to_arrow().num_rows == PHOTOS.num_rows


def test_a_chain_of_tickets_ends_with_its_first_lease(tmp_path):
    with Cluster(tmp_path / "cluster", "--max-lease-age-seconds=3", node_count=1) as cluster:
        client = cluster.connect_client()
        table = create_table(client, "photos", PHOTOS)
        reader = StockClient(cluster.urls[0], client.create_token("read")["token"])
        request = {"table": "photos", "scan": True}
        plan = reader.get_flight_info(**request)
        table.take_down([3])

        def extend_chain():
            nonlocal plan
            lease = json.loads(plan.endpoints[0].ticket.ticket)["ticket_lease"]
            plan = reader.get_flight_info(**request, lease=lease)

        with expect_error("LEASE_LOST"):
            wait_until(extend_chain)


def test_dropping_a_tagged_table_needs_confirmation(client, table):
    table.create_tag("release")
    with pytest.raises(pinrank.ConflictError, match=r"'release'.*drop_tags"):
        client.drop_table(table.name)
    assert table.name in client.list_tables()
    client.drop_table(table.name, drop_tags=True)
    assert table.name not in client.list_tables()
