"""The resident memory of a reader stays within its `buffer_bytes`."""

import os
import subprocess
import sys

from support.data import create_table, generate_photos

BUFFER_BYTES = 128 << 20

READER = f"""
import sys
import psutil
import pinrank

table = pinrank.connect(buffer_bytes={BUFFER_BYTES}).open_table(sys.argv[1])
table.search(vector_ids=[0], k=1, columns=["image"]).to_arrow()
process = psutil.Process()
initial_bytes = process.memory_info().rss
result = table.search(vector_ids=range(100), k=300, columns=["image"])
print(max(process.memory_info().rss for _ in result) - initial_bytes)
"""


def test_search_with_repeated_blobs_stays_within_buffer_bytes(cluster, client, table_name):
    create_table(client, table_name, generate_photos(3000, blob_bytes=64 << 10))
    growth_bytes = subprocess.check_output(
        [sys.executable, "-c", READER, table_name], env=os.environ | cluster.get_environment()
    )
    assert int(growth_bytes) <= BUFFER_BYTES
