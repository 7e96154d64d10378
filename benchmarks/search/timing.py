"""Times engines alternately, verifies their answers, and prints a Markdown table."""

import statistics
import time
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from .cluster import Cluster, decode_replies
from .oracle import WrongAnswerError, verify_exact_result, verify_peer_result
from .peers import FlatPeer
from .workload import CORE_COUNT, Dataset, Search

#: Lets the threads of the previous engine stop spinning.
IDLE_SECONDS = 0.1
COLUMNS = ["Case", "Request", "Engine", "ms per request", "M pairs/s/core", "Against the best peer"]


@dataclass
class Run:
    replies: list[Any]
    seconds_per_request: float


def print_row(*cells: object) -> None:
    print("| " + " | ".join(map(str, cells)) + " |", flush=True)


def print_header(columns: Sequence[str]) -> None:
    print_row(*columns)
    print_row(*["---"] * len(columns))


def format_range(values: Sequence[float]) -> str:
    return f"{statistics.median(values):.4g} ({min(values):.4g} to {max(values):.4g})"


def time_requests(engine: Cluster | FlatPeer, search: Search) -> Run:
    requests = search.split_requests()
    time.sleep(IDLE_SECONDS)
    start_time = time.perf_counter()
    replies = [engine.send_request(search, queries) for queries in requests]
    return Run(replies, (time.perf_counter() - start_time) / len(requests))


@dataclass
class Comparison:
    """Engines that hold the same rows."""

    dataset: Dataset
    clusters: Sequence[Cluster]
    run_count: int

    def measure_search(self, case: str, search: Search, peers: Sequence[FlatPeer] = ()) -> None:
        """Print the median and the range of each engine's runs, after untimed ones."""
        # The client rotates over the coordinators, so each of them serves an untimed run.
        untimed_count = max(len(cluster.urls) for cluster in self.clusters)
        engines: list[Cluster | FlatPeer] = [*self.clusters, *peers]
        runs: dict[Cluster | FlatPeer, list[Run]] = {engine: [] for engine in engines}
        for _ in range(untimed_count + self.run_count):
            for engine in engines:
                runs[engine].append(time_requests(engine, search))

        results = [
            decode_replies(search, run.replies)
            for cluster in self.clusters
            for run in runs[cluster]
        ]
        if not all(np.array_equal(result, results[0]) for result in results):
            raise WrongAnswerError(f"two runs of {search} returned different rows")
        ids, scores = results[0]
        verify_exact_result(self.dataset, search, ids, scores)
        for peer in peers:
            verify_peer_result(self.dataset, search, np.vstack(runs[peer][-1].replies), scores)

        times = {
            key: [run.seconds_per_request for run in runs[key][untimed_count:]] for key in engines
        }
        peer_time = min((statistics.median(times[peer]) for peer in peers), default=None)
        pair_count = len(self.dataset.vectors) * search.request_size
        for engine, seconds in times.items():
            median = statistics.median(seconds)
            summary = format_range([1e3 * value for value in seconds])
            rate = f"{pair_count / median / CORE_COUNT / 1e6:,.0f}"
            speedup = f"{peer_time / median:.1f}x" if peer_time else ""
            print_row(case, search, engine.name, summary, rate, speedup)
