"""The suites that time healthy clusters."""

import time
from argparse import Namespace
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial

import pinrank

from ..cluster import LocalCluster, run_cluster
from .environment import create_certificate, evict_page_cache, start_minio, touch_free_memory
from .lance_peer import start_lance
from .readers import CONNECTION_COUNT, Reader, StockClient, create_package_reader
from .timing import Report, compare_readers, time_stream
from .workload import Archive, K, create_search


@contextmanager
def load_cluster(
    options: Namespace, *cluster_options: str
) -> Iterator[tuple[Archive, LocalCluster, pinrank.Table]]:
    archive = Archive(options.rows, options.blob_bytes)
    with run_cluster(options.nodes, *cluster_options) as directory:
        cluster = LocalCluster(directory)
        yield archive, cluster, archive.create_table(cluster)


def create_readers(cluster: LocalCluster, table: pinrank.Table) -> dict[str, Reader]:
    stock_client = StockClient(cluster, table.name)
    return {
        "pinrank package": create_package_reader(table),
        "pyarrow, 1 connection": stock_client.read_stream,
        f"pyarrow, {CONNECTION_COUNT} connections": stock_client.read_partitions,
    }


def compare_with_lance(options: Namespace) -> None:
    """the pinrank package and a stock pyarrow client, beside Lance over Flight"""
    with load_cluster(options) as (archive, cluster, table), start_lance(archive) as lance_reader:
        readers = create_readers(cluster, table)
        readers[f"Lance, {CONNECTION_COUNT} connections"] = lance_reader
        compare_readers(archive, table, readers, options.queries, options.runs)


def measure_stream(options: Namespace, *cluster_options: str) -> None:
    """the pinrank package alone"""
    with load_cluster(options, *cluster_options) as (archive, _, table):
        readers = {f"{options.suite}, {options.blob_bytes} bytes": create_package_reader(table)}
        compare_readers(archive, table, readers, options.queries, options.runs)


def measure_tls(options: Namespace) -> None:
    """the same with TLS; needs openssl"""
    with create_certificate() as tls_options:
        measure_stream(options, *tls_options)


def measure_s3(options: Namespace) -> None:
    """the same with every blob read from a local S3 server; needs minio"""
    with start_minio() as store_url:
        measure_stream(options, f"--store={store_url}", "--cache-size=0")


def measure_cold_s3_cache(options: Namespace) -> None:
    """consecutive searches over a local S3 server, starting with empty disk caches; needs minio"""
    with (
        start_minio() as store_url,
        load_cluster(options, f"--store={store_url}") as (archive, _, table),
    ):
        report, reader = Report(), create_package_reader(table)
        searches = [create_search(table, options.queries, seed) for seed in range(options.runs)]
        for index, search in enumerate(searches):
            report.add_run(f"search {index + 1}", time_stream(archive, reader, search))
        report.print_summary()


def measure_cold_disk(options: Namespace) -> None:
    """the same with the page cache emptied before each run; TMPDIR must be on a disk"""
    with load_cluster(options) as (archive, cluster, table):
        readers = {"cold page cache": create_package_reader(table)}
        evict_packs = partial(evict_page_cache, cluster.directory / "store")
        compare_readers(archive, table, readers, options.queries, options.runs, evict_packs)


def measure_narrow_rows(options: Namespace) -> None:
    """a search and a scan without blobs, then an update and a delete of 10% of the rows"""
    report = Report()

    @contextmanager
    def time_rows(case: str) -> Iterator[list[int]]:
        start_time = time.perf_counter()
        row_counts: list[int] = []
        yield row_counts
        seconds = time.perf_counter() - start_time
        report.add_run(case, {"ms": 1e3 * seconds, "M rows/s": sum(row_counts) / seconds / 1e6})

    with load_cluster(options) as (_, _, table):
        for seed in range(options.runs):
            vectors = create_search(table, options.queries, seed).vectors
            with time_rows("search, IDs and scores") as row_counts:
                row_counts += map(len, table.search(vectors, K, columns=[]))
            with time_rows("search, narrow columns") as row_counts:
                row_counts += map(len, table.search(vectors, K))
            with time_rows("scan, narrow columns") as row_counts:
                row_counts += map(len, table.scan())
        for agency_id in range(options.runs):
            predicate = f"agency_id = {agency_id}"
            touch_free_memory()
            with time_rows("update") as row_counts:
                row_counts.append(table.update({"rights": "revoked"}, where=predicate).row_count)
            with time_rows("delete") as row_counts:
                row_counts.append(table.delete(where=f"agency_id = {9 - agency_id}").row_count)
    report.print_summary()
