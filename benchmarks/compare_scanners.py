"""Times builds of `scan_benchmark` call by call in turn, and checks that their hits are equal.

A change in the machine's speed then affects all builds alike:

    python -m benchmarks.compare_scanners --build ./old --build ./new \\
        --workload 24x50:traffic -- --threads 1 --rows 1500000
"""

import argparse
import os
import statistics
import subprocess
import time
from contextlib import ExitStack


def time_call(process: "subprocess.Popen[str]", workload_index: int) -> tuple[float, str]:
    """Returns the seconds of the workload's next call, and the hash of its hits."""
    assert process.stdin
    assert process.stdout
    print(workload_index, file=process.stdin, flush=True)
    seconds, hits_hash = process.stdout.readline().split()
    return float(seconds), hits_hash


def compare_builds(
    processes: "list[subprocess.Popen[str]]", workload_index: int, seconds: float
) -> str:
    """Returns the first build's median time, and the quartiles of each other's ratio to it."""
    rounds: list[list[float]] = []
    deadline = time.monotonic() + seconds
    while len(rounds) < 3 or time.monotonic() < deadline:
        order = range(len(processes))[:: 1 if len(rounds) % 2 else -1]
        calls = {index: time_call(processes[index], workload_index) for index in order}
        if len({hits_hash for _, hits_hash in calls.values()}) > 1:
            raise SystemExit(f"the hits of call {len(rounds)} differ between the builds")
        rounds.append([calls[index][0] for index in range(len(processes))])
    columns = [f"{len(rounds):4} calls {statistics.median(row[0] for row in rounds) * 1e3:7.1f} ms"]
    for index in range(1, len(processes)):
        low, median, high = statistics.quantiles(row[index] / row[0] for row in rounds)
        columns.append(f"{median:.3f} ({low:.2f}-{high:.2f})")
    return "  ".join(columns)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", action="append", required=True, help="a scan_benchmark binary")
    parser.add_argument("--workload", action="append", required=True)
    parser.add_argument("--seconds", type=float, default=5.0, help="for each workload")
    parser.add_argument("--core", type=int, help="the core on which all builds then run")
    parser.add_argument("arguments", nargs="*", help="more arguments for scan_benchmark")
    options = parser.parse_args()
    with ExitStack() as stack:
        processes = []
        for build in options.build:
            command = [build, "--lockstep", *options.arguments, *options.workload]
            pipe = subprocess.PIPE
            process = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True)
            processes.append(stack.enter_context(process))
        for process in processes:
            if "ready\n" not in (process.stdout or ()):
                raise SystemExit(f"{process.args!r} exited before its first call")
            if options.core is not None:
                for thread_id in os.listdir(f"/proc/{process.pid}/task"):
                    os.sched_setaffinity(int(thread_id), {options.core})
        for index, workload in enumerate(options.workload):
            print(f"{workload:16}{compare_builds(processes, index, options.seconds)}", flush=True)


if __name__ == "__main__":
    main()
