"""The stream of `LazyFrame.collect_batches()` ends normally after a panic of Polars."""

from contextlib import suppress

import polars as pl
import pytest

import pinrank
from support.promises import BrokenPromiseError


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="the stream reports no panic")
def test_panic_behind_collected_batches_fails_the_write(table):
    # Polars panics on the greatest timestamp.
    times = pl.Series([0] * 99 + [2**63 - 1]).cast(pl.Datetime("us"))
    hours = pl.col("time").dt.replace_time_zone("Europe/Prague").dt.hour()
    query = pl.LazyFrame({"id": range(100), "time": times}).select("id", agency_id=hours)
    with pytest.raises(pl.exceptions.PanicException):
        query.collect()
    # The number of committed rows varies with the threads of Polars, and can be 0.
    with suppress(pl.exceptions.PanicException, pinrank.InvalidArgumentError):
        commit = table.merge(query.collect_batches(chunk_size=10))
        raise BrokenPromiseError(f"the merge has committed {commit.row_count} of 100 rows")
