"""A TCP proxy on loopback that can slow down or discard what a server sends."""

import socket
import socketserver
import threading
import time
from contextlib import suppress

import psutil

CHUNK_BYTES = 16 << 10
MAX_LISTING_COUNT = 4


class LinkHandler(socketserver.BaseRequestHandler):
    def handle(self):
        with suppress(OSError), socket.create_connection(self.server.target) as upstream:
            for connection in (self.request, upstream):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            sender = threading.Thread(target=self.copy_bytes, args=(self.request, upstream))
            sender.start()
            self.copy_bytes(upstream, self.request)
            sender.join()

    def copy_bytes(self, source, destination):
        with suppress(OSError):
            while chunk := source.recv(CHUNK_BYTES):
                is_small = len(chunk) <= self.server.max_packet_bytes[destination is self.request]
                if not is_small and self.server.is_blocked(self.client_address):
                    break
                if source is self.request:
                    self.server.delay_request(chunk)
                if destination is self.request and (rate := self.server.reply_bytes_per_second):
                    time.sleep(len(chunk) / rate)
                destination.sendall(chunk)
        for connection in (source, destination):
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


class LinkProxy(socketserver.ThreadingTCPServer):
    allow_reuse_address = daemon_threads = True
    request_queue_size = 1024

    def __init__(self, target_port, address=("127.0.0.1", 0)):
        super().__init__(address, LinkHandler)
        self.target, self.port = ("127.0.0.1", target_port), self.server_address[1]
        # The limit of each connection.
        self.reply_bytes_per_second = None
        # The connections of this process are closed as soon as they carry data.
        self.blocked_process_id = None
        self.verdicts = {}
        # A blocked connection still passes chunks of this size, to the server and from it.
        self.max_packet_bytes = (0, 0)

    def __enter__(self):
        threading.Thread(target=self.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *exception_info):
        self.shutdown()
        self.server_close()

    def delay_request(self, chunk):
        """Return when `chunk` may go to the server."""

    def is_blocked(self, client_address):
        if self.blocked_process_id is None:
            return False
        if client_address not in self.verdicts:
            with suppress(psutil.NoSuchProcess):
                connections = psutil.Process(self.blocked_process_id).net_connections("tcp4")
                self.verdicts[client_address] = any(
                    (connection.laddr, connection.raddr) == (client_address, self.server_address)
                    for connection in connections
                )
        return self.verdicts.get(client_address, True)


class ProcessFilter(LinkProxy):
    """Holds back all data, except that of `allowed_nodes` if this is not None."""

    allowed_nodes = None

    def is_blocked(self, client_address):
        while (nodes := self.allowed_nodes) is not None and not any(
            self.is_connection_of(node, client_address) for node in nodes
        ):
            time.sleep(0.2)
        return False

    def is_connection_of(self, node, client_address):
        # A listing can miss a connection, so a negative result is repeated by later calls.
        verdict, listing_count = self.verdicts.get(key := (node, client_address), (False, 0))
        if not verdict and listing_count < MAX_LISTING_COUNT:
            verdict = any(
                (connection.laddr, connection.raddr) == (client_address, self.server_address)
                for connection in psutil.Process(node.process.pid).net_connections("tcp4")
            )
            self.verdicts[key] = verdict, listing_count + 1
        return verdict

    def __exit__(self, *exception_info):
        self.allowed_nodes = None
        super().__exit__(*exception_info)
