"""Groups, words, thresholds, counts and orders equal an oracle, through every interface."""

import asyncio
import json
import os
import subprocess
from collections import Counter

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import pinrank
from pinrank import aio
from support.cluster import BINARY_PATH, Cluster, wait_until
from support.data import PHOTOS, QUERIES, create_rows, create_table, get_ids, replace_column
from support.http import post_search
from support.ids import ID_COUNT, convert_rows
from support.oracle import assert_rows_equal, search_rows

# Commits of this size go to different shards.
SPREAD_COMMIT_ROW_COUNT = 135_000
WORD_COUNT = 60
# Each spelling of a word is `{spelling}{number}`.
SPELLINGS = ["usti", "ÚSTÍ", "U\u0301sti\u0301"]
BURST_SHOOT = "a burst whose name is longer than a key of a group"


def generate_column(random, name, count):
    numbers = (WORD_COUNT ** random.random((count, 3))).astype(int) - 1
    if name == "caption":
        words = [
            np.char.add(random.choice(SPELLINGS, count), item.astype(str)) for item in numbers.T
        ]
        values = pc.binary_join_element_wise(*map(pa.array, words), ", ")
    elif name == "keywords":
        values = pa.ListArray.from_arrays(np.arange(count + 1) * 3, numbers.ravel().astype(str))
    else:
        values = {
            "shoot": lambda: np.char.add("shoot", random.integers(0, 3000, count).astype(str)),
            "agency": lambda: numbers[:, 0].astype(np.int32) // 6,
            "day": lambda: random.integers(0, 5000, count).astype("datetime64[D]"),
            "fee": lambda: random.integers(-50, 50, count) / 4,
            "rating": lambda: random.integers(0, 5, count),
        }[name]()
    null_rate = 0.0001 if name == "agency" else 0.05
    return pc.if_else(random.random(count) < null_rate, None, pa.array(values))


def generate_rows(random, ids, dimension):
    """Return rows with many equal scores. A tenth are one shoot, and outscore the others."""
    vectors = random.integers(-3, 4, (len(ids), dimension))
    names = ["shoot", "agency", "day", "fee", "caption", "keywords"]
    columns = {name: generate_column(random, name, len(ids)) for name in names}
    is_burst = random.random(len(ids)) < 0.1
    vectors[is_burst, 0] = 20 * dimension
    columns["shoot"] = pc.if_else(is_burst, BURST_SHOOT, columns["shoot"])
    return create_rows(ids, vectors, **columns)


def merge_column(random, table, rows, name, fraction):
    is_changed = pa.array(random.random(len(rows)) < fraction)
    values = pc.if_else(is_changed, generate_column(random, name, len(rows)), rows[name])
    table.merge(pa.table({"id": rows["id"], name: values}).filter(is_changed))
    return replace_column(rows, name, values.combine_chunks())


def load_table(client, random, commit_row_counts, dimension):
    """Return a table with patches, deletes and an added column, and its rows."""
    ids = random.permutation(sum(commit_row_counts)) - 1000
    parts = np.split(ids, np.cumsum(commit_row_counts)[:-1])
    parts = [generate_rows(random, part, dimension) for part in parts]
    table = create_table(client, "photos", parts[0])
    for part in parts[1:]:
        table.upsert(part)
    rows = pa.concat_tables(parts).combine_chunks()
    table.add_columns({"rating": pa.int64()})
    rows = rows.append_column("rating", pa.nulls(len(rows), pa.int64()))
    for name in ["shoot", "agency", "day", "caption", "keywords", "rating"]:
        rows = merge_column(random, table, rows, name, 0.01)
    is_deleted = random.random(len(rows)) < 0.02
    table.delete(rows["id"].to_numpy()[is_deleted])
    return table, rows.filter(~is_deleted).combine_chunks()


