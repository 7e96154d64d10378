"""HTTP clients that stop reading."""

import http.client
import json
from contextlib import ExitStack, closing
from urllib.parse import urlparse

import pyarrow as pa
import requests

from support.data import create_table, generate_photos

BLOB_BYTES = 64 << 20
# Large replies may take 1.25 GiB of a coordinator's memory.
MAX_UNREAD_REPLY_COUNT = 20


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
        for _ in range(MAX_UNREAD_REPLY_COUNT + 1):
            connection = http.client.HTTPConnection(urlparse(base_url).netloc, timeout=60)
            stack.enter_context(closing(connection)).request("GET", path, headers=headers)
            responses.append(connection.getresponse())
        assert json.load(responses[-1])["code"] == "OVERLOADED"
        assert len(responses[0].read()) == len(responses[1].read()) == BLOB_BYTES
        assert requests.get(base_url + path, headers=headers, timeout=60).status_code == 200
