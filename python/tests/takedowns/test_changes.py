"""The change feed, and reads with `exclude_takedowns`."""

import asyncio
import json
import os
import random
import sqlite3
import subprocess
import sys

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest
import requests

import pinrank
import pinrank.aio
from support.cluster import BINARY_PATH, REPOSITORY_ROOT
from support.data import PHOTOS, QUERIES, create_rows, create_table, generate_photos, get_ids
from support.http import post_search
from support.ids import IDS, convert_ids, convert_rows
from support.oracle import assert_rows_equal, search_rows

COLUMNS = ["embedding", "caption", "agency_id", "image", "second", "thumbnail"]


def open_as_reader(cluster, client, name):
    token = client.create_token("read")["token"]
    return pinrank.connect(cluster.urls, token=token).open_table(name), token


def index_rows(rows):
    return {row["id"]: row for row in rows.to_pylist()}


def replay_changes(copy, changes):
    """Apply `changes` to the rows `copy`, and return the last cursor."""
    cursor = None
    for row in changes.to_pylist():
        change_type, cursor, _ = row.pop("_change_type"), row.pop("_cursor"), row.pop("_version")
        assert change_type == "take_down" or (row["id"] in copy) == (change_type != "insert")
        if change_type in ("insert", "update"):
            copy[row["id"]] = row
        else:
            assert {value for name, value in row.items() if name != "id"} <= {None}
            copy.pop(row["id"], None)
    return cursor


def send_random_write(table, rng, id_type):
    ids = rng.sample(IDS[id_type][:300], rng.randint(1, 8))
    agency = f"agency_id = {rng.randrange(10)}"
    rows = generate_photos(rng.choice([3, 150]), rng.randrange(150), seed=rng.randrange(10**6))
    rows = convert_rows(id_type, rows)
    version = rng.choice(table.list_versions())["version"]
    write = rng.choice(
        [
            lambda: table.upsert(rows),
            lambda: table.upsert(rows.drop_columns("caption")),
            lambda: table.merge(rows.select(["id", "embedding"])),
            lambda: table.update({"caption": str(rng.random())}, where=agency),
            lambda: table.update({"agency_id": rng.randrange(10)}, ids=ids),
            lambda: table.delete(where=agency),
            lambda: table.delete(ids),
            lambda: table.take_down(ids),
            lambda: table.lift_takedown(rng.sample(IDS[id_type][:300], 100)),
            lambda: table.restore_version(version),
            lambda: table.compact(purge=True),
        ]
    )
    write()


def send_column_write(table, rng, id_type):
    """Change the second vector column, the thumbnails or the default, or drop a third column."""
    photos = generate_photos(rng.choice([3, 150]), rng.randrange(150), seed=rng.randrange(10**6))
    photos = convert_rows(id_type, photos)
    vectors = [None if rng.random() < 0.1 else row[:3] for row in photos["embedding"].to_pylist()]
    rows = pa.table({"id": photos["id"], "second": vectors, "thumbnail": photos["image"]})

    def change_default():
        ids = get_ids(table.scan(where="second IS NULL", columns=[]).to_arrow())
        ids.append(IDS[id_type][-1])
        table.merge({"id": ids, "second": [[1.0, IDS[id_type].index(key), 0.0] for key in ids]})
        table.set_default_vector_column("second")
        table.set_default_vector_column("embedding")

    def drop_column():
        table.add_vector_column("third", 8)
        table.merge(pa.table({"id": photos["id"], "third": photos["embedding"]}))
        table.drop_columns(["third"])

    write = rng.choice(
        [
            lambda: table.merge(rows.select(["id", "second"])),
            lambda: table.merge(rows.select(["id", "thumbnail"])),
            lambda: table.upsert(photos.append_column("second", rows["second"])),
            lambda: table.update({"second": None}, where=f"agency_id = {rng.randrange(10)}"),
            change_default,
            drop_column,
        ]
    )
    write()


def prepare_columns(table):
    """Give the table `COLUMNS` and its first default, whichever version a restore has chosen."""
    description = table.describe()
    names = [column["name"] for column in description["columns"]]
    if "second" not in names:
        table.add_vector_column("second", 3, "l2")
    if "thumbnail" not in names:
        table.add_columns(blob_columns=["thumbnail"])
    if "third" in names:
        table.drop_columns(["third"])
    if description["vector_column"] != "embedding":
        table.set_default_vector_column("embedding")


