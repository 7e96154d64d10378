"""A join gives each row the vector of its own shard, or is refused."""

import itertools
from urllib.parse import quote

import numpy as np
import pyarrow as pa
import pytest

from support.commands import Importer, create_rows

NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"


@pytest.fixture
def importer(cluster, client, table_name, tmp_path):
    return Importer(cluster, client, table_name, tmp_path)


def write_shards(importer, template, keys, row_counts):
    """Write one side of a join. A key of None is a missing shard."""
    offsets = itertools.pairwise(itertools.accumulate(row_counts, initial=0))
    for key, (start, end) in zip(keys, offsets, strict=True):
        ids, name = np.arange(start, end), template.format(key)
        if key is not None and name.endswith(".npy"):
            np.save(importer.create_path(name), np.stack([np.ones(len(ids)), ids], axis=1))
        elif key is not None:
            importer.write_parquet(name, pa.table({"id": ids}))


def assert_joined(importer, row_counts):
    rows = importer.import_rows().select(["id", "embedding"])
    assert rows.to_pylist() == create_rows(range(sum(row_counts))).to_pylist()


@pytest.mark.parametrize("row_counts", [[2, 2, 2], [1, 2, 3]])
@pytest.mark.parametrize(
    ("keys", "templates"),
    [
        (["news", "news_archive", "sport"], ["{}_emb.npy", "{}.parquet"]),
        (["news", "news_local", "sport"], ["{}_emb.npy", "{}_meta.parquet"]),
        (["news", "news-local", "sport"], ["vectors/{0}/{0}.npy", "rows/{}.parquet"]),
        (["news", "news-local", "sport"], ["vectors/{}.npy", "rows/{0}/{0}.parquet"]),
        (["news", "news_2", "news_3"], ["{}_emb.npy", "{}.parquet"]),
        (["news", "news2", "news3"], ["{}_emb.npy", "{}.parquet"]),
    ],
)
def test_shards_that_sort_differently_are_joined_by_name(importer, keys, templates, row_counts):
    for template in templates:
        write_shards(importer, template, keys, row_counts)
    assert_joined(importer, row_counts)


@pytest.mark.parametrize("stem", ["shard_{}", "shard_{}/data"])
def test_shards_of_one_name_do_not_count_from_0_and_from_1(importer, stem):
    write_shards(importer, f"{stem}.npy", [None, 1, 2, 3], [2] * 4)
    write_shards(importer, f"{stem}.parquet", [0, 1, 2, None], [2] * 4)
    importer.assert_refused("a shard is missing")


def test_empty_shard_does_not_hide_a_gap(importer):
    row_counts = [2, 2, 2, 2, 0]
    write_shards(importer, "emb_{}.npy", [0, None, 2, 3, None], row_counts)
    write_shards(importer, "meta_{}.parquet", [0, 1, None, 3, 4], row_counts)
    importer.assert_refused("a shard is missing")


@pytest.mark.parametrize(
    ("matrix_keys", "file_keys", "row_counts"),
    [
        ([0, None, 2], [0, 1, 2], [2, 0, 2]),
        ([0, 1, 2], [None, 1, 2], [0, 2, 2]),
        ([0, 1, 2], [0, 1, 2], [0, 2, 2]),
        ([0, 1], [None, 1], [0, 2]),
        (["news", "news_archive", None], ["news", "news_archive", "sport"], [3, 2, 0]),
        ([0, 1, 2], [0, 2, 3], [4, 3, 5]),
        (["animals", "food", "sport"], [0, 2, 3], [4, 3, 5]),
        ([0, 4, 8], [4, 8, 10], [4, 4, 2]),
        ([0, 1, 2], [0, 8, 12], [8, 4, 4]),
        ([5, 6, 7], [6, 7, 8], [4, 4, 2]),
        ([0, 1, 3], [0, 4, 12], [4, 4, 4]),
        ([0, 1, 2, 3], ["0_0", "0_1", "1_0", "1_1"], [4] * 4),
        ([0, 1, 2], ["2024-01-02", "2024-01-03", "2024-01-05"], [4] * 3),
        ([0, 1, 2], [f"2024-01-02_12-{time}" for time in ["00-10", "01-50", "03-30"]], [4] * 3),
    ],
)
def test_complete_shards_are_joined(importer, matrix_keys, file_keys, row_counts):
    write_shards(importer, "{}_emb.npy", matrix_keys, row_counts)
    write_shards(importer, "{}.parquet", file_keys, row_counts)
    assert_joined(importer, row_counts)


