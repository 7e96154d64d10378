"""An input that is damaged, incomplete or undecidable is refused, instead of misread."""

import gzip
import itertools
import os
from concurrent.futures import ThreadPoolExecutor
from datetime import date

import numpy as np
import pyarrow as pa
import pytest
from pyarrow import feather

from support.commands import Importer, create_rows
from support.s3 import S3

FILE_NAMES = ["rows.parquet", "rows.arrow", "rows.csv", "rows.npy"]
IMAGE = b"JFIF-0123456789"
DAMAGED_IMAGE = b"JFIF-0123456788"


@pytest.fixture(scope="module")
def bucket(tmp_path_factory):
    with S3(tmp_path_factory.mktemp("s3")) as s3:
        s3.call("PUT", "/input")
        yield s3


@pytest.fixture
def importer(cluster, client, table_name, tmp_path):
    return Importer(cluster, client, table_name, tmp_path)


@pytest.fixture
def s3(bucket, importer):
    importer.environment |= bucket.get_environment()
    yield bucket
    bucket.denied_prefixes, bucket.replace_body = (), lambda body: body


def upload_file(s3, importer, name, is_encrypted=False):
    """The ETag of an encrypted object is no hash of its bytes."""
    key = f"/input/{importer.table_name}/{name}"
    headers = {"x-amz-server-side-encryption": "aws:kms"} if is_encrypted else {}
    s3.call("PUT", key, (importer.directory / name).read_bytes(), extra_headers=headers)
    return f"s3:/{key}"


def damage_first_reply(s3, intact, damaged, skipped_count):
    """Damage one reply that has the bytes `intact`, after `skipped_count` intact ones."""
    indexes = itertools.count()
    s3.replace_body = lambda body: (
        body.replace(intact, damaged) if intact in body and next(indexes) == skipped_count else body
    )
    return indexes


def test_directory_that_cannot_be_listed_may_be_a_table(s3, importer):
    importer.write_parquet("data/rows.parquet", create_rows([1]))
    url = upload_file(s3, importer, "data/rows.parquet")
    s3.denied_prefixes = (f"{importer.table_name}/_delta_log",)
    importer.assert_refused("--allow-unlisted-directories", url)
    assert len(importer.import_rows(url, "--allow-unlisted-directories")) == 1
    arguments = ["merge", importer.table_name, url]
    assert "Delta Lake or Iceberg" in importer.run_command(*arguments, expected_status=1)
    importer.run_command(*arguments, "--allow-unlisted-directories")


def test_marker_of_a_table_is_found_on_any_page_but_not_in_a_subdirectory(s3, importer):
    importer.write_parquet("data/rows.parquet", create_rows([1]))
    url, prefix = upload_file(s3, importer, "data/rows.parquet"), f"/input/{importer.table_name}"
    # A page has 1,000 keys.
    with ThreadPoolExecutor(8) as executor:
        names = [f"snap-{index}.avro" for index in range(1001)] + ["photos/0.metadata.json"]
        list(executor.map(lambda name: s3.call("PUT", f"{prefix}/metadata/{name}"), names))
    assert len(importer.import_rows(url)) == 1
    importer.client.drop_table(importer.table_name)
    s3.call("PUT", f"{prefix}/metadata/v1001.metadata.json")
    importer.assert_refused("Iceberg", url)


@pytest.mark.parametrize("link_name", ["table/data/rows.parquet", "table/data"])
def test_symlinks_in_a_table_are_refused(importer, link_name):
    path = importer.write_parquet("cache/rows.parquet", create_rows([1]))
    importer.write_text("table/_delta_log/0.json", "{}")
    importer.create_path(link_name).symlink_to(path.parent if link_name == "table/data" else path)
    for argument in ["table/data", "table/data/rows.parquet"]:
        importer.assert_refused("Delta Lake", argument)
    assert len(importer.import_rows("table/../cache")) == 1


def test_export_of_symlinks_is_restored_with_its_takedowns(importer):
    source = importer.client.create_table(
        f"{importer.table_name}_source", create_rows(range(3)), vector_column="embedding"
    )
    source.take_down([1])
    importer.run_command("export", source.name, "backup")
    for index, path in enumerate(sorted((importer.directory / "backup").iterdir())):
        path.symlink_to(path.rename(importer.create_path(f"cache/{index}")))
    assert importer.import_rows("backup")["id"].to_pylist() == [0, 2]
    assert importer.client.open_table(importer.table_name).list_takedowns()["id_count"] == 1


