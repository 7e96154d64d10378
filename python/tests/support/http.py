"""HTTP requests to the first node of a cluster."""

import http.client
import re
import socket
from urllib.parse import urlsplit

import requests


def post_search(cluster, table, token=None, **body):
    headers = {"authorization": f"Bearer {token or cluster.token}"}
    url = f"{cluster.nodes[0]['http']}/v1/tables/{table}/search"
    return requests.post(url, json=body, headers=headers, timeout=120, stream=True)


def post_action(cluster, action, token=None, **body):
    headers = {"authorization": f"Bearer {token or cluster.token}"}
    url = f"{cluster.nodes[0]['http']}/v1/actions/{action}"
    return requests.post(url, json=body, headers=headers, timeout=120)


def read_request_memory(cluster, consumer):
    """Return the bytes of the node's memory pool that `consumer` holds."""
    metrics = requests.get(f"{cluster.nodes[0]['http']}/metrics", timeout=120).text
    return int(re.search(rf'request_memory_bytes{{consumer="{consumer}"}} (\d+)', metrics)[1])


def open_connection(cluster):
    """Return a connection with small buffers, so that the server holds what is not read."""
    address = urlsplit(cluster.nodes[0]["http"])
    connection = http.client.HTTPConnection(address.netloc)
    connection.sock = socket.socket()
    connection.sock.settimeout(120)
    connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    connection.sock.connect((address.hostname, address.port))
    return connection
