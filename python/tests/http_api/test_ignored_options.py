"""Every interface applies an option or refuses it."""

import asyncio
import json
import re
import subprocess

import pyarrow as pa
import pytest
import requests
from pyarrow import flight

import pinrank
import pinrank.aio
from support.cluster import BINARY_PATH
from support.data import PHOTOS, QUERIES, generate_photos
from support.flight import commit_write, expect_error

NEW_ROWS = generate_photos(2, first_id=100)
LEASE_ID = "0" * 32


def assert_refusal(response, fragment):
    assert response.status_code == 400, response.text
    assert response.json()["code"] == "INVALID_ARGUMENT"
    assert fragment in response.json()["message"]


def test_action_with_a_query_string_changes_nothing(table, send_request):
    body = {"table": table.name, "where": "id >= 0"}
    assert_refusal(send_request("POST", "/v1/actions/delete?dry_run=true", json=body), "dry_run")
    assert table.count_rows() == len(PHOTOS)


def test_every_route_refuses_a_query_string_and_a_body_that_it_does_not_read(send_request):
    paths = send_request("GET", "/v1/openapi.json").json()["paths"]
    routes = [(method, re.sub("{.*?}", "1", path)) for path in paths for method in paths[path]]
    assert len(routes) >= 7
    for method, path in [*routes, ("get", "/"), ("get", "/page.js"), ("get", "/v1/openapi.json")]:
        assert_refusal(send_request(method, f"{path}?version=1"), "version")
        if method == "get":
            for body in [b'{"version": 1}', iter([b'{"version": 1}'])]:
                assert_refusal(send_request(method, path, data=body), "no body")
    assert_refusal(send_request("GET", "/readyz?strict=true&strict=false"), "duplicate")
    assert send_request("GET", "/readyz?strict=false").status_code == 200


def test_only_limit_may_accompany_a_page_token(table, send_request, search_table):
    page_token = search_table(scan=True, limit=4)["next_page_token"]
    for field, value in [
        ("where", "id = 7"),
        ("columns", []),
        ("offset", 0),
        ("scan", False),
        ("timeout_ms", 1),
        ("version", 1),
    ]:
        body = {"page_token": page_token, field: value}
        assert_refusal(send_request("POST", f"/v1/tables/{table.name}/search", json=body), field)
    assert len(search_table(page_token=page_token, limit=7)["rows"]) == 7


@pytest.mark.parametrize(
    ("action", "fields"),
    [
        ("update", '"ids": [1], "ids": [2], "values": {"caption": "a"}'),
        ("update", '"ids": [1], "values": {"caption": "a", "c\\u0061ption": "b"}'),
        ("update", '"ids": [1], "values": {"license": {"state": "revoked", "state": "cleared"}}'),
        ("merge", '"rows": [{"id": 1, "caption": "a", "id": 2}]'),
        ("add_columns", '"columns": [{"name": "a", "type": "Utf8", "name": "b"}]'),
    ],
)
def test_duplicate_key_is_refused_at_any_depth(table, send_request, action, fields):
    version = table.add_columns({"license": pa.struct({"state": pa.string()})}).version
    body = f'{{"table": "{table.name}", {fields}}}'
    assert_refusal(send_request("POST", f"/v1/actions/{action}", data=body), "duplicate")
    assert table.describe()["version"] == version


@pytest.mark.parametrize(
    "fields", [{"partitions": 2}, {"ticket_lease": LEASE_ID}, {"omitted_queries": [1, 0]}]
)
def test_read_refuses_the_fields_of_other_calls(stock_client, photos, send_request, fields):
    [name], request = fields, {"scan": True, **fields}
    assert_refusal(send_request("POST", f"/v1/tables/{photos}/search", json=request), name)
    with expect_error("INVALID_ARGUMENT", name):
        stock_client.read_rows(table=photos, **request)


def test_tickets_and_descriptors_have_one_source_of_each_value(stock_client, photos):
    [endpoint] = stock_client.get_flight_info(table=photos, vectors=QUERIES, k=1).endpoints
    with expect_error("INVALID_ARGUMENT", "encoded_vectors"):
        stock_client.read_rows(**json.loads(endpoint.ticket.ticket) | {"vectors": QUERIES[:1]})
    with expect_error("INVALID_ARGUMENT", "ticket_lease"):
        stock_client.get_flight_info(table=photos, scan=True, version=1, ticket_lease=LEASE_ID)
    descriptor = flight.FlightDescriptor.for_path(photos)
    with expect_error("INVALID_ARGUMENT", "path"):
        stock_client.connection.get_flight_info(descriptor, stock_client.options)


def test_upsert_refuses_the_call_id_of_a_create(stock_client, photos):
    with expect_error("INVALID_ARGUMENT", "call_id"):
        stock_client.upsert_rows(photos, NEW_ROWS, call_id=LEASE_ID)
    assert stock_client.get_version(photos) == 1


@pytest.mark.parametrize("is_in_marker", [False, True])
def test_option_in_app_metadata_commits_nothing(stock_client, photos, is_in_marker):
    writer, reader = stock_client.start_write(NEW_ROWS.schema, table=photos, mode="upsert")
    metadata = {"dry_run": True} | ({"commit": True} if is_in_marker else {})
    with expect_error("INVALID_ARGUMENT", "app_metadata"), writer:
        writer.write_with_metadata(NEW_ROWS.to_batches()[0], json.dumps(metadata).encode())
        if not is_in_marker:
            commit_write(writer, reader)
    assert stock_client.get_version(photos) == 1


@pytest.mark.parametrize("option", [{"table": "other"}, {"partitions": 2}, {"lease": LEASE_ID}])
def test_python_read_refuses_an_unknown_option(table, option):
    [name] = option
    with table.pin() as snapshot:
        with pytest.raises(pinrank.InvalidArgumentError, match=name):
            snapshot.scan(**option)
        with pytest.raises(pinrank.InvalidArgumentError, match=name):
            asyncio.run(pinrank.aio.AsyncSnapshot(snapshot).scan(**option))


def test_connection_options_are_refused_where_they_have_no_effect(cluster, monkeypatch, tmp_path):
    def run_command(*arguments):
        return subprocess.run([BINARY_PATH, *arguments], capture_output=True, text=True)

    ca_path, secret_path = requests.certs.where(), tmp_path / "secret"
    secret_path.write_text("0123456789abcdef" * 4)
    local_option, url_option = f"--cluster={cluster.data_directory}", f"--url={cluster.urls[0]}"
    for arguments, fragment in [
        (["table", "list", local_option, url_option], "only one of"),
        (["table", "list", local_option, f"--tls-ca={ca_path}"], "no TLS"),
        (["token", "create", "--role=read", f"--secret-file={secret_path}", url_option], "--url"),
    ]:
        assert fragment in run_command(*arguments).stderr
    with pytest.raises(pinrank.InvalidArgumentError, match="no TLS"):
        cluster.connect_client(tls_ca=ca_path)

    # A variable is only a default.
    monkeypatch.setenv("PINRANK_URL", cluster.urls[0].replace("grpc:", "grpc+tls:"))
    monkeypatch.setenv("PINRANK_TLS_CA", ca_path)
    assert run_command("table", "list", local_option).returncode == 0
    cluster.connect_client()


def test_dry_run_leaves_its_request_id_unused(table):
    assert table.delete(where="id < 3", dry_run=True, request_id="cleanup").row_count == 3
    assert table.delete(where="id < 5", request_id="cleanup").row_count == 5
    assert table.count_rows() == len(PHOTOS) - 5
