"""Iterators that never appear complete after an exception."""

import itertools
from collections.abc import Iterable, Iterator
from typing import TypeVar

from .errors import InvalidArgumentError

_Item = TypeVar("_Item")


def guard_iteration(items: Iterable[_Item]) -> Iterator[_Item]:
    """Return an iterator of `items` that raises on every call after its first exception.

    Use it where the consumer may discard earlier items on an exception, as `read_all` does.
    """
    cause = "an interrupt"

    def raise_error() -> _Item:
        raise InvalidArgumentError(f"the iteration cannot continue after {cause}")

    def generate_items() -> Iterator[_Item]:
        nonlocal cause
        try:
            yield from items
        except Exception as error:
            # A reference to `error` would keep `items` alive in a cycle.
            cause = f"{type(error).__name__}: {error}"
            raise
        # Unlike a call, this statement cannot be interrupted.
        del guards[0]

    # Any exception ends the generator, even one from a signal handler, and leaves the guard behind
    # it. A `__next__` method could be interrupted at its entry, before it records anything.
    guards = [iter(raise_error, None)]
    return itertools.chain(generate_items(), itertools.chain.from_iterable(guards))
