"""HTTP clients that stop reading."""

import http.client
from contextlib import ExitStack, closing
from urllib.parse import urlparse

import pyarrow as pa

from support.cluster import wait_until
from support.data import create_table, generate_photos
from support.http import read_request_memory

BLOB_BYTES = 64 << 20
UNREAD_REPLY_COUNT = 3


def test_unread_replies_are_charged_to_the_memory_budget(private_cluster):
    photos = generate_photos(1)
    blobs = pa.array([bytes(BLOB_BYTES)], photos["image"].type)
    photos = photos.drop_columns("image").append_column("image", blobs)
    create_table(private_cluster.connect_client(), "photos", photos)
    base_url = private_cluster.nodes[0]["http"]
    path = f"/v1/tables/photos/rows/{photos['id'][0]}/blobs/image"
    headers = {"authorization": f"Bearer {private_cluster.token}"}
    with ExitStack() as stack:
        responses = []
        for _ in range(UNREAD_REPLY_COUNT):
            connection = http.client.HTTPConnection(urlparse(base_url).netloc, timeout=60)
            stack.enter_context(closing(connection)).request("GET", path, headers=headers)
            responses.append(connection.getresponse())
        assert read_request_memory(private_cluster, "bulk_reads") >= UNREAD_REPLY_COUNT * BLOB_BYTES
        assert {len(response.read()) for response in responses} == {BLOB_BYTES}
        wait_until(lambda: read_request_memory(private_cluster, "bulk_reads") == 0)
