"""An interrupted iteration delivers every row once, or keeps raising."""

import asyncio
import contextlib
import inspect
import itertools
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pytest

import pinrank
from pinrank import aio
from support.data import get_ids
from support.oracle import assert_rows_equal

PACKAGE_DIRECTORY = Path(pinrank.__file__).parent
# More than one batch of `large_table`.
ROW_COUNT = 100


class Interrupt(BaseException):
    """Like `KeyboardInterrupt`, which would stop pytest and an event loop."""


@contextlib.contextmanager
def interrupt_package(check_index):
    """Raise `Interrupt` at the package's signal check number `check_index`.

    Yields a list that is non-empty once it was raised. CPython checks at the entry of a function,
    and in the caller after a call. A `for` statement and an `await` are not calls.
    """
    interrupts, remaining_count = [], check_index

    def handle_event(frame, event, argument):
        nonlocal remaining_count
        is_explicit_return = event == "return" and frame.f_code.co_name != "__next__"
        if is_explicit_return and not frame.f_code.co_flags & inspect.CO_COROUTINE:
            frame = frame.f_back
        elif event not in ("call", "c_return"):
            return
        if Path(frame.f_code.co_filename).parent == PACKAGE_DIRECTORY:
            remaining_count -= 1
            if remaining_count == -1:
                interrupts.append(event)
                raise Interrupt

    sys.setprofile(handle_event)
    try:
        yield interrupts
    except Interrupt:
        pass
    finally:
        sys.setprofile(None)


def collect_by_iteration(result, batches):
    batches.extend(result)


def collect_by_next(result, batches):
    while (batch := next(result, None)) is not None:
        batches.append(batch)


def collect_asynchronously(result, batches):
    async def collect_batches():
        async for batch in aio.AsyncResult(result):
            batches.append(batch)

    asyncio.run(collect_batches())


@pytest.mark.parametrize("collect", [collect_by_iteration, collect_by_next, collect_asynchronously])
def test_iteration_continues_after_an_interrupt_at_any_call(large_table, large_photos, collect):
    for check_index in itertools.count():
        result, batches = large_table.get(range(ROW_COUNT), columns=["*"]), []
        with interrupt_package(check_index) as interrupts:
            collect(result, batches)
        if interrupts:
            collect(result, batches)
        assert_rows_equal(pa.Table.from_batches(batches), large_photos[:ROW_COUNT])
        if not interrupts:
            break
    assert check_index > len(batches) > 1


def test_interrupted_reader_keeps_raising(large_table):
    for check_index in itertools.count():
        reader = large_table.get(range(ROW_COUNT), columns=["*"]).to_reader()
        with interrupt_package(check_index) as interrupts:
            assert reader.read_all().num_rows == ROW_COUNT
        if not interrupts:
            break
        for _ in range(2):
            with pytest.raises(pinrank.InvalidArgumentError, match="cannot continue"):
                reader.read_all()
    assert check_index > 0


def test_threads_that_share_an_iteration_receive_each_row_once(large_table):
    result = large_table.scan(columns=["image"])
    with ThreadPoolExecutor(4) as executor:
        batches = itertools.chain(*executor.map(list, [iter(result) for _ in range(4)]))
    assert sorted(get_ids(pa.Table.from_batches(batches))) == list(range(1000))
