"""Tables whose IDs are strings or UUIDs, through Python, asyncio, Flight and HTTP."""

import asyncio
import random
import uuid
from urllib.parse import quote

import numpy as np
import pyarrow as pa
import pytest
import requests

import pinrank
import pinrank.aio
from support.data import (
    PHOTOS,
    QUERIES,
    create_rows,
    create_table,
    generate_photos,
    generate_vectors,
    get_ids,
    replace_column,
)
from support.flight import expect_error
from support.http import post_search
from support.ids import ID_COUNT, IDS, convert_ids, convert_rows
from support.oracle import search_rows


@pytest.fixture(params=["string", "uuid"])
def id_type(request):
    return request.param


@pytest.fixture
def table(client, table_name, id_type):
    return create_table(client, table_name, convert_rows(id_type, PHOTOS))


def generate_tied_photos(row_count, first_id=0, seed=0):
    """Return shuffled rows that share four vectors."""
    rng, rows = np.random.default_rng(seed), generate_photos(row_count, first_id, seed=seed)
    vectors = generate_vectors(4)[rng.integers(4, size=row_count)]
    rows = replace_column(rows, "embedding", create_rows(range(row_count), vectors)["embedding"])
    return rows.take(rng.permutation(row_count))


def assert_same_rows(id_type, result, expected):
    """`expected` has integer IDs."""
    actual = result.to_arrow()
    assert (
        actual.to_pylist()
        == convert_rows(id_type, expected).select(actual.schema.names).to_pylist()
    )


def test_ties_are_broken_by_bytes_across_segments(client, table_name, id_type):
    rows = generate_tied_photos(ID_COUNT)
    table = create_table(client, table_name, convert_rows(id_type, rows[:1200]))
    for start in range(1200, ID_COUNT, 100):
        table.upsert(convert_rows(id_type, rows[start : start + 100]))
    assert table.describe()["id_type"] == id_type
    for _ in range(2):
        for k in (1, 37, 700, ID_COUNT):
            for columns in ([], ["*"]):
                result = table.search(QUERIES, k=k, columns=columns)
                assert_same_rows(id_type, result, search_rows(rows, QUERIES, k))
        table.compact(purge=True)
    result = table.search(vector_ids=convert_ids(id_type, get_ids(rows[:2])), k=9)
    assert_same_rows(id_type, result, search_rows(rows, rows["embedding"][:2].to_pylist(), 9))
    with table.pin() as snapshot:
        partitions = snapshot.plan_search(QUERIES, 50, partitions=3)
        parts = pa.concat_tables(partition.read(client).to_arrow() for partition in partitions)
    assert get_ids(parts) == convert_ids(id_type, get_ids(search_rows(rows, QUERIES, 50)))


def read_rows(result):
    return result.to_arrow().to_pylist()


def choose_write(rng, history_length):
    """Return a function of a table, its ID type and the versions after its earlier writes."""
    numbers, agency = (
        rng.sample(range(400), rng.choice([2, 8, 200])),
        f"agency_id = {rng.randrange(10)}",
    )
    rows = generate_tied_photos(rng.choice([3, 200]), rng.randrange(200), rng.randrange(10**6))
    caption, version_index = str(rng.random()), rng.randrange(-min(history_length, 4), 0)
    operation = rng.randrange(12)

    def write(table, id_type, versions):
        ids, typed_rows = convert_ids(id_type, numbers), convert_rows(id_type, rows)
        return [
            lambda: table.upsert(typed_rows),
            lambda: table.upsert(
                typed_rows, base_version=versions[-1], table_id=table.describe()["table_id"]
            ),
            lambda: table.merge(typed_rows.select(["id", "embedding"])),
            lambda: table.merge(typed_rows.select(["id", "caption"])),
            lambda: table.update({"caption": caption}, where=agency),
            lambda: table.update({"caption": caption}, ids=ids),
            lambda: table.delete(ids),
            lambda: table.delete(ids, where=agency),
            lambda: table.take_down(ids[:20], reason=caption),
            lambda: table.lift_takedown(ids),
            lambda: table.restore_version(versions[version_index]),
            lambda: table.delete(ids, dry_run=True),
        ][operation]()

    return write


