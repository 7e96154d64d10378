"""A token expires by the wall clock, also while the cluster clock stands still."""

import time
from urllib.parse import urlsplit

import requests

from support.data import PHOTOS, create_table
from support.flight import StockClient, expect_error

TTL_SECONDS = 15


def test_blob_urls_and_leases_end_with_a_token_that_expired_during_downtime(private_cluster):
    cluster = private_cluster
    create_table(cluster.connect_client(), "photos", PHOTOS)
    token = cluster.connect_client().create_token("read", ttl_seconds=TTL_SECONDS)["token"]
    lease = StockClient(cluster.urls[0], token).call_action("pin", table="photos")["lease"]
    page = requests.post(
        f"{cluster.nodes[0]['http']}/v1/tables/photos/search",
        json={"ids": [0], "columns": ["image"]},
        headers={"authorization": f"Bearer {token}"},
    ).json()
    blob_path = urlsplit(page["rows"][0]["image"]).path
    assert requests.get(cluster.nodes[0]["http"] + blob_path).status_code == 200

    cluster.kill_processes()
    time.sleep(TTL_SECONDS)
    cluster.start_processes()
    assert requests.get(cluster.nodes[0]["http"] + blob_path).status_code == 410
    with expect_error("LEASE_LOST"):
        StockClient(cluster.urls[0], cluster.token).read_rows(table="photos", ids=[0], lease=lease)
