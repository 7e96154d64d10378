"""Dimensionality reduction and output shared by the data set generators."""

from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt

Vectors = npt.NDArray[np.float32]

DIMENSION = 128
QUERY_COUNT = 1000


def normalize_rows(vectors: npt.NDArray[Any]) -> Vectors:
    return np.asarray(vectors / np.linalg.norm(vectors, axis=1, keepdims=True), np.float32)


def save_vectors(directory: Path, name: str, vectors: npt.ArrayLike) -> None:
    """Write NAME.npy as float32."""
    directory.mkdir(parents=True, exist_ok=True)
    np.save(directory / f"{name}.npy", np.ascontiguousarray(vectors, dtype=np.float32))
    print(f"{name}.npy: shape={np.shape(vectors)}", flush=True)


def save_dataset(directory: Path, name: str, rows: npt.ArrayLike, queries: npt.ArrayLike) -> None:
    """Write NAME.npy and NAME_queries.npy."""
    save_vectors(directory, name, rows)
    save_vectors(directory, f"{name}_queries", queries)


def fit_projection(centered_rows: Vectors) -> Vectors:
    """Return the matrix of a PCA without whitening, followed by a random rotation."""
    eigenvectors = np.linalg.eigh(np.cov(centered_rows.T))[1]
    gaussian = np.random.default_rng(0).standard_normal((DIMENSION, DIMENSION))
    rotation, triangular = np.linalg.qr(gaussian)
    rotation *= np.sign(np.diag(triangular))
    return np.asarray(eigenvectors[:, ::-1][:, :DIMENSION] @ rotation, np.float32)


def save_reduced_dataset(directory: Path, name: str, rows: Vectors, queries: Vectors) -> None:
    """Project `rows` and `queries` with a matrix fitted on `rows`, normalize and save them."""
    mean = rows.mean(axis=0, dtype=np.float64).astype(np.float32)
    matrix = fit_projection(rows - mean)
    reduced = (normalize_rows((vectors - mean) @ matrix) for vectors in (rows, queries))
    save_dataset(directory, name, *reduced)
