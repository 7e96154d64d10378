"""A node serves reads while nothing takes its log."""

import os
from contextlib import suppress

from support.cluster import Cluster, wait_until
from support.data import PHOTOS, QUERIES, create_table


def test_slow_requests_are_answered_while_the_log_is_blocked(tmp_path):
    read_end, write_end = os.pipe()
    with (
        Cluster(tmp_path, "--slow-request-ms=0", node_count=1) as cluster,
        open(read_end, "rb", buffering=0) as log,
        open(write_end, "wb", buffering=0) as log_input,
    ):
        cluster.kill_node(0)
        cluster.start_node(0, stderr=log_input)
        table = create_table(cluster.connect_client(), "photos", PHOTOS)
        os.set_blocking(read_end, False)
        # A second description of the pipe, so that the node's own stays blocking.
        filler = os.open(f"/proc/self/fd/{write_end}", os.O_WRONLY | os.O_NONBLOCK)
        with suppress(BlockingIOError):
            while True:
                os.write(filler, b"\n")
        os.close(filler)

        for _ in range(50):
            assert table.search(QUERIES[0], k=3).to_arrow().num_rows == 3
        wait_until(lambda: b'operation="read"' in (log.read(1 << 20) or b""))
