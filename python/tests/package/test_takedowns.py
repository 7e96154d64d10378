"""`take_down`: what it bars, and who can still read the rows."""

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


def test_stream_fails_at_a_barred_row_in_a_later_block(cluster, client, table_name, write_token):
    create_table(client, table_name, generate_photos(5000, blob_bytes=1)).take_down([4999])
    table = pinrank.connect(cluster.urls, write_token).open_table(table_name)
    with pytest.raises(pinrank.PermissionDeniedError, match="ID 4999"):
        table.scan(columns=["*"], version=1).to_arrow()