def write_file(importer, name):
    """Return the row of the new file, some of its bytes, and a damaged form of those."""
    rows, path = create_rows([0], caption=[IMAGE.decode()]), importer.create_path(name)
    if name.endswith(".parquet"):
        importer.write_parquet(name, rows, compression="none", write_statistics=False)
    elif name.endswith(".arrow"):
        feather.write_feather(rows, path, compression="uncompressed")
    elif name.endswith(".csv"):
        importer.write_text(name, f'id,embedding,caption\n0,"[1,0]",{IMAGE.decode()}\n')
    else:
        np.save(path, np.float32([[1, 0]]))
        return create_rows([0]), np.float32(1).tobytes(), np.float32(2).tobytes()
    return rows, IMAGE, DAMAGED_IMAGE


@pytest.mark.parametrize(
    ("name", "is_encrypted"),
    [
        *((name, False) for name in FILE_NAMES),
        pytest.param(
            "rows.parquet",
            True,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has no hash"),
        ),
    ],
)
def test_damage_of_every_reply_is_refused(s3, importer, name, is_encrypted):
    _, intact, damaged = write_file(importer, name)
    url = upload_file(s3, importer, name, is_encrypted)
    s3.replace_body = lambda body: body.replace(intact, damaged)
    message = importer.run_command("import", importer.table_name, url, expected_status=1)
    assert "did not match its ETag" in message


def test_joined_multipart_matrix_is_compared_with_its_etag(s3, importer):
    # The parts of the upload end within the requests of the download.
    vectors = np.ones((4500, 1024), np.float32)
    vectors[-1, -1] = 3
    np.save(path := importer.create_path("rows.npy"), vectors)
    importer.write_parquet("rows.parquet", pa.table({"id": range(len(vectors))}))
    url, contents = upload_file(s3, importer, "rows.parquet"), path.read_bytes()
    parts = [contents[start : start + 7_000_000] for start in range(0, len(contents), 7_000_000)]
    s3.upload_parts(f"/input/{importer.table_name}/rows.npy", parts)
    arguments = ["import", importer.table_name, url.removesuffix("rows.parquet")]
    s3.replace_body = lambda body: body.replace(np.float32(3).tobytes(), np.float32(2).tobytes())
    assert "did not match its ETag" in importer.run_command(*arguments, expected_status=1)
    s3.replace_body = lambda body: body
    assert importer.import_rows(*arguments[2:])["embedding"][-1].as_py() == vectors[-1].tolist()


@pytest.mark.parametrize("is_encrypted", [False, True])
@pytest.mark.parametrize("name", FILE_NAMES)
def test_damage_of_any_one_reply_is_not_stored(s3, importer, name, is_encrypted):
    rows, intact, damaged = write_file(importer, name)
    url = upload_file(s3, importer, name, is_encrypted)
    for skipped_count in itertools.count():
        indexes = damage_first_reply(s3, intact, damaged, skipped_count)
        assert importer.import_rows(url).to_pydict() == rows.to_pydict()
        importer.client.drop_table(importer.table_name)
        if next(indexes) <= skipped_count:
            break
    assert skipped_count > 1


def test_rows_of_an_export_come_from_the_bytes_that_were_verified(s3, importer):
    padding = [os.urandom(600_000)]
    rows = create_rows([0], preview=padding, image=[IMAGE], raw=padding)
    source = importer.client.create_table(
        f"{importer.table_name}_source",
        rows,
        vector_column="embedding",
        blob_columns=["preview", "image", "raw"],
    )
    importer.run_command("export", source.name, "backup.parquet")
    url = upload_file(s3, importer, "backup.parquet")
    # Only the download that is hashed has the whole file.
    s3.replace_body = lambda body: (
        body if body.endswith(b"PAR1") else body.replace(IMAGE, DAMAGED_IMAGE)
    )
    importer.assert_refused("did not match their checksums", url)
    s3.replace_body = lambda body: body
    assert importer.import_rows(url).to_pydict() == rows.to_pydict()


