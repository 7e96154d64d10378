"""`Snapshot.to_dataset`, compared with pyarrow's own dataset of the same rows."""

import datetime
import decimal
import functools
import math
import operator
import pickle
import random
import zoneinfo

import duckdb
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds
import pytest

import pinrank
from support.data import PHOTOS, create_table, generate_photos, get_ids

NOON = datetime.datetime(2024, 6, 30, 12)
TIMES = [NOON, NOON + datetime.timedelta(milliseconds=1), datetime.datetime(900, 1, 1)]
FLOATS = [0.1, 0.5, 0.0, -0.0, 1e20, 1e-7, float("nan"), float("inf"), -3]
DOMAINS = {
    "small": (pa.int8(), [-128, 0, 7]),
    "unsigned": (pa.uint64(), [0, 7, 2**53 + 1]),
    "single": (pa.float32(), FLOATS),
    "double": (pa.float64(), FLOATS),
    "price": (pa.decimal128(12, 9), [decimal.Decimal(text) for text in ("0", "1e-9", "-2.5")]),
    'the "text"': (pa.string(), ["", "it's", "a\\", "\\'", "Ústí", "-- x", "1", "a\nb\0"]),
    "is_public": (pa.bool_(), [True, False]),
    "day": (pa.date32(), [time.date() for time in TIMES]),
    "local_time": (pa.timestamp("us"), TIMES),
    "zoned_time": (pa.timestamp("ms", "Europe/Prague"), TIMES[:2]),
}
COMPARISONS = [operator.eq, operator.ne, operator.lt, operator.le, operator.gt, operator.ge]


def generate_rows(rng):
    rows = generate_photos(300)
    for name, (data_type, values) in DOMAINS.items():
        rows = rows.append_column(name, pa.array(rng.choices([None, *values], k=300), data_type))
    return rows.append_column("exif", pa.array([{"iso": index % 5} for index in range(300)]))


def generate_expression(rng, depth, compare_floats):
    if depth > 0 and rng.random() < 0.8:
        left, right = (generate_expression(rng, depth - 1, compare_floats) for _ in range(2))
        return rng.choice([left & right, left | right, ~left, pc.if_else(left, right, ~right)])
    name = rng.choice(list(DOMAINS))
    column, (data_type, values) = pc.field(name), DOMAINS[name]
    if name == "zoned_time":
        data_type = pa.timestamp("ms", "UTC")
    value = rng.choice(values)
    is_untyped = pa.types.is_floating(data_type) and rng.random() < 0.5
    literal = pa.scalar(value, None if is_untyped else data_type)
    compare = compare_floats if pa.types.is_floating(data_type) else operator.call
    return rng.choice(
        [
            *(compare(comparison, column, literal) for comparison in COMPARISONS),
            column.isin(pa.array(rng.sample([None, *values], rng.randrange(3)), data_type)),
            column.is_null(nan_is_null=rng.random() < 0.5),
            column.is_valid(),
            pc.field("is_public"),
            pc.field("small") < rng.choice([300, 6.5]),
            pc.field("exif", "iso") == 2,
            pc.field("image") != PHOTOS["image"][0],
        ]
    )


def compare_with_greatest_nan(comparison, column, literal):
    if math.isnan(literal.as_py()):
        return pc.if_else(column.is_nan(), comparison(1, 1), comparison(0, 1))
    return pc.if_else(column.is_nan(), comparison(1, 0), comparison(column, literal))


def test_random_filters_select_the_rows_that_pyarrow_selects(client, table_name):
    rng = random.Random(0)
    rows, pushed_count = generate_rows(rng), 0
    with create_table(client, table_name, rows).pin() as snapshot:
        dataset = snapshot.to_dataset()
        utc_rows = rows.cast(dataset.schema)
        for seed in range(1000):
            expression, expected_expression = (
                generate_expression(random.Random(seed), seed % 4, compare_floats)
                for compare_floats in (operator.call, compare_with_greatest_nan)
            )
            scanner = dataset.scanner(["id"], expression)
            expected = ds.dataset(utc_rows).to_table(["id"], expected_expression)
            assert sorted(get_ids(scanner.to_table())) == get_ids(expected), scanner.where
            pushed_count += scanner.where is not None
    assert pushed_count > 400


