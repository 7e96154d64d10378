"""A join gives each row the vector of its own shard, or is refused."""

import csv
import itertools
import random
import subprocess

import numpy as np
import pyarrow as pa
import pytest

from support.cluster import BINARY_PATH
from support.commands import Importer, create_rows

# Each template names the file of a shard's key.
TEMPLATES = ["{}", "part_{}", "{}_data", "shard={}/data", "v2_{}", "{0}/{0}"]
KEY_LISTS = [
    [0, 1, 2, 3, 4],
    [8, 9, 10, 11, 12],
    ["000", "001", "002", "003", "004"],
    [0, 2, 4, 6, 8],
    ["0_0", "0_1", "1_0", "1_1", "2_0"],
    ["2024-01-30", "2024-01-31", "2024-02-01", "2024-02-02", "2024-03-01"],
    ["news", "news_archive", "news-local", "New York", "Ústí"],
    ["train_0", "train_1", "val_0", "val_1", "test"],
    ["09", "0a", "0b", "10", "1a"],
]


@pytest.fixture
def importer(cluster, client, table_name, tmp_path):
    return Importer(cluster, client, table_name, tmp_path)


def write_shards(importer, template, keys, row_counts, has_ids=True):
    """Write one side of a join, and return its names. A key of None is a missing shard."""
    names, offsets = [], itertools.pairwise(itertools.accumulate(row_counts, initial=0))
    for key, (start, end) in zip(keys, offsets, strict=True):
        if key is None:
            continue
        ids, name = np.arange(start, end), template.format(key)
        if name.endswith(".npy"):
            np.save(importer.create_path(name), np.stack([np.ones(len(ids)), ids], axis=1))
        else:
            importer.write_parquet(name, pa.table({"id" if has_ids else "rank": ids}))
        names.append(name)
    return names


def write_manifest(importer, lines):
    with importer.create_path("manifest.csv").open("w", newline="") as file:
        csv.writer(file).writerows(lines)
    return ".", "--manifest", "manifest.csv"


def assert_joined(importer, row_count, *arguments):
    rows = importer.import_rows(*arguments).select(["id", "embedding"])
    assert rows.to_pylist() == create_rows(range(row_count)).to_pylist()


@pytest.mark.parametrize("seed", range(60))
def test_generated_input_is_joined_rightly_or_refused(importer, seed):
    """As the manual assumes, equal keys name one shard. Each side keeps several files."""
    generator = random.Random(seed)
    row_counts = generator.choice([[2] * 5, [2] * 5, generator.choices(range(4), k=5)])
    key_lists = [generator.choice(KEY_LISTS)] * 2
    if generator.random() < 0.25:
        key_lists[1] = generator.choice([[20, 21, 22, 23, 24], list("edcba")])
    templates = generator.choices(TEMPLATES, k=2)
    missing_count, sides = generator.choice([0, 1, 1, 2]), []
    for keys, template, extension in zip(key_lists, templates, ["npy", "parquet"], strict=True):
        missing = generator.sample(keys, missing_count)
        keys = [None if key in missing else key for key in keys]
        sides.append(
            write_shards(importer, f"{extension}/{template}.{extension}", keys, row_counts)
        )
    arguments = generator.choice(
        [["."], generator.sample(sides[0] + sides[1], k=10 - 2 * missing_count)]
    )
    command = [BINARY_PATH, "import", importer.table_name, *arguments]
    status = subprocess.call(command, env=importer.environment, cwd=importer.directory)
    if status == 0:
        rows = importer.client.open_table(importer.table_name).scan(columns=["*"]).to_arrow()
        assert rows["embedding"].to_pylist() == [[1, row_id] for row_id in rows["id"].to_pylist()]
        return
    assert status == 1
    assert importer.table_name not in importer.client.list_tables()
    if missing_count == 0:
        assert (key_lists[0], templates[0]) != (key_lists[1], templates[1])
        assert_joined(
            importer, sum(row_counts), *write_manifest(importer, zip(*sides, strict=True))
        )


@pytest.mark.parametrize(
    ("keys", "templates"),
    [
        ([7], ["clip_l14.npy", "photos_2024.parquet"]),
        (["news", "news_archive", "Ústí"], ["{}.npy", "{}.parquet"]),
        (["train/0", "train/1", "val/0"], ["vectors/{}.npy", "rows/{}.parquet"]),
        ([0, 2, 10], ["img_emb/img_emb_{}.npy", "metadata/metadata_{:04}.parquet"]),
        ([1, 2, 3], ["emb-{:05}-of-00003.npy", "train-{:05}-of-00003.parquet"]),
        ([9, 10, 11], ["shard_{}/vectors.npy", "shard_{}/rows.parquet"]),
        (["01-31", "02-01"], ["emb_2024-{}.npy", "meta/2024-{}.parquet"]),
        ([30, 31], ["emb_{}.01.2024.npy", "meta_2024-01-{}.parquet"]),
        ([0, 1, 2], ["emb_{}.npy", "train-{:05}-of-00003.parquet"]),
        ([0, 1, 2], ["vit_b32_{}.npy", "part-{:05}-3f2a9c-c000.snappy.parquet"]),
        (["train", "test"], ["{}/emb.npy", "{}/meta.parquet"]),
    ],
)
def test_files_with_equal_stems_or_numbers_are_joined(importer, keys, templates):
    row_counts = range(1, len(keys) + 1)
    matrices, files = (write_shards(importer, name, keys, row_counts) for name in templates)
    assert_joined(importer, sum(row_counts), *reversed(matrices), *files)


