"""Checks results against float64 brute force."""

import numpy as np

from ..datasets.vector_files import Vectors
from .workload import Dataset, Ids, Scores, Search, split_blocks

BRUTE_FORCE_QUERY_COUNT = 8
#: Far above the relative rounding error of a float64 matrix product.
FLOAT64_TOLERANCE = 1e-9
#: The peers compute in float32, so they may exchange rows whose scores are this close.
FLOAT32_TOLERANCE = 1e-4


class WrongAnswerError(Exception):
    """A result differs from the oracle's."""


def compute_scores(dataset: Dataset, query: Vectors, ids: Ids) -> Scores:
    """Return the documented score: float64 terms, summed in index order."""
    rows = dataset.vectors[ids].astype(np.float64)
    terms = -np.square(query - rows) if dataset.metric == "l2" else query * rows
    return np.asarray(terms.cumsum(axis=1)[:, -1])


def rank_rows(dataset: Dataset, query: Vectors, ids: Ids) -> tuple[Ids, Scores]:
    scores = compute_scores(dataset, query, ids)
    order = np.lexsort((ids, -scores))
    return ids[order], scores[order]


def search_by_brute_force(dataset: Dataset, search: Search, queries: Vectors) -> list[Ids]:
    """Select candidates with a matrix product, and rank them by the documented score."""
    keys = np.empty((len(queries), len(dataset.vectors)))
    for block in split_blocks(len(dataset.vectors)):
        rows = dataset.vectors[block].astype(np.float64)
        keys[:, block] = queries @ rows.T
        if dataset.metric == "l2":
            keys[:, block] -= np.einsum("ij,ij->i", rows, rows) / 2
    margin = FLOAT64_TOLERANCE * np.abs(keys).max()
    if search.matches is not None:
        keys[:, ~search.matches] = -np.inf
    rankings = []
    for query, query_keys in zip(queries, keys, strict=True):
        threshold = np.partition(query_keys, -search.k)[-search.k] - margin
        ids, _ = rank_rows(dataset, query, np.flatnonzero(query_keys > threshold))
        rankings.append(ids[: search.k])
    return rankings


def verify_exact_result(dataset: Dataset, search: Search, ids: Ids, scores: Scores) -> None:
    """Check each row's score, order, uniqueness and filter, and a sample's completeness."""
    for index, query in enumerate(search.queries):
        expected_ids, expected_scores = rank_rows(dataset, query, np.unique(ids[index]))
        if not np.array_equal(ids[index], expected_ids):
            raise WrongAnswerError(f"query {index} has repeated or misordered rows")
        if not np.array_equal(scores[index], expected_scores):
            raise WrongAnswerError(f"query {index} has a wrong score")
        if search.matches is not None and not search.matches[ids[index]].all():
            raise WrongAnswerError(f"query {index} has a deleted or filtered row")
    sample = np.unique(np.linspace(0, len(ids) - 1, BRUTE_FORCE_QUERY_COUNT, dtype=int))
    rankings = search_by_brute_force(dataset, search, search.queries[sample])
    for index, expected_ids in zip(sample, rankings, strict=True):
        if not np.array_equal(ids[index], expected_ids):
            raise WrongAnswerError(f"query {index} differs from brute force")


def verify_peer_result(dataset: Dataset, search: Search, ids: Ids, expected: Scores) -> None:
    """Check that the rows of a peer have the `expected` scores, apart from float32 rounding."""
    for index, query in enumerate(search.queries):
        _, scores = rank_rows(dataset, query, ids[index])
        if not np.allclose(scores, expected[index], rtol=FLOAT32_TOLERANCE):
            raise WrongAnswerError(f"the peer and pinrank disagree on query {index}")