def test_equal_names_with_different_numbers_of_digits_are_joined(importer):
    for template in ["{}_768d.npy", "{}_v2.parquet"]:
        write_shards(importer, template, ["7news", "ap", "getty3"], [2] * 3)
    assert_joined(importer, [2] * 3)


DATE_TEMPLATES = [
    ("emb/2024-{}.npy", "meta/year=2024/month={0[1]}/part-0.parquet"),
    ("emb_{}.npy", "meta_2024-{}.parquet"),
    ("2024/03/emb_{}.npy", "2024/03/{}.parquet"),
    ("emb_{}.03.2024.npy", "meta_2024-03-{}.parquet"),
]


@pytest.mark.parametrize("templates", DATE_TEMPLATES)
def test_gap_is_refused_if_only_one_side_has_whole_dates(importer, templates):
    write_shards(importer, templates[0], ["05", "07", "08"], [2] * 3)
    write_shards(importer, templates[1], ["05", "06", "08"], [2] * 3)
    importer.assert_refused("a shard is missing")


@pytest.mark.parametrize("templates", DATE_TEMPLATES)
def test_equal_dates_are_joined_if_only_one_side_has_whole_dates(importer, templates):
    for template in templates:
        write_shards(importer, template, ["01", "02", "04", "05"], [2] * 4)
    assert_joined(importer, [2] * 4)


def write_parts(importer, template, keys, row_counts):
    """Write two files for each key, the first with one row."""
    names = [template.format(quote(key), index) for key in keys for index in range(2)]
    part_counts = [count for row_count in row_counts for count in (1, row_count - 1)]
    write_shards(importer, "{}", names, part_counts)


@pytest.mark.parametrize(
    "templates",
    [
        ("{}_emb.npy", "{}/part-{}.parquet"),
        ("{}.npy", "{}_part{}.parquet"),
        ("{}_meta.parquet", "{}/{}.npy"),
    ],
)
@pytest.mark.parametrize(
    "keys",
    [["news", "news_archive", "sport"], ["news", "news_archive"], ["Brno", "New York", "Ústí"]],
)
def test_shards_of_several_files_are_joined_by_name(importer, keys, templates):
    row_counts = [4, 3, 2][: len(keys)]
    write_shards(importer, templates[0], keys, row_counts)
    write_parts(importer, templates[1], keys, row_counts)
    assert_joined(importer, row_counts)


def test_reordered_shards_of_several_files_must_have_equal_row_counts(importer):
    write_shards(importer, "{}_emb.npy", ["news", "news_archive"], [3, 4])
    write_parts(importer, "{}/part-{}.parquet", ["news", "news_archive"], [4, 3])
    importer.assert_refused("has 3 rows, but that of ./news_archive_emb.npy has 4 vectors")


def test_gap_in_directories_of_several_files_is_refused(importer):
    write_shards(importer, "emb_{}.npy", [0, 2], [3, 3])
    write_parts(importer, "shard={}/part-{}.parquet", ["0", "1"], [3, 3])
    importer.assert_refused("a shard is missing")


@pytest.mark.parametrize(
    ("vector_counts", "row_counts"), [([4, 4], [0, 2, 6]), ([3, 3, 3], [3, 0, 3, 3])]
)
def test_differently_divided_sides_may_have_an_empty_file(importer, vector_counts, row_counts):
    write_shards(importer, "emb_{}.npy", range(len(vector_counts)), vector_counts)
    write_shards(importer, "part-{}.parquet", range(len(row_counts)), row_counts)
    assert_joined(importer, row_counts)


def test_first_and_last_shard_of_one_group_may_not_be_missing(importer):
    write_shards(importer, "emb_{}.npy", ["train_1", "train_2", "train_3", "val_0"], [2] * 4)
    write_shards(importer, "meta_{}.parquet", ["train_0", "train_1", "train_2", "val_0"], [2] * 4)
    importer.assert_refused("a shard is missing")


def test_gap_in_shards_of_several_files_is_refused(importer):
    write_shards(importer, "emb_{}.npy", [0, 2], [3, 3])
    write_parts(importer, "meta_{}_{}.parquet", ["0", "1"], [3, 3])
    importer.assert_refused("a shard is missing")


def test_unnumbered_first_shard_stays_first_beside_numbered_directories(importer):
    write_shards(importer, "emb{}.npy", ["", "_1", "_2"], [4] * 3)
    write_parts(importer, "meta/batch={}/part-{}.parquet", ["1", "2", "3"], [4] * 3)
    assert_joined(importer, [4] * 3)


