"""A cluster of etcd and of `pinrank node` processes that each have their own roles."""

import os
import re
import secrets
import shutil
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
import requests

import pinrank
from support.cluster import BINARY_PATH, wait_until

DEFAULT_OPTIONS = {"--search-threads": "2", "--search-memory": "1GiB", "--request-memory": "2GiB"}


class NoReplyError(Exception):
    """A call has not returned within its timeout."""


def is_ready(url):
    with suppress(requests.ConnectionError):
        return requests.get(url, timeout=60).ok


def sum_metric(url, name):
    """Return the sum of all series of the Prometheus metric `name`."""
    metrics = requests.get(f"{url}/metrics", timeout=60).text
    return sum(map(float, re.findall(rf"^{name}(?:{{.*}})? (\S+)$", metrics, re.M)))


class RoleNode:
    def __init__(self, cluster, roles, options, environment):
        self.cluster, self.environment = cluster, environment
        self.port, http_port = cluster.reserve_port(), cluster.reserve_port()
        self.url, self.http_url = f"grpc://127.0.0.1:{self.port}", f"http://127.0.0.1:{http_port}"
        options = [*cluster.options, *options]
        names = {option.partition("=")[0] for option in options}
        options += [
            f"{name}={value}" for name, value in DEFAULT_OPTIONS.items() if name not in names
        ]
        self.data_directory = cluster.directory / f"node-{len(cluster.nodes)}"
        self.command = [
            *[BINARY_PATH, "node", f"--roles={roles}", *options],
            f"--listen=127.0.0.1:{self.port}",
            f"--http-listen=127.0.0.1:{http_port}",
            f"--catalog=etcd://127.0.0.1:{cluster.catalog_port}",
            f"--secret-file={cluster.secret_path}",
            f"--data-dir={self.data_directory}",
        ]

    def start_process(self):
        self.process = self.cluster.start_process(self.command, self.environment)
        wait_until(lambda: self.process.poll() is not None or is_ready(f"{self.http_url}/readyz"))
        assert self.process.poll() is None, "the node has not started"

    def kill_process(self):
        self.process.kill()
        self.process.wait()

    def restart_process(self):
        """Also resets the peak resident size."""
        self.kill_process()
        self.start_process()

    def read_peak_bytes(self):
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) << 10

    def find_status(self, client):
        """Return this node's entry in the cluster's status, or None if it is no member."""
        nodes = client.get_status()["nodes"]
        return next((node for node in nodes if node["address"].endswith(f":{self.port}")), None)

    def get_id(self, client):
        return wait_until(lambda: self.find_status(client))["id"]


class RoleCluster:
    """All nodes get `options`, and connect to `catalog_port`, which a test may replace."""

    def __init__(self, directory, *options, store="none", etcd_options=()):
        self.directory, self.secret_path = directory, directory / "secret"
        self.options, self.etcd_options = [f"--store={store}", *options], etcd_options
        self.nodes, self.coordinators = [], []

    def __enter__(self):
        if not shutil.which("etcd"):
            pytest.skip("etcd is not on PATH")
        self.resources = ExitStack()
        try:
            # It ends last, because a call that hangs returns only once the nodes have ended.
            self.executor = self.resources.enter_context(ThreadPoolExecutor(64))
            self.secret_path.write_text(secrets.token_hex(32))
            self.secret_path.chmod(0o600)
            command = [BINARY_PATH, "token", "create", f"--secret-file={self.secret_path}"]
            self.token = subprocess.check_output([*command, "--role=admin"], text=True).strip()
            self.start_etcd()
        except BaseException:
            self.resources.close()
            raise
        return self

    def __exit__(self, *exception_info):
        self.resources.close()

    def reserve_port(self):
        """Return a port that the kernel assigns to no other socket, but that a server can bind."""
        reservation = self.resources.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        return reservation.getsockname()[1]

    def start_process(self, command, environment=None):
        process = subprocess.Popen(command, env={"PATH": os.environ["PATH"]} | (environment or {}))
        self.resources.callback(process.wait)
        self.resources.callback(process.kill)
        return process

    def start_etcd(self):
        self.catalog_port = self.reserve_port()
        self.etcd_url = f"http://127.0.0.1:{self.catalog_port}"
        peer_url = f"http://127.0.0.1:{self.reserve_port()}"
        command = ["etcd", f"--data-dir={self.directory / 'etcd'}", "--unsafe-no-fsync"]
        command += [f"--{name}-client-urls={self.etcd_url}" for name in ("listen", "advertise")]
        command += [f"--{name}-peer-urls={peer_url}" for name in ("listen", "initial-advertise")]
        command += [f"--initial-cluster=default={peer_url}", "--log-level=error"]
        self.start_process([*command, *self.etcd_options])
        wait_until(lambda: is_ready(f"{self.etcd_url}/health"))

    def create_node(self, roles, *options, environment=None):
        node = RoleNode(self, roles, options, environment)
        self.nodes.append(node)
        self.coordinators += [node] if "coordinator" in roles else []
        return node

    def start_node(self, roles, *options, environment=None):
        node = self.create_node(roles, *options, environment=environment)
        node.start_process()
        return node

    def connect_client(self, *nodes, token=None, **options):
        """Connect to `nodes`, or to all coordinators."""
        urls = [node.url for node in nodes or self.coordinators]
        return pinrank.connect(urls, token or self.token, **options)

    def call_with_timeout(self, function, timeout_seconds):
        """Return `function()`, or raise `NoReplyError` while the call continues."""
        future = self.executor.submit(function)
        if not wait([future], timeout_seconds).done:
            raise NoReplyError(f"the call has not returned after {timeout_seconds} s")
        return future.result()

    def run_wait_replicated(self, node, timeout_seconds):
        """Run `status --wait-replicated` on `node`, and return whether it has succeeded."""
        command = [BINARY_PATH, "status", "--wait-replicated"]
        command.append(f"--timeout-seconds={timeout_seconds}")
        environment = {"PINRANK_URL": node.url, "PINRANK_TOKEN": self.token}
        return subprocess.run(command, env=environment).returncode == 0

    def wait_until_indexed(self):
        """Wait until each search node has loaded and optimized the segments that it owns."""
        client = self.connect_client()

        def is_indexed():
            status = client.get_status()
            searches = [(node["status"] or {}).get("search") for node in status["nodes"]]
            return status["search"]["is_replicated"] and not any(
                search["loading_segment_count"] + search["optimizing_segment_count"]
                for search in searches
                if search
            )

        wait_until(is_indexed, 120)
