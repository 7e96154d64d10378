"""Seeded rows with distinct random blobs, and the checks that every engine's stream must pass."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

import pinrank

from ..cluster import LocalCluster

DIMENSION = 128
K = 1000
COLUMNS = ["caption", "rights", "image"]
RIGHTS = ["editorial", "royalty-free", "rights-managed", "restricted"]
WRITE_BATCH_BYTES = 64 << 20
MAX_WRITE_BATCH_ROWS = 50_000


@dataclass
class Search:
    vectors: NDArray[np.float32]
    #: The ranking, from a separate search without blobs.
    expected_ids: NDArray[np.int64]


class Archive:
    """The first 8 bytes of each blob are its row's ID. `blob_bytes` is a multiple of 8."""

    def __init__(self, row_count: int, blob_bytes: int) -> None:
        self.row_count = row_count
        self.blob_bytes = blob_bytes
        self.checksums = np.zeros(row_count, np.uint64)

    def generate_batches(self) -> Iterator[pa.RecordBatch]:
        random = np.random.Generator(np.random.SFC64(0))
        batch_rows = min(WRITE_BATCH_BYTES // self.blob_bytes, MAX_WRITE_BATCH_ROWS)
        for start in range(0, self.row_count, batch_rows):
            ids = np.arange(start, min(start + batch_rows, self.row_count))
            words = random.bit_generator.random_raw((len(ids), self.blob_bytes // 8))
            words[:, 0] = ids
            self.checksums[ids] = words.sum(axis=1)
            offsets = np.arange(len(ids) + 1) * self.blob_bytes
            buffers = [None, pa.py_buffer(offsets), pa.py_buffer(words)]
            components = random.standard_normal(len(ids) * DIMENSION, np.float32)
            yield pa.record_batch(
                {
                    "id": ids,
                    "vector": pa.FixedSizeListArray.from_arrays(components, DIMENSION),
                    "caption": [
                        f"Photograph {row_id}, collection {row_id % 977}" for row_id in ids
                    ],
                    "rights": [RIGHTS[row_id % len(RIGHTS)] for row_id in ids],
                    "agency_id": ids % 10,
                    "image": pa.Array.from_buffers(pa.large_binary(), len(ids), buffers),
                }
            )

    def create_table(self, cluster: LocalCluster) -> pinrank.Table:
        table = cluster.client.create_table(
            "photos", self.generate_batches(), vector_column="vector", blob_columns=["image"]
        )
        cluster.wait_until_optimized()
        return table

    def verify_stream(self, search: Search, batches: Iterable[pa.RecordBatch]) -> Iterator[int]:
        """Yield each batch's row count after checking it.

        Checks every row's ID and blob prefix, and the checksum of each batch's last blob.
        """
        expected_ids = search.expected_ids
        for batch in batches:
            ids, images = batch["id"].to_numpy(), batch["image"]
            words = np.frombuffer(images.buffers()[2], np.uint64, len(ids) * self.blob_bytes // 8)
            words = words.reshape(len(ids), -1)
            if not ids.tobytes() == expected_ids[: len(ids)].tobytes() == words[:, 0].tobytes():
                raise ValueError(f"the batch from ID {ids[0]} on is not in rank order")
            if words[-1].sum() != self.checksums[ids[-1]]:
                raise ValueError(f"the blob of ID {ids[-1]} has wrong bytes")
            expected_ids = expected_ids[len(ids) :]
            yield len(ids)
        if len(expected_ids):
            raise ValueError(f"the stream lacks its last {len(expected_ids)} rows")


def create_search(table: pinrank.Table, query_count: int, seed: int) -> Search:
    vectors = np.random.default_rng(seed).standard_normal((query_count, DIMENSION), np.float32)
    return rank_queries(table, vectors)


def rank_queries(table: pinrank.Table, vectors: NDArray[np.float32]) -> Search:
    return Search(vectors, table.search(vectors, K, columns=[]).to_arrow()["id"].to_numpy())
