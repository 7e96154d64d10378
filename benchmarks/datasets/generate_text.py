"""Write text.npy and text_queries.npy: reduced MiniLM embeddings of WordNet texts.

The texts are the distinct definitions and example sentences of WordNet's glosses.
"""

import argparse
import os
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import onnxruntime
from huggingface_hub import hf_hub_download
from tokenizers import Padding, Tokenizer, Truncation

from .vector_files import QUERY_COUNT, Vectors, normalize_rows, save_reduced_dataset

MODEL_NAME = "Xenova/all-MiniLM-L6-v2"
BATCH_SIZE = 128
MAX_TOKEN_COUNT = 128


class TextEncoder:
    """Computes mean-pooled, normalized sentence embeddings on the calling thread."""

    def __init__(self) -> None:
        tokenizer = Tokenizer.from_file(hf_hub_download(MODEL_NAME, "tokenizer.json"))
        tokenizer.truncation, tokenizer.padding = Truncation(MAX_TOKEN_COUNT), Padding()
        self.tokenizer = tokenizer.compile()
        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads = 1
        onnxruntime.disable_telemetry_events()
        model_path = hf_hub_download(MODEL_NAME, "onnx/model.onnx")
        self.session = onnxruntime.InferenceSession(model_path, options, ["CPUExecutionProvider"])

    def embed_batch(self, texts: list[str]) -> Vectors:
        encodings = self.tokenizer.encode_batch(texts)
        mask = np.array([encoding.attention_mask for encoding in encodings])
        inputs = {
            "input_ids": np.array([encoding.ids for encoding in encodings]),
            "attention_mask": mask,
            "token_type_ids": np.zeros_like(mask),
        }
        hidden_states = self.session.run(None, inputs)[0]
        return normalize_rows((hidden_states * mask[..., None]).sum(axis=1))


def read_texts(package_directory: Path) -> list[str]:
    """Return distinct lowercase texts, sorted by length to minimize padding."""
    texts = set()
    for path in package_directory.glob("wordnet-base/**/data.*"):
        for line in path.read_text(encoding="latin-1").lower().splitlines():
            gloss = line.partition(" | ")[2]
            texts.add(gloss.partition('"')[0].strip(" ;:"))
            texts.update(example.strip() for example in re.findall(r'"([^"]+)"', gloss))
    return sorted((text for text in texts if len(text) > 3), key=lambda text: (len(text), text))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("package_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()

    texts = read_texts(arguments.package_directory)
    batches = [texts[start : start + BATCH_SIZE] for start in range(0, len(texts), BATCH_SIZE)]
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        vectors = np.concatenate(list(executor.map(TextEncoder().embed_batch, batches)))
    vectors = np.random.default_rng(0).permutation(vectors)
    save_reduced_dataset(
        arguments.output_directory, "text", vectors[QUERY_COUNT:], vectors[:QUERY_COUNT]
    )


if __name__ == "__main__":
    main()
