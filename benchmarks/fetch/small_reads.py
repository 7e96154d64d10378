"""Reads whose cost is per request or per row, rather than per byte."""

import json
import time
from argparse import Namespace
from collections.abc import Callable, Mapping
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from http.client import HTTPConnection
from multiprocessing import get_context
from urllib.parse import urlparse

import numpy as np
import pyarrow as pa
from pyarrow import flight

from .throughput import load_cluster
from .timing import Report
from .workload import DIMENSION

SEARCH_COUNT = 500
HTTP_CLIENT_COUNT = 8
LOOKUP_ID_COUNT = 100_000
PEER_BATCH_ROW_COUNT = 65_536


def compare_calls(calls: Mapping[str, Callable[[], object]], runs: int, count: int = 1) -> None:
    """Print the median time of `count` alternating calls in each run. The first run is omitted."""
    report = Report()
    for run in range(1 + runs):
        durations: dict[str, list[float]] = {name: [] for name in calls}
        for _ in range(count):
            for name, call in calls.items():
                start_time = time.perf_counter()
                call()
                durations[name].append(time.perf_counter() - start_time)
        for name, seconds in durations.items() if run > 0 else []:
            report.add_run(name, {"ms": 1e3 * float(np.median(seconds))})
    report.print_summary()


def measure_thumbnails(options: Namespace) -> None:
    """single top-10 searches with and without their blobs"""
    random = np.random.default_rng(0)
    with load_cluster(options) as (_, _, table):

        def search_table(*columns: str) -> None:
            vector = random.standard_normal(DIMENSION, np.float32)
            rows = table.search(vector, 10, columns=["caption", "rights", *columns]).to_arrow()
            if len(rows) != 10:
                raise ValueError(f"the result has {len(rows)} rows; expected 10")

        calls = {"narrow columns": search_table, "with blobs": partial(search_table, "image")}
        compare_calls(calls, options.runs, SEARCH_COUNT)


def post_searches(url: str, token: str) -> None:
    connection = HTTPConnection(urlparse(url).netloc)
    for vector in np.random.default_rng().standard_normal((SEARCH_COUNT, DIMENSION)):
        body = json.dumps({"vectors": [vector.tolist()], "k": 10, "columns": ["caption", "image"]})
        headers = {"authorization": f"Bearer {token}"}
        connection.request("POST", "/v1/tables/photos/search", body, headers)
        response = connection.getresponse()
        content = response.read()
        if response.status != 200 or content.count(b"/v1/blobs/") != 10:
            raise ValueError(f"the reply lacks 10 blob URLs: {content!r}")


def measure_blob_urls(options: Namespace) -> None:
    """consecutive rounds of HTTP searches that return blob URLs"""
    with (
        load_cluster(options) as (_, cluster, table),
        ProcessPoolExecutor(HTTP_CLIENT_COUNT, get_context("spawn")) as executor,
    ):
        nodes = json.loads((cluster.directory / "cluster.json").read_text())["nodes"]
        urls = [nodes[index % len(nodes)]["http"] for index in range(HTTP_CLIENT_COUNT)]
        for _ in range(options.runs):
            start_time = time.perf_counter()
            list(executor.map(partial(post_searches, token=cluster.token), urls))
            rate = len(urls) * SEARCH_COUNT / (time.perf_counter() - start_time)
            print(f"{rate:.0f} searches/s; {len(table.list_leases())} leases", flush=True)


class PeerServer(flight.FlightServerBase):  # type: ignore[misc]
    """Sends one table from memory."""

    def __init__(self, rows: pa.Table) -> None:
        super().__init__("grpc://127.0.0.1:0")
        self.rows = pa.Table.from_batches(rows.combine_chunks().to_batches(PEER_BATCH_ROW_COUNT))

    def do_get(self, _context: object, _ticket: object) -> flight.RecordBatchStream:
        return flight.RecordBatchStream(self.rows)


def compare_unranked_reads(options: Namespace) -> None:
    """a scan beside a pyarrow Flight server, and a lookup by ID beside one NumPy thread"""
    random = np.random.default_rng(0)
    with load_cluster(options) as (_, _, table):
        rows = table.scan().to_arrow().sort_by("id").combine_chunks()
        with PeerServer(rows) as server, flight.connect(f"grpc://127.0.0.1:{server.port}") as peer:
            scans = {
                "scan": lambda: sum(map(len, table.scan())),
                "pyarrow Flight": lambda: sum(
                    len(chunk.data) for chunk in peer.do_get(flight.Ticket(b""))
                ),
            }
            if {scan() for scan in scans.values()} != {options.rows}:
                raise ValueError(f"a scan lacks some of the {options.rows} rows")
            compare_calls(scans, options.runs)

        sorted_ids = rows["id"].to_numpy()
        ids = random.choice(sorted_ids, min(LOOKUP_ID_COUNT, options.rows), replace=False)
        lookups = {
            "get": lambda: table.get(ids).to_arrow(),
            "NumPy searchsorted, Arrow take": lambda: rows.take(np.searchsorted(sorted_ids, ids)),
        }
        if not pa.Table.equals(*(lookup() for lookup in lookups.values())):
            raise ValueError("the lookups return different rows")
        compare_calls(lookups, options.runs)
