"""A token for some tables references only the objects under the prefixes that it was granted."""

import json
import subprocess

import pyarrow as pa
import pytest

import pinrank
from support.cluster import BINARY_PATH, Cluster
from support.commands import create_rows
from support.flight import StockClient, expect_error


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    root = tmp_path_factory.mktemp("photos")
    for name in ["agency", "agency-embargoed"]:
        (root / name).mkdir()
        (root / name / "1.jpg").write_bytes(name.encode())
    (root / "agency/inner.jpg").symlink_to("1.jpg")
    (root / "agency/outer.jpg").symlink_to("../agency-embargoed/1.jpg")
    return root


@pytest.fixture(scope="module")
def cluster(root, tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), f"--reference-prefix={root}") as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    return cluster.connect_client()


def create_reference_rows(path):
    return create_rows([0], image=pa.array([str(path)]))


def create_table(client, name, path):
    rows = create_reference_rows(path)
    return client.create_table(
        name, rows, vector_column="embedding", metric="dot", reference_columns=["image"]
    )


def read_images(table):
    return table.scan(columns=["image"]).to_arrow()["image"].to_pylist()


def test_token_for_some_tables_references_nothing_by_default(cluster, client, table_name, root):
    token = client.create_token("write", tables=[table_name])["token"]
    with pytest.raises(pinrank.PermissionDeniedError, match="token create --reference-prefix"):
        create_table(pinrank.connect(cluster.urls, token), table_name, root / "agency/1.jpg")

    unlimited_client = pinrank.connect(cluster.urls, client.create_token("write")["token"])
    table = create_table(unlimited_client, table_name, root / "agency/outer.jpg")
    assert read_images(table) == [b"agency-embargoed"]


def test_every_write_is_limited_to_the_granted_prefix(cluster, client, table_name, root):
    created = client.create_token(
        "write", tables=[table_name], reference_prefixes=[str(root / "agency")]
    )
    (entry,) = [item for item in client.list_tokens() if item["token_id"] == created["token_id"]]
    assert entry["reference_prefixes"] == [f"{root}/agency/"]
    agency_client = pinrank.connect(cluster.urls, created["token"])
    table = create_table(agency_client, table_name, root / "agency/inner.jpg")
    stock_client = StockClient(cluster.urls[1], created["token"])

    other_table = create_table(client, f"{table_name}-other", root / "agency-embargoed/1.jpg")
    (record,) = other_table.scan(columns=["image"], references=True).to_arrow()["image"]
    for value in [root / "agency-embargoed/1.jpg", root / "agency/outer.jpg", record.as_py()]:
        value = value.decode() if isinstance(value, bytes) else str(value)
        with pytest.raises(pinrank.PermissionDeniedError):
            table.upsert(create_reference_rows(value))
        with expect_error("PERMISSION_DENIED"):
            stock_client.upsert_rows(table_name, create_reference_rows(value))
    with pytest.raises(pinrank.InvalidArgumentError, match=r"'\.\.'"):
        table.upsert(create_reference_rows(f"{root}/agency/../agency-embargoed/1.jpg"))
    assert read_images(table) == [b"agency"]


def test_command_grants_a_prefix_without_the_cluster(cluster, table_name, root):
    command = [BINARY_PATH, "token", "create", "--role=write", f"--tables={table_name}", "--json"]
    command += [
        f"--reference-prefix={root}/agency/",
        f"--secret-file={cluster.data_directory}/secret",
    ]
    token = json.loads(subprocess.run(command, check=True, capture_output=True).stdout)["token"]
    table = create_table(pinrank.connect(cluster.urls, token), table_name, root / "agency/1.jpg")
    assert read_images(table) == [b"agency"]


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"reference_prefixes": ["/mnt"]}, "requires tables"),
        ({"tables": ["a"], "reference_prefixes": ["photos"]}, "absolute path"),
        ({"tables": ["a"], "reference_prefixes": ["/" + "a" * 1500]}, "the limit is 1500"),
    ],
)
def test_invalid_grant_is_refused(client, options, message):
    with pytest.raises(pinrank.InvalidArgumentError, match=message):
        client.create_token("write", **options)
