"""String and UUID IDs that are ordered like the integers that index them."""

import random
import uuid

import pyarrow as pa

ID_COUNT = 2000
# Each has another meaning in SQL, JSON, CSV, a URL or a cursor, or equals another if it is parsed,
# folded, trimmed or normalized. UTF-16 orders the last two differently than their bytes.
SPECIAL_STRINGS = [
    *("7", "07", "7.0", "-7", "9007199254740993", "null", "NULL", "a", "A", "a ", " a", "a\0"),
    *("\0", "it's", "''", '"', "\\", "\\'", "a,b", "a/b", "%2F", "a?b#c", "a\nb", "--", "/*"),
    *("00112233-4455-6677-8899-aabbccddeeff", "00112233-4455-6677-8899-AABBCCDDEEFF"),
    *("\u00e9", "e\u0301", "\u00e9" * 128, "\uff5e", "\U0001f600"),
]


def generate_strings():
    """The special strings are among the first 100."""
    strings = [*SPECIAL_STRINGS, *(f"JM-2019-{number * 37}" for number in range(68))]
    prefix = "\U0001f601" + "x" * 248
    strings += [f"{prefix}{number}" for number in range(ID_COUNT - len(strings))]
    return sorted(strings, key=str.encode)


def generate_uuids():
    rng = random.Random(0)
    numbers = {0, 1, 2**63, 2**64, 2**127, 2**128 - 1}
    while len(numbers) < ID_COUNT:
        numbers.add(rng.getrandbits(rng.choice([16, 128])))
    return [uuid.UUID(int=number) for number in sorted(numbers)]


IDS = {"integer": list(range(ID_COUNT)), "string": generate_strings(), "uuid": generate_uuids()}


def convert_ids(id_type, numbers):
    return [IDS[id_type][number] for number in numbers]


def create_id_array(ids):
    if isinstance(ids[0], uuid.UUID):
        return pa.array([row_id.bytes for row_id in ids], pa.binary(16)).cast(pa.uuid())
    return pa.array(ids)


def convert_rows(id_type, rows):
    """Replace the integer IDs of `rows`."""
    ids = create_id_array(IDS[id_type]).take(rows["id"])
    return rows.set_column(rows.column_names.index("id"), "id", ids)
