"""The suite that times bulk writes beside the disk."""

import os
import subprocess
import time
from argparse import Namespace
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

import pyarrow as pa
from pyarrow import parquet

import pinrank

from ..cluster import LocalCluster, run_cluster
from .environment import touch_free_memory
from .readers import create_package_reader
from .timing import Report, get_cpu_seconds, time_stream
from .workload import Archive, create_search

DISK_WRITER_COUNT = 8
DISK_WRITE_BYTES = 1 << 20
ROW_GROUP_BYTES = 64 << 20
PAGE_BYTES = 1 << 20
VERIFIED_QUERY_COUNT = 5


def write_plain_files(batches: list[pa.RecordBatch], directory: Path) -> None:
    """Write only the blobs, as parallel runs of `dd bs=1M conv=fsync` would."""

    def write_file(index: int) -> None:
        with (directory / str(index)).open("wb", buffering=0) as file:
            for batch in batches[index::DISK_WRITER_COUNT]:
                blobs = memoryview(batch["image"].buffers()[2])
                for start in range(0, len(blobs), DISK_WRITE_BYTES):
                    file.write(blobs[start : start + DISK_WRITE_BYTES])
            os.fsync(file)

    with ThreadPoolExecutor(DISK_WRITER_COUNT) as executor:
        list(executor.map(write_file, range(DISK_WRITER_COUNT)))


def upsert_streams(
    batches: list[pa.RecordBatch], stream_count: int, _: LocalCluster, table: pinrank.Table
) -> None:
    streams = [iter(batches[index::stream_count]) for index in range(stream_count)]
    with ThreadPoolExecutor(stream_count) as executor:
        list(executor.map(table.upsert, streams))


def import_file(path: Path, cluster: LocalCluster, table: pinrank.Table) -> None:
    environment = os.environ | cluster.environment
    command = ["pinrank", "import", table.name, str(path)]
    subprocess.run(command, env=environment, check=True, stdout=subprocess.DEVNULL)


def write_parquet(batches: list[pa.RecordBatch], blob_bytes: int, path: Path) -> None:
    parquet.write_table(
        pa.Table.from_batches(batches),
        path,
        row_group_size=max(1, ROW_GROUP_BYTES // blob_bytes),
        write_batch_size=max(1, PAGE_BYTES // blob_bytes),
        compression="none",
        use_dictionary=False,
    )


def time_write(write: Callable[[], None], gigabytes: float) -> dict[str, float]:
    os.sync()
    touch_free_memory()
    start_cpu_seconds, start_time = get_cpu_seconds(), time.perf_counter()
    write()
    return {
        "GB/s": gigabytes / (time.perf_counter() - start_time),
        "CPU s/GB": (get_cpu_seconds() - start_cpu_seconds) / gigabytes,
    }


def get_peak_mebibytes(process_id: int) -> int:
    words = Path(f"/proc/{process_id}/status").read_text().split()
    return int(words[words.index("VmHWM:") + 1]) >> 10


def measure_ingest(options: Namespace) -> None:
    """upserts and an import, each into a new cluster, beside plain writes of as many copies"""
    archive, report = Archive(options.rows, options.blob_bytes), Report()
    batches = list(archive.generate_batches())
    gigabytes = options.rows * options.blob_bytes / 1e9
    store_options = ["--store=none", f"--replicas={options.replicas}"] if options.replicas else []
    with TemporaryDirectory() as input_directory:
        input_path = Path(input_directory, "photos.parquet")
        write_parquet(batches, options.blob_bytes, input_path)
        writers = {
            "package, 1 stream": partial(upsert_streams, batches, 1),
            "package, 4 streams": partial(upsert_streams, batches, 4),
            "pinrank import": partial(import_file, input_path),
        }
        for seed in range(options.runs):
            with TemporaryDirectory() as directory:
                copies = batches * (options.replicas or 1)
                write = partial(write_plain_files, copies, Path(directory))
                report.add_run("plain files", time_write(write, gigabytes))
            for name, writer in writers.items():
                with run_cluster(options.nodes, *store_options) as cluster_directory:
                    cluster = LocalCluster(cluster_directory)
                    table = cluster.client.create_table(
                        "photos", batches[0][:0], vector_column="vector", blob_columns=["image"]
                    )
                    figures = time_write(partial(writer, cluster, table), gigabytes)
                    peak_size = max(map(get_peak_mebibytes, cluster.node_process_ids))
                    report.add_run(name, figures | {"MiB in the largest node": peak_size})
                    verify_table(archive, table, seed)
    report.print_summary()


def verify_table(archive: Archive, table: pinrank.Table, seed: int) -> None:
    row_count = sum(map(len, table.scan(columns=[])))
    if row_count != archive.row_count:
        raise ValueError(f"the table has {row_count} rows instead of {archive.row_count}")
    search = create_search(table, VERIFIED_QUERY_COUNT, seed)
    time_stream(archive, create_package_reader(table), search)
