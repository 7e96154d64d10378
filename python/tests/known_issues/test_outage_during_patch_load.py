"""A merge is published although no search node could load its patch file."""

from contextlib import suppress

import pytest

import pinrank
from support.data import PHOTOS, QUERIES, create_table
from support.duties import start_linked_node
from support.promises import BrokenPromiseError, convert_errors
from support.role_cluster import NoReplyError, RoleCluster
from support.s3 import S3


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="patch files are not awaited")
def test_searches_continue_if_the_store_fails_during_a_merge(tmp_path):
    with S3(tmp_path) as s3:
        s3.call("PUT", "/store")
        with RoleCluster(tmp_path, store="s3://store/cluster") as cluster:
            start_linked_node(cluster, s3, "coordinator,fetch")
            search_node = start_linked_node(cluster, s3, "search")
            table = create_table(cluster.connect_client(retry_timeout=2), "photos", PHOTOS)
            cluster.wait_until_indexed()
            search_node.store_link.should_throttle = lambda _, path: "/files/" in path
            with suppress(pinrank.UnavailableError):
                table.merge({"id": [1, 2], "caption": ["pier", "dock"]})

            def search_rows():
                return table.search(QUERIES[0], k=100, columns=["caption"]).to_arrow()

            with convert_errors(NoReplyError, pinrank.UnavailableError):
                assert len(cluster.call_with_timeout(search_rows, 10)) == len(PHOTOS)
