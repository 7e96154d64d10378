"""Write archive.npy and its image and text queries, from the distributions of pinrank-bench.

Rows are shuffled. Nine in ten of archive_mixed_queries.npy are text queries, as with editors.
"""

import argparse
from pathlib import Path

import numpy as np

from .vector_files import QUERY_COUNT, Vectors, normalize_rows, save_vectors

CLUSTER_COUNT = 1024
SHOOT_ROWS = 8


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--row-count", type=int, default=1_000_000)
    parser.add_argument("--dimension", type=int, default=128)
    arguments = parser.parse_args()
    generator, dimension = np.random.default_rng(0), arguments.dimension

    def generate_noise(count: int) -> Vectors:
        return 2 * generator.random((count, dimension), np.float32) - 1

    shoot_count = arguments.row_count // SHOOT_ROWS
    cluster_indexes = (generator.random(shoot_count) ** 2 * CLUSTER_COUNT).astype(int)
    shoots = generate_noise(CLUSTER_COUNT)[cluster_indexes] + 0.7 * generate_noise(shoot_count)
    amplitudes = np.where(generator.random((shoot_count, 1)) < 0.3, 0.01, 0.4).astype(np.float32)
    scales = (1 + 8 * np.arange(dimension, dtype=np.float32) / dimension) ** -0.5
    rows = np.empty((shoot_count * SHOOT_ROWS, dimension), np.float32)
    for positions in generator.permutation(len(rows)).reshape(SHOOT_ROWS, -1):
        frames = shoots + amplitudes * generate_noise(shoot_count)
        rows[positions] = normalize_rows(frames * scales)

    unit = dimension**-0.5
    images = generator.choice(rows, QUERY_COUNT) + 0.3 * unit * generate_noise(QUERY_COUNT)
    texts = images + unit * (1.7 * generate_noise(QUERY_COUNT) + 4 * generate_noise(1))
    mixed = np.where(generator.random((QUERY_COUNT, 1)) < 0.9, texts, images)
    save_vectors(arguments.output_directory, "archive", rows)
    for suffix, queries in (("", images), ("_text", texts), ("_mixed", mixed)):
        name = f"archive{suffix}_queries"
        save_vectors(arguments.output_directory, name, normalize_rows(queries))


if __name__ == "__main__":
    main()
