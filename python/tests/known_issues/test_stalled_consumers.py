"""Results that are read slowly or not at all, and renewals that get no reply."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager

import pytest

import pinrank
from http_api.test_proxy import NGINX_PATH, Proxy, run_proxy
from support.cluster import is_listening, wait_until
from support.data import PHOTOS, create_table, generate_photos
from support.role_cluster import NoReplyError

requires_nginx = pytest.mark.skipif(NGINX_PATH is None, reason="nginx is not on PATH")


def get_flight_url(cluster):
    return cluster.urls[0].replace("grpc://", "flight://")


@pytest.mark.xfail(
    strict=True,
    raises=NoReplyError,
    reason="streams and actions share one HTTP/2 connection, whose window unread results fill",
)
@pytest.mark.parametrize("kind", ["feed", "scan"])
def test_unread_results_do_not_block_a_takedown(cluster, client, table_name, large_photos, kind):
    create_table(client, table_name, large_photos)
    url = cluster.urls[0] if kind == "feed" else get_flight_url(cluster)
    table = pinrank.connect(url, cluster.token).open_table(table_name)

    def open_result():
        if kind == "feed":
            return table.changes(0, columns=["image"])
        return table.scan(columns=["image"])

    with ThreadPoolExecutor(1) as executor, ExitStack() as results:
        for _ in range(3):
            results.enter_context(open_result())
        # The window fills in the background.
        for row_id in range(50):
            takedown = executor.submit(table.take_down, [len(large_photos) + row_id])
            if not wait([takedown], 5).done:
                raise NoReplyError("take_down has not returned after 5 s")
            takedown.result()
            time.sleep(0.2)


@requires_nginx
@pytest.mark.xfail(
    strict=True,
    raises=pinrank.LeaseLostError,
    reason="a renewal has no timeout, and none is sent while five wait for a reply",
)
def test_lease_is_renewed_behind_a_proxy_with_one_paused_coordinator(private_cluster, tmp_path):
    table = create_table(
        pinrank.connect(private_cluster.urls[0], private_cluster.token), "photos", PHOTOS
    )
    with run_proxy(private_cluster, tmp_path) as proxy:
        snapshot = proxy.connect_client().open_table("photos").pin(ttl_seconds=4)
        with private_cluster.pause_nodes(1):
            deadline = time.monotonic() + 30
            while table.list_leases() and time.monotonic() < deadline:
                time.sleep(0.2)
        assert snapshot.count_rows() == len(PHOTOS)


@contextmanager
def run_proxy_with_short_default_timeout(cluster, directory):
    """The default of `send_timeout` is 1 s instead of 60 s. The manual's block can override it."""
    proxy, path = Proxy(cluster, directory), directory / "nginx.conf"
    path.write_text(
        path.read_text().replace("events {} http {", "events {} http { send_timeout 1s;")
    )
    with subprocess.Popen([NGINX_PATH, "-p", directory, "-e", "stderr", "-c", path]) as process:
        try:
            wait_until(lambda: is_listening(proxy.url))
            yield proxy
        finally:
            process.kill()


@requires_nginx
@pytest.mark.xfail(
    strict=True,
    raises=pinrank.PermissionDeniedError,
    reason="nginx cancels the stream after its send_timeout, which the manual's block leaves unset",
)
def test_slow_consumer_keeps_its_snapshot_behind_a_proxy(private_cluster, tmp_path):
    client, rows = private_cluster.connect_client(), generate_photos(1000, blob_bytes=64 << 10)
    table, token = create_table(client, "photos", rows), client.create_token("read")["token"]
    with run_proxy_with_short_default_timeout(private_cluster, tmp_path) as proxy:
        reader = pinrank.connect(f"flight://127.0.0.1:{proxy.plain_port}", token)
        with reader.open_table("photos").scan(columns=["image"]) as result:
            row_count = next(result).num_rows
            table.take_down([len(rows) - 1])
            # nginx logs a stream when it ends.
            log_path, deadline = tmp_path / "access.log", time.monotonic() + 20
            while "/DoGet" not in log_path.read_text() and time.monotonic() < deadline:
                time.sleep(0.1)
            assert row_count + sum(map(len, result)) == len(rows)
