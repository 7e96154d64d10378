"""Every client behind nginx, with the configuration of docs/operations/proxy.md."""

import asyncio
import json
import os
import pickle
import re
import shutil
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from urllib.parse import urlsplit

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests
import trustme

import pinrank
import pinrank.aio
from support.cluster import BINARY_PATH, REPOSITORY_ROOT, is_listening, wait_until
from support.data import PHOTOS, QUERIES, create_rows, create_table, generate_photos, get_ids
from support.flight import StockClient, commit_write
from support.http import post_search
from support.oracle import assert_rows_equal, search_rows

NGINX_PATH = shutil.which("nginx")
TEMPORARY_PATH_KINDS = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
# Their default is 1 s here instead of 60 s, so that a test shows if the manual does not raise one.
TIMEOUT_NAMES = ["send", "client_body", "grpc_send", "grpc_read", "proxy_send", "proxy_read"]

pytestmark = pytest.mark.skipif(NGINX_PATH is None, reason="nginx is not on PATH")


class Proxy:
    """nginx before the first two nodes of `cluster`. `port` has TLS, and `plain_port` none."""

    def __init__(self, cluster, directory, overrides):
        self.token, self.directory, self.ca_path = cluster.token, directory, directory / "ca.pem"
        authority, pem_path = trustme.CA(), directory / "proxy.pem"
        authority.cert_pem.write_to_path(self.ca_path)
        authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(pem_path)
        address = ("127.0.0.1", 0)
        with socket.create_server(address) as first, socket.create_server(address) as second:
            self.port, self.plain_port = first.getsockname()[1], second.getsockname()[1]
        self.url = f"flight+tls://127.0.0.1:{self.port}"
        manual = (REPOSITORY_ROOT / "docs/operations/proxy.md").read_text()
        [block] = re.findall(r"```nginx\n(.*?)```", manual, flags=re.S)
        for host, node in zip("ab", cluster.nodes, strict=False):
            block = block.replace(f"{host}.example.com:7400", urlsplit(node["flight"]).netloc)
            block = block.replace(f"{host}.example.com:7401", urlsplit(node["http"]).netloc)
        listen = f"listen 127.0.0.1:{self.plain_port} http2; listen 127.0.0.1:{self.port}"
        block = block.replace("listen 443", listen).replace("/etc/nginx/pinrank.pem", str(pem_path))
        for name, value in overrides.items():
            block, count = re.subn(rf"{name} \w+;", f"{name} {value};", block)
            assert count == 1
        block = "".join(f"{name}_timeout 1s;" for name in TIMEOUT_NAMES) + block
        paths = "".join(f"{kind}_temp_path {directory / kind};" for kind in TEMPORARY_PATH_KINDS)
        # Under root, the default user must exist, and builds differ in its name.
        user = "user root;" if os.geteuid() == 0 else ""
        (directory / "nginx.conf").write_text(
            f"{user} daemon off; master_process off; pid {directory}/pid; error_log stderr;"
            f"events {{}} http {{ access_log {directory}/access.log; {paths} {block} }}"
        )

    def connect_client(self, **options):
        return pinrank.connect(self.url, self.token, tls_ca=self.ca_path, **options)

    def run_command(self, *arguments):
        environment = {"PINRANK_URL": self.url, "PINRANK_TOKEN": self.token}
        environment |= {"PINRANK_TLS_CA": str(self.ca_path)}
        command = [BINARY_PATH, *arguments, "--json"]
        return subprocess.check_output(command, env=os.environ | environment, cwd=self.directory)

    def post_json(self, path, **body):
        url, headers = (
            f"https://127.0.0.1:{self.port}{path}",
            {"authorization": f"Bearer {self.token}"},
        )
        response = requests.post(url, json=body, headers=headers, verify=self.ca_path, timeout=60)
        assert response.ok, response.text
        return response.json()


@contextmanager
def run_proxy(cluster, directory, **overrides):
    proxy = Proxy(cluster, directory, overrides)
    command = [NGINX_PATH, "-p", directory, "-e", "stderr", "-c", directory / "nginx.conf"]
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: is_listening(proxy.url) or process.poll() is not None)
            assert process.poll() is None, "nginx has not started"
            yield proxy
        finally:
            process.kill()


@pytest.fixture
def proxy(cluster, tmp_path):
    with run_proxy(cluster, tmp_path) as proxy:
        yield proxy


