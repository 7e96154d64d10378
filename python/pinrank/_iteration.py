"""Iterators that never appear complete after an exception."""

import itertools
from collections.abc import Callable, Generator, Iterable, Iterator
from typing import TypeVar

from .errors import InvalidArgumentError

_Item = TypeVar("_Item")


class _ClosableChain(itertools.chain[_Item]):
    """A chain with the `close` method of the generator that it replaces."""

    close: Callable[[], None]


def guard_iteration(items: Iterable[_Item]) -> Iterator[_Item]:
    """Return an iterator of `items` that raises on every call after its first exception.

    Use it where the consumer may discard earlier items on an exception, as `read_all` does.
    """
    cause = "an interrupt"

    def raise_error() -> _Item:
        raise InvalidArgumentError(f"the iteration cannot continue after {cause}")

    def generate_items() -> Generator[_Item, None, None]:
        nonlocal cause
        try:
            yield from items
        except GeneratorExit:
            cause = "close()"
            raise
        except Exception as error:
            # A reference to `error` would keep `items` alive in a cycle.
            cause = f"{type(error).__name__}: {error}"
            raise
        # Unlike a call, this statement cannot be interrupted.
        del guards[0]

    # Any exception ends the generator, even one from a signal handler, and leaves the guard behind
    # it. A `__next__` method could be interrupted at its entry, before it records anything.
    guards = [iter(raise_error, None)]
    generator = generate_items()
    iterator = _ClosableChain(generator, itertools.chain.from_iterable(guards))
    iterator.close = generator.close
    return iterator