def generate_filters(random, rows):
    """Return filters, each as its text and its matching rows."""
    first, second, third = (str(number) for number in random.choice(12, 3, replace=False))

    def has_word(number):
        return pc.match_substring_regex(rows["caption"], rf"\D{number}(,|$)")

    def has_keyword(keyword):
        items = [pc.equal(pc.list_element(rows["keywords"], index), keyword) for index in range(3)]
        return pc.or_(pc.or_(items[0], items[1]), items[2])

    shoots = [f"shoot{number}" for number in random.choice(3000, 50)]
    filters = [
        (f"match(caption, 'Ustì{first} usti{second}')", pc.and_(has_word(first), has_word(second))),
        (
            f"fee > 3 AND NOT match(caption, 'USTI{third}')",
            pc.and_(pc.greater(rows["fee"], 3), pc.invert(has_word(third))),
        ),
        (
            f"array_has_any(keywords, ['{first}', '{second}']) AND caption LIKE '%1'",
            pc.and_(
                pc.or_(has_keyword(first), has_keyword(second)), pc.ends_with(rows["caption"], "1")
            ),
        ),
        (
            f"array_has_all(keywords, ['{second}', '{third}']) OR "
            + " OR ".join(f"shoot = '{shoot}'" for shoot in shoots),
            pc.or_kleene(
                pc.and_(has_keyword(second), has_keyword(third)),
                pc.is_in(rows["shoot"], pa.array(shoots)),
            ),
        ),
    ]
    return [(None, rows), *((text, rows.filter(mask)) for text, mask in filters)]


def limit_groups(ranking, column, group_size, k):
    """Walk the full `ranking` of each query, and skip the rows of full groups."""
    frame = ranking.select(["_query_index", column]).to_pandas()
    group_ranks = frame.groupby(["_query_index", column], dropna=False).cumcount()
    frame = frame[(group_ranks < group_size) | frame[column].isna()]
    frame = frame.groupby("_query_index").head(k)
    ranks = pa.array(frame.groupby("_query_index").cumcount(), pa.uint32())
    return replace_column(ranking.take(frame.index.to_numpy()), "_rank", ranks)


def count_values(rows, column):
    counts = Counter(rows[column].to_pylist())
    return sorted(counts.items(), key=lambda item: (-item[1], item[0] is None, item[0]))


def check_queries(random, table, rows, filter_indexes=range(5)):
    dimension, filters = rows["embedding"].type.list_size, generate_filters(random, rows)
    for where, matches in (filters[index] for index in filter_indexes):
        queries = random.integers(-2, 3, (2, dimension)).astype(float)
        queries[:, 0] = [2, -1]
        ranking = search_rows(matches, queries, len(matches))
        for column, group_size, k in [("shoot", 2, 50), ("agency", 1, 60), ("rating", 3, 700)]:
            result = table.search(queries, k, where=where, group_by=column, group_size=group_size)
            assert_rows_equal(result.to_arrow(), limit_groups(ranking, column, group_size, k))

        min_score = float(np.quantile(ranking["_score"], 0.9))
        expected = ranking.filter(pc.field("_score") >= min_score)
        result = table.search(queries, min_score=min_score, where=where)
        assert_rows_equal(result.to_arrow(), expected)
        result = table.search(queries, min_score=min_score, where=where, group_by="shoot")
        assert_rows_equal(result.to_arrow(), limit_groups(expected, "shoot", 1, len(expected)))

        for column in ["shoot", "agency", "rating"]:
            counts = table.count_rows(where, group_by=column)
            assert list(counts.items()) == count_values(matches, column)
        for order_by, keys, limit in [
            ("day DESC", [("day", "descending")], 20),
            ("rating DESC, shoot", [("rating", "descending"), ("shoot", "ascending")], 4000),
            ("agency, fee DESC", [("agency", "ascending"), ("fee", "descending")], 1),
        ]:
            result = table.scan(where=where, order_by=order_by, limit=limit)
            assert result.row_counts == [len(matches)]
            indexes = pc.sort_indices(matches, [*keys, ("id", "ascending")])
            assert_rows_equal(result.to_arrow(), matches.take(indexes[:limit]))


def test_queries_equal_the_oracle_on_several_nodes_and_under_faults(tmp_path):
    random = np.random.default_rng(1)
    with Cluster(tmp_path / "cluster", node_count=4) as cluster:
        row_counts = [SPREAD_COMMIT_ROW_COUNT, SPREAD_COMMIT_ROW_COUNT, 3000, 20]
        table, rows = load_table(cluster.connect_client(), random, row_counts, dimension=4)
        check_queries(random, table, rows)
        with table.pin() as snapshot:
            table.update({"shoot": "reshot", "caption": "none"}, where="match(caption, 'usti1')")
            with cluster.pause_nodes(1):
                check_queries(random, snapshot, rows, [1])
            cluster.kill_node(2)
            check_queries(random, snapshot, rows, [3])
        expected = pc.sum(pc.match_substring_regex(rows["caption"], r"\D1(,|$)")).as_py()
        assert table.count_rows("match(caption, 'none')", group_by="shoot") == {"reshot": expected}


