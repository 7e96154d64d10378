"""A write commits only if its source has delivered all rows."""

import itertools
import threading
from collections import UserDict

import polars as pl
import pytest
from polars.io.plugins import register_io_source

import pinrank
from pinrank import _polars
from support.cluster import wait_until

CHANGED_ROWS = pl.LazyFrame({"id": range(100), "caption": ["changed"] * 100})


def count_changed_rows(table):
    return table.count_rows("caption = 'changed'")


def test_exception_of_a_lazy_frame_keeps_its_class(table):
    def reject_rows(_):
        raise KeyError("no such agency")

    with pytest.raises(KeyError, match="no such agency"):
        table.merge(CHANGED_ROWS.map_batches(reject_rows))
    table.merge(CHANGED_ROWS.filter(pl.col("id") < 0))
    assert count_changed_rows(table) == 0


def test_panic_of_a_lazy_frame_commits_nothing(table):
    # Polars panics on the greatest timestamp, which DuckDB and PostgreSQL use for infinity.
    times = pl.Series([0] * 99 + [2**63 - 1]).cast(pl.Datetime("us"))
    hours = pl.col("time").dt.replace_time_zone("Europe/Prague").dt.hour()
    query = CHANGED_ROWS.with_columns(time=times).select("id", "caption", agency_id=hours)
    with pytest.raises(pl.exceptions.PanicException):
        table.merge(query)
    assert count_changed_rows(table) == 0


def test_stop_iteration_of_a_lazy_frame_commits_nothing(table):
    def find_caption(row_id):
        return next("changed" for limit in [99] if row_id < limit)

    query = CHANGED_ROWS.select("id", caption=pl.col("id").map_elements(find_caption, pl.String))
    with pytest.raises(RuntimeError, match="StopIteration"):
        table.merge(query)
    assert count_changed_rows(table) == 0


def test_stop_iteration_of_a_lazy_row_commits_nothing(table):
    class LazyRow(UserDict):
        def items(self):
            return next(self.data.items() for limit in [99] if self["id"] < limit)

    with pytest.raises(StopIteration):
        table.merge(LazyRow(id=row_id, caption="changed") for row_id in range(100))
    assert count_changed_rows(table) == 0


def test_refused_write_stops_an_endless_lazy_frame(table):
    def generate_frames(*_):
        while True:
            yield pl.DataFrame({"id": range(10_000), "unknown": range(10_000)})

    query = register_io_source(generate_frames, schema={"id": pl.Int64, "unknown": pl.Int64})
    with pytest.raises(pinrank.InvalidArgumentError, match="unknown"):
        table.merge(query)
    wait_until(lambda: all(thread.name != "pinrank-polars" for thread in threading.enumerate()))


def test_lazy_frame_that_is_stopped_at_exit_commits_nothing(table):
    def generate_frames(*_):
        yield CHANGED_ROWS.collect()
        # As at the exit of a process whose write runs on a daemon thread.
        for replies in list(_polars._RUNNING_QUERIES.values()):
            replies.put(True)
        for start in itertools.count(100, 10_000):
            yield pl.DataFrame({"id": range(start, start + 10_000), "caption": "changed"})

    query = register_io_source(generate_frames, schema=CHANGED_ROWS.collect_schema())
    with pytest.raises(pinrank.InvalidArgumentError, match="the query was stopped"):
        table.merge(query)
    assert count_changed_rows(table) == 0
