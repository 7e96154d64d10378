"""Brute-force search in NumPy, which shares no code with the product."""

import numpy as np
import pyarrow as pa


def sum_in_order(terms):
    """Sum the last axis in index order. `np.sum` would add pairwise, which rounds differently."""
    return np.cumsum(terms, axis=-1)[..., -1]


def compute_scores(metric, query, vectors):
    query = np.asarray(query, dtype=np.float32).astype(np.float64)
    if metric == "l2":
        scores = -sum_in_order((query - vectors) * (query - vectors))
    else:
        scores = sum_in_order(query * vectors)
    if metric == "cosine":
        scores /= np.sqrt(sum_in_order(query * query) * sum_in_order(vectors * vectors))
        scores = np.clip(scores, -1.0, 1.0)
    # Adding zero turns -0.0 into 0.0.
    return scores + 0.0


def search_rows(rows, queries, k, metric="dot"):
    """Return the expected result of a search of the pyarrow table `rows`, with all columns."""
    components = rows["embedding"].combine_chunks().flatten().to_numpy()
    vectors = components.reshape(-1, len(queries[0])).astype(np.float64)
    ids, result_count = rows["id"].to_numpy(), min(k, len(rows))
    scores = np.array([compute_scores(metric, query, vectors) for query in queries])
    indexes = np.array([np.lexsort((ids, -query_scores))[:k] for query_scores in scores])
    ranking = {
        "_query_index": np.repeat(np.arange(len(queries), dtype=np.uint32), result_count),
        "_rank": np.tile(np.arange(result_count, dtype=np.uint32), len(queries)),
        "_score": np.take_along_axis(scores, indexes, axis=1).reshape(-1),
    }
    matches = rows.take(indexes.reshape(-1))
    return pa.table(ranking | {name: matches[name] for name in rows.column_names})


def assert_rows_equal(actual, expected):
    """Compare each column of `actual` with that of `expected`, and the scores bit for bit."""
    np.testing.assert_array_equal(actual["id"], expected["id"])
    for name in actual.column_names:
        if name == "_score":
            bits = [rows[name].to_numpy().view(np.uint64) for rows in (actual, expected)]
            np.testing.assert_array_equal(*bits)
        else:
            assert actual[name].equals(expected[name]), f"column {name} differs"
