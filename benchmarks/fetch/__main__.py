"""Measure ordered fetch on the cores that this process may use.

`pinrank` must be on PATH. Data is stored under TMPDIR.
"""

import argparse

from . import ingest, limits, reuse, sharing, small_reads, throughput

SUITES = {
    "peers": throughput.compare_with_lance,
    "stream": throughput.measure_stream,
    "tls": throughput.measure_tls,
    "s3": throughput.measure_s3,
    "s3-cache": throughput.measure_cold_s3_cache,
    "cold": throughput.measure_cold_disk,
    "narrow": throughput.measure_narrow_rows,
    "reuse": reuse.measure_reuse,
    "thumbnails": small_reads.measure_thumbnails,
    "links": small_reads.measure_blob_urls,
    "rows": small_reads.compare_unranked_reads,
    "ingest": ingest.measure_ingest,
    "memory": limits.measure_memory,
    "pauses": limits.measure_pauses,
    "sharing": sharing.measure_sharing,
}


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="python -m benchmarks.fetch",
        description=__doc__,
        epilog="suites:\n" + "\n".join(f"  {name:11}{run.__doc__}" for name, run in SUITES.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("suite", choices=SUITES)
    parser.add_argument("--rows", type=int, default=100_000)
    parser.add_argument("--blob-bytes", type=int, default=65536, help="a multiple of 8")
    parser.add_argument("--queries", type=int, default=100, help="each returns 1,000 rows")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--stock-client", action="store_true", help="for the memory suite")
    parser.add_argument("--replicas", type=int, help="for the ingest suite, instead of a store")
    options = parser.parse_args()
    SUITES[options.suite](options)


if __name__ == "__main__":
    main()