def test_duckdb_and_polars_push_columns_and_filters_down(table, monkeypatch):
    snapshot, scans = table.pin(), []
    table.delete(where="id >= 0")
    scan = snapshot.scan

    def record_scan(**options):
        scans.append((set(options["columns"]), scan(**options, limit=0).row_counts[0]))
        return scan(**options)

    monkeypatch.setattr(snapshot, "scan", record_scan)
    photos = snapshot.to_dataset()
    expected = PHOTOS.filter(pc.field("agency_id").isin([1, 4, 7]) & (pc.field("id") >= 50))
    connection = duckdb.connect(config={"autoinstall_known_extensions": False})
    connection.register("photos", photos)
    query = "SELECT caption FROM photos WHERE agency_id IN (1, 4, 7) AND id >= 50 ORDER BY id"
    assert [row[0] for row in connection.sql(query).fetchall()] == expected["caption"].to_pylist()
    condition = pl.col("agency_id").is_in([1, 4, 7]) & (pl.col("id") >= 50)
    frame = pl.scan_pyarrow_dataset(photos).filter(condition).select("id", "caption").collect()
    assert frame.sort("id")["caption"].to_list() == expected["caption"].to_pylist()
    assert scans == [({"id", "agency_id", "caption"}, expected.num_rows)] * 2

    query = "SELECT a.image FROM photos a JOIN photos b ON a.id = b.id + 1 WHERE b.id = 3"
    assert connection.sql(query).fetchall() == [(PHOTOS["image"][4].as_py(),)]
    snapshot.release()
    with pytest.raises(duckdb.Error, match="lease"):
        connection.sql("SELECT count(*) FROM photos").fetchall()


@pytest.mark.parametrize(("zone", "unit"), [("Europe/Prague", "ms"), ("America/New_York", "ns")])
def test_zoned_timestamps_are_filtered_in_utc_across_daylight_saving_changes(
    client, table_name, zone, unit
):
    days = [(3, 10), (3, 31), (10, 27), (11, 3)]
    midnights = [datetime.datetime(2024, *day, tzinfo=datetime.UTC) for day in days]
    times = [day + datetime.timedelta(hours=hour) for day in midnights for hour in range(9)]
    rows = generate_photos(len(times))
    rows = rows.append_column("time", pa.array(times, pa.timestamp(unit, zone)))
    connection = duckdb.connect(config={"autoinstall_known_extensions": False})
    connection.sql(f"SET TimeZone = '{zone}'")
    with create_table(client, table_name, rows).pin() as snapshot:
        dataset = snapshot.to_dataset()
        connection.register("photos", dataset)
        frame, column = pl.scan_pyarrow_dataset(dataset), pl.col("time")

        def select_ids(condition):
            return sorted(frame.filter(condition).select("id").collect()["id"])

        assert frame.sort("id").collect()["time"].to_list() == times
        assert dataset.scanner(filter=pc.field("time") < times[0]).where is not None
        for index, time in enumerate(times):
            local_time, earlier_ids = time.astimezone(zoneinfo.ZoneInfo(zone)), list(range(index))
            assert select_ids(column < time) == earlier_ids
            assert select_ids(column.is_in([local_time])) == [index]
            assert select_ids(column.dt.convert_time_zone(zone) < local_time) == earlier_ids
            query = f"SELECT id FROM photos WHERE time < '{local_time}' ORDER BY id"
            assert [row[0] for row in connection.sql(query).fetchall()] == earlier_ids
        with pytest.raises(pinrank.InvalidArgumentError, match=f"time in the zone '{zone}'"):
            select_ids(column < local_time)
        with pytest.raises(pinrank.InvalidArgumentError, match=f"time in the zone '{zone}'"):
            dataset.to_table(filter=pc.field("time").isin([local_time]))


