"""`take_down`: what it bars, and who can still read the rows."""

import pyarrow as pa
import pytest

import pinrank
from support.data import PHOTOS, create_table, generate_photos, get_ids
from support.flight import StockClient, expect_error


@pytest.fixture
def write_token(client):
    return client.create_token("write")["token"]


@pytest.fixture
def writer_table(cluster, table, write_token):
    """`table`, for a token below role admin."""
    return pinrank.connect(cluster.urls, write_token).open_table(table.name)


def test_barred_ids_stay_out_until_an_admin_lifts_them(table, writer_table):
    assert writer_table.take_down([3, 2**60], reason="court order 17") == pinrank.Commit(2, 0, 1)
    assert writer_table.list_takedowns() == {
        "id_count": 2,
        "takedowns": [{"version": 2, "reason": "court order 17", "ids": [3, 2**60]}],
    }
    for commit, row_count in [
        (writer_table.upsert(PHOTOS[:5]), 4),
        (writer_table.merge(PHOTOS[:5].select(["id", "caption"])), 4),
        (table.restore_version(1), 99),
    ]:
        assert (commit.row_count, commit.barred_ids, commit.absent_ids) == (row_count, [3], [])
        assert get_ids(table.get([2, 3], version=commit.version).to_arrow()) == [2]

    with pytest.raises(pinrank.PermissionDeniedError):
        writer_table.lift_takedown([3])
    assert table.lift_takedown([3, 4]).row_count == 1
    assert table.list_takedowns([3])["id_count"] == 0
    assert writer_table.upsert(PHOTOS[:5]).barred_ids == []


def test_only_an_admin_or_an_earlier_lease_reads_a_barred_row(
    cluster, table, writer_table, write_token
):
    table.create_tag("before")
    table.delete([99])
    earlier_leases = [writer_table.pin(), writer_table.pin(1)]
    table.take_down([3])
    later_leases = [writer_table.pin(1), writer_table.pin(tag="before")]
    table.take_down([4])
    query = PHOTOS["embedding"][3].as_py()

    for reader, options in [
        (writer_table, {"version": 1}),
        (writer_table, {"tag": "before"}),
        *[(lease, {}) for lease in later_leases],
    ]:
        with pytest.raises(pinrank.PermissionDeniedError, match="ID 3"):
            reader.get([3], columns=["image"], **options).to_arrow()
        with pytest.raises(pinrank.PermissionDeniedError):
            reader.search(query, 100, columns=["id"], **options).to_arrow()
        assert len(reader.scan(where="id > 4", **options).to_arrow()) == 95
    with expect_error("PERMISSION_DENIED", "ID 3"):
        StockClient(cluster.urls[0], write_token).read_rows(table=table.name, ids=[3], version=1)

    assert all(get_ids(lease.get([4]).to_arrow()) == [4] for lease in later_leases)
    assert all(get_ids(lease.get([3, 4]).to_arrow()) == [3, 4] for lease in earlier_leases)
    assert get_ids(table.get([3, 4], version=1).to_arrow()) == [3, 4]
    table.lift_takedown([3])
    assert get_ids(writer_table.get([3], version=1).to_arrow()) == [3]


@pytest.mark.parametrize(
    "fields",
    [
        {"scan": True, "where": "id = 3 AND agency_id = 3", "limit": 0},
        {"scan": True, "where": "id = 3 AND agency_id = 999", "limit": 0},
        {"scan": True, "where": "id = 7 OR agency_id = 999"},
        {"ids": [3], "where": "agency_id = 999"},
        {"vectors": [PHOTOS["embedding"][7].as_py()], "k": 1},
        {"vector_ids": [7], "k": 100, "offset": 99},
        {"vector_ids": [7], "k": 100, "min_score": 1e9, "limit": 0},
        {"vector_ids": [3], "k": 1, "where": "id <> 3"},
    ],
)
def test_refusal_does_not_depend_on_the_values_of_the_barred_row(
    cluster, table, write_token, fields
):
    table.take_down([3])
    reader = StockClient(cluster.urls[0], write_token)
    for call in [reader.read_rows, reader.get_flight_info]:
        with expect_error("PERMISSION_DENIED", "ID 3"):
            call(table=table.name, version=1, **fields)


def test_read_that_excludes_the_barred_ids_is_answered(table, writer_table):
    table.take_down([3, 1000])
    query, where = PHOTOS["embedding"][3].as_py(), "agency_id >= 0 AND id NOT IN (3)"
    assert writer_table.count_rows(version=1) == 100
    assert writer_table.count_rows(where, version=1) == 99
    assert get_ids(writer_table.get([2, 1000], version=1).to_arrow()) == [2]
    rows = writer_table.search(query, 10, where=where, version=1).to_arrow()
    assert get_ids(rows) == get_ids(table.search(query, 10).to_arrow())


def test_ticket_is_bound_by_the_same_takedowns_as_its_lease(
    cluster, client, table_name, write_token
):
    table = create_table(client, table_name, generate_photos(5000, blob_bytes=1))
    reader = StockClient(cluster.urls[0], write_token)
    request = {"table": table_name, "scan": True, "columns": ["*"], "partitions": 2}
    lease = reader.call_action("pin", table=table_name)["lease"]
    plans = [reader.get_flight_info(**request), reader.get_flight_info(**request, lease=lease)]
    table.take_down([3])
    plans.append(reader.get_flight_info(**request, lease=lease))
    reader.call_action("release_lease", lease=lease)
    for plan in plans:
        parts = [reader.read_ticket(endpoint.ticket) for endpoint in plan.endpoints]
        assert sorted(get_ids(pa.concat_tables(parts))) == list(range(5000))

    admin = StockClient(cluster.urls[0], cluster.token)
    later_ticket = admin.get_flight_info(**request, version=1).endpoints[0].ticket
    with expect_error("PERMISSION_DENIED", "ID 3"):
        reader.read_ticket(later_ticket)
    for lease in admin.call_action("list_leases", table=table_name)["leases"]:
        admin.call_action("release_lease", lease=lease["lease"])
    with expect_error("PERMISSION_DENIED", "ID 3"):
        reader.read_ticket(plans[0].endpoints[0].ticket)


def test_stream_fails_at_a_barred_row_in_a_later_block(cluster, client, table_name, write_token):
    create_table(client, table_name, generate_photos(5000, blob_bytes=1)).take_down([4999])
    table = pinrank.connect(cluster.urls, write_token).open_table(table_name)
    with pytest.raises(pinrank.PermissionDeniedError, match="ID 4999"):
        table.scan(columns=["*"], version=1).to_arrow()
