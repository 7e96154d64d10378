"""Creates a table, searches it, and shows that a pinned snapshot is unaffected by a takedown.

Set PINRANK_URL and PINRANK_TOKEN, then run: python examples/quick_start.py
"""

import numpy as np

import pinrank

ROW_COUNT = 10_000

random = np.random.default_rng(0)
embeddings = random.standard_normal((ROW_COUNT, 128), dtype=np.float32)
rows = {
    "id": np.arange(ROW_COUNT),
    "embedding": embeddings,
    "rights_status": ["cleared", "editorial"] * (ROW_COUNT // 2),
    "image": [random.bytes(1024) for _ in range(ROW_COUNT)],
}

client = pinrank.connect()
table = client.create_table("quick_start", rows, vector_column="embedding", blob_columns=["image"])


def print_best_matches(source):
    result = source.search(
        embeddings[42], k=3, where="rights_status = 'cleared'", columns=["image"]
    )
    for row in result.to_arrow().to_pylist():
        print(
            f"version {result.version}, rank {row['_rank']}: photo {row['id']},"
            f" score {row['_score']:.3f}, {len(row['image'])} bytes"
        )


with table.pin() as snapshot:
    table.update({"rights_status": "revoked"}, ids=[42])
    print_best_matches(snapshot)
    print_best_matches(table)

client.drop_table(table.name)