def test_queries_equal_the_oracle_on_rows_in_local_files(tmp_path):
    random = np.random.default_rng(2)
    with Cluster(tmp_path / "cluster", "--search-memory=16MB", node_count=1) as cluster:
        table, rows = load_table(cluster.connect_client(), random, [24_000], dimension=128)
        wait_until(lambda: list(cluster.data_directory.glob("node-0/search/*.rows")))
        check_queries(random, table, rows, [0, 1, 2])


RANKING = search_rows(PHOTOS, QUERIES[:1], len(PHOTOS))
MIN_SCORE = RANKING["_score"][39].as_py()
# The fields of a request, the arguments of the command, and the expected values of one column.
REQUESTS = [
    (
        {"vectors": QUERIES[:1], "k": 15, "group_by": "agency_id", "group_size": 2},
        ["search", f"--vector={QUERIES[0]}", "-k=15", "--group-by=agency_id", "--group-size=2"],
        ("id", get_ids(limit_groups(RANKING, "agency_id", 2, 15))),
    ),
    (
        {"vectors": QUERIES[:1], "min_score": MIN_SCORE},
        ["search", f"--vector={QUERIES[0]}", f"--min-score={MIN_SCORE!r}"],
        ("id", get_ids(RANKING)[:40]),
    ),
    (
        {
            "scan": True,
            "where": "id < 12 OR match(caption, '22 Photo')",
            "order_by": "agency_id DESC",
        },
        ["scan", "--where=id < 12 OR match(caption, '22 Photo')", "--order-by=agency_id DESC"],
        ("id", [9, 8, 7, 6, 5, 4, 3, 2, 22, 1, 11, 0, 10]),
    ),
    (
        {"count_by": "agency_id", "where": "id > 86"},
        ["scan", "--count-by=agency_id", "--where=id > 86"],
        ("agency_id", [7, 8, 9, 0, 1, 2, 3, 4, 5, 6]),
    ),
    (
        {"count_by": "agency_id", "where": "id > 86"},
        ["scan", "--count-by=agency_id", "--where=id > 86"],
        ("_count", [2] * 3 + [1] * 7),
    ),
]


@pytest.mark.parametrize(("fields", "arguments", "expected"), REQUESTS)
def test_flight_http_and_command_line(cluster, stock_client, table, fields, arguments, expected):
    column, expected_values = expected
    assert stock_client.read_rows(table=table.name, **fields)[column].to_pylist() == expected_values
    endpoints = stock_client.get_flight_info(table=table.name, partitions=3, **fields).endpoints
    parts = [stock_client.read_ticket(endpoint.ticket) for endpoint in endpoints]
    assert pa.concat_tables(parts)[column].to_pylist() == expected_values

    pages = [post_search(cluster, table.name, limit=4, **fields).json()]
    while token := pages[-1].get("next_page_token"):
        pages.append(post_search(cluster, table.name, page_token=token).json())
    assert [int(row[column]) for page in pages for row in page["rows"]] == expected_values

    command = [BINARY_PATH, arguments[0], table.name, *arguments[1:], "--json"]
    output = subprocess.check_output(command, env=os.environ | cluster.get_environment())
    assert [int(json.loads(line)[column]) for line in output.splitlines()] == expected_values


def test_asyncio_partitions_and_blobs(cluster, client, table):
    ranking = search_rows(PHOTOS, QUERIES, len(PHOTOS))
    grouped = limit_groups(ranking, "agency_id", 2, 30)
    above = ranking.filter(pc.field("_score") >= MIN_SCORE)
    with table.pin() as snapshot:
        for options, expected in [
            ({"k": 30, "group_by": "agency_id", "group_size": 2}, grouped),
            ({"min_score": MIN_SCORE}, above),
        ]:
            partitions = snapshot.plan_search(QUERIES, partitions=3, columns=["*"], **options)
            parts = [partition.read(client).to_arrow() for partition in partitions]
            assert_rows_equal(pa.concat_tables(parts), expected)
        partitions = snapshot.plan_scan(partitions=3, order_by="id DESC")
        parts = [partition.read(client).to_arrow() for partition in partitions]
        assert get_ids(pa.concat_tables(parts)) == get_ids(PHOTOS)[::-1]

    async def run():
        reader = await (await aio.connect(cluster.urls, cluster.token)).open_table(table.name)
        result = await reader.search(QUERIES, 30, group_by="agency_id", group_size=2)
        assert_rows_equal(await result.to_arrow(), grouped)
        assert_rows_equal(
            await (await reader.search(QUERIES, min_score=MIN_SCORE)).to_arrow(), above
        )
        result = await reader.scan(order_by="id DESC", limit=2, columns=["image"])
        assert_rows_equal(await result.to_arrow(), PHOTOS.take([99, 98]))
        assert await reader.count_rows("id IN (1, 2, 12)", group_by="agency_id") == {2: 2, 1: 1}

    asyncio.run(run())