def test_python_client_writes_and_reads(proxy, table_name):
    client, rows = proxy.connect_client(), generate_photos(400, blob_bytes=50_000)
    table = create_table(client, table_name, rows[:10])
    assert table.upsert(rows).row_count == 400
    result = table.search(QUERIES, k=100, columns=["*"])
    assert (result.version, result.row_counts) == (2, [100] * len(QUERIES))
    assert_rows_equal(result.to_arrow(), search_rows(rows, QUERIES, 100))
    with table.pin() as snapshot:
        table.take_down([3])
        partitions = snapshot.plan_search(QUERIES, 7, partitions=3, columns=["image"])
        copy = pickle.loads(pickle.dumps(client))
        parts = [partition.read(copy).to_arrow() for partition in partitions]
        assert_rows_equal(pa.concat_tables(parts), search_rows(rows, QUERIES, 7))
        result = snapshot.get(
            [2, 3, 4], exclude_takedowns=True, takedown_version=3, offset=1, limit=5
        )
        assert (get_ids(result.to_arrow()), result.takedown_version) == ([4], 3)
    assert table.count_rows("id < 5") == 4
    assert table.changes(2).to_arrow()["_change_type"].to_pylist() == ["take_down"]
    with pytest.raises(pinrank.InvalidArgumentError, match="absent"):
        table.search(QUERIES, where="absent = 1")
    with pytest.raises(pinrank.InvalidArgumentError, match="absent"):
        table.upsert(rows.append_column("absent", rows["id"]))
    with pytest.raises(pinrank.UnauthenticatedError):
        pinrank.connect(proxy.url, "invalid", tls_ca=proxy.ca_path)

    async def search_without_tls():
        client = await pinrank.aio.connect(f"flight://127.0.0.1:{proxy.plain_port}", proxy.token)
        result = await (await client.open_table(table_name)).get([7], columns=["image"])
        return await result.to_arrow()

    assert asyncio.run(search_without_tls())["image"][0].as_py() == rows["image"][7].as_py()
    client.drop_table(table_name)


def test_native_url_of_a_proxy_is_refused_with_the_remedy(proxy):
    with pytest.raises(pinrank.UnavailableError, match="use a flight://"):
        pinrank.connect(f"grpc://127.0.0.1:{proxy.plain_port}", proxy.token)
    with pytest.raises(pinrank.UnavailableError, match="use a flight://"):
        pinrank.connect(f"grpc+tls://127.0.0.1:{proxy.port}", proxy.token, tls_ca=proxy.ca_path)
    with pytest.raises(pinrank.InvalidArgumentError, match="mix schemes"):
        pinrank.connect([proxy.url, f"grpc+tls://127.0.0.1:{proxy.port}"], proxy.token)


def test_command_line_imports_searches_and_exports(proxy, table_name):
    pq.write_table(PHOTOS, proxy.directory / "rows.parquet")
    proxy.run_command("import", table_name, "rows.parquet", "--blob-column=image", "--metric=dot")
    lines = proxy.run_command("search", table_name, f"--vector={json.dumps(list(QUERIES[0]))}")
    ids = [int(json.loads(line)["id"]) for line in lines.splitlines()]
    assert ids == get_ids(search_rows(PHOTOS, QUERIES[:1], 10))
    proxy.run_command("export", table_name, "export")
    exported = pq.read_table(proxy.directory / "export").sort_by("id")
    assert exported.to_pylist() == PHOTOS.to_pylist()
    assert len(json.loads(proxy.run_command("status"))["nodes"]) == 3


def test_pages_and_blob_urls_pass_through_the_proxy(proxy, table):
    path = f"/v1/tables/{table.name}/search"
    first_page = proxy.post_json(path, ids=[4, 5], columns=["image"], limit=1)
    second_page = proxy.post_json(path, page_token=first_page["next_page_token"])
    for row_id, page in [(4, first_page), (5, second_page)]:
        url = page["rows"][0]["image"]
        assert url.startswith(f"https://127.0.0.1:{proxy.port}/")
        content = requests.get(url, verify=proxy.ca_path, timeout=60).content
        assert content == PHOTOS["image"][row_id].as_py()


def test_reads_and_writes_survive_the_loss_of_each_coordinator(private_cluster, tmp_path):
    rows = generate_photos(1500, blob_bytes=100_000)
    with run_proxy(private_cluster, tmp_path) as proxy:
        table = create_table(proxy.connect_client(), "photos", rows)
        result = table.search(QUERIES[0], k=1500, columns=["image"])
        batches = [next(result)]
        for index in range(2):
            private_cluster.kill_node(index)
            assert table.delete([index]).row_count == 1
            batches += [next(result) for _ in range(10)]
            private_cluster.start_node(index)
        actual = pa.Table.from_batches([*batches, *result])
        assert_rows_equal(actual, search_rows(rows, QUERIES[:1], 1500))
        assert table.count_rows() == 1498
    # The stream, its resume and the count.
    assert (tmp_path / "access.log").read_text().count("/DoGet") >= 3


