"""A `DoPut` stream commits only when it ends."""

import time

import pytest

from support.data import generate_photos
from support.flight import COMMIT_MARKER, expect_error

NEW_ROWS = generate_photos(4, first_id=100, seed=1)


@pytest.mark.parametrize("late_metadata", [COMMIT_MARKER, b""])
def test_late_rows_after_a_commit_marker_refuse_the_stream(stock_client, photos, late_metadata):
    first_batch, late_batch = NEW_ROWS.to_batches(max_chunksize=2)
    writer, _ = stock_client.start_write(NEW_ROWS.schema, table=photos, mode="upsert")
    with expect_error("INVALID_ARGUMENT", "follows the commit marker"), writer:
        writer.write_with_metadata(first_batch, COMMIT_MARKER)
        time.sleep(3)
        writer.write_with_metadata(late_batch, late_metadata)
    assert stock_client.get_version(photos) == 1


def test_stream_that_stays_open_after_its_marker_commits_nothing(stock_client, photos):
    writer, reader = stock_client.start_write(NEW_ROWS.schema, table=photos, mode="upsert")
    with expect_error("DEADLINE_EXCEEDED", "done_writing"), writer:
        writer.write_table(NEW_ROWS)
        writer.write_metadata(COMMIT_MARKER)
        assert reader.read() is None
    assert stock_client.get_version(photos) == 1
