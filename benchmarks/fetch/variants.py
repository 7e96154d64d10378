"""Alternates design variants on one cluster. See journal/fetch-trade-offs.md."""

import argparse
import os
import time
from contextlib import nullcontext
from pathlib import Path
from tempfile import NamedTemporaryFile

import numpy as np

import pinrank

from .environment import create_certificate
from .throughput import create_readers, load_cluster
from .timing import Report, time_stream
from .workload import K, Search, create_search

parser = argparse.ArgumentParser()
parser.add_argument("cases", nargs="+", help="READER_INDEX:VARIANTS:QUERIES")
for name, default in {"rows": 50_000, "blob-bytes": 65536, "queries": 50, "nodes": 4}.items():
    parser.add_argument(f"--{name}", type=int, default=default)
parser.add_argument("--tls", action="store_true")
options = parser.parse_args()


def choose_search(table: pinrank.Table, kind: str, seed: int) -> Search:
    search = create_search(table, options.queries, seed)
    if not kind:
        return search
    weights = 1 / np.arange(1, options.rows + 1)
    topics = np.random.default_rng(seed).choice(
        options.rows, options.queries, p=weights / weights.sum()
    )
    if kind == "bursts":
        topics = topics.repeat(4)[: options.queries]
    centers = [
        np.random.default_rng(1000 + topic).standard_normal(128, np.float32) for topic in topics
    ]
    vectors = np.stack(centers) + 0.3 * search.vectors
    return Search(vectors, table.search(vectors, K, columns=[]).to_arrow()["id"].to_numpy())


with NamedTemporaryFile() as file, create_certificate() if options.tls else nullcontext([]) as tls:
    os.environ["PINRANK_VARIANT_FILE"] = file.name
    with load_cluster(options, *tls) as (archive, cluster, table):
        report, readers = Report(), {}
        for case in options.cases:
            own_table = pinrank.connect(cluster.urls, cluster.token).open_table(table.name)
            readers[case] = list(create_readers(cluster, own_table).values())
        for seed in range(4):
            for case in options.cases:
                reader_index, variants, kind = case.split(":")
                Path(file.name).write_text(variants)
                search = choose_search(table, kind, seed)
                time.sleep(0.15)
                figures = time_stream(archive, readers[case][int(reader_index)], search)
                if seed > 0:
                    report.add_run(case, figures)
        report.print_summary()