def check_searches(table, rows, id_type):
    """Compare a search of each vector column with brute force on `rows`, a downstream copy."""
    for name, dimension, metric in [("embedding", 8, "dot"), ("second", 3, "l2")]:
        filled = [row for row in rows.values() if row[name] is not None]
        schema = pa.schema({"id": pa.int64(), "embedding": pa.list_(pa.float32(), dimension)})
        vectors = pa.table(
            [[IDS[id_type].index(row["id"]) for row in filled], [row[name] for row in filled]],
            schema=schema,
        )
        queries = [query[:dimension] for query in QUERIES]
        options = {"vectors": queries, "vector_column": name, "columns": []}
        if len(filled) < len(rows):
            with pytest.raises(pinrank.InvalidArgumentError, match="without a vector"):
                table.search(**options)
            options["where"] = f"{name} IS NOT NULL"
        expected = convert_rows(id_type, search_rows(vectors, queries, 10, metric))
        assert_rows_equal(table.search(**options).to_arrow(), expected)


@pytest.mark.parametrize("id_type", IDS)
def test_replaying_the_feed_gives_the_table(private_cluster, id_type):
    """One consumer has values, and copies the table after a gap. The other has only IDs."""
    client, rng = private_cluster.connect_client(), random.Random(0)
    table = create_table(client, "photos", convert_rows(id_type, PHOTOS))
    column_rng = random.Random(1)
    reader, _ = open_as_reader(private_cluster, client, "photos")
    copy, start, id_copy, id_start = {}, {"from_version": 0}, {}, {"from_version": 0}
    for round_index in range(12):
        for _ in range(6):
            send_random_write(table, rng, id_type)
            prepare_columns(table)
            send_column_write(table, column_rng, id_type)
        if round_index in (4, 8):
            table.upsert(convert_rows(id_type, generate_photos(1, first_id=1000 + round_index)))
            table.erase(convert_ids(id_type, [1000 + round_index, rng.randrange(300)]), wait=True)
            with pytest.raises(pinrank.SnapshotExpiredError):
                reader.changes(**start, columns=COLUMNS).to_arrow()
            result = reader.scan(columns=COLUMNS)
            copy, start = index_rows(result.to_arrow()), {"from_version": result.version}
        expected = index_rows(table.scan(columns=COLUMNS).to_arrow())
        changes = reader.changes(**start, columns=COLUMNS, page_row_count=70).to_arrow()
        assert changes["_version"].to_pylist() == sorted(changes["_version"].to_pylist())
        if cursor := replay_changes(copy, changes):
            start = {"cursor": cursor}
        assert copy == expected
        check_searches(reader, copy, id_type)
        if cursor := replay_changes(id_copy, reader.changes(**id_start).to_arrow()):
            id_start = {"cursor": cursor}
        assert id_copy.keys() == expected.keys()
    id_copy = {}
    replay_changes(id_copy, reader.changes(0).to_arrow())
    assert id_copy.keys() == expected.keys()


def test_every_interface_omits_the_values_of_a_barred_row(cluster, client, table, stock_client):
    reader, token = open_as_reader(cluster, client, table.name)
    update = table.update({"caption": "new"}, ids=[1, 2, 3])
    table.add_columns({"note": pa.string()})
    takedown = table.take_down([2])
    expected = [
        (update.version, "update", 1, "new", None),
        (update.version, "update", 2, None, None),
        (update.version, "update", 3, "new", None),
        (takedown.version, "take_down", 2, None, None),
    ]

    def convert_changes(rows):
        return [
            (int(row["_version"]), row["_change_type"], int(row["id"]), *map(row.get, columns))
            for row in rows
        ]

    columns = ["caption", "note"]
    rows = reader.changes(1, columns=columns).to_arrow()
    assert convert_changes(rows.to_pylist()) == expected
    body = {"from_version": 1, "columns": columns}
    assert stock_client.read_rows(changes={"table": table.name, **body}).equals(rows)

    url = f"{cluster.nodes[0]['http']}/v1/tables/{table.name}/changes"
    headers, pages = {"authorization": f"Bearer {token}"}, []
    while not pages or pages[-1]["has_more"]:
        pages.append(
            requests.post(
                url, json=body | {"page_row_count": 3}, headers=headers, timeout=60
            ).json()
        )
        body = {"cursor": pages[-1]["cursor"], "columns": columns}
    assert [convert_changes(page["rows"]) for page in pages] == [expected[:3], expected[3:]]

    command = [BINARY_PATH, "changes", table.name, "--from-version=1", "--columns=caption,note"]
    environment = os.environ | cluster.get_environment()
    lines = subprocess.check_output([*command, "--json"], env=environment).splitlines()
    assert convert_changes(map(json.loads, lines)) == expected
    text = subprocess.run(command, env=environment, capture_output=True, text=True, check=True)
    assert "take_down" in text.stdout
    assert f"cursor: {rows['_cursor'][-1]}" in text.stderr

    async def read_changes():
        client = await pinrank.aio.connect(cluster.urls, token=token)
        feed = await (await client.open_table(table.name)).changes(1, columns=columns)
        return await feed.to_arrow()

    assert asyncio.run(read_changes()).equals(rows)


