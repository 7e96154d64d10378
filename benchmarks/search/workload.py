"""Tables, searches and their results as NumPy arrays."""

import os
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import numpy as np
import numpy.typing as npt
import pyarrow as pa

from ..datasets.vector_files import DIMENSION, Vectors, normalize_rows

Ids = npt.NDArray[np.int64]
Scores = npt.NDArray[np.float64]
RowMask = npt.NDArray[np.bool_]

CORE_COUNT = len(os.sched_getaffinity(0))
QUERY_COUNT = 500
BUCKET_COUNT = 1000
BLOCK_ROW_COUNT = 16_384


def split_blocks(row_count: int) -> list[slice]:
    starts = range(0, row_count, BLOCK_ROW_COUNT)
    return [slice(start, min(start + BLOCK_ROW_COUNT, row_count)) for start in starts]


def generate_unit_vectors(row_count: int, dimension: int, seed: int) -> Vectors:
    """Return vectors that are distributed uniformly on the unit sphere."""
    vectors = np.empty((row_count, dimension), np.float32)

    def fill_block(block: slice) -> None:
        generator = np.random.default_rng([seed, block.start])
        vectors[block] = normalize_rows(generator.standard_normal(vectors[block].shape, np.float32))

    with ThreadPoolExecutor(CORE_COUNT) as executor:
        list(executor.map(fill_block, split_blocks(row_count)))
    return vectors


class Dataset:
    """Queries, and rows whose ID is their index. The column `bucket` is uniformly random."""

    def __init__(self, vectors: Vectors, queries: Vectors, metric: Literal["dot", "l2"]) -> None:
        self.vectors, self.queries, self.metric = vectors, queries[:QUERY_COUNT], metric
        self.buckets = np.random.default_rng(2).integers(BUCKET_COUNT, size=len(vectors))

    @classmethod
    def generate_random(cls, row_count: int, dimension: int = DIMENSION) -> "Dataset":
        queries = generate_unit_vectors(QUERY_COUNT, dimension, seed=1)
        return cls(generate_unit_vectors(row_count, dimension, seed=0), queries, "dot")

    @classmethod
    def load_by_name(
        cls, name: str, data_directory: Path, max_row_count: int, has_text_queries: bool
    ) -> "Dataset":
        if name == "random":
            return cls.generate_random(max_row_count)
        vectors = np.load(data_directory / f"{name}.npy", mmap_mode="r")[:max_row_count]
        queries = np.load(
            data_directory / f"{name}{'_text' if has_text_queries else ''}_queries.npy"
        )
        return cls(vectors, queries, "l2" if name == "sift" else "dot")

    def create_batches(self) -> Iterator[pa.RecordBatch]:
        row_count, dimension = self.vectors.shape
        for block in split_blocks(row_count):
            ids = np.arange(block.start, block.stop)
            vectors = pa.FixedSizeListArray.from_arrays(self.vectors[block].ravel(), dimension)
            yield pa.record_batch({"id": ids, "vector": vectors, "bucket": self.buckets[block]})


@dataclass(frozen=True)
class Search:
    """Sequential requests of `request_size` queries each."""

    queries: Vectors
    request_size: int
    k: int
    where: str | None = None
    #: The live rows that satisfy `where`. The default is all rows.
    matches: RowMask | None = None

    def split_requests(self) -> list[Vectors]:
        return np.split(self.queries, len(self.queries) // self.request_size)

    def __str__(self) -> str:
        return f"{self.request_size} x top {self.k:,}"


def create_batch_search(queries: Vectors) -> Search:
    return Search(queries, request_size=len(queries), k=1000)


def create_single_searches(queries: Vectors) -> Search:
    return Search(queries[:32], request_size=1, k=50)
