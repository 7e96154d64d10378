"""Several vector columns, checked against brute force."""

import asyncio
import json
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

import pinrank
import pinrank.aio
from support.cluster import BINARY_PATH, Cluster, find_files, wait_until
from support.commands import Importer
from support.data import PHOTOS, QUERIES, create_table, generate_photos, get_ids
from support.flight import expect_error
from support.http import post_action, post_search
from support.ids import convert_ids
from support.oracle import assert_rows_equal, search_rows

DIMENSION = 24
NEW_QUERIES = np.random.default_rng(7).standard_normal((3, DIMENSION), dtype=np.float32).tolist()


def embed_ids(ids, dimension=DIMENSION):
    """Return the vectors of the new model, each of which depends only on its ID."""
    angles = np.outer(np.asarray(ids) + 1, np.arange(1, dimension + 1) ** 1.5)
    components = np.sin(angles).astype(np.float32).reshape(-1)
    return pa.FixedSizeListArray.from_arrays(components, dimension)


def create_merge(ids, dimension=DIMENSION):
    return pa.table({"id": pa.array(ids, pa.int64()), "new": embed_ids(ids, dimension)})


def search_new_model(rows, k, queries=NEW_QUERIES, metric="cosine"):
    vectors = embed_ids(rows["id"].to_numpy(), len(queries[0]))
    rows = rows.drop_columns("embedding").append_column("embedding", [vectors])
    return search_rows(rows, queries, k, metric)


def assert_search_refused(table, **options):
    with pytest.raises(pinrank.InvalidArgumentError, match='"new" IS NOT NULL'):
        table.search(NEW_QUERIES, vector_column="new", **options).to_arrow()


def test_search_is_exact_or_refused_while_a_column_is_filled(table):
    table.add_vector_column("new", DIMENSION)
    assert_search_refused(table)
    options = {"k": 20, "vector_column": "new", "columns": ["caption", "image"]}
    assert table.search(NEW_QUERIES, where="new IS NOT NULL", **options).to_arrow().num_rows == 0

    filled = PHOTOS.filter(pc.field("agency_id") < 5)
    commit = table.merge(create_merge([*get_ids(filled), 1000]))
    assert (commit.row_count, commit.absent_ids) == (50, [1000])
    for _ in ("rows with and without a vector in separate segments", "in one"):
        for where in ("new IS NOT NULL", "agency_id < 5"):
            result = table.search(NEW_QUERIES, where=where, **options).to_arrow()
            assert_rows_equal(result, search_new_model(filled, 20))
        # The missing row need not be among the best.
        assert_search_refused(table, where="agency_id < 5 OR id = 99", k=1, min_score=0.99)
        assert_rows_equal(table.search(QUERIES, k=20).to_arrow(), search_rows(PHOTOS, QUERIES, 20))
        rows = table.get([5, 4], columns=["new"]).to_arrow()
        assert rows["new"].to_pylist() == [None, *embed_ids([4]).to_pylist()]
        with pytest.raises(pinrank.InvalidArgumentError, match="row 5 has no vector"):
            table.search(vector_ids=[4, 5], where="new IS NOT NULL", vector_column="new")
        with pytest.raises(pinrank.InvalidArgumentError, match="50 rows"):
            table.set_default_vector_column("new")
        table.compact()

    # A patch brings a row into the filter, and a delete takes it out.
    table.update({"agency_id": 0}, ids=[99])
    assert_search_refused(table, where="agency_id < 5")
    table.delete(where="new IS NULL")
    assert_rows_equal(table.search(NEW_QUERIES, **options).to_arrow(), search_new_model(filled, 20))
    assert get_ids(table.search(vector_ids=[4], k=1, vector_column="new").to_arrow()) == [4]
    # A search that starts on the previous version must notice the new row.
    for row_id in range(200, 210):
        table.upsert(generate_photos(1, first_id=row_id))
        assert_search_refused(table)
        table.merge(create_merge([row_id]))
        assert table.search(NEW_QUERIES[0], **options).to_arrow().num_rows == 20
    table.update({"new": None}, ids=[4])
    assert_search_refused(table)


