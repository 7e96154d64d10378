"""Write clip.npy or resnet.npy: normalized embeddings of random crops of the photographs.

Image queries are crops of the held-out photographs. For CLIP, clip_text_queries.npy embeds WordNet
nouns, as single terms, as short descriptions and as definitions.
"""

import argparse
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import timm
import torch
from PIL import Image
from transformers import CLIPModel, CLIPTokenizer

from .vector_files import QUERY_COUNT, Vectors, normalize_rows, save_dataset, save_vectors

CLIP_NAME = "laion/CLIP-ViT-B-32-laion2B-s34B-b79K"
RESNET_NAME = "hf_hub:timm/resnet18.a1_in1k"
BATCH_SIZE = 50
MAX_PHOTOGRAPH_SIDE = 768
PIXEL_MEAN, PIXEL_DEVIATION = torch.tensor([0.485, 0.456, 0.406]), 0.25
#: The WordNet categories of animals, artifacts, food, locations, objects, people and plants.
VISIBLE_CATEGORIES = {"05", "06", "13", "15", "17", "18", "20"}


def embed_crops(
    embed_pixels: Callable[[torch.Tensor], torch.Tensor],
    data_type: torch.dtype,
    side: int,
    directory: Path,
    count: int,
) -> Vectors:
    """Return the embeddings of `count` crops of `side` pixels, on one thread for each core."""
    photographs = [Image.open(path).convert("RGB") for path in sorted(directory.glob("*.png"))]
    for photograph in photographs:
        photograph.thumbnail((MAX_PHOTOGRAPH_SIDE, MAX_PHOTOGRAPH_SIDE))

    def embed_batch(seed: int) -> Vectors:
        generator, crops = np.random.default_rng(seed), []
        for index in generator.integers(len(photographs), size=BATCH_SIZE):
            photograph = photographs[index]
            length = min(photograph.size) * 2 ** generator.uniform(-3, 0)
            left, top = generator.random(2) * (np.array(photograph.size) - length)
            box = (left, top, left + length, top + length)
            crops.append(photograph.resize((side, side), Image.Resampling.BILINEAR, box))
        pixels = (torch.from_numpy(np.stack(crops)) / 255 - PIXEL_MEAN) / PIXEL_DEVIATION
        with torch.inference_mode():
            embeddings = embed_pixels(pixels.permute(0, 3, 1, 2).to(data_type))
        return normalize_rows(embeddings.float().numpy())

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        return np.concatenate(list(executor.map(embed_batch, range(count // BATCH_SIZE))))


def choose_texts(package_directory: Path) -> list[str]:
    path = next(package_directory.glob("wordnet-base/**/data.noun"))
    lines = path.read_text(encoding="latin-1").splitlines()
    lines = [line for line in lines if "|" in line and line.split()[1] in VISIBLE_CATEGORIES]
    texts = []
    for index in np.random.default_rng(0).permutation(len(lines))[:QUERY_COUNT]:
        term = lines[index].split()[4].replace("_", " ")
        definition = lines[index].partition(" | ")[2].partition(";")[0]
        texts.append((term, f"a photo of a {term}", definition)[index % 3])
    return texts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", choices=["clip", "resnet"])
    parser.add_argument("package_directory", type=Path)
    parser.add_argument("photograph_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--row-count", type=int, default=100_000)
    parser.add_argument("--bfloat16", action="store_true", help="faster on CPUs with AMX")
    arguments = parser.parse_args()
    data_type = torch.bfloat16 if arguments.bfloat16 else torch.float32

    torch.set_num_threads(1)
    if arguments.model == "clip":
        model = CLIPModel.from_pretrained(CLIP_NAME).to(data_type)
        tokenizer = CLIPTokenizer.from_pretrained(CLIP_NAME)
        texts = choose_texts(arguments.package_directory)
        tokens = tokenizer(texts, padding=True, truncation=True, max_length=24, return_tensors="pt")
        with torch.inference_mode():
            embeddings = model.text_projection(model.text_model(**tokens).pooler_output)
        queries = normalize_rows(embeddings.float().numpy())
        save_vectors(arguments.output_directory, "clip_text_queries", queries)

        def embed_pixels(pixels: torch.Tensor) -> torch.Tensor:
            return model.visual_projection(model.vision_model(pixels).pooler_output)

        side = 224
    else:
        model = timm.create_model(RESNET_NAME, pretrained=True, num_classes=0).eval()
        embed_pixels, side = model.to(data_type, memory_format=torch.channels_last), 64
    rows, queries = (
        embed_crops(embed_pixels, data_type, side, arguments.photograph_directory / name, count)
        for name, count in (("base", arguments.row_count), ("held_out", QUERY_COUNT))
    )
    save_dataset(arguments.output_directory, arguments.model, rows, queries)


if __name__ == "__main__":
    main()
