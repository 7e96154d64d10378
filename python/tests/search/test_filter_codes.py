"""Filters on codes equal the oracle in every version, and their codes are built only once."""

import re

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest
import requests

from support.cluster import Cluster, wait_until
from support.data import create_rows, create_table, replace_column
from support.oracle import assert_rows_equal, search_rows

ROW_COUNT = 18_000
DIMENSION = 128
ENCODED_VALUES = "pinrank_search_filter_values_encoded_total"
EVALUATIONS = "pinrank_search_filter_evaluations_total"


def generate_column(random, name, count):
    values = {
        "day": lambda: random.integers(10_000, 17_000, count),
        "agency": lambda: np.char.add("agency", random.integers(0, 300, count).astype(str)),
        "fee": lambda: random.normal(size=count),
        "caption": lambda: np.char.add("photo", random.integers(0, 1 << 40, count).astype(str)),
        "rating": lambda: random.integers(0, 5, count),
    }[name]()
    return pa.array(values, mask=random.random(count) < 0.05)


def generate_rows(random, first_id):
    """Return rows near a subspace, which an optimized index holds in another order."""
    basis = np.random.default_rng(0).normal(size=(6, DIMENSION))
    vectors = random.normal(size=(ROW_COUNT, 6)) @ basis
    names = ["day", "agency", "fee", "caption"]
    columns = {name: generate_column(random, name, ROW_COUNT) for name in names}
    return create_rows(np.arange(ROW_COUNT) + first_id, vectors, **columns)


def generate_filters(random, rows):
    """Return new filters, each as its text and the equivalent pyarrow expression."""
    day, agency, fee = pc.field("day"), pc.field("agency"), pc.field("fee")
    start, bound = int(random.integers(10_000, 17_000)), float(random.normal())
    agencies = [f"agency{index}" for index in random.choice(310, 150, replace=False)]
    is_listed = agency.isin(agencies)
    caption = rows["caption"].drop_null()[int(random.integers(1000))].as_py()
    return [
        (
            f"day BETWEEN {start} AND {start + 900} AND agency IN {tuple(agencies)}",
            (day >= start) & (day <= start + 900) & is_listed,
        ),
        (f"NOT (fee > {bound} OR day < {start})", ~((fee > bound) | (day < start))),
        (
            f"agency NOT IN {tuple(agencies)} OR day IS NULL",
            (~is_listed & agency.is_valid()) | day.is_null(),
        ),
        # The residual recurs, so it is cached and the range is evaluated on codes.
        (
            f"day > {start} AND caption LIKE '%7'",
            (day > start) & pc.match_like(pc.field("caption"), "%7"),
        ),
        # A large segment has too many captions for codes, and a small one does not.
        (
            f"caption = '{caption}' OR day = {start}",
            (pc.field("caption") == caption) | (day == start),
        ),
        ("day < 13000 AND agency <> 'agency7'", (day < 13_000) & (agency != "agency7")),
    ]


def check_filters(random, table, version, rows, filters):
    for where, expression in filters:
        queries = random.normal(size=(1, DIMENSION))
        result = table.search(queries, 200, where=where, version=version).to_arrow()
        matches = rows.filter(expression)
        if len(matches) == 0:
            assert len(result) == 0, where
        else:
            assert_rows_equal(result, search_rows(matches, queries, 200))


def merge_values(table, rows, name, is_changed, values):
    """Set `name` to `values` where `is_changed`, and return the version and its expected rows."""
    commit = table.merge({"id": rows["id"].filter(is_changed), name: values.filter(is_changed)})
    merged = pc.if_else(is_changed, values, rows[name].combine_chunks())
    return commit.version, replace_column(rows, name, merged)


def read_counter(cluster, name):
    text = requests.get(f"{cluster.nodes[0]['http']}/metrics", timeout=60).text
    return sum(map(int, re.findall(rf"^{name} (\d+)$", text, re.MULTILINE)))


def count_files(cluster, extension):
    return len(list(cluster.data_directory.glob(f"node-0/search/*.{extension}")))