def test_old_versions_and_restores_keep_their_columns(table):
    table.set_retention(versions=100)
    table.add_vector_column("new", DIMENSION, "l2")
    filled_version = table.merge(create_merge(range(100))).version
    expected = search_new_model(PHOTOS, 10, metric="l2")
    table.update({"caption": "patched"}, ids=[1])
    table.set_default_vector_column("new")
    assert_rows_equal(table.search(NEW_QUERIES, columns=[]).to_arrow(), expected)
    with pytest.raises(pinrank.InvalidArgumentError, match="'new' is missing"):
        table.upsert(PHOTOS)
    with pytest.raises(pinrank.InvalidArgumentError, match="null"):
        table.update({"new": None}, ids=[1])
    table.upsert(create_merge([100]))
    table.delete([100])

    table.drop_columns(["embedding", "caption", "image"])
    for _ in ("before compaction", "after it"):
        assert table.get_schema().names == ["id", "agency_id", "new"]
        assert_rows_equal(table.search(NEW_QUERIES).to_arrow(), expected)
        result = table.search(QUERIES, columns=["*"], version=1).to_arrow()
        assert_rows_equal(result, search_rows(PHOTOS, QUERIES, 10))
        result = table.search(QUERIES, version=filled_version).to_arrow()
        assert_rows_equal(result, search_rows(PHOTOS, QUERIES, 10))
        table.compact()

    # The names are free, and the former values do not return with them.
    table.add_vector_column("embedding", 3)
    table.add_columns({"caption": pa.string()}, blob_columns=["image"])
    assert table.count_rows("embedding IS NULL AND caption IS NULL AND image IS NULL") == 100
    description = table.describe()
    assert description["vector_columns"] == [
        {"name": "new", "dimension": DIMENSION, "metric": "l2"},
        {"name": "embedding", "dimension": 3, "metric": "cosine"},
    ]
    assert (description["vector_column"], description["blob_columns"]) == ("new", ["image"])
    assert [column["name"] for column in description["columns"]] == table.get_schema().names

    table.restore_version(filled_version)
    result = table.search(NEW_QUERIES, vector_column="new", columns=["image"]).to_arrow()
    assert_rows_equal(result, expected)
    assert_rows_equal(table.search(QUERIES).to_arrow(), search_rows(PHOTOS, QUERIES, 10))
    table.restore_version(1)
    table.add_vector_column("new", 5, "dot")
    table.merge(create_merge(range(100), 5))
    queries = [query[:5] for query in NEW_QUERIES]
    result = table.search(queries, vector_column="new").to_arrow()
    assert_rows_equal(result, search_new_model(PHOTOS, 10, queries, "dot"))
    operations = {write["operation"] for write in table.history()}
    assert {"add_vector_column", "set_default_vector_column", "drop_columns"} <= operations


def test_invalid_calls_change_nothing(cluster, client, table):
    version = table.add_vector_column("new", 2).version
    for call, message in [
        (lambda: table.add_vector_column("caption", 2), "repeated"),
        (lambda: table.add_vector_column("other", 4097), "between 1 and 4096"),
        (lambda: table.add_vector_column("other", 2, "hamming"), "hamming"),
        (lambda: table.add_columns({"small": pa.int8()}, blob_columns=["small"]), "binary"),
        (lambda: table.add_columns(), "empty"),
        (lambda: table.merge({"id": [1, 2], "new": [None, [1.0]]}), "row 1, column 'new'"),
        (lambda: table.merge({"id": [1, 2], "new": [None, [0.0, 0.0]]}), "row 1.*zero vector"),
        (lambda: table.search([1.0, 2.0], vector_column="caption"), "are embedding, new"),
        (lambda: table.search(QUERIES, vector_column="new"), "dimension is 2"),
        (lambda: table.search([1.0, 2.0], vector_column="new", where="new = 1"), "IS NULL"),
        (lambda: table.set_default_vector_column("image"), "does not exist"),
        (lambda: table.drop_columns(["caption", "id"]), "ID column"),
        (lambda: table.drop_columns(["embedding"]), "set_default_vector_column"),
        (lambda: table.drop_columns(["new", "new"]), "repeated"),
        (lambda: table.drop_columns(["absent"]), "does not exist"),
        (lambda: table.drop_columns([]), "empty"),
    ]:
        with pytest.raises(pinrank.InvalidArgumentError, match=message):
            call()
    token = client.create_token("write")["token"]
    with pytest.raises(pinrank.PermissionDeniedError):
        pinrank.connect(cluster.urls, token=token).open_table(table.name).drop_columns(["new"])
    assert table.describe()["version"] == version

    # A repeat is recognized although its column is gone.
    merge = table.merge({"id": [1], "new": [[1.0, 2.0]]}, request_id="merge")
    drop = table.drop_columns(["new"], request_id="drop")
    assert table.merge({"id": [1], "new": [[1.0, 2.0]]}, request_id="merge") == merge
    assert table.drop_columns(["new"], request_id="drop") == drop
    for read in ({"columns": ["_dropped_5"]}, {"where": "_dropped_5 IS NULL"}):
        with pytest.raises(pinrank.InvalidArgumentError, match=r"agency_id, image\)"):
            table.scan(**read)
    for index in range(7):
        table.add_vector_column(f"model_{index}", 1)
    with pytest.raises(pinrank.InvalidArgumentError, match="8 vector columns"):
        table.add_vector_column("model_7", 1)


