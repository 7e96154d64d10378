"""Added and dropped columns under erasures and purges, checked by searching every file."""

import base64
import os
import subprocess

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import pinrank
from support.cluster import BINARY_PATH, Cluster, find_files, wait_until
from support.data import PHOTOS, create_table, generate_photos
from support.http import post_action


def generate_thumbnails(ids, seed=1):
    images = generate_photos(len(ids), seed=seed)["image"]
    return pa.table({"id": pa.array(ids, pa.int64()), "thumbnail": images})


def get_value(rows, name, index):
    return rows[name][index].as_py()


def read_thumbnails(table):
    rows = table.scan(columns=["thumbnail"], where="thumbnail IS NOT NULL").to_arrow()
    return {row["id"]: row["thumbnail"] for row in rows.to_pylist()}


def test_every_interface_merges_blobs(cluster, table, stock_client, tmp_path):
    environment = os.environ | cluster.get_environment()
    command = [BINARY_PATH, "table", "add-columns", table.name, "--blob-column=thumbnail"]
    subprocess.run(command, env=environment, check=True)
    table.take_down([2])
    thumbnails = generate_thumbnails([0, 1, 2, 500, 3, 4, 5])
    commit = table.merge(thumbnails[:4])
    assert (commit.row_count, commit.absent_ids, commit.barred_ids) == (2, [500], [2])
    stock_client.write_rows(thumbnails[4:5], mode="merge", table=table.name)
    pq.write_table(thumbnails[5:6], tmp_path / "rows.parquet")
    command = [BINARY_PATH, "merge", table.name, tmp_path / "rows.parquet"]
    subprocess.run(command, env=environment, check=True)
    text = base64.b64encode(get_value(thumbnails, "thumbnail", 6)).decode()
    rows = [{"id": 5, "thumbnail": text}, {"id": 0, "thumbnail": None}]
    assert post_action(cluster, "merge", table=table.name, rows=rows).ok

    expected = {row["id"]: row["thumbnail"] for row in thumbnails.to_pylist()}
    for _ in ("before compaction", "after it"):
        assert read_thumbnails(table) == {row_id: expected[row_id] for row_id in (1, 3, 4, 5)}
        rows = table.scan(columns=PHOTOS.column_names).to_arrow().sort_by("id")
        assert rows.to_pylist() == [row for row in PHOTOS.to_pylist() if row["id"] != 2]
        table.compact()
    changes = table.changes(commit.version - 1, commit.version, columns=["thumbnail"]).to_arrow()
    assert changes["_change_type"].to_pylist() == ["update"] * 2
    assert changes["thumbnail"].to_pylist() == [expected[0], expected[1]]


def test_merge_of_a_reference_needs_no_required_column(tmp_path):
    (tmp_path / "scans").mkdir()
    (tmp_path / "scans/1.tif").write_bytes(b"scan")
    exif = pa.struct([pa.field("iso", pa.int16(), nullable=False), ("tags", pa.list_(pa.string()))])
    rows = PHOTOS[:2].append_column(
        pa.field("exif", exif, False), pa.array([{"iso": 7, "tags": []}] * 2, exif)
    )
    rows = rows.append_column(pa.field("credit", pa.string(), False), [["a", "b"]])
    prefix = f"--reference-prefix={tmp_path / 'scans'}"
    with Cluster(tmp_path / "cluster", prefix, node_count=1) as cluster:
        table = create_table(cluster.connect_client(), "photos", rows, metric="cosine")
        table.add_columns(reference_columns=["scan"])
        table.merge({"id": [1, 9], "scan": [str(tmp_path / "scans/1.tif")] * 2})
        scoped_token = cluster.connect_client().create_token("write", tables=["photos"])["token"]
        json_rows = [{"id": 0, "scan": str(tmp_path / "scans/1.tif")}]
        for token, status in [(scoped_token, 403), (cluster.token, 200)]:
            response = post_action(cluster, "merge", token, table="photos", rows=json_rows)
            assert response.status_code == status
        actual = table.scan(columns=["*"], where="exif.iso < 9").to_arrow().sort_by("id")
        assert actual.to_pylist() == rows.append_column("scan", [[b"scan"] * 2]).to_pylist()