@pytest.mark.parametrize("search_memory", ["1GB", "20MB"])
def test_every_version_equals_the_oracle(tmp_path, search_memory):
    random = np.random.default_rng(1)
    with Cluster(tmp_path / "cluster", f"--search-memory={search_memory}", node_count=1) as cluster:
        rows = generate_rows(random, 0)
        table = create_table(cluster.connect_client(), "photos", rows)
        check_filters(random, table, 1, rows, generate_filters(random, rows))
        for added in [generate_rows(random, ROW_COUNT), generate_rows(random, 2 * ROW_COUNT)[:50]]:
            version, rows = table.upsert(added).version, pa.concat_tables([rows, added])
        wait_until(lambda: count_files(cluster, "index") >= 2)
        wait_until(lambda: search_memory == "1GB" or count_files(cluster, "rows") > 0)
        snapshots = [(table.pin(), version, rows)]
        changes = [("day", 0.0005), ("agency", 0.0005), ("agency", 0.8), ("fee", 0.2), ("day", 0.9)]
        for index, (name, rate) in enumerate([*changes, ("day", 0.001)]):
            values = generate_column(random, name, len(rows))
            if index == len(changes):
                # These values need wider codes.
                values = pc.multiply(values, 1 << 20)
            version, rows = merge_values(table, rows, name, random.random(len(rows)) < rate, values)
            snapshots.append((table.pin(), version, rows))
            check_filters(random, table, version, rows, generate_filters(random, rows))
        is_deleted = random.random(len(rows)) < 0.1
        version, rows = (
            table.delete(rows["id"].filter(is_deleted)).version,
            rows.filter(~is_deleted),
        )
        snapshots.append((table.pin(), version, rows))
        for index in random.permutation(2 * len(snapshots)) // 2:
            _, version, version_rows = snapshots[index]
            check_filters(random, table, version, version_rows, generate_filters(random, rows))

        empty_version = table.add_columns({"rating": pa.int64()}).version
        empty_rows = rows.append_column("rating", pa.nulls(len(rows), pa.int64()))
        values, rating = generate_column(random, "rating", len(rows)), pc.field("rating")
        filters = [
            ("rating IS NULL", rating.is_null()),
            ("NOT rating IN (1, 3)", ~(rating == 1) & ~(rating == 3)),
        ]
        check_filters(random, table, empty_version, empty_rows, filters)
        is_changed = random.random(len(rows)) < 0.1
        check_filters(
            random, table, *merge_values(table, empty_rows, "rating", is_changed, values), filters
        )
        check_filters(random, table, empty_version, empty_rows, filters)


@pytest.mark.parametrize("search_memory", ["1GB", "20MB"])
def test_large_merge_changes_only_its_rows(tmp_path, search_memory):
    """It has four chunks, so each segment gets a sparse patch."""
    random = np.random.default_rng(3)
    with Cluster(tmp_path / "cluster", f"--search-memory={search_memory}", node_count=1) as cluster:
        rows, added = generate_rows(random, 0), generate_rows(random, ROW_COUNT)
        table = create_table(cluster.connect_client(), "photos", rows)
        version, rows = table.upsert(added).version, pa.concat_tables([rows, added])
        check_filters(random, table, version, rows, generate_filters(random, rows))
        snapshots, absent_ids = [(table.pin(), version, rows)], -1 - np.arange(800_000)
        for name in ["day", "caption", "day"]:
            is_changed = random.random(len(rows)) < 0.1
            values = generate_column(random, name, len(rows))
            ids = np.concatenate([rows["id"].filter(is_changed), absent_ids])
            nulls = pa.nulls(len(absent_ids), values.type)
            feed = pa.table({"id": ids, name: pa.concat_arrays([values.filter(is_changed), nulls])})
            commit = table.merge(feed.take(random.permutation(len(ids))))
            assert (commit.row_count, commit.absent_count) == (is_changed.sum(), len(absent_ids))
            merged = pc.if_else(is_changed, values, rows[name].combine_chunks())
            rows = replace_column(rows, name, merged)
            snapshots.append((table.pin(), commit.version, rows))
            check_filters(random, table, commit.version, rows, generate_filters(random, rows))
        for _, version, version_rows in snapshots:
            check_filters(random, table, version, version_rows, generate_filters(random, rows))
        expected = rows.filter((pc.field("day") >= 13_000) | pc.field("day").is_null())
        assert table.delete(where="day < 13000").row_count == len(rows) - len(expected)
        version = table.compact(purge=True)
        check_filters(random, table, version, expected, generate_filters(random, rows))


