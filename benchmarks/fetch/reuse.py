"""The bytes that workers send for batches whose queries return the same rows."""

import json
import re
from argparse import Namespace
from collections.abc import Callable
from urllib.request import Request, urlopen

import numpy as np
from numpy.typing import NDArray

from ..cluster import LocalCluster
from .readers import create_package_reader
from .throughput import load_cluster
from .timing import Report, time_stream
from .workload import DIMENSION, rank_queries

TOPIC_COUNT = 1_000_000
#: Chooses the topic of each query of a batch, and gives the noise that is added to it.
QUERY_MIXES: dict[str, tuple[Callable[[np.random.Generator, int], NDArray[np.int64]], float]] = {
    "independent": (lambda _, count: np.arange(count), 0.0),
    "Zipf topics": (lambda random, count: (TOPIC_COUNT ** random.random(count)).astype(int), 0.3),
    "one topic, 50% noise": (lambda _, count: np.zeros(count, int), 0.5),
    "one topic, 65% noise": (lambda _, count: np.zeros(count, int), 0.65),
}


def count_sent_bytes(cluster: LocalCluster) -> float:
    byte_count = 0.0
    for node in json.loads((cluster.directory / "cluster.json").read_text())["nodes"]:
        headers = {"authorization": f"Bearer {cluster.token}"}
        with urlopen(Request(f"{node['http']}/metrics", headers=headers)) as response:
            text = response.read().decode()
        byte_count += sum(
            map(float, re.findall(r"^pinrank_fetch_sent_bytes_total (.+)", text, re.M))
        )
    return byte_count


def measure_reuse(options: Namespace) -> None:
    """the bytes sent for independent and for related queries"""
    report = Report()
    with load_cluster(options) as (archive, cluster, table):
        for seed in range(options.runs):
            for name, (choose_topics, noise) in QUERY_MIXES.items():
                random = np.random.default_rng(seed)
                topics, indexes = np.unique(
                    choose_topics(random, options.queries), return_inverse=True
                )
                vectors = random.standard_normal((len(topics), DIMENSION), np.float32)[indexes]
                vectors += noise * random.standard_normal(vectors.shape, np.float32)
                search = rank_queries(table, vectors)
                start_bytes = count_sent_bytes(cluster)
                figures = time_stream(archive, create_package_reader(table), search)
                sent_count = (count_sent_bytes(cluster) - start_bytes) / archive.blob_bytes
                row_count, distinct_count = len(search.expected_ids), len(set(search.expected_ids))
                shares = {
                    "% distinct": 100 * distinct_count / row_count,
                    "% sent": 100 * sent_count / row_count,
                    "times the distinct bytes": sent_count / distinct_count,
                }
                report.add_run(name, {**shares, **figures})
    report.print_summary()
