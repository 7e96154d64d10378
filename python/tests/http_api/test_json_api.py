"""The HTTP API, through an ordinary HTTP client."""

import base64

import pyarrow as pa
import pytest
import requests

from support.data import PHOTOS, QUERIES, create_rows, create_table, generate_photos, get_ids
from support.oracle import search_rows

PNG_SIGNATURE = b"\x89PNG\r\n\x1a\n"


def assert_error(response, status, code):
    assert (response.status_code, response.json()["code"]) == (status, code)
    assert response.json()["message"].startswith(f"{code}: ")


def test_search_equals_the_oracle_and_leaves_no_lease(table, search_table):
    page = search_table(vectors=QUERIES, k=7, limit=35)
    expected = search_rows(PHOTOS, QUERIES, 7).drop_columns(["embedding", "image"]).to_pylist()
    assert page["rows"] == [{**row, "id": str(row["id"])} for row in expected]
    assert (page["version"], page["row_counts"]) == (1, [7] * 5)
    assert "next_page_token" not in page
    assert search_table(vectors=QUERIES, k=7, where="id < 0")["rows"] == []
    assert len(search_table(vectors=QUERIES * 10, k=100)["rows"]) == 5000
    assert table.list_leases() == []


def test_pages_keep_their_snapshot_on_any_node(table, search_table):
    table.set_retention(versions=1, seconds=0)
    pages = [search_table(vectors=QUERIES, k=10, limit=12)]
    table.delete(where="id >= 0")
    table.compact(purge=True)
    table.collect_garbage()
    while token := pages[-1].get("next_page_token"):
        pages.append(search_table(len(pages) % 3, page_token=token))
    assert [len(page["rows"]) for page in pages] == [12, 12, 12, 12, 2]
    ids = [int(row["id"]) for page in pages for row in page["rows"]]
    assert ids == get_ids(search_rows(PHOTOS, QUERIES, 10))


def test_blob_url_is_signed_and_bound_to_its_snapshot(table, search_table, send_request):
    url = search_table(ids=["3"], columns=["image"])["rows"][0]["image"]
    table.upsert(generate_photos(5, seed=1))
    assert requests.get(url, timeout=60).content == PHOTOS["image"][3].as_py()
    assert_error(requests.get(url[:-8] + "A" * 8, timeout=60), 403, "PERMISSION_DENIED")
    [lease] = table.list_leases()
    send_request("POST", "/v1/actions/release_lease", json={"lease": lease["lease"]})
    assert_error(requests.get(url, timeout=60), 410, "LEASE_LOST")


def test_blob_urls_share_a_lease_that_they_do_not_reveal(table, search_table, send_request):
    def get_url():
        return search_table(ids=["3"], columns=["image"])["rows"][0]["image"]

    urls = [get_url() for _ in range(5)]
    [lease] = table.list_leases()
    reference = base64.urlsafe_b64decode(urls[0].rsplit("/", 1)[1] + "==")
    assert bytes.fromhex(lease["lease"]) not in reference
    send_request("POST", "/v1/actions/release_lease", json={"lease": lease["lease"]})
    url = get_url()
    table.set_retention(versions=1, seconds=0)
    table.delete(where="id >= 0")
    table.compact(purge=True)
    table.collect_garbage()
    assert requests.get(url, timeout=60).content == PHOTOS["image"][3].as_py()


def test_latest_blob_is_revalidated_by_etag(table, table_name, send_request):
    path = f"/v1/tables/{table_name}/rows/3/blobs/image"
    headers = {"if-none-match": send_request("GET", path).headers["etag"]}
    assert send_request("GET", path, headers=headers).status_code == 304
    rows = generate_photos(5, seed=1)
    table.upsert(rows)
    assert send_request("GET", path, headers=headers).content == rows["image"][3].as_py()
    table.delete(ids=[3])
    assert_error(send_request("GET", path, headers=headers), 404, "NOT_FOUND")
    assert_error(send_request("GET", path.replace("image", "id")), 400, "INVALID_ARGUMENT")


def test_blobs_are_never_active_content(client, table_name, search_table):
    blobs = [PNG_SIGNATURE, b"<html><script></script>", b"<svg></svg>", b"", None]
    create_table(client, table_name, create_rows(range(5), QUERIES, image=pa.array(blobs)))
    *rows, null_row = search_table(ids=[0, 1, 2, 3, 4], columns=["image"])["rows"]
    responses = [requests.get(row["image"], timeout=60) for row in rows]
    assert [response.content for response in responses] + [null_row["image"]] == blobs
    types = [response.headers["content-type"] for response in responses]
    assert types == ["image/png"] + ["application/octet-stream"] * 3
    assert {response.headers["x-content-type-options"] for response in responses} == {"nosniff"}


