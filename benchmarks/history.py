"""Times the history, the change feed and `exclude_takedowns` on a table of a given size.

Set PINRANK_URL and PINRANK_TOKEN, then run: python benchmarks/history.py 1000000
"""

import argparse
import statistics
import time
from datetime import datetime, timezone

import numpy as np

import pinrank

COMMIT_ROW_COUNT = 100_000
REPEAT_COUNT = 21


def print_time(name, call):
    """Print the median and the maximum of `call(index)`."""
    times = []
    for index in range(REPEAT_COUNT):
        start_time = time.perf_counter()
        call(index)
        times.append(1000 * (time.perf_counter() - start_time))
    print(f"{name}: {statistics.median(times):.1f} ms, at most {max(times):.1f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("row_count", type=int)
    row_count, random = parser.parse_args().row_count, np.random.default_rng(0)
    ids, client, table = random.integers(-(2**63), 2**63, row_count), pinrank.connect(), None
    start_time = time.perf_counter()
    for part in np.array_split(ids, max(1, row_count // COMMIT_ROW_COUNT)):
        vectors = random.standard_normal((len(part), 8), dtype=np.float32)
        rows = {"id": part, "embedding": vectors, "rating": np.zeros(len(part), np.int64)}
        if table is None:
            table = client.create_table("history_benchmark", rows, vector_column="embedding")
        else:
            table.upsert(rows)
    load_time = time.perf_counter()
    table.history([0])
    lag_seconds = time.perf_counter() - load_time
    print(f"load: {load_time - start_time:.1f} s; indexed {lag_seconds:.1f} s later")

    version = table.compact()
    table.update({"rating": 1}, ids=ids[:5])
    update_time, query = datetime.now(timezone.utc), np.ones(8)
    print_time("take_down", lambda index: table.take_down(ids[100 + index :][:1]))
    print_time("history of 1 ID", lambda _: table.history(random.choice(ids, 1)))
    print_time("history of 1,000 IDs", lambda _: table.history(random.choice(ids, 1000)))
    print_time("history since", lambda _: table.history(since=update_time))
    print_time("pin as_of", lambda _: table.pin(as_of=update_time).release())
    print_time("changes", lambda _: table.changes(version).to_arrow())
    print_time("changes with columns", lambda _: table.changes(version, columns=["*"]).to_arrow())
    for name, excludes in [("search", False), ("search with exclude_takedowns", True)]:
        options = {"version": version, "exclude_takedowns": excludes}
        print_time(name, lambda _, options=options: table.search(query, 50, **options).to_arrow())
    client.drop_table(table.name)


if __name__ == "__main__":
    main()
