"""FAISS's exact indexes at the fastest settings that we found: one shard for each core."""

from concurrent.futures import ThreadPoolExecutor

import faiss
import numpy as np
from threadpoolctl import threadpool_info

from ..datasets.vector_files import Vectors
from .workload import CORE_COUNT, Dataset, Ids, Search

faiss.cvar.distance_compute_blas_threshold = 1000
faiss.cvar.distance_compute_blas_database_bs = 512
PANORAMA_LEVEL_COUNT = 8
PANORAMA_BATCH_SIZE = 1024
PCA_ROW_COUNT = 200_000


def describe_faiss() -> str:
    kernels = sorted({pool["architecture"] for pool in threadpool_info() if "architecture" in pool})
    return f"FAISS {faiss.__version__}: {faiss.SIMDConfig.get_level_name()}, OpenBLAS {kernels}"


class FlatPeer:
    """`IndexFlat`: the fastest peer for batches, and for single queries on random vectors."""

    name = "FAISS flat"

    def __init__(self, dataset: Dataset) -> None:
        self.is_l2 = dataset.metric == "l2"
        self.executor = ThreadPoolExecutor(
            CORE_COUNT, initializer=faiss.omp_set_num_threads, initargs=(1,)
        )
        shards = np.array_split(dataset.vectors, CORE_COUNT)
        self.first_ids = np.cumsum([0, *map(len, shards)])
        self.indexes = [self.build_index(shard) for shard in shards]

    def build_index(self, shard: Vectors) -> faiss.Index:
        index = (faiss.IndexFlatL2 if self.is_l2 else faiss.IndexFlatIP)(shard.shape[1])
        index.add(shard)
        return index

    def send_request(self, search: Search, queries: Vectors) -> Ids:
        def search_shard(index: faiss.Index, first_id: int) -> tuple[Vectors, Ids]:
            distances, positions = index.search(queries, search.k)
            return distances if self.is_l2 else -distances, positions + first_id

        results = self.executor.map(search_shard, self.indexes, self.first_ids)
        distances, ids = map(np.hstack, zip(*results, strict=True))
        return np.take_along_axis(ids, np.argsort(distances)[:, : search.k], axis=1)


class PanoramaPeer(FlatPeer):
    """`IndexFlatPanorama` after a PCA rotation: the fastest for single queries on real vectors."""

    name = "FAISS Panorama"

    def __init__(self, dataset: Dataset) -> None:
        eigenvectors = np.linalg.eigh(np.cov(dataset.vectors[:PCA_ROW_COUNT].T))[1]
        self.rotation = eigenvectors[:, ::-1].astype(np.float32)
        super().__init__(dataset)

    def build_index(self, shard: Vectors) -> faiss.Index:
        index_type = faiss.IndexFlatL2Panorama if self.is_l2 else faiss.IndexFlatIPPanorama
        index = index_type(shard.shape[1], PANORAMA_LEVEL_COUNT, PANORAMA_BATCH_SIZE)
        index.add(shard @ self.rotation)
        return index

    def send_request(self, search: Search, queries: Vectors) -> Ids:
        # Unlike a matrix product, einsum wakes no BLAS thread that would compete with the shards.
        return super().send_request(search, np.einsum("ij,jk", queries, self.rotation))
