"""Checks of the resident size of a `RoleNode`."""

from contextlib import contextmanager

import numpy as np

from support.data import create_rows

MIB = 1 << 20
# The allocator otherwise keeps up to 192 MiB of free memory, and more with more threads.
MEASURED_ENVIRONMENT = {"MIMALLOC_PURGE_DELAY": "0", "TOKIO_WORKER_THREADS": "4"}


class MemoryLimitError(Exception):
    pass


@contextmanager
def limit_memory_growth(node, max_bytes):
    """Check the growth of the peak resident size at the end, and yield the check."""

    def check_growth():
        growth_bytes = node.read_peak_bytes() - initial_bytes
        if growth_bytes > max_bytes:
            raise MemoryLimitError(f"the peak grew by {growth_bytes} bytes, above {max_bytes}")

    initial_bytes = node.read_peak_bytes()
    yield check_growth
    check_growth()


def generate_rows(ids, dimension=2, **columns):
    vectors = np.random.default_rng(0).standard_normal((len(ids), dimension), dtype=np.float32)
    return create_rows(np.arange(len(ids)), vectors, **columns).set_column(0, "id", [ids])


def generate_long_ids(count):
    return [f"{index:0256}" for index in range(count)]
