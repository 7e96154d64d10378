"""Times one stream of 64 KiB rows into Python, and the binding's share of a small search.

Set PINRANK_URL and PINRANK_TOKEN, then run: python benchmarks/python_client.py
"""

import statistics
import time
import timeit
import uuid

import numpy as np

import pinrank
from pinrank._encoding import encode_request

DIMENSION = 128
BLOB_BYTES = 64 << 10
BATCH_ROWS = 1000
BATCH_COUNT = 20
SEARCH_COUNT = 1000


def generate_batches(random):
    for ids in np.arange(BATCH_COUNT * BATCH_ROWS).reshape(BATCH_COUNT, -1):
        yield {
            "id": ids,
            "vector": random.standard_normal((BATCH_ROWS, DIMENSION), dtype=np.float32),
            "caption": [f"photo {row_id}" for row_id in ids],
            "image": [random.bytes(BLOB_BYTES) for _ in ids],
        }


def time_stream(table, queries):
    start_time, start_cpu, start_thread = (
        time.perf_counter(),
        time.process_time(),
        time.thread_time(),
    )
    row_counts = [len(batch) for batch in table.search(queries, 1000, columns=["*"])]
    gigabytes = sum(row_counts) * BLOB_BYTES / 1e9
    print(
        f"stream: {gigabytes / (time.perf_counter() - start_time):.2f} GB/s,"
        f" {(time.process_time() - start_cpu) / gigabytes:.2f} client CPU s/GB,"
        f" {(time.thread_time() - start_thread) / len(row_counts) * 1e6:.0f} us of the Python"
        f" thread's CPU for each batch of {statistics.mean(row_counts):.0f} rows"
    )


def time_small_searches(table, query):
    """A small result arrives whole with the reply, so `to_arrow` only converts it."""

    def measure_microseconds(function):
        return timeit.timeit(function, number=SEARCH_COUNT) / SEARCH_COUNT * 1e6

    results = []
    search = measure_microseconds(lambda: results.append(table.search(query, 50)))
    encoding = measure_microseconds(lambda: encode_request({"table": table.name, "k": 50}, query))
    conversion = measure_microseconds(lambda: results.pop().to_arrow())
    print(
        f"top 50: search {search:.0f} us; with warm CPU caches, encoding the request"
        f" {encoding:.0f} us and to_arrow {conversion:.0f} us"
    )


def main():
    client, random = pinrank.connect(), np.random.default_rng(0)
    name, batches = f"python-client-{uuid.uuid4().hex}", generate_batches(random)
    table = client.create_table(name, batches, vector_column="vector", blob_columns=["image"])
    try:
        for _ in range(3):
            queries = random.standard_normal((200, DIMENSION), dtype=np.float32)
            time_stream(table, queries)
            time_small_searches(table, queries[0])
    finally:
        client.drop_table(name)


if __name__ == "__main__":
    main()
