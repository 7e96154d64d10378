"""Every kind of read sees a blob that an update has cleared as null."""

from support.data import create_rows, generate_vectors


def test_reads_and_filters_see_a_cleared_blob(client, table_name):
    vectors = generate_vectors(5000)
    rows = create_rows(range(5000), vectors, image=[b"jpeg"] * 5000)
    table = client.create_table(table_name, rows, vector_column="embedding", blob_columns=["image"])
    version = table.update({"image": None}, ids=[1]).version
    assert table.count_rows(where="image IS NULL", version=version - 1) == 0
    for _ in "updated", "purged":
        images = table.get([0, 1], columns=["image"]).to_arrow()["image"]
        assert images.to_pylist() == [b"jpeg", None]
        assert table.count_rows(where="image IS NOT NULL") == 4999
        matches = table.search(vectors[0], k=2, where="image IS NULL", columns=["id", "image"])
        assert matches.to_arrow().select(["id", "image"]).to_pylist() == [{"id": 1, "image": None}]
        table.compact(purge=True)
