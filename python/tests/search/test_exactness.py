"""Seeded property tests: the distributed search equals the NumPy oracle, bit for bit."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from support.data import create_rows, create_table, replace_column
from support.oracle import assert_rows_equal, search_rows

METRICS = ["dot", "cosine", "l2"]
DIMENSIONS = [1, 2, 3, 7, 31, 64, 65, 128, 257]

DISTRIBUTIONS = {
    "normal": lambda random, shape: random.standard_normal(shape),
    "huge": lambda random, shape: random.uniform(-3e38, 3e38, shape),
    "subnormal": lambda random, shape: random.standard_normal(shape) * 1e-42,
    "offset": lambda random, shape: random.standard_normal(shape) + 1e6,
    "mixed_components": lambda random, shape: (
        random.standard_normal(shape) * 10.0 ** random.integers(-40, 37, shape)
    ),
    "mixed_rows": lambda random, shape: (
        random.standard_normal(shape) * 10.0 ** random.integers(-40, 37, (shape[0], 1))
    ),
    "ternary": lambda random, shape: random.integers(-1, 2, shape),
    "duplicates": lambda random, shape: random.choice(random.normal(size=(3, shape[1])), shape[0]),
    "near_duplicates": lambda random, shape: (
        random.standard_normal(shape[1]) * (1 + 1e-7 * random.standard_normal(shape))
    ),
}

FILTERS = {
    None: pc.scalar(True),
    "bucket < 50": pc.field("bucket") < 50,
    "NOT (bucket < 90)": pc.field("bucket") >= 90,
    "bucket = 7 OR bucket IS NULL": (pc.field("bucket") == 7) | pc.field("bucket").is_null(),
    "bucket > 100": pc.field("bucket") > 100,
}


class RowGenerator:
    def __init__(self, random, distribution, dimension):
        self.random, self.distribution, self.dimension = random, distribution, dimension

    def generate_vectors(self, count, distribution=None):
        generate = DISTRIBUTIONS[distribution or self.distribution]
        vectors = generate(self.random, (count, self.dimension)).astype(np.float32)
        # Cosine refuses zero vectors.
        vectors[~vectors.any(axis=1), 0] = 1
        return vectors

    def generate_rows(self, count, id_range):
        ids = self.random.choice(id_range, count, replace=False) - id_range // 2
        is_null = self.random.random(count) < 0.02
        buckets = pa.array(self.random.integers(0, 100, count), mask=is_null)
        return create_rows(ids, self.generate_vectors(count), bucket=buckets)

    def generate_queries(self, rows, count):
        """Return queries like the rows, from another distribution, and equal to a row."""
        other_queries = self.generate_vectors(2, self.random.choice(list(DISTRIBUTIONS)))
        return np.vstack(
            [self.generate_vectors(count), other_queries, rows["embedding"][0].as_py()]
        )


def apply_random_writes(table, rows, generator):
    """Upsert, delete and update rows of `table`, and return its expected rows and its version."""
    random = generator.random
    new_rows = generator.generate_rows(random.integers(1, 800), id_range=4000)
    table.upsert(new_rows)
    rows = pa.concat_tables([rows.filter(~pc.field("id").isin(new_rows["id"])), new_rows])

    is_deleted = random.random(len(rows)) < 0.15
    table.delete(rows["id"].filter(is_deleted))
    rows = rows.filter(~is_deleted)

    bucket = int(random.integers(100))
    commit = table.update({"bucket": 7}, where=f"bucket = {bucket}")
    buckets = pc.if_else(pc.equal(rows["bucket"], bucket), 7, rows["bucket"])
    return replace_column(rows, "bucket", buckets.combine_chunks()), commit.version


def check_search(table, rows, metric, queries, k, where, version=None):
    matching_rows = rows.filter(FILTERS[where])
    result = table.search(queries, k, where=where, version=version, columns=["*"])
    assert result.row_counts == [min(k, len(matching_rows))] * len(queries)
    assert_rows_equal(result.to_arrow(), search_rows(matching_rows, queries, k, metric))


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("distribution", DISTRIBUTIONS)
@pytest.mark.parametrize("metric", METRICS)
def test_every_version_equals_the_oracle(client, table_name, metric, distribution, seed):
    random = np.random.default_rng([seed, *f"{metric} {distribution}".encode()])
    generator = RowGenerator(random, distribution, random.choice(DIMENSIONS))
    rows = generator.generate_rows(2000, id_range=4000)
    table = create_table(client, table_name, rows, metric)
    rows_by_version = {1: rows}
    for _ in range(3):
        rows, version = apply_random_writes(table, rows, generator)
        rows_by_version[version] = rows
    rows_by_version[table.compact()] = rows

    for version, rows in rows_by_version.items():
        for where, k in zip(FILTERS, random.permutation([1, 10, 64, 500, 10_000]), strict=True):
            queries = generator.generate_queries(rows, random.integers(1, 4))
            check_search(table, rows, metric, queries, k, where, version)


@pytest.mark.parametrize("distribution", DISTRIBUTIONS)
def test_cosine_threshold_of_one_returns_every_identical_vector(client, table_name, distribution):
    vectors = RowGenerator(np.random.default_rng(0), distribution, 128).generate_vectors(200)
    table = create_table(client, table_name, create_rows(range(200), vectors), "cosine")
    result = table.search(vectors, k=200, min_score=1.0).to_arrow()
    assert set(result["_score"].to_pylist()) == {1.0}
    pairs = set(zip(result["_query_index"].to_pylist(), result["id"].to_pylist(), strict=True))
    assert pairs >= {(index, index) for index in range(200)}


@pytest.mark.parametrize(
    ("metric", "distribution"), [("dot", "ternary"), ("cosine", "normal"), ("l2", "offset")]
)
def test_large_segments_on_several_nodes_equal_the_oracle(client, table_name, metric, distribution):
    generator = RowGenerator(np.random.default_rng(0), distribution, dimension=5)
    rows = generator.generate_rows(600_000, id_range=1 << 40)
    table = create_table(client, table_name, rows[:0], metric)
    for batch in rows.to_batches(max_chunksize=100_000):
        table.upsert(batch)
    assert table.describe()["segment_count"] == 6
    for where, k in zip(FILTERS, [1000, 50_000, 1, 100, 10], strict=True):
        check_search(table, rows, metric, generator.generate_queries(rows, 3), k, where)


@pytest.mark.parametrize("metric", METRICS)
def test_largest_dimension_equals_the_oracle_through_flight(stock_client, table_name, metric):
    random = np.random.default_rng(0)
    rows = create_rows(range(300), random.standard_normal((300, 4096)))
    stock_client.create_table(table_name, rows, metric=metric)
    # These are float64 values, which the server must round to float32.
    queries = random.standard_normal((3, 4096)).tolist()
    result = stock_client.read_rows(table=table_name, vectors=queries, k=200, columns=["*"])
    assert_rows_equal(result, search_rows(rows, queries, 200, metric))
