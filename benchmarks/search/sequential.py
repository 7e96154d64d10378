"""The suites that send one request at a time."""

from argparse import Namespace
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from typing import Any

import numpy as np

from .cluster import start_cluster
from .oracle import search_by_brute_force
from .peers import FlatPeer, PanoramaPeer
from .timing import Comparison, format_range, print_row, time_requests
from .workload import (
    BUCKET_COUNT,
    Dataset,
    Search,
    create_batch_search,
    create_single_searches,
    generate_unit_vectors,
)

DUPLICATE_GROUP_COUNT = 100
LOAD_COLUMNS = ["Engine", "First batch, ms", "Second batch, ms", "Once optimized, ms"]


def load_dataset(options: Namespace) -> Dataset:
    return Dataset.load_by_name(
        options.dataset, options.data_directory, options.rows, options.text_queries
    )


@contextmanager
def start_comparison(dataset: Dataset, options: Namespace) -> Iterator[Comparison]:
    with ExitStack() as stack:
        clusters = [stack.enter_context(start_cluster(count)) for count in options.nodes]
        for cluster in clusters:
            cluster.load_dataset(dataset)
        yield Comparison(dataset, clusters, options.runs)


def measure_both_sizes(comparison: Comparison, case: str, **changes: Any) -> None:
    """Measure a batch and single queries, with `changes` to the fields of each `Search`."""
    queries = changes.pop("queries", comparison.dataset.queries)
    for search in (create_batch_search(queries), create_single_searches(queries)):
        comparison.measure_search(case, replace(search, **changes))


def compare_with_peers(options: Namespace) -> None:
    """A batch and single queries, beside FAISS."""
    dataset = load_dataset(options)
    flat, panorama = FlatPeer(dataset), PanoramaPeer(dataset)
    with start_comparison(dataset, options) as comparison:
        # On a batch, Panorama is several times slower than the flat index.
        comparison.measure_search(options.dataset, create_batch_search(dataset.queries), [flat])
        searches = create_single_searches(dataset.queries)
        comparison.measure_search(options.dataset, searches, [flat, panorama])


def measure_after_load(options: Namespace) -> None:
    """Batches right after a table is loaded, and once its scan structures are complete."""
    dataset = load_dataset(options)
    search = create_batch_search(dataset.queries)
    for node_count in options.nodes:
        runs = []
        for _ in range(options.runs):
            with start_cluster(node_count) as cluster:
                cluster.create_table(dataset)
                early_runs = [time_requests(cluster, search) for _ in range(2)]
                cluster.wait_until_optimized()
                runs.append([*early_runs, time_requests(cluster, search)])
        columns = (
            [1e3 * run.seconds_per_request for run in column] for column in zip(*runs, strict=True)
        )
        print_row(cluster.name, *map(format_range, columns))


def measure_filters(options: Namespace) -> None:
    """Filters of 0.1% to 90%, and 30% deleted rows."""
    dataset = load_dataset(options)
    with start_comparison(dataset, options) as comparison:
        measure_both_sizes(comparison, "No filter")
        for limit in (1, 10, 150, 900):
            case, matches = f"Filter of {limit / BUCKET_COUNT:.1%}", dataset.buckets < limit
            measure_both_sizes(comparison, case, where=f"bucket < {limit}", matches=matches)
        # Automatic compaction rewrites the segments meanwhile, as it would in production.
        live_rows = dataset.buckets >= 300
        for cluster in comparison.clusters:
            cluster.table.delete(where="bucket < 300")
        measure_both_sizes(comparison, "30% deleted", matches=live_rows)


def measure_queries(options: Namespace) -> None:
    """Extreme values of K, foreign queries, and a filter that excludes the queries' neighbors."""
    dataset = load_dataset(options)
    (query_count, dimension), center = dataset.queries.shape, dataset.queries[:1]
    neighborhood = Search(center, request_size=1, k=len(dataset.vectors) // 10)
    dataset.buckets[search_by_brute_force(dataset, neighborhood, center)[0]] = -1
    noise = generate_unit_vectors(query_count, dimension, seed=3) * np.linalg.norm(center)
    # Cubing gives a few dominant components of either sign, which no data set has.
    foreign_queries = noise**3 / np.square(noise).mean()
    with start_comparison(dataset, options) as comparison:
        measure_both_sizes(comparison, "K = 1", k=1)
        comparison.measure_search("K = 100,000", Search(dataset.queries[:4], 1, 100_000))
        comparison.measure_search("K = 100,000", Search(dataset.queries[:20], 20, 100_000))
        measure_both_sizes(comparison, "Foreign queries", queries=foreign_queries)
        measure_both_sizes(
            comparison,
            "Nearest 10% filtered out",
            queries=center + noise / 10,
            where="bucket >= 0",
            matches=dataset.buckets >= 0,
        )


def measure_duplicates(options: Namespace) -> None:
    """30% of the rows are copies of 100 vectors, and every query is one of those."""
    original = load_dataset(options)
    vectors, copy_ids = np.array(original.vectors), np.flatnonzero(original.buckets < 300)
    vectors[copy_ids] = original.queries[copy_ids % DUPLICATE_GROUP_COUNT]
    queries = np.resize(original.queries[:DUPLICATE_GROUP_COUNT], original.queries.shape)
    with start_comparison(Dataset(vectors, queries, original.metric), options) as comparison:
        other_queries = np.resize(original.queries[DUPLICATE_GROUP_COUNT:], queries.shape)
        measure_both_sizes(comparison, "30% duplicates, other queries", queries=other_queries)
        measure_both_sizes(comparison, "30% duplicates, tied results")


def measure_shape(options: Namespace) -> None:
    """Random vectors of any --rows and --dimension, and the memory of a row."""
    dataset = Dataset.generate_random(options.rows, options.dimension)
    with start_comparison(dataset, options) as comparison:
        measure_both_sizes(comparison, f"{options.rows:,} x {options.dimension}")
        column_bytes = next(dataset.create_batches()).slice(0, 1).nbytes
        for cluster in comparison.clusters:
            row_bytes = cluster.sum_search_status("memory_bytes") / options.rows
            print(f"{cluster.name}: {row_bytes:.0f} bytes a row; a copy's columns: {column_bytes}")