def test_every_interface_changes_the_model(cluster, table, stock_client, tmp_path):
    name, expected = table.name, get_ids(search_new_model(PHOTOS, 5, NEW_QUERIES[:1]))
    search = {"vectors": NEW_QUERIES[:1], "k": 5, "vector_column": "new"}
    environment = os.environ | cluster.get_environment()

    def run_command(*arguments):
        return subprocess.check_output([BINARY_PATH, *arguments, "--json"], env=environment)

    def call_action(action, **body):
        response = post_action(cluster, action, table=name, **body)
        assert response.ok, response.text

    def use_flight():
        stock_client.call_action("add_vector_column", table=name, name="new", dimension=DIMENSION)
        with expect_error("INVALID_ARGUMENT", "without a vector"):
            stock_client.read_rows(table=name, **search)
        stock_client.write_rows(create_merge(range(100)), mode="merge", table=name)
        info = stock_client.get_flight_info(table=name, partitions=2, **search)
        parts = [stock_client.read_ticket(endpoint.ticket) for endpoint in info.endpoints]
        stock_client.call_action("set_default_vector_column", table=name, name="new")
        stock_client.call_action("drop_columns", table=name, columns=["embedding"])
        return get_ids(pa.concat_tables(parts))

    def use_http():
        call_action("add_vector_column", name="new", dimension=DIMENSION, metric="cosine")
        assert post_search(cluster, name, **search).status_code == 400
        call_action("merge", rows=create_merge(range(100)).to_pylist())
        page = post_search(cluster, name, limit=2, **search).json()
        rest = post_search(cluster, name, page_token=page["next_page_token"], limit=9).json()
        call_action("set_default_vector_column", name="new")
        call_action("drop_columns", columns=["embedding"])
        return [int(row["id"]) for row in page["rows"] + rest["rows"]]

    def use_command_line():
        run_command("table", "add-vector-column", name, "new", f"--dimension={DIMENSION}")
        pq.write_table(create_merge(range(50)), tmp_path / "first.parquet")
        lines = map(json.dumps, create_merge(range(50, 100)).to_pylist())
        (tmp_path / "second.jsonl").write_text("\n".join(lines))
        for file_name in ("first.parquet", "second.jsonl"):
            run_command("merge", name, tmp_path / file_name)
        vector = f"--vector={json.dumps(NEW_QUERIES[0])}"
        lines = run_command("search", name, vector, "-k5", "--vector-column=new").splitlines()
        run_command("table", "set-default-vector-column", name, "new")
        run_command("table", "drop-columns", name, "embedding")
        return [int(json.loads(line)["id"]) for line in lines]

    async def use_asyncio():
        client = await pinrank.aio.connect(cluster.urls, token=cluster.token)
        async_table = await client.open_table(name)
        await async_table.add_vector_column("new", DIMENSION)
        await async_table.merge(create_merge(range(100)))
        result = await async_table.search(**search)
        rows = await result.to_arrow()
        await async_table.set_default_vector_column("new")
        await async_table.drop_columns(["embedding"])
        with table.pin(result.version) as snapshot:
            (partition,) = snapshot.plan_search(**search)
            assert get_ids(partition.read(table._client).to_arrow()) == get_ids(rows)
        return get_ids(rows)

    table.set_retention(versions=100)
    for change_model in (
        use_flight,
        use_http,
        use_command_line,
        lambda: asyncio.run(use_asyncio()),
    ):
        assert change_model() == expected
        assert get_ids(table.search(NEW_QUERIES[0], k=5).to_arrow()) == expected
        assert "embedding" not in table.get_schema().names
        table.restore_version(1)


def test_export_and_import_keep_every_vector_column(cluster, client, table, tmp_path):
    table.add_vector_column("new", DIMENSION, "l2")
    table.merge(create_merge(range(100)))
    table.set_default_vector_column("new")
    table.update({"embedding": None}, where="agency_id = 3")
    table.drop_columns(["caption"])
    importer = Importer(cluster, client, f"{table.name}-copy", tmp_path)
    importer.run_command("export", table.name, "backup")
    expected = table.scan(columns=["*"]).to_arrow().sort_by("id")
    assert pq.read_table(importer.directory / "backup").num_rows == 100
    assert importer.import_rows("backup").to_pylist() == expected.to_pylist()

    copy = client.open_table(importer.table_name)
    for field in ("vector_column", "vector_columns", "columns", "blob_columns"):
        assert copy.describe()[field] == table.describe()[field]
    result = copy.search(QUERIES, vector_column="embedding", where="embedding IS NOT NULL")
    filled = PHOTOS.filter(pc.field("agency_id") != 3)
    assert_rows_equal(result.to_arrow(), search_rows(filled, QUERIES, 10))
    client.drop_table(copy.name)


