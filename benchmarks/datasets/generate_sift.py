"""Write sift.npy and sift_queries.npy: shuffled, unnormalized OpenCV SIFT descriptors."""

import argparse
import os
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import cv2
import numpy as np
import numpy.typing as npt

from .vector_files import DIMENSION, QUERY_COUNT, save_dataset

CONTRAST_THRESHOLD = 0.01
MAX_QUERIES_PER_PHOTOGRAPH = 200


def extract_descriptors(path: Path, is_mirrored: bool = False) -> npt.NDArray[np.uint8]:
    image = cv2.imread(str(path), cv2.IMREAD_GRAYSCALE)
    if is_mirrored:
        image = cv2.flip(image, 1)
    detector = cv2.SIFT_create(contrastThreshold=CONTRAST_THRESHOLD)
    _, descriptors = detector.detectAndCompute(image, None)
    if descriptors is None:
        return np.empty((0, DIMENSION), np.uint8)
    return descriptors.astype(np.uint8)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("photograph_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--row-count", type=int, default=4_000_000)
    arguments = parser.parse_args()

    cv2.setNumThreads(1)
    generator = np.random.default_rng(0)
    base_paths = sorted(arguments.photograph_directory.glob("base/*.png"))
    held_out_paths = sorted(arguments.photograph_directory.glob("held_out/*.png"))
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        descriptors = np.concatenate(list(executor.map(extract_descriptors, base_paths)))
        print(f"unmirrored_descriptor_count={len(descriptors)}")
        missing_count = arguments.row_count - len(descriptors)
        if missing_count > 0:
            extract_mirrored = partial(extract_descriptors, is_mirrored=True)
            mirrored = np.concatenate(list(executor.map(extract_mirrored, base_paths)))
            mirrored = generator.permutation(mirrored)[:missing_count]
            descriptors = np.concatenate([descriptors, mirrored])
        query_blocks = [
            generator.permutation(block)[:MAX_QUERIES_PER_PHOTOGRAPH]
            for block in executor.map(extract_descriptors, held_out_paths)
        ]
    if len(descriptors) < arguments.row_count:
        parser.error(f"--row-count={arguments.row_count} exceeds {len(descriptors)} descriptors")
    queries = generator.permutation(np.concatenate(query_blocks))[:QUERY_COUNT]
    descriptors = generator.permutation(descriptors)[: arguments.row_count]
    save_dataset(arguments.output_directory, "sift", descriptors, queries)


if __name__ == "__main__":
    main()