def test_large_ids_round_trip_as_strings(client, table_name, search_table, send_request):
    ids = [2**53, 2**53 + 1, 2**63 - 1]
    create_table(client, table_name, create_rows(ids, QUERIES[:3]))
    send_request("POST", "/v1/actions/delete", json={"table": table_name, "ids": [str(ids[1])]})
    assert search_table(scan=True)["rows"] == [{"id": str(ids[0])}, {"id": str(ids[2])}]


@pytest.mark.parametrize("row_id", [2**53, -(2**53), 1296235439699984600])
def test_number_that_may_be_a_rounded_id_is_refused(table, stock_client, send_request, row_id):
    def list_requests(value):
        search_path, ids = f"/v1/tables/{table.name}/search", [1000, value]
        yield search_path, {"ids": ids}
        yield search_path, {"vector_ids": [value], "k": 1}
        yield "/v1/actions/update", {"ids": ids, "values": {"caption": "new"}}
        yield "/v1/actions/merge", {"rows": [{"id": value, "caption": "new"}]}
        for action in ["delete", "take_down", "list_takedowns", "lift_takedown", "erase"]:
            yield f"/v1/actions/{action}", {"ids": ids}

    version = table.upsert(generate_photos(1).set_column(0, "id", [[row_id]])).version
    for path, body in list_requests(row_id):
        response = send_request("POST", path, json={"table": table.name, **body})
        assert_error(response, 400, "INVALID_ARGUMENT")
        assert "as a string" in response.json()["message"]
    assert table.describe()["version"] == version

    assert get_ids(stock_client.read_rows(table=table.name, ids=[row_id])) == [row_id]
    rows = [{"id": row_id, "caption": "exact"}]
    assert stock_client.call_action("merge", table=table.name, rows=rows)["row_count"] == 1
    for path, body in list_requests(str(row_id)):
        assert send_request("POST", path, json={"table": table.name, **body}).status_code == 200


def test_replies_have_only_ids_that_can_be_sent_back(table, send_request):
    def call_action(action, **body):
        return send_request("POST", f"/v1/actions/{action}", json={"table": table.name, **body})

    ids = [str(-(2**53)), 1 - 2**53, 2**53 - 1, str(2**53)]
    assert (
        call_action("merge", rows=[{"id": row_id, "caption": ""} for row_id in ids]).json()[
            "absent_ids"
        ]
        == ids
    )
    call_action("take_down", ids=ids)
    assert call_action("list_takedowns").json()["takedowns"][0]["ids"] == ids


def test_errors_have_a_status_and_a_code(table, table_name, send_request):
    path = f"/v1/tables/{table_name}/search"
    for body in ["", "[" * 100_000, '{"page_token": "x"}', '{"vectors": [[1]], "k": 1}']:
        assert_error(send_request("POST", path, data=body), 400, "INVALID_ARGUMENT")
    oversized_page = {"vectors": QUERIES * 201, "k": 100}
    assert_error(send_request("POST", path, json=oversized_page), 400, "INVALID_ARGUMENT")
    assert_error(send_request("POST", path, data=" " * (2**26 + 1)), 413, "INVALID_ARGUMENT")
    assert_error(send_request("POST", path, token="invalid"), 401, "UNAUTHENTICATED")
    assert_error(send_request("POST", path, json={"scan": True, "version": 9}), 404, "NOT_FOUND")
    assert_error(send_request("GET", "/v2"), 404, "NOT_FOUND")
    token = send_request("POST", "/v1/actions/create_token", json={"role": "read"}).json()["token"]
    assert_error(send_request("POST", "/v1/actions/delete", token=token), 403, "PERMISSION_DENIED")


def test_merge_and_take_down_return_large_ids_as_strings(table, send_request):
    def call_action(action, **body):
        return send_request("POST", f"/v1/actions/{action}", json={"table": table.name, **body})

    call_action("take_down", ids=[1, str(2**60)], reason="court order")
    rows = [{"id": row_id, "caption": "new"} for row_id in ["0", 1, 100, str(2**60)]]
    expected = {"version": 3, "sequence": 0, "row_count": 1, "absent_count": 1, "absent_ids": [100]}
    expected |= {"barred_count": 2, "barred_ids": [1, str(2**60)]}
    assert_error(call_action("merge", rows=rows, base_version=2), 400, "INVALID_ARGUMENT")
    base = {"base_version": 2, "table_id": table.describe()["table_id"]}
    assert call_action("merge", rows=rows, **base).json() == expected
    assert table.get([0]).to_arrow()["caption"].to_pylist() == ["new"]
    assert_error(call_action("merge", rows=rows, **base), 409, "CONFLICT")
    assert_error(call_action("merge", rows=[*rows, {"id": 5}]), 400, "INVALID_ARGUMENT")


def test_operational_endpoints_need_no_token(table, search_table, send_request):
    search_table(vectors=QUERIES, k=1)
    assert send_request("GET", "/healthz", token="none").status_code == 200
    assert send_request("GET", "/readyz", token="none").status_code == 200
    metrics = send_request("GET", "/metrics", token="none").text
    assert 'pinrank_read_phase_seconds_count{phase="rank"}' in metrics
