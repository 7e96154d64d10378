"""Conditional writes and request IDs distinguish values whose bytes or checksums are equal."""

import numpy as np
import pyarrow as pa
import pytest

import pinrank
from support.data import create_rows

MATRIX = np.random.default_rng(0).standard_normal((128, 128))
VALUE_PAIRS = {
    "nulls and zeros": pa.array([[0.0, 0.0], [None, None]]),
    "a null and two zeros": pa.array([[None], [0, 0]], pa.list_(pa.int32())),
    "nested nulls and zeros": pa.array([{"points": [[0]]}, {"points": [[None]]}]),
    "transposed matrix": pa.array([MATRIX.tolist(), MATRIX.T.tolist()]),
    "transposed mask": pa.array([(MATRIX > 0).tolist(), (MATRIX.T > 0).tolist()]),
    "zeros after all bits set": pa.array([[-1] + [0] * 200, [-1] + [0] * 300]),
    "padded bytes": pa.array([b"\xff" * 8 + bytes(2000), b"\xff" * 8 + bytes(3000)]),
}


@pytest.fixture(params=VALUE_PAIRS)
def row_pair(request):
    rows = create_rows(np.zeros(2, np.int64), np.ones((2, 1)), value=VALUE_PAIRS[request.param])
    return rows[:1], rows[1:]


def test_change_to_a_similar_value_is_a_conflict(client, table_name, row_pair):
    table = client.create_table(table_name, row_pair[0], vector_column="embedding")
    base_version = table.get([0]).version
    table.upsert(row_pair[1])
    with pytest.raises(pinrank.ConflictError):
        table.upsert(row_pair[0], base_version=base_version)
    table.upsert(row_pair[0])
    table.upsert(row_pair[1], base_version=base_version)


def test_write_of_a_similar_value_is_no_repeat(client, table_name, row_pair):
    table = client.create_table(table_name, row_pair[0], vector_column="embedding")
    acknowledgment = table.upsert(row_pair[0], request_id="edit")
    assert table.upsert(row_pair[0], request_id="edit") == acknowledgment
    with pytest.raises(pinrank.AlreadyExistsError):
        table.upsert(row_pair[1], request_id="edit")


MAP_TYPE = pa.map_(pa.string(), pa.struct({"x": pa.int8(), "y": pa.int8()}))


@pytest.mark.parametrize("keys", ["ab", "ba"])
@pytest.mark.parametrize(
    ("data_type", "wrap_map"),
    [
        (MAP_TYPE, lambda entries: entries),
        (pa.list_(MAP_TYPE), lambda entries: [None, entries]),
        (pa.struct({"tags": MAP_TYPE}), lambda entries: {"tags": entries}),
        (pa.map_(pa.string(), MAP_TYPE), lambda entries: {"tags": entries}),
        (pa.map_(pa.int8(), MAP_TYPE), lambda entries: [(1, entries)]),
    ],
)
def test_update_with_a_reordered_map_is_no_repeat(client, table_name, data_type, wrap_map, keys):
    def update_map(keys, field_names):
        entries = {key: dict.fromkeys(field_names, 1) for key in keys}
        return table.update({"value": wrap_map(entries)}, ids=[0], request_id="edit")

    rows = create_rows(np.arange(1), np.ones((1, 1)), value=pa.array([None], data_type))
    table = client.create_table(table_name, rows, vector_column="embedding")
    acknowledgment = update_map(keys, "yx")
    with pytest.raises(pinrank.AlreadyExistsError):
        update_map(keys[::-1], "xy")
    assert update_map(keys, "xy") == update_map(keys, "yx") == acknowledgment
