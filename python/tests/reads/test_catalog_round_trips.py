"""Counts the serial catalog calls of requests, by releasing etcd's replies one round at a time."""

import secrets
import shutil
import socket
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager, suppress
from itertools import count

import pytest

import pinrank
from support.cluster import BINARY_PATH, is_listening, wait_until
from support.data import PHOTOS, create_table

pytestmark = pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not on PATH")

# A step that takes longer adds a round, so a busy machine can only raise a count.
ROUND_SECONDS = 0.08
MAX_ROUND_COUNT = 12


class ReplyGate:
    """A TCP proxy that can hold back what its target sends."""

    def __init__(self, listener, target_port):
        self.listener, self.target_port = listener, target_port
        self.lock, self.is_closed, self.held_replies = threading.Lock(), False, []
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        with suppress(OSError):
            while client := self.listener.accept()[0]:
                server = socket.create_connection(("127.0.0.1", self.target_port))
                for arguments in [(client, server, False), (server, client, True)]:
                    threading.Thread(target=self.forward_bytes, args=arguments, daemon=True).start()

    def forward_bytes(self, source, target, is_reply):
        with suppress(OSError), source:
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                with self.lock:
                    if is_reply and self.is_closed:
                        self.held_replies.append((target, data))
                    else:
                        target.sendall(data)

    def release_replies(self):
        """The caller holds `lock`."""
        for target, data in self.held_replies:
            with suppress(OSError):
                target.sendall(data)
        self.held_replies.clear()


@contextmanager
def lock_gates(gates):
    with ExitStack() as stack:
        for gate in gates:
            stack.enter_context(gate.lock)
        yield


def count_round_trips(gates, calls, silent_gate=None):
    """Start `calls` one after another, and count the rounds of replies until all have returned."""
    with ThreadPoolExecutor(len(calls)) as pool:
        for gate in gates:
            gate.is_closed = True
        futures, round_count = [], 0
        for call in calls:
            wait(futures, ROUND_SECONDS)
            futures.append(pool.submit(call))
        while wait(futures, ROUND_SECONDS).not_done and round_count < MAX_ROUND_COUNT:
            round_count += 1
            # No reply of this round can cause a request whose reply is in this round too.
            with lock_gates(gates):
                for gate in set(gates) - {silent_gate}:
                    gate.release_replies()
        with lock_gates(gates):
            for gate in gates:
                gate.is_closed = False
                gate.release_replies()
        for future in futures:
            future.result()
    return round_count


def check_round_trips(expected_count, *arguments):
    counts = []
    while len(counts) < 20 and min(counts, default=MAX_ROUND_COUNT) > expected_count:
        counts.append(count_round_trips(*arguments))
    assert min(counts) == expected_count, counts


@pytest.fixture(scope="module", params=[0, 1], ids=["host", "own-etcd"])
def status_count(request):
    """The calls of etcd's status after a read, which `pinrank host` turns off."""
    return request.param


@pytest.fixture(scope="module")
def gated_table(tmp_path_factory, status_count):
    """A table on one node, and the gates between that node and three etcd members."""
    directory = tmp_path_factory.mktemp("gated")
    with ExitStack() as stack:

        def start_process(*command):
            process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
            stack.callback(process.wait)
            stack.callback(process.kill)

        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(11)]
        ports = [listener.getsockname()[1] for listener in listeners]
        addresses = [f"127.0.0.1:{port}" for port in ports]
        for listener in listeners[3:]:
            listener.close()
        peers = ",".join(f"m{index}=http://{addresses[6 + index]}" for index in range(3))
        for index in range(3):
            gate_url, client_url, peer_url = (f"http://{url}" for url in addresses[index:9:3])
            start_process(
                *["etcd", f"--name=m{index}", f"--data-dir={directory}/m{index}"],
                *[f"--listen-client-urls={client_url}", f"--advertise-client-urls={gate_url}"],
                *[f"--listen-peer-urls={peer_url}", f"--initial-advertise-peer-urls={peer_url}"],
                f"--initial-cluster={peers}",
            )
        wait_until(lambda: all(is_listening(f"http://{url}") for url in addresses[3:6]))
        gates = [ReplyGate(listeners[index], ports[3 + index]) for index in range(3)]

        secret_path = directory / "secret"
        secret_path.touch(0o600)
        secret_path.write_text(secrets.token_hex(32))
        secret_option = f"--secret-file={secret_path}"
        start_process(
            *[BINARY_PATH, "node", f"--catalog=etcd://{','.join(addresses[:3])}", secret_option],
            *["--store=none", "--replicas=1", f"--data-dir={directory}/node"],
            *[f"--listen={addresses[9]}", f"--http-listen={addresses[10]}"],
            *([] if status_count else ["--no-catalog-proxy"]),
        )
        command = [BINARY_PATH, "token", "create", secret_option, "--role=admin"]
        token = subprocess.check_output(command, text=True).strip()

        def connect_client():
            with suppress(pinrank.UnavailableError):
                return pinrank.connect(f"grpc://{addresses[9]}", token=token)

        table = create_table(wait_until(connect_client), "photos", PHOTOS)
        search_table(table)
        yield table, gates


def search_table(table):
    assert table.search(PHOTOS["embedding"][0].as_py(), k=1, columns=["id"]).to_arrow().num_rows


def test_search_takes_one_round_trip_without_any_one_member(gated_table, status_count):
    table, gates = gated_table
    for silent_gate in [None, *gates]:
        check_round_trips(1 + status_count, gates, [lambda: search_table(table)], silent_gate)


def test_search_does_not_wait_for_the_read_of_an_earlier_one(gated_table, status_count):
    table, gates = gated_table
    check_round_trips(1 + status_count, gates, [lambda: search_table(table)] * 2)


def test_takedown_takes_three_round_trips(gated_table, status_count):
    (table, gates), ids = gated_table, count(1)
    table.take_down([next(ids)])
    check_round_trips(3 + status_count, gates, [lambda: table.take_down([next(ids)])])


def test_own_request_id_adds_no_round_trip(gated_table, status_count):
    (table, gates), ids = gated_table, count(50)

    def take_down_row():
        row_id = next(ids)
        table.take_down([row_id], request_id=f"takedown-{row_id}")

    take_down_row()
    check_round_trips(3 + status_count, gates, [take_down_row])