@pytest.mark.parametrize(
    "header", ["id,rights,caption", "\ufeffRights,ID,Caption", '\ufeff"id","agency","rights"']
)
def test_second_header_is_refused(importer, header):
    rows = {"id": ["ID", "JM-2"], "embedding": [[1.0], [1.0]]}
    rows |= {name: ["", ""] for name in ["caption", "rights", "agency"]}
    table = importer.client.create_table(importer.table_name, rows, vector_column="embedding")
    first_file = "id,caption,rights\nID,Indonesia,cleared\nJM-2,id,rights\n"
    importer.write_text("feed.csv", f"{first_file}{header}\nJM-3,revoked,Tram\n")
    message = importer.run_command("merge", table.name, "feed.csv", expected_status=1)
    assert "line 4: the row is a second header" in message
    importer.write_text("feed.csv", first_file)
    importer.run_command("merge", table.name, "feed.csv")
    assert table.get(["ID", "JM-2"]).to_arrow()["caption"].to_pylist() == ["Indonesia", "id"]


@pytest.mark.parametrize("extension", ["gz", "zst", "bz2", "xz"])
def test_compressed_file_of_no_bytes_is_refused(importer, extension):
    importer.write_text("0.jsonl", '{"id": 0, "embedding": [1, 0]}')
    importer.write_text("1.jsonl", "")
    importer.create_path("2.jsonl.gz").write_bytes(gzip.compress(b""))
    importer.write_text(f"3.jsonl.{extension}", "")
    importer.assert_refused(f"3.jsonl.{extension}: the file has 0 bytes")
    assert len(importer.import_rows("0.jsonl", "1.jsonl", "2.jsonl.gz")) == 1


def test_merge_refuses_an_incomplete_export(importer):
    rows = create_rows(range(2000), rights=["revoked"] * 2000)
    table = importer.client.create_table(importer.table_name, rows, vector_column="embedding")
    importer.run_command("export", table.name, "backup")
    table.update({"rights": "cleared"}, where="id >= 0")
    min((importer.directory / "backup").iterdir()).unlink()
    assert "is incomplete" in importer.run_command("merge", table.name, "backup", expected_status=1)
    assert table.count_rows(where="rights = 'revoked'") == 0
    importer.run_command("merge", table.name, "backup", "--allow-partial")
    assert 0 < table.count_rows(where="rights = 'revoked'") < 2000


def test_quotes_are_refused_in_a_file_that_does_not_escape_them(importer):
    header = "id\tembedding\tcaption\tcredit\n"
    importer.write_text("naive.tsv", f'{header}0\t[1]\t"Pier"\tJM\n1\t[1]\tTram\tJ. "Doc" M.\n')
    importer.assert_refused("line 2: column 'caption': the quotes around 'Pier'", "naive.tsv")
    importer.write_text("quoted.tsv", f'{header}0\t[1]\t"Pier"\t"J. ""Doc"" M."\n')
    importer.write_text("edited.tsv", f'{header}1\t"[1]"\t"Pier\tdawn"\t5" print\n')
    rows = importer.import_rows("quoted.tsv", "edited.tsv")
    assert rows["caption"].to_pylist() == ["Pier", "Pier\tdawn"]
    assert rows["credit"].to_pylist() == ['J. "Doc" M.', '5" print']


def test_file_of_spark_without_a_version_has_the_legacy_calendar(importer):
    metadata = {"org.apache.spark.sql.parquet.row.metadata": "{}"}
    for name, day in [("old.parquet", date(1500, 1, 1)), ("recent.parquet", date(1850, 1, 1))]:
        importer.write_parquet(name, create_rows([0], day=[day]).replace_schema_metadata(metadata))
    importer.assert_refused("Spark's legacy calendar", "old.parquet")
    assert importer.import_rows("recent.parquet")["day"].to_pylist() == [date(1850, 1, 1)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`%.3f` writes the same bytes for 5")
def test_point_between_thousands_is_refused_in_a_column_of_only_such_numbers(importer):
    importer.write_text("rows.csv", 'id,embedding,price\n0,"[1]",5.000\n1,"[1]",12.500\n')
    importer.assert_refused("thousands separator")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a matrix does not name its rows")
def test_matrix_of_other_rows_is_refused(importer):
    importer.write_parquet("news.parquet", pa.table({"id": [0, 1]}))
    np.save(importer.create_path("sports.npy"), np.float32([[1, 0], [0, 1]]))
    importer.assert_refused("cannot join")
