"""Embeds and loads photos, searches them, applies a rights feed, and takes down and erases one.

Install torch, transformers and pillow, set PINRANK_URL and PINRANK_TOKEN (role admin), then run:

    python examples/photo_archive.py photos catalog.csv feed.csv --query-id 1 --takedown-id 2

The CSV files are comma-separated UTF-8, and each `path` is relative to the photo directory:

    catalog.csv                           feed.csv
    id,path,caption,rights_status         id,rights_status
    1,fjord.jpg,Fjord at dawn,cleared     3,revoked

The first run downloads the model, 89 MB, from Hugging Face. The table is dropped at the end.
"""

import argparse
from pathlib import Path

import torch
from PIL import Image, ImageOps
from pyarrow import csv
from transformers import AutoImageProcessor, AutoModel

import pinrank

MODEL_NAME = "facebook/dinov2-small"
BATCH_ROW_COUNT = 16
IS_CLEARED = "rights_status = 'cleared'"


def read_csv(path, text_columns):
    types = {"id": "int64"} | dict.fromkeys(text_columns, "string")
    return csv.read_csv(
        path,
        parse_options=csv.ParseOptions(newlines_in_values=True),
        convert_options=csv.ConvertOptions(column_types=types, include_columns=list(types)),
    )


def embed_photos(catalog, photo_directory):
    """Yield batches of `catalog` with the columns `embedding` and `image` added."""
    processor = AutoImageProcessor.from_pretrained(MODEL_NAME)
    model = AutoModel.from_pretrained(MODEL_NAME)
    for batch in catalog.to_batches(BATCH_ROW_COUNT):
        rows = batch.to_pydict()
        paths = [photo_directory / path for path in rows["path"]]
        images = [ImageOps.exif_transpose(Image.open(path)).convert("RGB") for path in paths]
        with torch.inference_mode():
            embeddings = model(**processor(images, return_tensors="pt")).pooler_output.numpy()
        yield rows | {"embedding": embeddings, "image": [path.read_bytes() for path in paths]}


def print_cleared_matches(table, query_id):
    result = table.search(vector_ids=[query_id], k=3, where=IS_CLEARED)
    for row in result.to_arrow().to_pylist():
        print(f"  photo {row['id']}, score {row['_score']:.2f}: {row['caption']}")


def take_down_and_erase(table, photo_id):
    stale_rows = table.get([photo_id], columns=["*"]).to_arrow()
    commit = table.take_down([photo_id], reason="the photographer's request")
    print(f"takedown: {commit.row_count} deleted")
    print(f"stale upsert: barred IDs {table.upsert(stale_rows).barred_ids}")
    # The files of older versions hold the photo until it is erased.
    print(f"erasure: {table.erase([photo_id], wait=True)['state']}")


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("photo_directory", type=Path)
    parser.add_argument("catalog", type=Path)
    parser.add_argument("feed", type=Path)
    parser.add_argument("--query-id", type=int, required=True)
    parser.add_argument("--takedown-id", type=int, required=True)
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    catalog = read_csv(arguments.catalog, ["path", "caption", "rights_status"])
    feed = read_csv(arguments.feed, ["rights_status"])
    client = pinrank.connect()
    table = client.create_table(
        "photo_archive",
        embed_photos(catalog, arguments.photo_directory),
        vector_column="embedding",
        blob_columns=["image"],
    )
    try:
        print(f"load: {table.count_rows()} photos, {table.count_rows(IS_CLEARED)} cleared")
        print_cleared_matches(table, arguments.query_id)

        commit = table.merge(feed)
        print(f"feed: {commit.row_count} updated, absent IDs {commit.absent_ids}")
        print_cleared_matches(table, arguments.query_id)

        take_down_and_erase(table, arguments.takedown_id)
    finally:
        client.drop_table(table.name)


if __name__ == "__main__":
    main()
