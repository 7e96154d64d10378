"""Streams the frames of a Polars query, and ends only if the query has succeeded."""

import threading
from collections.abc import Iterator
from queue import SimpleQueue
from typing import Any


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

    def send_frame(frame: Any) -> bool:
        messages.put(frame)
        if must_stop := replies.get():
            replies.put(True)
        return must_stop

    def run_query() -> None:
        try:
            query.sink_batches(send_frame)
        except BaseException as error:  # A panic is no `Exception`.
            messages.put(error)
        else:
            messages.put(None)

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
