"""An erasure of a row whose vector was among the queries to which indexes are fitted."""

import numpy as np

from support.cluster import Cluster, wait_until


def test_erasure_waits_until_no_index_is_fitted_to_earlier_queries(tmp_path):
    generator = np.random.default_rng(0)

    def generate_rows(first_id, row_count, offset=0):
        vectors = generator.standard_normal((row_count, 64), dtype=np.float32) + offset
        return {"id": np.arange(row_count) + first_id, "embedding": vectors}

    def is_optimized():
        status = client.get_status()["nodes"][0]["status"]["search"]
        return (status["loaded_segment_count"], status["optimizing_segment_count"]) == (3, 0)

    def list_index_files():
        return list(tmp_path.rglob("*.index"))

    with Cluster(tmp_path / "cluster", node_count=1) as cluster:
        client, queries = cluster.connect_client(), generate_rows(0, 256, offset=3)
        texts = client.create_table("texts", queries, vector_column="embedding")
        photos = client.create_table("photos", generate_rows(0, 100), vector_column="embedding")
        photos.search(queries["embedding"], k=1).to_arrow()
        photos.upsert(generate_rows(100, 9000))
        wait_until(is_optimized)
        expected = photos.search(queries["embedding"][0], k=10).to_arrow()
        # An optimized index is stored unless it is fitted to queries.
        assert not list_index_files()

        texts.wait_for_erasure(texts.erase([7])["erasure_id"], timeout_seconds=60)
        wait_until(list_index_files)
        assert photos.search(queries["embedding"][0], k=10).to_arrow() == expected
