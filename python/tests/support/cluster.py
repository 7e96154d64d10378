"""Runs `pinrank cluster up` and injects faults into its processes."""

import json
import os
import signal
import socket
import subprocess
import time
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib.parse import urlsplit

import psutil

import pinrank

REPOSITORY_ROOT = Path(__file__).parents[3]
BINARY_PATH = Path(os.environ.get("PINRANK_BINARY", REPOSITORY_ROOT / "target/debug/pinrank"))


def wait_until(condition, timeout=60):
    """Return the first true value of `condition()`."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"the condition was still false after {timeout} s"
        time.sleep(0.05)
    return value


def find_files(directories, value):
    """Return the files under `directories` that contain the bytes `value`."""
    paths = []
    for directory in directories:
        for parent, _, names in os.walk(directory):
            for path in (Path(parent, name) for name in names):
                with suppress(FileNotFoundError):
                    paths += [path] if value in path.read_bytes() else []
    return paths


def is_listening(url):
    address = urlsplit(url)
    with socket.socket() as connection:
        return connection.connect_ex((address.hostname, address.port)) == 0


def is_stopped(process_id):
    threads = psutil.Process(process_id).threads()
    try:
        return {psutil.Process(thread.id).status() for thread in threads} == {psutil.STATUS_STOPPED}
    except psutil.NoSuchProcess:
        return False


@contextmanager
def pause_processes(process_ids):
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    try:
        # The signal is asynchronous, and a thread that still runs can answer a call.
        wait_until(lambda: all(map(is_stopped, process_ids)))
        yield
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


class Cluster:
    def __init__(self, data_directory, *options, node_count=3):
        self.data_directory = data_directory
        self.manifest_path = data_directory / "cluster.json"
        self.command = [BINARY_PATH, "cluster", "up", "--port=0", "--search-threads=2", *options]
        self.command += [f"--nodes={node_count}", f"--data-dir={data_directory}"]
        self.restarted_nodes = []

    def __enter__(self):
        self.start_processes()
        return self

    def __exit__(self, *exception_info):
        self.kill_processes()

    def start_processes(self):
        self.manifest_path.unlink(missing_ok=True)
        # The user's own commands must not discover a test cluster.
        environment = os.environ | {"XDG_STATE_HOME": str(self.data_directory / "state")}
        self.process = subprocess.Popen(self.command, stdout=subprocess.DEVNULL, env=environment)
        try:
            wait_until(lambda: self.manifest_path.exists() or self.process.poll() is not None)
            manifest = json.loads(self.manifest_path.read_text())
        except BaseException:
            self.process.kill()
            raise
        self.token, self.nodes = manifest["token"], manifest["nodes"]
        self.urls = [node["flight"] for node in self.nodes]

    def kill_processes(self):
        """Send SIGKILL to the supervisor, which holds the catalog. Its nodes then get SIGKILL."""
        for process in [*self.restarted_nodes, self.process]:
            process.kill()
            process.wait()
        wait_until(lambda: not any(map(is_listening, self.urls)))

    def kill_node(self, index):
        os.kill(self.nodes[index]["pid"], signal.SIGKILL)
        wait_until(lambda: not is_listening(self.urls[index]))

    def start_node(self, index, stderr=None):
        process = subprocess.Popen(self.nodes[index]["command"], env={}, stderr=stderr)
        self.restarted_nodes.append(process)
        self.nodes[index]["pid"] = process.pid
        wait_until(lambda: is_listening(self.urls[index]))

    def pause_nodes(self, *indexes):
        return pause_processes([self.nodes[index]["pid"] for index in indexes])

    def pause_catalog(self):
        return pause_processes([self.process.pid])

    def connect_client(self, **options):
        return pinrank.connect(self.urls, token=self.token, **options)

    def get_environment(self):
        return {"PINRANK_URL": ",".join(self.urls), "PINRANK_TOKEN": self.token}