def test_invalid_forwarded_headers_are_refused(cluster, table, send_request):
    path, body = f"/v1/tables/{table.name}/search", {"ids": [1], "columns": ["image"]}
    for host, scheme in [("a/b", "http"), ("user@host", "http"), ("", "http"), ("host", "ftp")]:
        headers = {"x-forwarded-host": host, "x-forwarded-proto": scheme}
        assert send_request("POST", path, headers=headers, json=body).status_code == 400
    headers = {"x-forwarded-host": "outer.example.com, inner.example.com:80"}
    [row] = send_request("POST", path, headers=headers, json=body).json()["rows"]
    assert row["image"].startswith("http://outer.example.com/v1/blobs/")
    [row] = post_search(cluster, table.name, **body).json()["rows"]
    assert row["image"].startswith(cluster.nodes[0]["http"])


def test_long_error_fits_the_default_buffer(cluster, client, table_name, tmp_path):
    metadata = {f"撮影場所と権利情報についての説明文{index}": "x" for index in range(60)}
    create_table(client, table_name, create_rows([1], [[1, 0]], iptc=[metadata]))
    with run_proxy(cluster, tmp_path, grpc_buffer_size="4k") as proxy:
        table = proxy.connect_client(retry_timeout=1).open_table(table_name)
        with pytest.raises(pinrank.InvalidArgumentError):
            table.count_rows("match(iptc, 'tram')")


def test_calls_that_a_closing_connection_ignores_are_sent_again(cluster, table, tmp_path):
    with (
        run_proxy(cluster, tmp_path, keepalive_requests=20) as proxy,
        ThreadPoolExecutor(8) as executor,
    ):
        tags = [f"tag-{index:03}" for index in range(300)]
        list(executor.map(proxy.connect_client().open_table(table.name).create_tag, tags))
    assert sorted(tag["tag"] for tag in table.list_tags()) == tags


def test_lease_is_renewed_beside_a_paused_coordinator(private_cluster, tmp_path):
    client = pinrank.connect(private_cluster.urls[0], private_cluster.token)
    table = create_table(client, "photos", PHOTOS)
    with run_proxy(private_cluster, tmp_path) as proxy:
        snapshot = proxy.connect_client().open_table("photos").pin(ttl_seconds=10)
        with private_cluster.pause_nodes(1):
            # Five renewals have reached the paused coordinator after two TTLs.
            time.sleep(35)
            assert snapshot.lease in [lease["lease"] for lease in table.list_leases()]
        assert snapshot.count_rows() == len(PHOTOS)


def test_paused_consumer_keeps_its_stream(proxy, client, table_name):
    rows, token = generate_photos(1000, blob_bytes=64 << 10), client.create_token("read")["token"]
    table = create_table(client, table_name, rows)
    reader = pinrank.connect(f"flight://127.0.0.1:{proxy.plain_port}", token)
    with reader.open_table(table_name).scan(columns=["image"]) as result:
        row_count = next(result).num_rows
        # It would refuse a resume.
        table.take_down([len(rows) - 1])
        time.sleep(5)
        assert row_count + sum(map(len, result)) == len(rows)


def test_paused_source_keeps_its_write(proxy, table):
    client = StockClient(f"grpc://127.0.0.1:{proxy.plain_port}", proxy.token, timeout=60)
    rows = generate_photos(10, first_id=1000)
    writer, reader = client.start_write(rows.schema, mode="upsert", table=table.name)
    writer.write_table(rows)
    time.sleep(3)
    commit_write(writer, reader)
    assert table.count_rows() == len(PHOTOS) + len(rows)


def test_slow_actions_are_answered(private_cluster, tmp_path):
    with run_proxy(private_cluster, tmp_path) as proxy, ThreadPoolExecutor(2) as executor:
        client = StockClient(f"grpc://127.0.0.1:{proxy.plain_port}", proxy.token, timeout=60)
        with private_cluster.pause_nodes(0, 1):
            http_call = executor.submit(proxy.post_json, "/v1/actions/list_tables")
            flight_call = executor.submit(client.call_action, "list_tables")
            time.sleep(3)
        assert http_call.result() == flight_call.result()
