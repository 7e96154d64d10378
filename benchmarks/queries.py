"""Times groups, words, thresholds, counts and orders beside a plain search, on a temporary cluster.

Put a release build of `pinrank` on PATH, then run: python -m benchmarks.queries 2000000
"""

import argparse
import statistics
import time
from collections.abc import Callable

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

import pinrank

from .cluster import LocalCluster, run_cluster

DIMENSION = 128
K = 50
COMMIT_ROW_COUNT = 250_000
TOPIC_COUNT = 1024
MEAN_SHOOT_ROW_COUNT = 12
#: This share of the rows is one shoot.
BURST_SHARE = 0.02
VOCABULARY = pa.array([f"Word{index}" if index % 50 else f"Wörd{index}" for index in range(50_000)])
QUERY_COUNT = 60
RUN_COUNT = 3

random = np.random.default_rng(0)


def generate_noise(count: int) -> np.ndarray:
    return 2 * random.random((count, DIMENSION), np.float32) - 1


TOPICS = generate_noise(TOPIC_COUNT)


def draw_skewed(value_count: int, count: int) -> np.ndarray:
    """Draw from Zipf's distribution."""
    return ((value_count + 1) ** random.random(count)).astype(int) - 1


def generate_word_lists(row_count: int, min_length: int, max_length: int) -> pa.ListArray:
    offsets = np.cumsum([0, *random.integers(min_length, max_length + 1, row_count)])
    return pa.ListArray.from_arrays(
        offsets, VOCABULARY.take(draw_skewed(len(VOCABULARY), offsets[-1]))
    )


def generate_rows(first_id: int, row_count: int, burst_row_count: int) -> pa.Table:
    shoots = np.cumsum(random.random(row_count) < 1 / MEAN_SHOOT_ROW_COUNT)
    shoots[:burst_row_count] = 0
    shoot_count = shoots[-1] + 1
    centers = TOPICS[random.integers(0, TOPIC_COUNT, shoot_count)] + 0.7 * generate_noise(
        shoot_count
    )
    vectors = centers[shoots] + 0.2 * generate_noise(row_count)
    return pa.table(
        {
            "id": np.arange(row_count) + first_id,
            "embedding": pa.FixedSizeListArray.from_arrays(vectors.ravel(), DIMENSION),
            "shoot": np.char.add("shoot-", (shoots + first_id).astype(str)),
            "agency": np.char.add("agency-", draw_skewed(300, shoot_count).astype(str))[shoots],
            "day": random.integers(10_000, 20_000, row_count).astype(np.int32),
            "caption": pc.binary_join(generate_word_lists(row_count, 8, 30), " "),
            "keywords": generate_word_lists(row_count, 2, 6),
        }
    )


def join_values(template: str, values: np.ndarray, separator: str) -> str:
    return separator.join(map(template.format, values))