def test_random_writes_have_the_results_of_an_integer_table(private_cluster):
    """The IDs of the three tables have the same order, so every result must correspond."""
    client, rng = private_cluster.connect_client(), random.Random(1)
    tables = {name: create_table(client, name, convert_rows(name, PHOTOS)) for name in IDS}
    versions = {name: [1] for name in IDS}
    numbers = {name: {row_id: index for index, row_id in enumerate(IDS[name])} for name in IDS}

    def restore_numbers(name, value, key=None):
        if isinstance(value, dict):
            return {key: restore_numbers(name, item, key) for key, item in value.items()}
        if isinstance(value, list):
            return [restore_numbers(name, item, key) for item in value]
        return numbers[name][value] if key in ("id", "ids", "absent_ids", "barred_ids") else value

    def read_state(name, commit):
        table, ids = tables[name], IDS[name][400:0:-1]
        options = {"version": versions[name][-2], "exclude_takedowns": True}
        state = {
            "commit": vars(commit) | {"version": None, "sequence": None},
            "rows": read_rows(table.get(ids, columns=["*"])),
            "row_count": table.count_rows(),
            "ranking": read_rows(table.search(QUERIES, k=60)),
            "old_ranking": read_rows(table.search(QUERIES, k=60, **options)),
            "groups": read_rows(table.search(QUERIES, k=25, group_by="agency_id", group_size=3)),
            "threshold": read_rows(table.search(QUERIES, min_score=0.5)),
            "ordered": read_rows(table.scan(order_by="agency_id DESC", limit=70)),
            "descending": read_rows(table.scan(order_by="id DESC", limit=70)),
            "counts": table.count_rows(group_by="agency_id"),
            "bars": [{"ids": part["ids"]} for part in table.list_takedowns()["takedowns"]],
            "some_bars": [
                {"ids": part["ids"]} for part in table.list_takedowns(ids[::3])["takedowns"]
            ],
            "writes": [
                {"ids": write["ids"]}
                for write in table.history(ids[::7])
                # A restore also lists the rows that a compaction has moved.
                if write["operation"] != "restore"
            ],
        }
        return restore_numbers(name, state)

    for step in range(48):
        write, states = choose_write(rng, len(versions["integer"])), []
        for name, table in tables.items():
            commit = write(table, name, versions[name])
            versions[name].append(table.compact(purge=True) if step % 9 == 8 else commit.version)
            states.append(read_state(name, commit))
        assert states[1] == states[0], f"step {step}"
        assert states[2] == states[0], f"step {step}"
        if step in (20, 40):
            expected = states[0]["rows"]
            for index in range(3):
                private_cluster.kill_node(index)
                private_cluster.start_node(index)
            assert [read_state(name, commit)["rows"] for name in IDS] == [expected] * 3


def test_takedown_reaches_exactly_its_id(table, id_type):
    ids = IDS[id_type][:100]
    for index, row_id in enumerate(ids):
        assert table.take_down([row_id]).row_count == 1
        assert get_ids(table.get(ids, columns=[]).to_arrow()) == ids[index + 1 :]
        rows = table.scan(columns=[], version=1, exclude_takedowns=True).to_arrow()
        assert get_ids(rows) == ids[index + 1 :]
    commit = table.upsert(convert_rows(id_type, generate_photos(101)), request_id="again")
    assert (commit.row_count, commit.barred_ids) == (1, ids)
    assert table.upsert(convert_rows(id_type, generate_photos(101)), request_id="again") == commit


def test_reader_gets_no_barred_row_of_an_old_version(cluster, client, table, id_type):
    token = client.create_token("read")["token"]
    reader, ids = pinrank.connect(cluster.urls, token=token).open_table(table.name), IDS[id_type]
    table.take_down([ids[50]])
    literal = "'" + str(ids[50]).replace("'", "''") + "'"
    for read in (
        lambda: reader.search(QUERIES, k=100, version=1),
        lambda: reader.search(vector_ids=[ids[50]], k=1, where=f"id <> {literal}", version=1),
        lambda: reader.get([ids[50]], version=1),
    ):
        with pytest.raises(pinrank.PermissionDeniedError):
            read()
    assert reader.count_rows(f"id <> {literal}", version=1) == 99
    assert table.count_rows(f"id < {literal}") == 50