def test_no_request_fails_while_a_table_is_embedded_again(tmp_path):
    """Every search is compared with brute force on its version, across a node's restart."""
    with Cluster(tmp_path / "cluster", node_count=4) as cluster:
        client, is_done = cluster.connect_client(), threading.Event()
        table = create_table(client, "photos", generate_photos(6000, blob_bytes=16))
        table.add_vector_column("new", DIMENSION)
        image_bytes = generate_photos(6000, blob_bytes=16)["image"][4321].as_py()
        packs = find_files([cluster.data_directory / "store"], image_bytes)

        def check_searches():
            counts = {"embedding": 0, "new": 0}
            while not is_done.is_set() or not all(counts.values()):
                with table.pin() as snapshot:
                    rows = snapshot.scan(columns=["*"], where="agency_id < 3").to_arrow()
                    for name in counts.keys() & set(rows.column_names):
                        queries, metric = (
                            (NEW_QUERIES, "cosine") if name == "new" else (QUERIES, "dot")
                        )
                        where = f"agency_id < 3 AND {name} IS NOT NULL"
                        result = snapshot.search(
                            queries, where=where, vector_column=name, columns=[]
                        )
                        filled = rows.filter(pc.is_valid(rows[name])).select(["id", name])
                        expected = search_rows(
                            filled.rename_columns(["id", "embedding"]), queries, 10, metric
                        )
                        assert_rows_equal(result.to_arrow(), expected)
                        counts[name] += 1

        def send_writes():
            row_id = 10_000
            while not is_done.is_set():
                rows = generate_photos(2, first_id=row_id)
                rows = rows.append_column("new", [embed_ids(get_ids(rows))])
                if is_switched.is_set():
                    rows = rows.drop_columns("embedding")
                    has_switched.set()
                table.upsert(rows)
                table.take_down([row_id % 6000])
                assert table.search(
                    NEW_QUERIES[0], where="new IS NOT NULL", vector_column="new"
                ).to_arrow()
                row_id += 2

        is_switched, has_switched = threading.Event(), threading.Event()
        with ThreadPoolExecutor() as executor:
            tasks = [
                executor.submit(task) for task in (check_searches, check_searches, send_writes)
            ]
            try:
                for start in range(6):
                    table.merge(create_merge(range(start, 6000, 6)))
                    if start == 2:
                        table.compact()
                        cluster.kill_node(1)
                        cluster.start_node(1)
                table.set_default_vector_column("new")
                is_switched.set()
                wait_until(lambda: has_switched.is_set() or tasks[2].done())
                table.drop_columns(["embedding"])
                table.compact()
            finally:
                is_done.set()
            for task in tasks:
                task.result()
        assert table.count_rows("new IS NULL") == 0
        assert find_files([cluster.data_directory / "store"], image_bytes) == packs


def test_vectors_in_local_files_are_searched_counted_and_erased(tmp_path):
    ids, generator = np.arange(12_000), np.random.default_rng(0)
    rows = {"id": ids, "embedding": generator.standard_normal((len(ids), 128), dtype=np.float32)}
    queries = generator.standard_normal((2, 256), dtype=np.float32).tolist()
    # The scan codes of both columns fit, and the vectors do not.
    with Cluster(tmp_path / "cluster", "--search-memory=20MB", node_count=1) as cluster:
        table = cluster.connect_client().create_table("photos", rows, vector_column="embedding")
        with pytest.raises(pinrank.InvalidArgumentError, match="scan codes of 1152 dimensions"):
            table.add_vector_column("new", 1024)
        table.add_columns({"note": pa.string()})
        table.drop_columns(["note"])
        table.add_vector_column("new", 256)
        filled = create_merge(ids[ids % 4 > 0], 256)
        table.merge(filled)
        table.compact()
        expected = search_rows(filled.rename_columns(["id", "embedding"]), queries, 10, "cosine")
        vector_bytes = filled["new"][0].values.to_numpy().tobytes()
        search_directory = cluster.data_directory / "node-0" / "search"
        wait_until(lambda: find_files([search_directory], vector_bytes))

        for _ in ("before a restart", "after it"):
            result = table.search(queries, vector_column="new", where="new IS NOT NULL")
            assert_rows_equal(result.to_arrow(), expected)
            with pytest.raises(pinrank.InvalidArgumentError, match="without a vector"):
                table.search(queries, vector_column="new", where="id > 5")
            assert get_ids(table.search(rows["embedding"][8], k=1).to_arrow()) == [8]
            values = table.get([4, 1], columns=["new"]).to_arrow()["new"].to_pylist()
            assert values == [None, filled["new"][0].as_py()]
            cluster.kill_node(0)
            cluster.start_node(0)

        table.erase([1], wait=True)
        assert find_files([cluster.data_directory], vector_bytes) == []
        # Its memory serves another column once it is dropped.
        with pytest.raises(pinrank.InvalidArgumentError, match="scan codes"):
            table.add_vector_column("third", 512)
        table.drop_columns(["new"])
        table.compact()
        table.add_vector_column("third", 512)