def list_cases(table: pinrank.Table, row_count: int) -> dict[str, Callable[[np.ndarray], object]]:
    """Each case draws a new filter for each query."""

    def search(query: np.ndarray, where: str | None = None, **options: object) -> object:
        return table.search(query, K, where=where, **options).to_arrow()

    def draw_words(count: int, value_count: int) -> np.ndarray:
        return np.array(VOCABULARY.take(draw_skewed(value_count, count)))

    def draw_days() -> str:
        return "day BETWEEN {} AND {}".format(*np.sort(random.integers(10_000, 20_000, 2)))

    burst = table.get([0], columns=["embedding"]).to_arrow()["embedding"][0].as_py()
    return {
        "search": search,
        "2 a shoot": lambda query: search(query, group_by="shoot", group_size=2),
        "2 an agency": lambda query: search(query, group_by="agency", group_size=2),
        "search in the burst": lambda query: search(burst + 0.1 * query),
        "2 a shoot in the burst": lambda query: search(
            burst + 0.1 * query, group_by="shoot", group_size=2
        ),
        "date range": lambda query: search(query, draw_days()),
        "1 word": lambda query: search(query, f"match(caption, '{draw_words(1, 5000)[0]}')"),
        "2 words": lambda query: search(query, f"match(caption, '{' '.join(draw_words(2, 500))}')"),
        "1 word and a date range": lambda query: search(
            query, f"{draw_days()} AND match(caption, '{draw_words(1, 5000)[0]}')"
        ),
        "ILIKE": lambda query: search(query, f"caption ILIKE '%word{random.integers(5000)} %'"),
        "1 keyword": lambda query: search(
            query, f"array_has(keywords, '{draw_words(1, 5000)[0]}')"
        ),
        "100 keywords with OR": lambda query: search(
            query, join_values("array_has(keywords, '{}')", draw_words(100, 50_000), " OR ")
        ),
        "1,000 IDs with IN": lambda query: search(
            query, f"id IN ({join_values('{}', random.integers(0, row_count, 1000), ',')})"
        ),
        "1,000 IDs with OR": lambda query: search(
            query, join_values("id = {}", random.integers(0, row_count, 1000), " OR ")
        ),
        "score from 0.8": lambda query: table.search(query, min_score=0.8).to_arrow(),
        "score from 0.5": lambda query: table.search(query, min_score=0.5).to_arrow(),
        "count of each agency": lambda _: table.count_rows(group_by="agency"),
        "the same in a date range": lambda _: table.count_rows(draw_days(), group_by="agency"),
        "the same by a scan": lambda _: pc.value_counts(
            table.scan(columns=["agency"]).to_arrow()["agency"]
        ),
        "newest 50": lambda _: table.scan(order_by="day DESC", limit=K).to_arrow(),
        "newest 50 by a scan": lambda _: pc.top_k_unstable(
            table.scan(columns=["day"]).to_arrow()["day"], K
        ),
    }


def measure_median(call: Callable[[np.ndarray], object], queries: np.ndarray) -> float:
    """Return milliseconds. A slow case gets fewer queries."""
    times: list[float] = []
    for query in queries:
        start_time = time.perf_counter()
        call(query)
        times.append(1000 * (time.perf_counter() - start_time))
        if len(times) >= 5 and sum(times) > 1000:
            break
    return statistics.median(times)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("row_count", type=int)
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--search-memory", default="6GiB")
    arguments = parser.parse_args()
    row_count = arguments.row_count
    with run_cluster(arguments.nodes, f"--search-memory={arguments.search_memory}") as directory:
        cluster, table = LocalCluster(directory), None
        for first_id in range(0, row_count, COMMIT_ROW_COUNT):
            burst_row_count = 0 if first_id else int(BURST_SHARE * row_count)
            rows = generate_rows(
                first_id, min(COMMIT_ROW_COUNT, row_count - first_id), burst_row_count
            )
            if table is None:
                table = cluster.client.create_table("photos", rows, vector_column="embedding")
            else:
                table.upsert(rows)
        table.compact()
        cluster.wait_until_optimized()
        start_time = time.perf_counter()
        table.count_rows("match(caption, 'word1')")
        print(f"first match: {time.perf_counter() - start_time:.2f} s")

        cases, medians = list_cases(table, row_count), {}
        # The first run lets the nodes fit their scan structures to the queries.
        for _ in range(1 + RUN_COUNT):
            ids = random.integers(int(BURST_SHARE * row_count), row_count, QUERY_COUNT)
            vectors = table.get(ids, columns=["embedding"]).to_arrow()["embedding"]
            queries = np.array(vectors.to_pylist()) + 0.3 * generate_noise(len(vectors))
            for name, call in cases.items():
                medians.setdefault(name, []).append(measure_median(call, queries))
            cluster.wait_until_optimized()
        for name, times in medians.items():
            print(f"{name}: {join_values('{:.2f}', times[1:], ', ')} ms")


if __name__ == "__main__":
    main()