def test_invalid_start_is_refused(client, table):
    cursor = table.changes(0).to_arrow()["_cursor"][-1].as_py()
    table_id, _, position = cursor.split("/", 2)
    for options, error, message in [
        ({}, pinrank.InvalidArgumentError, "exactly one"),
        ({"from_version": 0, "cursor": cursor}, pinrank.InvalidArgumentError, "exactly one"),
        ({"cursor": "7"}, pinrank.InvalidArgumentError, "not the cursor"),
        ({"cursor": f"{table_id}/{'1' * 32}/{position}"}, pinrank.NotFoundError, "rolled back"),
        ({"from_version": 2**64 - 1}, pinrank.NotFoundError, "does not exist"),
        ({"from_version": 1, "to_version": 0}, pinrank.InvalidArgumentError, "to_version is 0"),
        ({"from_version": 0, "columns": ["absent"]}, pinrank.InvalidArgumentError, "absent"),
    ]:
        with pytest.raises(error, match=message):
            table.changes(**options)
    assert table.changes(cursor=cursor).to_arrow().num_rows == 0
    client.drop_table(table.name)
    with pytest.raises(pinrank.NotFoundError, match="dropped"):
        create_table(client, table.name, PHOTOS).changes(cursor=cursor)


@pytest.mark.parametrize("has_commit_id", [False, True])
def test_feed_continues_after_its_coordinator_is_killed(
    private_cluster, large_photos, has_commit_id
):
    client = private_cluster.connect_client()
    table = create_table(client, "photos", large_photos.slice(0, 1))
    version = table.scan().version if has_commit_id else 0
    table.upsert(large_photos.slice(1))
    page_row_count = 100 if has_commit_id else 300
    feed, batches = table.changes(version, columns=["image"], page_row_count=page_row_count), []
    # Only with a commit ID does the first kill wait for a cursor.
    while has_commit_id and not any(batch["_cursor"].null_count < len(batch) for batch in batches):
        batches.append(next(feed))
    for index in range(3):
        batches.append(next(feed))
        private_cluster.kill_node(index)
        private_cluster.start_node(index)
    rows = pa.Table.from_batches([*batches, *feed])
    expected_rows = large_photos.slice(1) if has_commit_id else large_photos
    assert (
        rows.select(["id", "image"]).to_pylist()
        == expected_rows.select(["id", "image"]).to_pylist()
    )


def test_example_keeps_a_copy_current(cluster, table, tmp_path):
    script, path = REPOSITORY_ROOT / "examples/downstream_copy.py", tmp_path / "copy.db"

    def synchronize_copy():
        command = [sys.executable, script, table.name, path, "--once"]
        output = subprocess.check_output(command, env=os.environ | cluster.get_environment())
        rows = table.scan(columns=["caption"]).to_arrow().sort_by("id").to_pylist()
        copy = sqlite3.connect(path).execute("SELECT id, caption FROM photos ORDER BY id")
        assert copy.fetchall() == [(row["id"], row["caption"]) for row in rows]
        return output.count(b"copied")

    assert synchronize_copy() == 1
    for first_id in (90, 95):
        table.upsert(generate_photos(20, first_id))
        table.update({"caption": f"edit {first_id}"}, where="agency_id = 1")
        table.take_down([first_id + 1])
        assert synchronize_copy() == 0
    table.set_retention(versions=1, seconds=0)
    table.update({"caption": "expired"}, ids=[5])
    table.delete([6])
    assert synchronize_copy() == 1