@pytest.mark.parametrize("id_type", ["string", "uuid"])
def test_other_ids_break_ties_like_integers(client, table_name, id_type):
    random = np.random.default_rng(3)
    rows = generate_rows(random, random.permutation(ID_COUNT), dimension=2)
    table = create_table(client, table_name, convert_rows(id_type, rows[:700]))
    table.upsert(convert_rows(id_type, rows[700:]))
    queries = [[1, 1], [0, 1]]
    ranking = search_rows(rows, queries, len(rows))
    for result, expected in [
        (table.search(queries, 300, group_by="shoot"), limit_groups(ranking, "shoot", 1, 300)),
        (table.search(queries, min_score=3), ranking.filter(pc.field("_score") >= 3)),
        (
            table.scan(order_by="agency", limit=20),
            rows.sort_by([("agency", "ascending"), ("id", "ascending")])[:20],
        ),
    ]:
        assert get_ids(result.to_arrow()) == get_ids(convert_rows(id_type, expected))
    assert list(table.count_rows(group_by="agency").items()) == count_values(rows, "agency")


def test_floats_form_the_groups_of_a_predicate(client, table_name):
    fees = pa.array([0.0, -0.0, float("nan"), -float("nan"), None, None, float("inf")])
    table = create_table(client, table_name, create_rows(range(7), np.ones((7, 2)), fee=fees))
    assert get_ids(table.search([1, 1], group_by="fee").to_arrow()) == [0, 2, 4, 5, 6]
    assert get_ids(table.scan(order_by="fee DESC NULLS FIRST").to_arrow()) == [4, 5, 2, 3, 6, 0, 1]
    assert repr(table.count_rows(group_by="fee")) == "{0.0: 2, nan: 2, None: 2, inf: 1}"


def test_takedowns_bind_counts_and_orders_of_an_earlier_version(cluster, client, table):
    version = table.describe()["version"]
    table.take_down([99])
    token = client.create_token("read")["token"]
    reader = pinrank.connect(cluster.urls, token=token).open_table(table.name)
    with pytest.raises(pinrank.PermissionDeniedError):
        reader.count_rows(group_by="caption", version=version)
    with pytest.raises(pinrank.PermissionDeniedError):
        reader.scan(order_by="id DESC", limit=1, version=version)
    options = {"version": version, "exclude_takedowns": True}
    assert reader.count_rows(group_by="agency_id", **options)[9] == 9
    assert get_ids(reader.scan(order_by="id DESC", limit=1, **options).to_arrow()) == [98]


def test_invalid_options_are_refused_also_without_rows(client, table_name):
    table = create_table(client, table_name, PHOTOS[:0])
    assert table.count_rows(group_by="caption") == {}
    for read, expected_message in [
        (lambda: table.search(QUERIES, group_by="shoot"), "group_by: column 'shoot' does not"),
        (lambda: table.search(QUERIES, group_by="image"), "'image' cannot be compared"),
        (lambda: table.search(QUERIES, group_size=2), "group_size requires group_by"),
        (lambda: table.scan(order_by="embedding"), "order_by: column 'embedding' cannot"),
        (lambda: table.scan(order_by="id", where="shoot = 1"), "column 'shoot' does not"),
        (lambda: table.count_rows(group_by="embedding"), "'embedding' cannot be compared"),
    ]:
        with pytest.raises(pinrank.InvalidArgumentError, match=expected_message):
            read()


def test_results_beyond_the_limits_are_refused(client, table_name):
    row_count = 1_000_001
    ids = np.arange(row_count)
    table = create_table(client, table_name, create_rows(ids, ids[:, None]))
    result = table.search([1], min_score=1, columns=[])
    np.testing.assert_array_equal(result.to_arrow()["id"], ids[:0:-1])
    with pytest.raises(pinrank.InvalidArgumentError, match="query 1 has more than the limit"):
        table.search([[-1], [1]], min_score=0)
    with pytest.raises(pinrank.InvalidArgumentError, match="only the first 1000000 rows"):
        table.scan(order_by="id")
    with pytest.raises(pinrank.InvalidArgumentError, match="1000000 distinct values"):
        table.count_rows(group_by="id")
