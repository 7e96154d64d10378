"""The log entries of small writes stay in the catalog, without a quota for each token."""

import random
from contextlib import suppress

import pytest

import pinrank
from support.data import create_table
from support.memory import generate_rows
from support.promises import BrokenPromiseError, check_promise
from support.role_cluster import RoleCluster, sum_metric

CALL_COUNT = 200


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="each call adds over 260 KiB")
def test_takedowns_of_one_token_do_not_fill_the_catalog(tmp_path):
    generator, options = random.Random(0), [f"--quota-backend-bytes={32 << 20}"]
    with RoleCluster(tmp_path, "--replicas=1", etcd_options=options) as cluster:
        cluster.start_node("coordinator,search,fetch")
        table = create_table(cluster.connect_client(retry_timeout=2), "a", generate_rows(["a"]))
        with suppress(pinrank.PinrankError):
            for _ in range(CALL_COUNT):
                table.take_down([generator.randbytes(128).hex() for _ in range(1024)])
        byte_count = sum_metric(cluster.etcd_url, "etcd_mvcc_db_total_size_in_bytes")
        check_promise(byte_count < 16 << 20, f"etcd has {byte_count} bytes")