def test_reader_gets_an_old_version_without_the_barred_rows(cluster, client, table, stock_client):
    reader, token = open_as_reader(cluster, client, table.name)
    barred_ids = get_ids(search_rows(PHOTOS, QUERIES, 2))
    table.delete(where="agency_id = 3")
    version = table.take_down([*barred_ids, 5000]).version
    unbarred = PHOTOS.filter([row_id not in barred_ids for row_id in get_ids(PHOTOS)])
    options = {"version": 1, "columns": ["*"], "exclude_takedowns": True}
    with pytest.raises(pinrank.PermissionDeniedError, match="exclude_takedowns"):
        reader.search(QUERIES, k=20, version=1)

    result, expected = reader.search(QUERIES, k=20, **options), search_rows(unbarred, QUERIES, 20)
    assert (result.version, result.takedown_version) == (1, version)
    assert_rows_equal(result.to_arrow(), expected)
    assert get_ids(reader.get(range(100), **options).to_arrow()) == get_ids(unbarred)
    where = "id < 0 OR agency_id >= 0 -- every row"
    assert reader.count_rows(where, version=1, exclude_takedowns=True) == len(unbarred)
    with pytest.raises(pinrank.InvalidArgumentError):
        reader.scan(where="id < 0) OR (id >= 0", **options)
    with pytest.raises(pinrank.NotFoundError, match=f"row {barred_ids[0]} was taken down"):
        reader.search(vector_ids=[get_ids(unbarred)[0], barred_ids[0]], **options)
    with pytest.raises(pinrank.InvalidArgumentError, match="takedown_version"):
        reader.scan(offset=5, **options)

    # All parts of a result omit the same rows, although one more is barred between them.
    with reader.pin(1) as snapshot:
        partitions = snapshot.plan_search(QUERIES, 20, partitions=3, exclude_takedowns=True)
        request = {"vectors": QUERIES, "k": 20, "version": 1, "exclude_takedowns": True}
        info = stock_client.get_flight_info(table=table.name, partitions=3, **request)
        page = post_search(cluster, table.name, token, limit=30, **request).json()
        table.take_down(get_ids(expected)[-1:])
        parts = [partition.read(reader._client).to_arrow() for partition in partitions]
        assert get_ids(pa.concat_tables(parts)) == get_ids(expected)
    parts = [stock_client.read_ticket(endpoint.ticket) for endpoint in info.endpoints]
    assert get_ids(pa.concat_tables(parts)) == get_ids(expected)
    rest = post_search(cluster, table.name, token, page_token=page["next_page_token"], limit=100)
    assert [int(row["id"]) for row in page["rows"] + rest.json()["rows"]] == get_ids(expected)
    assert page["takedown_version"] == rest.json()["takedown_version"] == version


def test_any_number_of_rows_can_be_excluded(cluster, client, table_name):
    rng = np.random.default_rng(0)
    ids = rng.choice(2**62, 300_000, replace=False)
    vectors = rng.standard_normal((len(ids), 2), dtype=np.float32)
    rows = create_rows(ids.tolist(), vectors.tolist())
    table = create_table(client, table_name, rows.slice(0, 1000))
    version = table.upsert(rows.slice(1000)).version
    reader, _ = open_as_reader(cluster, client, table_name)
    queries, options = [[1.0, 0.0], [0.0, -1.0]], {"version": version, "exclude_takedowns": True}

    def check_result(is_barred):
        remaining = rows.filter(~is_barred)
        for where, expected in [
            (None, remaining),
            (f"id < {2**61}", remaining.filter(pc.field("id") < 2**61)),
        ]:
            result = reader.search(queries, k=50, where=where, **options).to_arrow()
            assert get_ids(result) == get_ids(search_rows(expected, queries, 50))
            assert reader.count_rows(where, **options) == len(expected)
        lowest = reader.scan(order_by="id", limit=5, **options).to_arrow()
        assert get_ids(lowest) == sorted(get_ids(remaining))[:5]
        result = reader.search(queries, k=50, group_by="id", **options).to_arrow()
        assert get_ids(result) == get_ids(search_rows(remaining, queries, 50))
        assert sorted(get_ids(reader.scan(**options).to_arrow())) == sorted(get_ids(remaining))

    # The first segment, and the best 80% of the rows for the first query.
    is_barred = (np.arange(len(ids)) < 1000) | (vectors[:, 0] > -0.84)
    table.take_down(ids[is_barred].tolist())
    check_result(is_barred)
    # The exclusion changes no other read of that version.
    result = table.search(queries, k=50, version=version).to_arrow()
    assert get_ids(result) == get_ids(search_rows(rows, queries, 50))
    table.lift_takedown(ids[:500].tolist())
    is_barred[:500] = False
    table.compact()
    check_result(is_barred)
    table.take_down(ids.tolist())
    assert len(reader.search(queries, k=50, **options).to_arrow()) == 0
    assert reader.count_rows(**options) == 0
