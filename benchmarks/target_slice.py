"""Runs search nodes of the target on one machine, each with the load of one of the target's 16.

    python -m benchmarks.target_slice target/release -- --duration 30 --events capacity

Each search node is a group of its own, and has the rows, the requests and about the quota of a node
in two groups of eight. There is no network and no fan-out, so passing here is necessary for the
target, not sufficient. `etcd` must be on PATH. Options after `--` go to `pinrank-bench machine`.
"""

import argparse
import contextlib
import random
import secrets
import shlex
import subprocess
import sys
import tempfile
from pathlib import Path

# What one search node of the target serves.
ROW_COUNT = 6_250_000
EDITOR_RATE = 1320
BATCH_JOB_COUNT = 30
EDITOR_K = 20
BATCH_K = 170
# A job ranks 500 queries a minute.
BATCH_ROW_RATE = round(BATCH_K * 500 / 60)

BLOB_BYTES = 16
# A coordinator ranks 4 queries of top 1,000 with 64 KiB blobs at once. The half query is a margin
# for the blobs of deleted rows.
SLICE_BLOB_BYTES = int(4.5 * BATCH_K * BLOB_BYTES)
PORTS_PER_MACHINE = 10


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    """Returns the options of this script, and those of `pinrank-bench machine`."""
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("binary_directory", type=Path, help="has pinrank and pinrank-bench")
    for role, default, unit in [
        ("search", ["0-7", "8-15"], "search node"),
        ("coordinator", ["16-18", "19-21"], "coordinator"),
        ("fetch", ["23", "24"], "worker"),
        ("etcd", ["22"], "etcd member"),
        ("editor", ["25-28"], "client that sends searches"),
        ("batch", ["29-31"], "client that runs batch jobs"),
    ]:
        parser.add_argument(
            f"--{role}-cores",
            nargs="+",
            default=default,
            metavar="CORES",
            help=f"one core list for each {unit} (default: {' '.join(default)})",
        )
    parser.add_argument("--base-port", type=int, default=7600, help="each machine takes 10 ports")
    parser.add_argument("--rows", type=int, default=ROW_COUNT)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 31))
    parser.add_argument(
        "--editor-rate", type=int, help=f"default: {EDITOR_RATE} for each search node"
    )
    parser.add_argument(
        "--batch-jobs", type=int, help=f"default: {BATCH_JOB_COUNT} for each search node"
    )
    parser.add_argument(
        "--short-slices",
        action="store_true",
        help="rank batches in slices of 4 queries, as with 64 KiB blobs, instead of up to 128",
    )
    parser.add_argument("--search-options", default="--search-memory 20GiB", metavar="OPTIONS")
    parser.add_argument("--temp-directory", default="/dev/shm", metavar="DIRECTORY")
    parser.add_argument(
        "--output-directory",
        type=Path,
        metavar="DIRECTORY",
        help="keeps each machine's logs and results (default: they are deleted)",
    )
    separator = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    return parser.parse_args(sys.argv[1:separator]), sys.argv[separator + 1 :]


def list_machines(options: argparse.Namespace) -> list[tuple[str, str]]:
    """Returns the cores of each machine, and its roles and node options. The first one reports."""
    machines = [
        (cores, "editor" if index else "writer,editor")
        for index, cores in enumerate(options.editor_cores)
    ]
    for role in ["batch", "etcd", "coordinator", "fetch"]:
        machines += [(cores, role) for cores in getattr(options, f"{role}_cores")]
    for group, cores in enumerate(options.search_cores):
        machines.append((cores, f"search --search-group {group} {options.search_options}"))
    return machines


def format_shared_options(options: argparse.Namespace, bench_options: list[str]) -> list[str]:
    """Returns the options of `pinrank-bench machine` that are equal on all machines."""
    node_count = len(options.search_cores)
    editor_rate = EDITOR_RATE * node_count if options.editor_rate is None else options.editor_rate
    job_count = BATCH_JOB_COUNT * node_count if options.batch_jobs is None else options.batch_jobs
    traffic = (
        f"--rows {options.rows} --seed {options.seed} --blob-bytes {BLOB_BYTES} --slow-share 0 "
        f"--oracle-samples 16 --editor-rate {editor_rate} --editor-k {EDITOR_K} "
        f"--batch-jobs {job_count} --batch-k {BATCH_K} --batch-row-rate {BATCH_ROW_RATE} "
        "--buffer-mib 2 --machines-per-job 1"
    )
    node_options = f"--replicas {min(len(options.fetch_cores), 2)} --retain-seconds 0"
    if options.short_slices:
        node_options += f" --search-slice-blob-bytes {SLICE_BLOB_BYTES}"
    return [*shlex.split(traffic), *bench_options, "--", *shlex.split(node_options)]


def main() -> int:
    options, bench_options = parse_arguments()
    machines = list_machines(options)
    addresses = [
        f"127.0.0.1:{options.base_port + PORTS_PER_MACHINE * index}"
        for index in range(len(machines))
    ]
    with contextlib.ExitStack() as stack:
        directory = Path(
            stack.enter_context(tempfile.TemporaryDirectory(dir=options.temp_directory))
        )
        (directory / "secret").touch(mode=0o600)
        (directory / "secret").write_text(secrets.token_urlsafe(32))
        lines = [f"{host} {roles}\n" for host, (_, roles) in zip(addresses, machines, strict=True)]
        (directory / "hosts").write_text("".join(lines))
        processes = []
        for index, (cores, _) in enumerate(machines):
            command = [
                *("taskset", "-c", cores, options.binary_directory / "pinrank-bench", "machine"),
                *("--hosts", directory / "hosts", "--host", addresses[index]),
                *("--credentials", directory, "--temp-dir", directory),
                *("--output-dir", (options.output_directory or directory) / str(index)),
                *format_shared_options(options, bench_options),
            ]
            stdout = subprocess.DEVNULL if index else None
            processes.append(stack.enter_context(subprocess.Popen(command, stdout=stdout)))
            stack.callback(processes[-1].terminate)
        return processes[0].wait()


if __name__ == "__main__":
    sys.exit(main())