def test_long_lists_of_ids_span_pages(client, stock_client, table_name, id_type):
    """They exceed the size limits of a page, a stored acknowledgment and a gRPC message."""
    numbers = range(30_000)
    ids = [f"{n:/>256}" if id_type == "string" else uuid.UUID(int=n) for n in numbers]
    rows = {"id": ids, "embedding": np.ones((len(ids), 2), np.float32)}
    table = client.create_table(table_name, rows, vector_column="embedding", metric="dot")
    request = {"table": table_name, "vectors": [[1, 0]], "k": len(ids)}
    assert get_ids(stock_client.read_rows(**request)) == ids
    assert table.take_down(ids[1:]).row_count == len(ids) - 1
    commit = table.upsert(rows)
    assert (commit.row_count, commit.barred_count) == (1, len(ids) - 1)
    assert commit.barred_ids == ids[1 : 1 + 400_000 // (260 if id_type == "string" else 16)]
    assert [part["ids"] for part in table.list_takedowns()["takedowns"]] == [ids[1:]]
    assert [write["ids"] for write in table.history()] == [ids, ids[1:], ids[:1]]
    assert get_ids(table.changes(0).to_arrow()) == ids + ids[1:] + ids[:1]
    assert table.lift_takedown(ids[::2]).row_count == len(ids) // 2 - 1
    assert table.upsert(rows).row_count == len(ids) // 2
    assert get_ids(table.get(ids).to_arrow()) == ids[::2]


def test_ids_of_a_result_select_its_rows(table, id_type):
    rows = table.scan(columns=["*"]).to_arrow()
    frame, expected = table.scan(columns=["*"]).to_pandas(), IDS[id_type][:100]
    for ids in (rows["id"], rows["id"].to_numpy(), frame["id"], map(str, expected)):
        assert get_ids(table.get(ids).to_arrow()) == expected
    for data in (rows, frame, rows.to_pylist(), rows.to_pydict()):
        assert table.upsert(data).row_count == table.count_rows() == 100
    assert table.merge([{"id": expected[0], "embedding": QUERIES[0]}]).row_count == 1
    assert table.merge({"id": [str(expected[1])], "caption": ["text"]}).row_count == 1
    assert table.count_rows("caption = 'text'") == 1


def test_ids_of_another_type_are_refused(table, id_type):
    other_ids = [[uuid.UUID(int=1)], [""], ["x" * 257]] if id_type == "string" else [["JM-1"]]
    for ids in [[7], [None], [1.5], *other_ids]:
        for call in (
            table.get,
            table.delete,
            table.take_down,
            table.lift_takedown,
            table.list_takedowns,
            table.history,
            table.erase,
            lambda ids: table.delete(ids, dry_run=True),
            lambda ids: table.update({"caption": "x"}, ids=ids),
            lambda ids: table.search(vector_ids=ids, k=1),
            lambda ids: table.merge({"id": ids, "caption": ["x"]}),
            lambda ids: table.upsert({"id": ids, "embedding": QUERIES[:1]}),
        ):
            with pytest.raises(pinrank.InvalidArgumentError):
                call(ids)
    with pytest.raises(pinrank.InvalidArgumentError, match="sequence"):
        table.take_down(str(IDS[id_type][50]))
    assert (table.describe()["version"], table.list_erasures()) == (1, [])


def test_flight_http_and_asyncio_use_the_same_ids(cluster, stock_client, table, id_type):
    ids = IDS[id_type][:101]
    texts, headers = list(map(str, ids)), {"authorization": f"Bearer {cluster.token}"}
    assert get_ids(stock_client.read_rows(table=table.name, ids=texts)) == ids[:100]
    with expect_error("INVALID_ARGUMENT", f"have the type {id_type}"):
        stock_client.call_action("take_down", table=table.name, ids=[7])

    page = post_search(cluster, table.name, vector_ids=texts[:1], k=100, limit=60).json()
    rest = post_search(cluster, table.name, page_token=page["next_page_token"], limit=60).json()
    ranking = get_ids(search_rows(PHOTOS, PHOTOS["embedding"][:1].to_pylist(), 100))
    assert [row["id"] for row in page["rows"] + rest["rows"]] == [texts[n] for n in ranking]
    url = f"{cluster.nodes[0]['http']}/v1"
    for text, image in zip(texts, PHOTOS["image"].to_pylist(), strict=False):
        blob_url = f"{url}/tables/{table.name}/rows/{quote(text, safe='')}/blobs/image"
        assert requests.get(blob_url, headers=headers, timeout=60).content == image

    def post_json(path, **body):
        return requests.post(f"{url}/{path}", json=body, headers=headers, timeout=60).json()

    assert post_json("actions/take_down", table=table.name, ids=texts[:9])["row_count"] == 9
    rows = [{"id": text, "caption": "merged"} for text in texts]
    reply = post_json("actions/merge", table=table.name, rows=rows)
    assert (reply["barred_ids"], reply["absent_ids"]) == (texts[:9], texts[100:])
    assert reply["id_type"] == id_type
    changes = post_json(f"tables/{table.name}/changes", from_version=1, columns=["caption"])
    assert [row["id"] for row in changes["rows"]] == texts[:100]

    async def read_ids():
        client = await pinrank.aio.connect(cluster.urls, token=cluster.token)
        async_table = await client.open_table(table.name)
        commit = await async_table.merge({"id": ids, "caption": texts})
        return commit.barred_ids, get_ids(await (await async_table.get(ids)).to_arrow())

    assert asyncio.run(read_ids()) == (ids[:9], ids[9:100])
