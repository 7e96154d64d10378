"""Loads vectors through the Python client, and compares a search with float64 brute force.

Set PINRANK_URL and PINRANK_TOKEN, then run:

    python benchmarks/verify_exactness.py sift.npy sift_queries.npy --metric l2

The exit status is 1 unless every ID, rank and score bit matches.
"""

import argparse
import time
import uuid
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

import pinrank

WRITE_BATCH_ROWS = 65_536
TASK_ROWS = 131_072
# The partial sums of one block of queries and rows fit in a CPU's L2 cache.
BLOCK_SCORE_COUNT = 32_768


def sum_terms(compute_term, left, right):
    """Sum `compute_term` over the first axis in index order, as the score's definition requires."""
    total = 0.0
    for left_components, right_components in zip(left, right, strict=True):
        total += compute_term(left_components, right_components)
    return total


def compute_scores(metric, queries, vectors):
    """Return the score of every query and vector as a float64 matrix."""
    queries = np.ascontiguousarray(queries.astype(np.float32).T, np.float64)[:, :, None]
    vectors = np.ascontiguousarray(vectors.astype(np.float32).T, np.float64)[:, None, :]
    if metric == "l2":
        return 0.0 - sum_terms(lambda left, right: np.square(left - right), queries, vectors)
    scores = sum_terms(np.multiply, queries, vectors)
    if metric == "cosine":
        squared_norms = [sum_terms(np.multiply, side, side) for side in (queries, vectors)]
        scores = np.clip(scores / np.sqrt(squared_norms[0] * squared_norms[1]), -1.0, 1.0)
    return scores + 0.0


def select_best(scores, ids, k):
    """Keep the best `k` of each query. Equal scores must already be in the order of their IDs."""
    order = np.argsort(-scores, axis=1, kind="stable")[:, :k]
    return np.take_along_axis(scores, order, axis=1), np.take_along_axis(ids, order, axis=1)


def rank_rows(arguments, queries, start):
    vectors = np.load(arguments.vectors, mmap_mode="r")[start : start + TASK_ROWS]
    blocks = np.array_split(vectors, 1 + len(vectors) * len(queries) // BLOCK_SCORE_COUNT)
    scores = np.hstack([compute_scores(arguments.metric, queries, block) for block in blocks])
    return select_best(scores, start + np.arange(len(vectors))[None, :], arguments.k)


def search_by_brute_force(arguments, vectors, queries):
    with ProcessPoolExecutor(arguments.processes) as executor:
        starts = range(0, len(vectors), TASK_ROWS)
        scores, ids = zip(
            *executor.map(partial(rank_rows, arguments, queries), starts), strict=True
        )
    return select_best(np.hstack(scores), np.hstack(ids), arguments.k)


def generate_batches(vectors):
    for start in range(0, len(vectors), WRITE_BATCH_ROWS):
        batch = vectors[start : start + WRITE_BATCH_ROWS]
        yield {"id": start + np.arange(len(batch)), "vector": batch}


def search_cluster(arguments, vectors, queries):
    client, name = pinrank.connect(), f"exactness-{uuid.uuid4().hex}"
    start_time = time.perf_counter()
    batches = generate_batches(vectors)
    table = client.create_table(name, batches, vector_column="vector", metric=arguments.metric)
    print(f"loaded a {vectors.shape} matrix in {time.perf_counter() - start_time:.1f} s")
    try:
        start_time = time.perf_counter()
        rows = table.search(queries, arguments.k, columns=[]).to_arrow()
        print(f"received {len(rows)} ranked rows in {time.perf_counter() - start_time:.2f} s")
    finally:
        client.drop_table(name)
    return [rows[column].to_numpy().reshape(len(queries), -1) for column in ("_score", "id")]


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("vectors", help="a .npy matrix; each row's index becomes its ID")
    parser.add_argument("queries", help="a .npy matrix")
    parser.add_argument("--metric", choices=["dot", "cosine", "l2"], default="l2")
    parser.add_argument("--k", type=int, default=1000)
    parser.add_argument("--query-count", type=int, default=100)
    parser.add_argument("--processes", type=int, default=4, help="for the brute-force search")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    vectors = np.load(arguments.vectors, mmap_mode="r")
    queries = np.load(arguments.queries)[: arguments.query_count]
    scores, ids = search_cluster(arguments, vectors, queries)
    expected_scores, expected_ids = search_by_brute_force(arguments, vectors, queries)
    is_equal = (ids == expected_ids) & (scores.view(np.uint64) == expected_scores.view(np.uint64))
    tie_count = np.count_nonzero(np.diff(expected_scores) == 0)
    print(
        f"{is_equal.all(axis=1).sum()} of {len(queries)} queries match in every ID and score bit"
        f" ({is_equal.size} rows, {tie_count} tied with the preceding row)"
    )
    return 0 if is_equal.all() else 1


if __name__ == "__main__":
    raise SystemExit(main())