@pytest.mark.parametrize("search_memory", ["1GB", "20MB"])
def test_predicates_of_writes_select_the_rows_of_the_oracle(tmp_path, search_memory):
    random, names = np.random.default_rng(3), ["day", "agency", "fee"]
    with Cluster(tmp_path / "cluster", f"--search-memory={search_memory}", node_count=1) as cluster:
        rows, added = generate_rows(random, 0), generate_rows(random, ROW_COUNT)
        table = create_table(cluster.connect_client(), "photos", rows)
        table.upsert(added)
        rows = pa.concat_tables([rows, added]).select(["id", "caption", *names])
        wait_until(lambda: search_memory == "1GB" or count_files(cluster, "rows") > 0)
        snapshots = [(table.pin(), rows)]
        constants = [("day", None), ("agency", "agency305"), ("day", 1 << 40), ("fee", -0.0)]
        for step in range(24):
            name = names[step % len(names)]
            is_changed = random.random(len(rows)) < random.choice([0.001, 0.5])
            values = generate_column(random, name, len(rows))
            _, rows = merge_values(table, rows, name, is_changed, values)
            where, expression = generate_filters(random, rows)[int(random.integers(6))]
            is_match = pc.is_in(rows["id"], rows.filter(expression)["id"].combine_chunks())
            if step % 5 == 4:
                # The bound leaves rows for the later steps.
                max_id = int(random.integers(ROW_COUNT))
                is_match = pc.and_(is_match, pc.less(rows["id"], max_id))
                commit = table.delete(where=f"({where}) AND id < {max_id}")
                rows = rows.filter(pc.invert(is_match))
            else:
                name, value = constants[step % 5]
                commit = table.update({name: value}, where=where)
                updated = pc.if_else(is_match, pa.scalar(value, rows[name].type), rows[name])
                rows = replace_column(rows, name, updated.combine_chunks())
            assert commit.row_count == pc.sum(is_match).as_py(), where
            actual = table.scan(columns=rows.column_names).to_arrow().select(rows.column_names)
            assert actual.sort_by("id").columns == rows.columns, where
            snapshots.append((table.pin(), rows))
            if step % 7 == 6:
                snapshot, rows = snapshots[int(random.integers(step))]
                table.restore_version(snapshot.version)


def test_new_filters_read_each_value_once(tmp_path):
    random = np.random.default_rng(2)
    with Cluster(tmp_path / "cluster", node_count=1) as cluster:
        rows = generate_rows(random, 0)
        table = create_table(cluster.connect_client(), "photos", rows)

        def count_encoded_values(version, rows):
            """Check several new filters on `day` and `agency`, and return the values encoded."""
            previous_count = read_counter(cluster, ENCODED_VALUES)
            filters = [generate_filters(random, rows)[0] for _ in range(3)]
            check_filters(random, table, version, rows, filters)
            return read_counter(cluster, ENCODED_VALUES) - previous_count

        # A segment has its codes from its load on, and keeps them through its optimization.
        wait_until(lambda: count_files(cluster, "index") == 1)
        assert count_encoded_values(1, rows) == 0
        added = generate_rows(random, ROW_COUNT)
        version, rows = table.upsert(added).version, pa.concat_tables([rows, added])
        wait_until(lambda: count_files(cluster, "index") == 2)
        assert count_encoded_values(version, rows) == 0

        days = generate_column(random, "day", len(rows))
        is_changed = random.random(len(rows)) < 0.9
        expected_count = read_counter(cluster, ENCODED_VALUES) + is_changed.sum()
        version, rows = merge_values(table, rows, "day", is_changed, days)
        # A large patch is folded in without a search, and only its own values are read.
        wait_until(lambda: read_counter(cluster, ENCODED_VALUES) == expected_count)
        assert count_encoded_values(version, rows) == 0
        version = table.update({"agency": "other"}, ids=[5]).version
        agencies = pc.if_else(pc.equal(rows["id"], 5), "other", rows["agency"]).combine_chunks()
        assert count_encoded_values(version, replace_column(rows, "agency", agencies)) == 1
        assert read_counter(cluster, EVALUATIONS) == 0
