"""Leased snapshots that stop being readable."""

import pytest

import pinrank
from support.cluster import wait_until
from support.data import PHOTOS, QUERIES, generate_photos, get_ids


@pytest.mark.xfail(
    strict=True,
    raises=pinrank.SnapshotExpiredError,
    reason="the lease of a read does not hold its takedown_version",
)
def test_partition_without_takedowns_is_readable_while_its_lease_lives(client, table):
    table.set_retention(versions=1, seconds=0)
    with table.pin() as snapshot:
        takedown_version = table.take_down([0]).version
        [partition] = snapshot.plan_search(QUERIES, 10, partitions=1, exclude_takedowns=True)
        expected_ids = get_ids(partition.read(client).to_arrow())
        table.upsert(generate_photos(1, first_id=len(PHOTOS)))

        def is_expired():
            table.collect_garbage()
            return takedown_version not in [item["version"] for item in table.list_versions()]

        wait_until(is_expired)
        assert snapshot.count_rows() == len(PHOTOS)
        assert get_ids(partition.read(client).to_arrow()) == expected_ids
