"""A multi-process batch job that writes a ranked result to Parquet, checkpoints and resumes.

Set PINRANK_URL and PINRANK_TOKEN, then run:

    python examples/batch_job.py photos queries.npy output --k 1000

After an interruption, run the same command within an hour. The job attaches to its lease and skips
the rows that it has written, so the output still comes from one snapshot and has each row once.
The files are in rank order when sorted by name.
"""

import argparse
import fcntl
import hashlib
import multiprocessing
import os
import pickle
import threading
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import pinrank

LEASE_TTL_SECONDS = 3600
CHECKPOINT_BYTES = 32 << 20


@contextmanager
def write_atomically(path):
    temporary_path = path.with_name(f".{path.name}.tmp")
    with temporary_path.open("wb") as file:
        yield file
        file.flush()
        os.fsync(file.fileno())
    temporary_path.replace(path)


def lock_directory(path):
    """Wait until no other run writes to `path`, and return its locked descriptor.

    The forked workers inherit the lock, so it lasts until the last process of this run has ended.
    """
    descriptor = os.open(path, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    return descriptor


def exit_with_parent():
    """End this worker when the main process ends. It would otherwise wait for tasks forever."""

    def wait_for_parent():
        multiprocessing.parent_process().join()
        os._exit(1)

    threading.Thread(target=wait_for_parent, daemon=True).start()


def open_plan(client, arguments, plan_path):
    """Return the snapshot and the partitions of an interrupted job, or else of a new one."""
    queries_digest = hashlib.sha256(arguments.queries.read_bytes()).digest()
    search = (arguments.table, queries_digest, arguments.k, arguments.where)
    if plan_path.exists():
        # A plan of release 0.1.0 does not record its search.
        *planned_search, lease, partitions = pickle.loads(plan_path.read_bytes())
        if planned_search not in ([], [search]):
            raise SystemExit(
                f"{plan_path.parent} holds an interrupted job with another table, queries, "
                "--k or --where"
            )
        return client.open_snapshot(lease), partitions
    if any(plan_path.parent.glob("*.parquet")):
        raise SystemExit(f"{plan_path.parent} already holds the output of a finished job")
    snapshot = client.open_table(arguments.table).pin(ttl_seconds=LEASE_TTL_SECONDS)
    try:
        partitions = snapshot.plan_search(
            np.load(arguments.queries),
            k=arguments.k,
            where=arguments.where,
            columns=["*"],
            partitions=arguments.processes,
        )
        with write_atomically(plan_path) as file:
            pickle.dump((search, snapshot.lease, partitions), file)
    except BaseException:
        # Without a plan nothing can resume, and the lease would only delay erasures.
        if not plan_path.exists():
            snapshot.release()
        raise
    return snapshot, partitions


def group_batches(result):
    """Yield the rows of `result` as tables of about `CHECKPOINT_BYTES`."""
    batches, byte_count = [], 0
    for batch in result:
        batches.append(batch)
        byte_count += batch.nbytes
        if byte_count >= CHECKPOINT_BYTES:
            yield pa.Table.from_batches(batches)
            batches, byte_count = [], 0
    if batches:
        yield pa.Table.from_batches(batches)


def write_partition(client, output_directory, partition):
    """Write the remaining rows of `partition`, and return their count.

    The files are the checkpoint: each is named after its first row in the whole result.
    """

    def get_path(offset):
        return output_directory / f"{partition.start_row + offset:08}.parquet"

    offset = 0
    while offset < partition.row_count and get_path(offset).exists():
        offset += pq.read_metadata(get_path(offset)).num_rows
    remaining_row_count = partition.row_count - offset
    with partition.read(client, offset) as result:
        for rows in group_batches(result):
            with write_atomically(get_path(offset)) as file:
                pq.write_table(rows, file, compression="none", use_dictionary=False)
            offset += len(rows)
    return remaining_row_count


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("table")
    parser.add_argument("queries", type=Path, help="a .npy matrix with one query in each row")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--k", type=int, default=1000)
    parser.add_argument("--where", help="a SQL predicate")
    parser.add_argument("--processes", type=int, default=4)
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    directory_descriptor = lock_directory(arguments.output_directory)
    plan_path = arguments.output_directory / "_plan.pickle"
    client = pinrank.connect()
    # A `with` block would release the lease on an exception, and the next run needs it.
    snapshot, partitions = open_plan(client, arguments, plan_path)
    # Files without a plan count as a finished job, so the plan is durable first and removed last.
    os.fsync(directory_descriptor)
    context = multiprocessing.get_context("fork")
    with ProcessPoolExecutor(arguments.processes, context, exit_with_parent) as executor:
        task = partial(write_partition, client, arguments.output_directory)
        written_row_count = sum(executor.map(task, partitions))
    os.fsync(directory_descriptor)
    plan_path.unlink()
    snapshot.release()
    row_count = sum(partition.row_count for partition in partitions)
    print(f"wrote {written_row_count} of the {row_count} rows from version {snapshot.version}")


if __name__ == "__main__":
    main()