def test_default_never_changes_while_a_concurrent_write_omits_its_vector(table):
    table.add_vector_column("new", DIMENSION)
    table.merge(create_merge(range(100)))
    writes = [
        lambda index: table.upsert(generate_photos(1, first_id=1000 + index)),
        lambda index: table.update({"new": None}, ids=[index]),
        lambda index: table.merge({"id": [index], "new": pa.nulls(1)}),
    ]
    with ThreadPoolExecutor() as executor:
        for index in range(60):
            calls = [
                partial(table.set_default_vector_column, "new"),
                partial(writes[index % 3], index),
            ]
            order = 1 if index % 2 else -1
            errors = [task.exception() for task in list(map(executor.submit, calls[::order]))]
            assert {type(error) for error in errors} == {type(None), pinrank.InvalidArgumentError}
            table.set_default_vector_column("embedding")
            table.merge(create_merge([index, 1000 + index]))


@pytest.mark.parametrize("id_type", ["string", "uuid"])
def test_table_with_other_ids_changes_its_model(client, table_name, id_type):
    ids = convert_ids(id_type, range(100))
    table = client.create_table(
        table_name, {"id": ids, "embedding": PHOTOS["embedding"]}, vector_column="embedding"
    )
    table.add_vector_column("new", DIMENSION)
    table.add_columns(blob_columns=["image"])
    table.merge({"id": ids[:99], "new": embed_ids(range(99)), "image": PHOTOS["image"][:99]})
    with pytest.raises(pinrank.InvalidArgumentError, match=str(ids[99])):
        table.search(NEW_QUERIES, vector_column="new")
    table.take_down(ids[99:])
    table.set_default_vector_column("new")
    table.drop_columns(["embedding"])
    table.compact()
    rows, expected = (
        table.search(NEW_QUERIES, columns=["image"]).to_arrow(),
        search_new_model(PHOTOS[:99], 10),
    )
    assert rows["id"].to_pylist() == convert_ids(id_type, get_ids(expected))
    assert rows["image"].to_pylist() == expected["image"].to_pylist()


def test_groups_and_thresholds_use_the_named_column_and_are_never_short(table):
    table.add_vector_column("new", DIMENSION)
    table.merge(create_merge(range(99)))
    searches = [{"k": 99, "group_by": "agency_id"}, {"k": None, "min_score": 0.1}]
    for options in searches:
        assert_search_refused(table, **options)
    ranking = search_new_model(PHOTOS[:99], 99, NEW_QUERIES[:1]).to_pylist()
    group_leaders = {row["agency_id"]: row["id"] for row in reversed(ranking)}
    expected_ids = [
        [row["id"] for row in ranking if row["id"] in group_leaders.values()],
        [row["id"] for row in ranking if row["_score"] >= 0.1],
    ]
    for options, expected in zip(searches, expected_ids, strict=True):
        result = table.search(NEW_QUERIES[0], vector_column="new", where="id < 99", **options)
        assert get_ids(result.to_arrow()) == expected


def test_plan_refuses_a_column_with_missing_vectors(client, table_name):
    table = create_table(client, table_name, PHOTOS)
    table.add_vector_column("next_model", DIMENSION)
    table.merge({"id": [0, 1, 2], "next_model": NEW_QUERIES})
    options = {"k": 10, "vector_column": "next_model"}
    with table.pin() as snapshot:
        with pytest.raises(pinrank.InvalidArgumentError, match="without a vector"):
            snapshot.plan_search(NEW_QUERIES, partitions=2, **options)
        result = snapshot.search(NEW_QUERIES, where="next_model IS NOT NULL", limit=0, **options)
        assert list(result.row_counts) == [3, 3, 3]