def test_polars_and_duckdb_compare_nan_as_in_their_own_tables(client, table_name):
    rows = generate_photos(len(FLOATS) + 1).append_column("fee", pa.array([*FLOATS, None]))
    connection = duckdb.connect(config={"autoinstall_known_extensions": False})
    connection.from_arrow(rows.select(["id", "fee"])).create("expected")
    with create_table(client, table_name, rows).pin() as snapshot:
        connection.register("actual", snapshot.to_dataset())
        frames = [pl.scan_pyarrow_dataset(snapshot.to_dataset()), pl.LazyFrame(rows)]
        for comparison in COMPARISONS:
            for operand in [0, math.inf, math.nan, pl.col("fee")]:
                condition = comparison(pl.col("fee"), operand)
                actual, expected = (frame.filter(condition).select("id") for frame in frames)
                assert sorted(actual.collect()["id"]) == sorted(expected.collect()["id"]), condition
        for condition in ["fee > 0", "fee = 'nan'", "fee < 'nan'"]:
            actual, expected = (
                connection.sql(f"SELECT id FROM {name} WHERE {condition} ORDER BY id").fetchall()
                for name in ("actual", "expected")
            )
            assert actual == expected


def test_dataset_reads_repeatedly_and_never_appears_empty(table):
    with table.pin() as snapshot:
        dataset = pickle.loads(pickle.dumps(snapshot.to_dataset()))
        assert dataset.to_table().sort_by("id").to_pylist() == PHOTOS.to_pylist()
        assert (dataset.count_rows(), dataset.count_rows(pc.field("agency_id") == 1)) == (100, 10)
        assert dataset.head(3, ["caption"]).shape == (3, 1)
        assert [len(batch) for batch in dataset.to_batches(batch_size=60)] == [60, 40]
        for options in [{"columns": ["absent"]}, {"filter": pc.field("absent") == 1}]:
            with pytest.raises(pinrank.InvalidArgumentError, match="'absent' does not exist"):
                dataset.to_table(**options)
        with pytest.raises(pa.ArrowInvalid):
            ds.Scanner.from_dataset(dataset).to_table()


def test_filters_beyond_the_limits_of_a_predicate_are_applied_by_the_client(table):
    nested = pc.field("id") == 0
    for row_id in range(1, 80):
        nested = (nested & (pc.field("agency_id") >= 0)) | (pc.field("id") == row_id)
    chain = functools.reduce(operator.or_, [pc.field("id") == row_id for row_id in range(80)])
    large_set = pc.field("id").isin([*range(80), *range(10**17, 10**17 + 60_000)])
    with table.pin() as snapshot:
        dataset = snapshot.to_dataset()
        assert [dataset.count_rows(item) for item in (nested, chain, large_set)] == [80] * 3
        assert dataset.scanner(filter=chain).where is not None


def check_polars_filters(snapshot, rows, conditions):
    frames = [pl.scan_pyarrow_dataset(snapshot.to_dataset()), pl.LazyFrame(rows)]
    for condition in conditions:
        actual, expected = (frame.filter(condition).select("id").collect() for frame in frames)
        assert sorted(actual["id"]) == sorted(expected["id"]), condition


def test_computed_and_nested_operands_order_nan_like_columns(client, table_name):
    fees = [1.0, 9.0, math.nan, None]
    rows = generate_photos(4).append_column("fee", pa.array(fees))
    rows = rows.append_column("terms", pa.array([{"fee": fee} for fee in fees]))
    fee = pl.col("fee")
    conditions = [comparison(fee * 2, fee + 3) for comparison in COMPARISONS]
    with create_table(client, table_name, rows).pin() as snapshot:
        check_polars_filters(snapshot, rows, [*conditions, *(~item for item in conditions)])
        assert snapshot.to_dataset().count_rows(pc.field("terms", "fee") > 1) == 2