@pytest.mark.parametrize("is_compacted", [False, True], ids=["at once", "after compaction"])
def test_erasure_finds_merged_and_dropped_values(private_cluster, is_compacted):
    directories = [private_cluster.data_directory]
    table = create_table(private_cluster.connect_client(), "photos", PHOTOS)
    table.add_columns(blob_columns=["thumbnail"])
    table.add_vector_column("new", 8)
    # One pack has the blobs of a dropped column, those of a kept one, and one without a row.
    first = generate_thumbnails([*range(100), 500])
    first = first.append_column("image", generate_photos(101, seed=2)["image"])
    first = first.append_column("new", generate_photos(101, seed=3)["embedding"])
    second = generate_thumbnails([7, 8], seed=4)
    table.merge(first)
    table.merge(second)
    table.merge({"id": [7, 9], "caption": ["the name of a person", "the name of a street"]})
    table.drop_columns(["image", "new", "caption"])
    if is_compacted:
        table.compact()

    values = [get_value(rows, "image", 7) for rows in (PHOTOS, first)]
    values += [get_value(first, "thumbnail", 7), get_value(second, "thumbnail", 0)]
    values += [get_value(first, name, 100) for name in ("image", "thumbnail")]
    values += [first["new"][7].values.to_numpy().tobytes(), b"the name of a person"]
    assert all(find_files(directories, value) for value in values)
    table.erase([7, 500], wait=True)
    assert [index for index, value in enumerate(values) if find_files(directories, value)] == []
    expected = {row["id"]: row["thumbnail"] for row in first.to_pylist() + second.to_pylist()}
    del expected[7], expected[500]
    assert read_thumbnails(table) == expected


def test_purge_frees_dropped_columns(private_cluster):
    table = create_table(private_cluster.connect_client(), "photos", PHOTOS)
    table.add_columns(blob_columns=["thumbnail"])
    table.add_vector_column("new", 8)
    rows = generate_thumbnails(range(100)).append_column(
        "new", generate_photos(100, seed=3)["embedding"]
    )
    table.upsert(
        PHOTOS.append_column("thumbnail", rows["thumbnail"]).append_column("new", rows["new"])
    )
    table.set_retention(versions=1, seconds=0)
    table.drop_columns(["thumbnail", "new"])
    version = table.compact(purge=True)
    # Nothing remains to rewrite, also for a node that reads the log.
    for index in range(3):
        private_cluster.kill_node(index)
        private_cluster.start_node(index)
    assert table.scan(columns=["*"]).to_arrow().sort_by("id").to_pylist() == PHOTOS.to_pylist()
    assert table.compact() == version

    def is_collected():
        table.collect_garbage()
        values = [get_value(rows, "thumbnail", 5), rows["new"][5].values.to_numpy().tobytes()]
        return not any(find_files([private_cluster.data_directory], value) for value in values)

    wait_until(is_collected)


def test_feed_refuses_a_column_that_was_dropped_and_added_again(table):
    table.set_retention(versions=100)
    table.drop_columns(["caption"])
    version = table.add_columns({"caption": pa.string()}).version
    cursor = table.changes(0).to_arrow()["_cursor"][-1].as_py()
    with pytest.raises(pinrank.SnapshotExpiredError, match="'caption' was dropped in version 2"):
        table.changes(1, columns=["caption"])
    assert table.changes(cursor=cursor, columns=["caption"]).to_arrow().num_rows == 0
    # The restore gives every row its caption back.
    restored_version = table.restore_version(1).version
    changes = table.changes(version, columns=["caption"]).to_arrow()
    assert changes["caption"].to_pylist() == PHOTOS["caption"].to_pylist()
    # The restore of a version after the drop clears them again.
    table.restore_version(version)
    changes = table.changes(restored_version, columns=["caption"]).to_arrow()
    assert changes["caption"].to_pylist() == [None] * 100


def test_conditional_write_compares_added_columns_and_conflicts_with_a_drop(table):
    table.set_retention(versions=100)
    first_version = table.get([]).version
    table.add_vector_column("new", 2)
    table.add_columns(blob_columns=["thumbnail"])
    where = "id = 9 AND new IS NULL AND thumbnail IS NULL"
    assert table.delete(where=where, base_version=first_version).row_count == 1
    table.merge({"id": [1, 2], "new": [[1.0, 2.0]] * 2})
    base_version = table.get([]).version
    table.merge({"id": [2, 3], "new": [None, [1.0, 2.0]]})
    table.merge(generate_thumbnails([4]))
    table.compact()
    for row_id in (2, 3, 4):
        with pytest.raises(pinrank.ConflictError, match=f"ID {row_id}"):
            table.delete([row_id], base_version=base_version)
    assert table.delete([0, 1], base_version=base_version).row_count == 2

    table.drop_columns(["caption", "image"])
    dropped_version = table.get([]).version
    for row_id in (5, 6):
        with pytest.raises(pinrank.ConflictError, match="dropped columns"):
            table.delete([row_id], base_version=base_version)
        assert table.delete([row_id], base_version=dropped_version).row_count == 1
        table.compact()
