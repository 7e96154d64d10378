"""Seeded rows."""

import numpy as np
import pyarrow as pa

DIMENSION = 8


def generate_vectors(row_count, seed=0):
    return np.random.default_rng(seed).standard_normal((row_count, DIMENSION), dtype=np.float32)


def create_rows(ids, vectors, **columns):
    vectors = np.asarray(vectors, dtype=np.float32)
    embedding = pa.FixedSizeListArray.from_arrays(vectors.reshape(-1), vectors.shape[1])
    return pa.table({"id": pa.array(ids, pa.int64()), "embedding": embedding, **columns})


def generate_photos(row_count, first_id=0, blob_bytes=100, seed=0):
    """Return rows with consecutive IDs and distinct blobs, in the types that a read returns."""
    random = np.random.default_rng([seed, first_id])
    ids = range(first_id, first_id + row_count)
    return create_rows(
        ids,
        generate_vectors(row_count, random),
        caption=pa.array([f"photo {row_id}" for row_id in ids], pa.string()),
        agency_id=pa.array([row_id % 10 for row_id in ids], pa.int32()),
        image=pa.array([random.bytes(blob_bytes) for _ in ids], pa.large_binary()),
    )


def replace_column(rows, name, values):
    return rows.set_column(rows.column_names.index(name), name, [values])


def create_table(client, name, rows, metric="dot"):
    blob_columns = [name for name in rows.schema.names if name == "image"]
    return client.create_table(
        name, rows, vector_column="embedding", metric=metric, blob_columns=blob_columns
    )


def get_ids(rows):
    return rows["id"].to_pylist()


PHOTOS = generate_photos(100)
QUERIES = generate_vectors(5, seed=99).tolist()
