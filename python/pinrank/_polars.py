"""Streams the frames of a Polars query, and ends only if the query has succeeded."""

import atexit
import threading
from collections.abc import Iterator
from queue import SimpleQueue
from typing import Any

from .errors import InvalidArgumentError

# A query stops only at its next frame, which an aggregation may not produce for a long time.
_EXIT_TIMEOUT_SECONDS = 5
# The queue of replies of each thread that runs a query.
_RUNNING_QUERIES: dict[threading.Thread, SimpleQueue[bool]] = {}


@atexit.register
def _stop_queries() -> None:
    """A thread of Polars that enters Python during its finalization aborts the process."""
    for thread, replies in _RUNNING_QUERIES.copy().items():
        replies.put(True)
        thread.join(_EXIT_TIMEOUT_SECONDS)


def generate_frames(query: Any) -> Iterator[Any]:
    """Yield at least one frame of the `LazyFrame` `query`, or raise the exception of the query.

    `collect_batches` cannot be used: its iterator and its C stream end normally after a panic, and
    the iterator does so if a function of the query raises `StopIteration`. Only the return of
    `sink_batches` proves that all rows were delivered.
    """
    # Frames, followed by the query's exception, or by None after its success.
    messages: SimpleQueue[Any] = SimpleQueue()
    # One reply for each frame: whether the query must stop. Its `put` is safe in a finalizer.
    replies: SimpleQueue[bool] = SimpleQueue()
    # `sink_batches` also returns normally after a stop, which a daemon thread can outlive.
    is_stopped = False

    def send_frame(frame: Any) -> bool:
        nonlocal is_stopped
        if not is_stopped:
            messages.put(frame)
            is_stopped = replies.get()
        return is_stopped

    def run_query() -> None:
        _RUNNING_QUERIES[threading.current_thread()] = replies
        try:
            query.sink_batches(send_frame)
        except BaseException as error:  # A panic is no `Exception`.
            messages.put(error)
        else:
            messages.put(InvalidArgumentError("the query was stopped") if is_stopped else None)
        finally:
            del _RUNNING_QUERIES[threading.current_thread()]

    is_empty = True
    try:
        threading.Thread(target=run_query, name="pinrank-polars", daemon=True).start()
        while (message := messages.get()) is not None:
            if isinstance(message, BaseException):
                # Python replaces a `StopIteration` from a generator by a `RuntimeError`.
                raise message
            replies.put(False)
            is_empty = False
            yield message
    finally:
        replies.put(True)
    if is_empty:
        yield query.clear().collect()