def test_shards_of_two_partition_columns_are_joined_by_name(importer):
    write_shards(importer, "emb/{}.npy", ["at_Wien", "cz_Brno", "cz_Ústí"], [3] * 3)
    keys = ["at/city=Wien", "cz/city=Brno", f"cz/city={quote('Ústí')}"]
    names = [f"{key}/part-{index}" for key in keys for index in range(2)]
    write_shards(importer, "meta/country={}.parquet", names, [1, 2] * 3)
    assert_joined(importer, [3] * 3)


def test_gap_beside_directories_of_unequal_sizes_is_refused(importer):
    write_shards(importer, "emb_{}.npy", [0, 2, 3], [8, 5, 8])
    write_parts(importer, "shard={}/part-{}.parquet", ["0", "1", "2"], [8, 8, 5])
    importer.assert_refused("a shard is missing")


def test_indexes_beside_consecutive_days_are_joined(importer):
    write_shards(importer, "dinov2_{}.npy", range(1, 6), [2] * 5)
    write_shards(importer, "meta_2024-02-0{}.parquet", range(5, 10), [2] * 5)
    assert_joined(importer, [2] * 5)


def test_count_of_shards_is_not_taken_for_a_month(importer):
    write_shards(importer, "emb-0000{}-of-00003.npy", range(1, 4), [2] * 3)
    write_shards(importer, "meta_2024-03-0{}.parquet", range(4, 7), [2] * 3)
    assert_joined(importer, [2] * 3)


@pytest.mark.parametrize("keys", [["Brno", "Mexico City", "Ústí"], ["C", "C#", "C++"]])
def test_keys_with_several_files_on_both_sides_are_joined_by_name(importer, keys):
    names = [f"{key}_part{index}" for key in keys for index in range(3)]
    write_shards(importer, "emb/{}.npy", names, [1] * 9)
    write_parts(importer, "meta/city={}/part-{}.parquet", keys, [3] * 3)
    assert_joined(importer, [3] * 3)


@pytest.mark.parametrize("null_key", ["None", "null", "nan"])
def test_null_partition_is_joined_by_name(importer, null_key):
    write_shards(importer, "emb/{}.npy", ["Zoo", "art", null_key], [3] * 3)
    write_parts(importer, "meta/tag={}/part-{}.parquet", ["Zoo", "art", NULL_PARTITION], [3] * 3)
    assert_joined(importer, [3] * 3)


@pytest.mark.parametrize(
    ("matrix_keys", "file_keys"),
    [
        (["art", "food", "unknown"], ["art", "food", NULL_PARTITION]),
        (["2023", "2024", "0"], ["2023", "2024", NULL_PARTITION]),
        (["30.01.2024", "31.01.2024", "01.02.2024"], ["2024-01-30", "2024-01-31", "2024-02-01"]),
        (["Wien_at", "Brno_cz", "Praha_cz"], ["at_Wien", "cz_Brno", "cz_Praha"]),
    ],
)
def test_keys_in_another_order_that_do_not_pair_are_refused(importer, matrix_keys, file_keys):
    write_shards(importer, "emb/{}.npy", matrix_keys, [3] * 3)
    write_parts(importer, "meta/key={}/part-{}.parquet", file_keys, [3] * 3)
    importer.assert_refused("renamed to the same stem")


def test_indexes_beside_directories_with_permuted_row_counts_are_refused(importer):
    write_shards(importer, "emb_{}.npy", range(3), [2, 3, 4])
    write_parts(importer, "city={}/part-{}.parquet", ["Brno", "Praha", "Ústí"], [2, 3, 4])
    importer.assert_refused("another row count")


def test_part_numbers_that_repeat_in_each_directory_are_no_keys(importer):
    write_shards(importer, "emb_{}.npy", range(2), [2, 2])
    write_parts(importer, "city={}/part-{}.parquet", ["Brno", "Praha"], [2, 2])
    assert_joined(importer, [2, 2])


def test_gap_in_the_second_word_of_a_key_is_refused(importer):
    write_shards(importer, "emb/{}.npy", ["at_Graz", "cz_Brno", "de_Bonn"], [2] * 3)
    write_shards(importer, "meta/{}.parquet", ["at_Wien", "cz_Brno", "de_Bonn"], [2] * 3)
    importer.assert_refused("a shard is missing")
