"""Narrow columns from search nodes, against the same bytes as one blob from fetch workers."""

import time

import numpy as np

from ..cluster import LocalCluster, run_cluster
from .timing import Report, get_cpu_seconds

ROW_COUNT = 100_000

with run_cluster(4) as directory:
    cluster, random, report = LocalCluster(directory), np.random.default_rng(0), Report()
    rows = {
        "id": np.arange(ROW_COUNT),
        "vector": random.standard_normal((ROW_COUNT, 128), np.float32),
        "record": [random.bytes(200) for _ in range(ROW_COUNT)],
    }
    parts = [{name: values[start::40] for name, values in rows.items()} for start in range(40)]
    tables = [
        cluster.client.create_table(name, parts[0], vector_column="vector", blob_columns=blobs)
        for name, blobs in {"search_nodes": [], "fetch_workers": ["record"]}.items()
    ]
    for table in tables:
        for part in parts[1:]:
            table.upsert(part)
        table.compact()
    cluster.wait_until_optimized()
    for run_index in range(4):
        for table in tables:
            for query_count, k, request_count in [(1, 50, 300), (500, 1000, 1)]:
                requests = random.standard_normal((request_count, query_count, 128), np.float32)
                start_cpu_seconds, start_time = get_cpu_seconds(), time.perf_counter()
                for vectors in requests:
                    row_count = sum(map(len, table.search(vectors, k, columns=["record"])))
                    assert row_count == query_count * k
                figures = {
                    "ms": 1e3 * (time.perf_counter() - start_time) / request_count,
                    "CPU ms": 1e3 * (get_cpu_seconds() - start_cpu_seconds) / request_count,
                }
                if run_index > 0:
                    report.add_run(f"{table.name}, {query_count} x {k}", figures)
    report.print_summary()
