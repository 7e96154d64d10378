"""Narrow columns from search nodes, against row records that fetch workers serve.

The second design stores each row's narrow columns as one fixed-width record in a pack. The client
fetches the records and decodes them into columns. Both designs must return equal tables.
"""

import time

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

import pinrank

from ..cluster import LocalCluster, run_cluster
from .timing import Report, get_cpu_seconds
from .workload import DIMENSION, Archive

RECORD_TYPE = np.dtype([("caption", "S40"), ("rights", "S16"), ("agency_id", "<i8")])
NARROW_SCHEMA = pa.schema({"caption": pa.string(), "rights": pa.string(), "agency_id": pa.int64()})
ROW_COUNT = 100_000
PACK_ROW_COUNT = 2500
RUN_COUNT = 5


def encode_records(batch: pa.RecordBatch) -> pa.RecordBatch:
    records = np.zeros(len(batch), RECORD_TYPE)
    for name in NARROW_SCHEMA.names:
        records[name] = batch[name].to_pylist()
    column = pa.array([record.tobytes() for record in records])
    return batch.drop_columns(["image"]).append_column("record", column)


def decode_records(batch: pa.RecordBatch) -> pa.RecordBatch:
    records = np.frombuffer(batch["record"].buffers()[2], RECORD_TYPE, len(batch))
    batch = batch.drop_columns(["record"])
    for field in NARROW_SCHEMA:
        batch = batch.append_column(field, pa.array(records[field.name]).view(field.type))
    return batch


def read_from_search_nodes(table: pinrank.Table, vectors: NDArray[np.float32], k: int) -> pa.Table:
    return table.search(vectors, k, columns=NARROW_SCHEMA.names).to_arrow()


def read_from_fetch_workers(table: pinrank.Table, vectors: NDArray[np.float32], k: int) -> pa.Table:
    return pa.Table.from_batches(map(decode_records, table.search(vectors, k, columns=["record"])))


def compare_sources(
    table: pinrank.Table, requests: NDArray[np.float32], k: int, report: Report
) -> None:
    answers = []
    for read in [read_from_search_nodes, read_from_fetch_workers]:
        start_cpu_seconds, start_time = get_cpu_seconds(), time.perf_counter()
        answers.append([read(table, vectors, k).columns for vectors in requests])
        figures = {
            "ms": 1e3 * (time.perf_counter() - start_time) / len(requests),
            "CPU ms": 1e3 * (get_cpu_seconds() - start_cpu_seconds) / len(requests),
        }
        report.add_run(f"{read.__name__}, {requests.shape[1]} x {k}", figures)
    if answers[0] != answers[1]:
        raise ValueError("the two designs returned different columns")


def main() -> None:
    rows = pa.Table.from_batches(map(encode_records, Archive(ROW_COUNT, 8).generate_batches()))
    with run_cluster(4) as directory:
        cluster, random, report = LocalCluster(directory), np.random.default_rng(0), Report()
        table = cluster.client.create_table(
            "photos", rows[:0], vector_column="vector", blob_columns=["record"]
        )
        for batch in rows.to_batches(PACK_ROW_COUNT):
            table.upsert(batch)
        table.compact()
        cluster.wait_until_optimized()
        for run_report in [Report(), *[report] * RUN_COUNT]:
            for query_count, k, request_count in [(1, 50, 300), (500, 1000, 1)]:
                shape = (request_count, query_count, DIMENSION)
                compare_sources(table, random.standard_normal(shape, np.float32), k, run_report)
    report.print_summary()


if __name__ == "__main__":
    main()
