"""A write stores the values that its source yielded, and keeps none of its memory."""

import asyncio
import threading
import weakref

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from pinrank import aio
from support.cluster import wait_until
from support.data import DIMENSION, create_rows, create_table, generate_vectors

ITEM_COUNT = 5


def create_reader(items):
    batches = (create_rows(*item).to_batches()[0] for item in items)
    return pa.RecordBatchReader.from_batches(create_rows([0], generate_vectors(1)).schema, batches)


def reuse_row(items):
    row = {"embedding": []}
    for ids, vectors in items:
        row["id"], row["embedding"][:] = ids[0], vectors[0]
        yield row


SOURCES = {
    "columns": lambda items: ({"id": ids, "embedding": vectors} for ids, vectors in items),
    "tables": lambda items: (create_rows(*item) for item in items),
    "pandas": lambda items: (
        pd.DataFrame({"id": ids, "embedding": list(vectors)}, copy=False) for ids, vectors in items
    ),
    "reader": create_reader,
    "rows": lambda items: ({"id": ids[0], "embedding": vectors[0]} for ids, vectors in items),
    "reused_row": reuse_row,
    "arrow_values": lambda items: (
        {"id": ids[0], "embedding": create_rows(ids, vectors)["embedding"][0]}
        for ids, vectors in items
    ),
    "column": lambda items: {"id": range(ITEM_COUNT), "embedding": (item[1][0] for item in items)},
}


@pytest.mark.parametrize("create_source", SOURCES.values(), ids=SOURCES)
def test_source_may_reuse_its_buffers(client, table_name, create_source):
    expected = generate_vectors(ITEM_COUNT)

    def fill_buffers():
        ids, vectors = np.empty(1, np.int64), np.empty((1, DIMENSION), np.float32)
        for index in range(ITEM_COUNT):
            ids[0], vectors[0] = index, expected[index]
            yield ids, vectors

    table = client.create_table(
        table_name, create_source(fill_buffers()), vector_column="embedding"
    )
    rows = table.get(range(ITEM_COUNT), columns=["embedding"]).to_arrow()
    assert rows["embedding"].to_pylist() == expected.tolist()


def wrap_text(buffer):
    offsets = pa.py_buffer(np.array([0, len(buffer)], np.int32))
    return pa.StringArray.from_buffers(1, offsets, pa.py_buffer(buffer))


ENCODINGS = {
    "view": lambda text: text.cast(pa.string_view()),
    "dictionary": lambda text: pa.DictionaryArray.from_arrays([0], text),
}


@pytest.mark.parametrize("encode_text", ENCODINGS.values(), ids=ENCODINGS)
def test_shared_values_of_nested_columns_are_copied(client, table_name, encode_text):
    captions = [f"a long caption of photo {index}" for index in range(ITEM_COUNT)]

    def generate_items():
        buffer = bytearray(len(captions[0]))
        for index, caption in enumerate(captions):
            buffer[:] = caption.encode()
            keywords = pa.ListArray.from_arrays([0, 1], encode_text(wrap_text(buffer)))
            yield create_rows([index], [[1.0]], keywords=keywords)

    table = client.create_table(table_name, generate_items(), vector_column="embedding")
    stored = table.get(range(ITEM_COUNT)).to_arrow()["keywords"].to_pylist()
    assert stored == [[caption] for caption in captions]


def test_rows_may_reuse_a_bytearray(client, table_name):
    def generate_rows():
        image = bytearray(1)
        for image[0] in range(ITEM_COUNT):
            yield {"id": image[0], "embedding": [1.0], "image": image}

    table = client.create_table(table_name, generate_rows(), vector_column="embedding")
    images = table.get(range(ITEM_COUNT)).to_arrow()["image"].to_pylist()
    assert images == [bytes([index]) for index in range(ITEM_COUNT)]


@pytest.mark.parametrize("is_failure", [False, True])
def test_only_the_calling_thread_frees_the_source(table, is_failure):
    """Another would wait for the GIL instead of renewing leases, and abort an exiting process."""
    thread_ids = []

    def generate_items():
        for index in range(ITEM_COUNT):
            vectors = generate_vectors(1, seed=index)
            weakref.finalize(vectors, lambda: thread_ids.append(threading.get_ident()))
            yield {"id": [index], "embedding": vectors}
            del vectors
        if is_failure:
            raise KeyError("the source failed")

    try:
        assert table.upsert(generate_items()).row_count == ITEM_COUNT
    except KeyError:
        assert is_failure
    wait_until(lambda: len(thread_ids) == ITEM_COUNT)
    assert set(thread_ids) == {threading.get_ident()}


def test_cancelled_write_stores_no_later_value(client, table_name):
    table = create_table(client, table_name, create_rows([0], [[1.0]]))
    vectors, has_started, is_changed = np.array([[2.0]]), threading.Event(), threading.Event()

    def generate_items():
        has_started.set()
        is_changed.wait()
        yield {"id": [0], "embedding": vectors}

    async def cancel_write():
        write = asyncio.create_task(aio.AsyncTable(table).upsert(generate_items()))
        await asyncio.to_thread(has_started.wait)
        write.cancel()
        await asyncio.wait([write])
        vectors[0] = 3.0
        is_changed.set()

    # This also waits for the write's thread.
    asyncio.run(cancel_write())
    assert table.get([0], columns=["*"]).to_arrow()["embedding"].to_pylist() == [[1.0]]
