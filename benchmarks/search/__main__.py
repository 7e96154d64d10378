"""Measure exact search on the cores that this process may use.

`pinrank` and `pinrank-bench` must be on PATH. Clusters store their data under TMPDIR.
"""

import argparse
from pathlib import Path

from . import columns, memory, open_loop, sequential, timing
from .peers import describe_faiss
from .workload import CORE_COUNT

SUITES = {
    "peers": sequential.compare_with_peers,
    "load": sequential.measure_after_load,
    "filters": sequential.measure_filters,
    "queries": sequential.measure_queries,
    "duplicates": sequential.measure_duplicates,
    "shape": sequential.measure_shape,
    "columns": columns.measure_columns,
    "memory": memory.measure_memory,
    "concurrent": open_loop.measure_concurrent_searches,
    "commits": open_loop.measure_commits,
}
DATASETS = ["random", "sift", "text", "archive", "clip", "resnet"]
HEADERS = {
    "load": sequential.LOAD_COLUMNS,
    "columns": columns.COLUMNS,
    "memory": memory.COLUMNS,
    "concurrent": open_loop.RATE_COLUMNS,
    "commits": open_loop.COMMIT_COLUMNS,
}


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="benchmarks/search/run",
        description=__doc__,
        epilog="suites:\n" + "\n".join(f"  {name:12}{run.__doc__}" for name, run in SUITES.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("suite", choices=SUITES)
    parser.add_argument("--dataset", choices=DATASETS, default="random")
    parser.add_argument("--text-queries", action="store_true", help="for archive and clip")
    parser.add_argument("--data-directory", type=Path, default=Path(), help="holds the .npy files")
    parser.add_argument("--rows", type=int, default=4_000_000)
    parser.add_argument("--dimension", type=int, default=128, help="for shape and memory")
    parser.add_argument("--search-memory", help="for the memory suite, such as 1240MB")
    parser.add_argument("--nodes", type=int, nargs="+", default=[1, 4], help="cluster sizes")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--rates", type=int, nargs="+", default=[2000], help="searches per second")
    parser.add_argument("--seconds", type=int, default=10, help="the duration at each rate")
    options = parser.parse_args()

    print(f"{CORE_COUNT} cores; {describe_faiss()}\n")
    timing.print_header(HEADERS.get(options.suite, timing.COLUMNS))
    SUITES[options.suite](options)


if __name__ == "__main__":
    main()
