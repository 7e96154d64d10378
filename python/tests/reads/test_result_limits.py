"""Reads and feeds at the limits of their values."""

import base64

import numpy as np
import pytest
import requests

import pinrank
from support.cluster import Cluster
from support.data import PHOTOS, create_rows, create_table, generate_photos
from support.memory import generate_rows


@pytest.fixture
def single_node_cluster(tmp_path):
    options = [f"--reference-prefix={tmp_path / 'objects'}", "--request-memory=4GiB"]
    (tmp_path / "objects").mkdir()
    with Cluster(tmp_path / "cluster", *options, node_count=1) as cluster:
        yield cluster


def test_feed_expires_at_an_object_once_its_row_has_changed(single_node_cluster, tmp_path):
    path = tmp_path / "objects/1.jpg"
    rows = create_rows([1], [[1, 0]], image=[str(path)])
    table = single_node_cluster.connect_client().create_table(
        "photos", rows[:0], vector_column="embedding", reference_columns=["image"]
    )
    path.write_bytes(b"first scan")
    table.upsert(rows)
    path.write_bytes(b"retouched scan")
    table.take_down([2])
    with pytest.raises(pinrank.DataCorruptedError):
        table.changes(1, columns=["image"]).to_arrow()
    version = table.upsert(rows).version
    with pytest.raises(pinrank.SnapshotExpiredError, match="copy the table again"):
        table.changes(1, columns=["image"]).to_arrow()
    changes = table.changes(version - 1, columns=["image"]).to_arrow()
    assert changes["image"].to_pylist() == [b"retouched scan"]


def test_http_feed_passes_a_large_blob(single_node_cluster):
    cluster, rows = single_node_cluster, generate_photos(1, blob_bytes=65 << 20)
    create_table(cluster.connect_client(), "photos", PHOTOS[:0]).upsert(rows)
    response = requests.post(
        f"{cluster.nodes[0]['http']}/v1/tables/photos/changes",
        json={"from_version": 1, "columns": ["image"], "page_row_count": 1},
        headers={"authorization": f"Bearer {cluster.token}"},
        timeout=120,
    )
    assert response.ok, response.text
    [row] = response.json()["rows"]
    assert base64.b64decode(row["image"]) == rows["image"][0].as_py()


def test_count_of_values_below_the_byte_limit_is_returned(single_node_cluster):
    # These values have 32 MiB, and their keys more than 64 MiB.
    ids = np.arange(990_000)
    rows = create_rows(ids, np.ones((len(ids), 1)), shoot=np.char.zfill(ids.astype(str), 34))
    table = create_table(single_node_cluster.connect_client(), "photos", rows)
    assert len(table.count_rows(group_by="shoot")) == len(ids)


def test_byte_limit_of_an_order_applies_only_to_its_result(single_node_cluster):
    notes = [f"z{index:09999}" for index in range(10_000)] + ["a"] * 10_000
    rows = create_rows(range(len(notes)), np.ones((len(notes), 1)), note=notes)
    table = create_table(single_node_cluster.connect_client(), "photos", rows)

    def read_ids(limit):
        return table.scan(order_by="note", limit=limit, columns=[]).to_arrow()["id"].to_pylist()

    expected = [*range(10_000, 20_000), *range(10_000)]
    for limit in [7000, 16_700]:
        assert read_ids(limit) == expected[:limit]
    with pytest.raises(pinrank.InvalidArgumentError, match="order_by: the compared values"):
        read_ids(16_800)
    with pytest.raises(pinrank.InvalidArgumentError, match="count_by: the compared values"):
        table.count_rows(group_by="note")


def test_pages_that_end_by_the_bytes_of_ids_list_each_change_once(client, table_name):
    generator = np.random.default_rng(0)
    ids = [f"{index:0{length}}" for index, length in enumerate(generator.integers(5, 257, 12_000))]
    table = create_table(client, table_name, generate_rows(ids[:1]))
    live_ids, expected = {ids[0]}, []
    for index in range(12):
        # The history has two entries for a replaced row, and a run for each write.
        selected = [ids[position] for position in generator.choice(len(ids), 7000, replace=False)]
        if index % 3 == 2:
            version, changes = table.delete(selected).version, live_ids.intersection(selected)
            expected += [(version, row_id, "delete") for row_id in changes]
            live_ids -= changes
        else:
            version = table.upsert(generate_rows(selected)).version
            types = ["update" if row_id in live_ids else "insert" for row_id in selected]
            expected += [(version, *change) for change in zip(selected, types, strict=True)]
            live_ids.update(selected)
        table.history(ids[:1])
    expected.sort()

    feed = table.changes(1).to_arrow().select(["_version", "id", "_change_type"])
    assert sorted(zip(*feed.to_pydict().values(), strict=True)) == expected
    for selection in [None, ids[:10_000]]:
        writes = [write for write in table.history(selection) if write["version"] > 1]
        listed_ids = set(selection or ids)
        assert [(write["version"], row_id) for write in writes for row_id in write["ids"]] == [
            change[:2] for change in expected if change[1] in listed_ids
        ]