def test_set_of_times_matches_a_date_only_at_midnight(client, table_name):
    days = pa.array([datetime.date(2024, 6, day) for day in (29, 30)], pa.date64())
    rows = generate_photos(2).append_column("day", days)
    conditions = [pl.col("day").is_in([time]) for time in (NOON, NOON.replace(hour=0))]
    with create_table(client, table_name, rows).pin() as snapshot:
        check_polars_filters(snapshot, rows, [*conditions, *(~item for item in conditions)])


def test_nested_zoned_timestamps_are_in_utc(client, table_name):
    time_type = pa.timestamp("ms", "Europe/Prague")
    times = [NOON.replace(hour=hour, tzinfo=datetime.UTC) for hour in range(3)]
    exif_type = pa.struct({"taken": time_type, "edits": pa.list_(time_type)})
    exif = pa.array([{"taken": time, "edits": [time]} for time in times], exif_type)
    rows = generate_photos(3).append_column("exif", exif)
    connection = duckdb.connect(config={"autoinstall_known_extensions": False})
    with create_table(client, table_name, rows).pin() as snapshot:
        dataset = snapshot.to_dataset()
        assert "Prague" not in str(dataset.schema.field("exif").type)
        assert dataset.to_table().sort_by("id")["exif"].to_pylist() == exif.to_pylist()
        connection.register("photos", dataset)
        query = f"SELECT id FROM photos WHERE exif.taken >= TIMESTAMPTZ '{times[1]}' ORDER BY id"
        assert connection.sql(query).fetchall() == [(1,), (2,)]


def test_dataset_is_the_source_of_a_write(client, table, table_name):
    with table.pin() as snapshot:
        copy = client.create_table(
            f"{table_name}_copy", snapshot.to_dataset(), vector_column="embedding"
        )
    assert copy.scan(columns=["*"]).to_arrow() == table.scan(columns=["*"]).to_arrow()


def test_reader_excludes_the_takedowns_of_one_version(cluster, client, table):
    table.create_tag("december")
    table.take_down([3])
    reader = pinrank.connect(cluster.urls, token=client.create_token("read")["token"])
    with reader.open_table(table.name).pin(tag="december") as snapshot:
        with pytest.raises(pinrank.PermissionDeniedError, match="exclude_takedowns"):
            snapshot.to_dataset().to_table()
        dataset = snapshot.to_dataset(exclude_takedowns=True)
        table.take_down([4])
        for copy in [dataset, pickle.loads(pickle.dumps(dataset))]:
            assert sorted(get_ids(copy.to_table(["id"]))) == [0, 1, 2, *range(4, 100)]
            assert (copy.count_rows(), copy.count_rows(pc.field("id") < 5)) == (99, 4)


def test_polars_compares_large_unsigned_integers_and_half_floats(client, table_name):
    rows = generate_photos(5).append_column("offset", pa.array([-1, 7, 0, 2**63 - 1, 1]))
    rows = rows.append_column("hash", pa.array([0, 7, 2**63, 2**64 - 1, None], pa.uint64()))
    rows = rows.append_column("fee", pa.array([0.5, 1.0, math.nan, 7.0, None]).cast(pa.float16()))
    operands = {"hash": [7, -1, 2**63, 2**64 - 1, pl.col("offset"), 7.5], "fee": [1, 0.5]}
    conditions = [
        comparison(pl.col(name), operand)
        for name in operands
        for operand in operands[name]
        for comparison in COMPARISONS
    ]
    conditions += [pl.col("hash").is_in(values) for values in ([7], [7, 2**63])]
    conditions += [pl.col("hash").is_between(1, 8), pl.col("fee").is_in([0.5, 7.0])]
    with create_table(client, table_name, rows).pin() as snapshot:
        check_polars_filters(snapshot, rows, [*conditions, *(~item for item in conditions)])
