"""The rewrites that a backfill causes."""

import time

import numpy as np
import pytest

from support.cluster import Cluster
from support.data import create_table, generate_photos
from support.promises import BrokenPromiseError, check_promise


@pytest.fixture
def small_cluster(tmp_path):
    with Cluster(tmp_path / "cluster", "--search-memory=32MB", node_count=1) as cluster:
        yield cluster


@pytest.mark.xfail(
    strict=True, raises=BrokenPromiseError, reason="a segment is rewritten for each fifth it loses"
)
def test_backfill_in_scan_order_rewrites_a_segment_once(small_cluster):
    rows = generate_photos(4000, blob_bytes=16 << 10)
    table = create_table(small_cluster.connect_client(), "photos", rows)
    first_version = table.add_vector_column("next_model", 128).version
    random = np.random.default_rng(0)
    for ids in np.arange(len(rows)).reshape(40, -1):
        # The time that the model takes.
        time.sleep(0.4)
        vectors = random.standard_normal((len(ids), 128), dtype=np.float32)
        last_version = table.merge({"id": ids, "next_model": vectors}).version
    # Only the first segment has deleted rows, so each decrease is a rewrite of it.
    versions = range(first_version, last_version + 1)
    counts = [table.describe(version)["deleted_row_count"] for version in versions]
    rewrite_count = np.count_nonzero(np.diff(counts) < 0)
    check_promise(rewrite_count <= 1, f"the segment was rewritten {rewrite_count} times")
