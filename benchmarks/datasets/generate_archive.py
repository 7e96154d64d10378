"""Write archive.npy and its image and text queries, from the distributions of pinrank-bench.

Rows are shuffled. Nine in ten of archive_mixed_queries.npy are text queries, as with editors.
archive_languages_queries.npy has them in six languages, and archive_topics.npy each row's cluster.
"""

import argparse
from pathlib import Path

import numpy as np

from .vector_files import QUERY_COUNT, Vectors, normalize_rows, save_vectors

CLUSTER_COUNT = 1024
LANGUAGE_COUNT = 6


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--row-count", type=int, default=1_000_000)
    parser.add_argument("--dimension", type=int, default=128)
    parser.add_argument(
        "--shoot-rows", type=int, default=8, help="1 resembles one node's share of a large table"
    )
    arguments = parser.parse_args()
    generator, dimension = np.random.default_rng(0), arguments.dimension

    def generate_noise(count: int) -> Vectors:
        return 2 * generator.random((count, dimension), np.float32) - 1

    shoot_count = arguments.row_count // arguments.shoot_rows
    cluster_indexes = (generator.random(shoot_count) ** 2 * CLUSTER_COUNT).astype(int)
    shoots = generate_noise(CLUSTER_COUNT)[cluster_indexes] + 0.7 * generate_noise(shoot_count)
    amplitudes = np.where(generator.random((shoot_count, 1)) < 0.3, 0.01, 0.4).astype(np.float32)
    scales = (1 + 8 * np.arange(dimension, dtype=np.float32) / dimension) ** -0.5
    rows = np.empty((shoot_count * arguments.shoot_rows, dimension), np.float32)
    topics = np.empty(len(rows))
    for positions in generator.permutation(len(rows)).reshape(arguments.shoot_rows, -1):
        frames = shoots + amplitudes * generate_noise(shoot_count)
        rows[positions] = normalize_rows(frames * scales)
        topics[positions] = cluster_indexes

    unit = dimension**-0.5
    images = generator.choice(rows, QUERY_COUNT) + 0.3 * unit * generate_noise(QUERY_COUNT)
    texts = images + unit * (1.7 * generate_noise(QUERY_COUNT) + 4 * generate_noise(1))
    mixed = np.where(generator.random((QUERY_COUNT, 1)) < 0.9, texts, images)
    ranks = ((LANGUAGE_COUNT + 1) ** generator.random(QUERY_COUNT)).astype(int) - 1
    offsets = 4 * generate_noise(LANGUAGE_COUNT)[ranks]
    languages = images + unit * (1.7 * generate_noise(QUERY_COUNT) + offsets)
    languages = np.where(generator.random((QUERY_COUNT, 1)) < 0.9, languages, images)
    save_vectors(arguments.output_directory, "archive", rows)
    save_vectors(arguments.output_directory, "archive_topics", topics)
    query_sets = {"": images, "_text": texts, "_mixed": mixed, "_languages": languages}
    for suffix, queries in query_sets.items():
        name = f"archive{suffix}_queries"
        save_vectors(arguments.output_directory, name, normalize_rows(queries))


if __name__ == "__main__":
    main()
