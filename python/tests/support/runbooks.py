"""Runs the manual's procedures, while a verified load uses the cluster."""

import itertools
import os
import re
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa

from support.cluster import BINARY_PATH, REPOSITORY_ROOT, wait_until
from support.data import QUERIES, generate_photos


def run_runbook(cluster, page, heading, block_index=0, **variables):
    """Run one shell block under `heading` in docs/operations/`page`, and return its stdout."""
    text = (REPOSITORY_ROOT / "docs/operations" / page).read_text()
    section = re.split(r"^#+ ", re.split(rf"^#+ {heading}\n", text, flags=re.M)[1], flags=re.M)[0]
    script = re.findall(r"```sh\n(.*?)```", section, flags=re.S)[block_index]
    path = f"{BINARY_PATH.parent}{os.pathsep}{os.environ['PATH']}"
    process = subprocess.run(
        ["bash", "-euc", script],
        env=os.environ | cluster.get_environment() | variables | {"PATH": path},
        cwd=cluster.data_directory.parent,
        capture_output=True,
        text=True,
        timeout=180,
    )
    assert process.returncode == 0, process.stderr
    return process.stdout


def get_node_ids(cluster):
    """Return the ID of each node, by index. All must be running."""
    nodes = cluster.connect_client().get_status()["nodes"]
    node_ids = {f"grpc://{node['address']}": node["id"] for node in nodes}
    return [node_ids[url] for url in cluster.urls]


def read_rows(table):
    return table.scan(columns=["*"]).to_arrow().sort_by("id")


class Load:
    """Searches, upserts and takes down rows of `table`. Leaving it raises the first failure.

    `rows` are the table's, and have the IDs from 0 on. `uses_files` adds upserts and blob reads.
    """

    def __init__(self, table, rows, uses_files=True):
        self.table, self.batches, self.uses_files = table, [rows], uses_files
        self.taken_down_ids, self.counts = set(), {}
        self.takedown_ids, self.is_stopped = itertools.count(), threading.Event()

    def __enter__(self):
        operations = [self.search_rows, self.take_down_row] + [self.upsert_rows] * self.uses_files
        self.executor = ThreadPoolExecutor(len(operations))
        self.counts = dict.fromkeys(operations, 0)
        self.tasks = [self.executor.submit(self.repeat, operation) for operation in operations]
        self.wait_for_progress()
        return self

    def __exit__(self, *exception_info):
        self.is_stopped.set()
        self.executor.shutdown()
        for task in self.tasks:
            task.result()

    def repeat(self, operation):
        while not self.is_stopped.wait(0.2):
            operation()
            self.counts[operation] += 1

    def wait_for_progress(self):
        """Wait until each kind of request has started and succeeded since this call."""
        initial_counts = dict(self.counts)
        wait_until(
            lambda: (
                any(task.done() and task.result() for task in self.tasks)
                or all(self.counts[key] >= count + 2 for key, count in initial_counts.items())
            )
        )

    def search_rows(self):
        barred_ids, columns = set(self.taken_down_ids), ["caption"] + ["image"] * self.uses_files
        rows = self.table.search(QUERIES[0], k=20, columns=columns).to_arrow()
        assert len(rows) == 20
        assert barred_ids.isdisjoint(rows["id"].to_pylist())
        expected = pa.concat_tables(self.batches).take(rows["id"])
        assert rows.select(columns).to_pydict() == expected.select(columns).to_pydict()

    def take_down_row(self):
        row_id = next(self.takedown_ids) % (len(self.batches[0]) // 2)
        self.table.take_down([row_id], reason="rights claim")
        self.taken_down_ids.add(row_id)

    def upsert_rows(self):
        self.batches.append(generate_photos(10, first_id=sum(map(len, self.batches))))
        self.table.upsert(self.batches[-1])

    def assert_table_complete(self):
        """Call it after the load has stopped."""
        rows = pa.concat_tables(self.batches)
        expected = rows.take([id for id in range(len(rows)) if id not in self.taken_down_ids])
        assert read_rows(self.table).select(rows.column_names).to_pydict() == expected.to_pydict()