@pytest.mark.parametrize(
    ("matrix_keys", "file_keys", "row_counts"),
    [([0, None, 2], [0, 1, 2], [2, 0, 2]), ([0, 1], [None, 1], [0, 2]), ([0, 1], [0, 1], [0, 2])],
)
def test_shard_without_rows_needs_no_partner(importer, matrix_keys, file_keys, row_counts):
    write_shards(importer, "emb_{}.npy", matrix_keys, row_counts)
    write_shards(importer, "meta_{}.parquet", file_keys, row_counts)
    assert_joined(importer, sum(row_counts))


@pytest.mark.parametrize(
    ("matrix_keys", "file_keys"),
    [
        ([0, 1, 2], [0, 1, 3]),
        ([1, 2, 3], [0, 1, 2]),
        ([0, 1], [0, 5]),
        ([0, 1, 2], ["2024-01-02", "2024-01-03", "2024-01-05"]),
        ([0, 1, 2], ["animals", "food", "sport"]),
        (["31.01.2024", "01.02.2024"], ["2024-01-31", "2024-02-01"]),
        (["train_0", "val_1"], ["train_1", "val_0"]),
        (["rank0_part1", "rank1_part0"], ["part1_rank0", "part0_rank1"]),
    ],
)
def test_files_with_other_names_need_a_manifest(importer, matrix_keys, file_keys):
    row_counts = [2] * len(matrix_keys)
    matrices = write_shards(importer, "emb_{}.npy", matrix_keys, row_counts)
    files = write_shards(importer, "meta_{}.parquet", file_keys, row_counts)
    importer.assert_refused("with its stem or its number; add the missing file")
    arguments = write_manifest(importer, zip(matrices, files, strict=True))
    assert_joined(importer, sum(row_counts), *arguments)


def test_two_files_with_one_stem_are_refused(importer):
    write_shards(importer, "{}.npy", ["news", "sport"], [2, 1])
    write_shards(importer, "{}", ["news.parquet", "news.pq", "sport.parquet"], [1, 1, 1])
    importer.assert_refused("have the same stem")


def test_manifest_joins_one_matrix_with_a_directory_in_numeric_order(importer):
    write_shards(importer, "{}.npy", ["all"], [12])
    write_shards(importer, "rows/part-{}.parquet", range(12), [1] * 12)
    importer.assert_refused("--manifest FILE")
    assert_joined(importer, 12, *write_manifest(importer, [["all.npy", "rows"]]))


def test_manifest_joins_a_partition_tree(importer):
    write_shards(importer, "emb/{}.npy", ["cz_Ústí", "at_Wien_0", "at_Wien_1"], [3, 2, 2])
    names = [f"country={key}/part-{index}" for key in ["cz", "at"] for index in range(2)]
    write_shards(importer, "meta/{}.parquet", names, [1, 2, 3, 1])
    lines = [
        ["emb/cz_Ústí.npy", "meta/country=cz"],
        ["meta/country=at/", "emb/at_Wien_0.npy", "./emb/at_Wien_1.npy"],
    ]
    assert_joined(importer, 7, *write_manifest(importer, lines))


@pytest.mark.parametrize(
    ("lines", "expected_message"),
    [
        ([["a.npy", "rows/x.parquet"]], "no line lists ./b.npy"),
        ([["a.npy", "rows/y.parquet"], ["b.npy", "rows/x.parquet"]], "line 1 of the manifest"),
        ([["a.npy", "rows/x.parquet"], ["a.npy", "rows/y.parquet"]], "a.npy is listed twice"),
        ([["a.npy", "b.npy", "rows"]], "line 1: 'rows': the files of this directory have no order"),
        ([["matrix", "rows"]], "line 1: 'matrix': No such file"),
        ([["manifest.csv"]], "not among the input files"),
    ],
)
def test_wrong_manifest_is_refused(importer, lines, expected_message):
    write_shards(importer, "{}.npy", "ab", [1, 2])
    write_shards(importer, "rows/{}.parquet", "xy", [1, 2])
    importer.assert_refused(expected_message, *write_manifest(importer, lines))


@pytest.mark.parametrize("keys", [range(12), range(1, 13), range(0, 24, 2), "abcdefghijkl"])
def test_generated_ids_follow_indexes_row_offsets_or_names(importer, keys):
    names = write_shards(importer, "emb_{}.npy", keys, [2] * 12)
    assert_joined(importer, 24, *sorted(names))


@pytest.mark.parametrize(
    ("keys", "expected_message"),
    [
        ([0, 1, 3], "missing between ./emb_1.npy and ./emb_3.npy"),
        ([0, 2, 6], "missing between ./emb_2.npy and ./emb_6.npy"),
        ([2, 3, 4], "numbered from 2"),
        (["0_0", "0_1", "1_1"], "more than one number"),
        (["09", "0a", "10"], "more than one number"),
    ],
)
def test_missing_matrix_does_not_shift_generated_ids(importer, keys, expected_message):
    names = write_shards(importer, "emb_{}.npy", keys, [2] * 3)
    importer.assert_refused(expected_message)
    assert_joined(importer, 6, *write_manifest(importer, zip(names)))


def test_missing_pair_does_not_shift_generated_ids(importer):
    write_shards(importer, "emb_{}.npy", [0, 1, None, 3], [1] * 4)
    write_shards(importer, "meta_{}.parquet", [0, 1, None, 3], [1] * 4, has_ids=False)
    importer.assert_refused("a file is missing between", ".", "--first-id=0")
