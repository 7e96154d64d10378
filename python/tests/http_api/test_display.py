"""A table's declaration of the columns that the web page shows."""

import json
import subprocess

import pyarrow as pa
import pytest

import pinrank
from support.cluster import BINARY_PATH
from support.data import PHOTOS, create_table

NO_DISPLAY = {
    "caption_column": None,
    "thumbnail_column": None,
    "image_column": None,
    "rights_column": None,
    "usable_values": [],
}
DISPLAY = {
    "caption_column": "caption",
    "thumbnail_column": "image",
    "image_column": "image",
    "rights_column": "agency_id",
    "usable_values": [3, -7],
}


@pytest.fixture
def run_command(cluster):
    def run(*arguments):
        command = [BINARY_PATH, *arguments, "--json", f"--cluster={cluster.data_directory}"]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)

    return run


def test_every_interface_replaces_and_reads_it(table, stock_client, send_request, run_command):
    def assert_display(expected):
        body = {"table": table.name}
        descriptions = [
            table.describe(),
            stock_client.call_action("describe_table", **body),
            send_request("POST", "/v1/actions/describe_table", 1, json=body).json(),
            run_command("table", "describe", table.name),
        ]
        assert [item["display"] for item in descriptions] == [NO_DISPLAY | expected] * 4

    assert_display({})
    assert table.set_display(**DISPLAY) == DISPLAY
    assert_display(DISPLAY)
    stock_client.call_action("set_display", table=table.name, caption_column="caption")
    assert_display({"caption_column": "caption"})
    body = {"table": table.name, "image_column": "image"}
    send_request("POST", "/v1/actions/set_display", json=body)
    assert_display({"image_column": "image"})

    table.add_columns({"revoked": pa.bool_()})
    for column, text, value in [
        ("agency_id", "-7", -7),
        ("caption", "7", "7"),
        ("revoked", "false", False),
    ]:
        options = ["--rights-column", column, "--usable-value", text]
        run_command("table", "set-display", table.name, *options)
        assert_display({"rights_column": column, "usable_values": [value]})
    run_command("table", "set-display", table.name, "--clear")
    assert_display({})


def test_it_must_fit_the_columns(table):
    table.set_display(**DISPLAY)
    for fields, fragment in [
        ({"caption_column": "title"}, "caption_column 'title'"),
        ({"caption_column": "agency_id"}, "not text"),
        ({"thumbnail_column": "caption"}, "not a blob column"),
        ({"image_column": "embedding"}, "not a blob column"),
        ({"rights_column": "image", "usable_values": ["a"]}, "blob column"),
        ({"rights_column": "embedding", "usable_values": [1]}, "its type is"),
        ({"rights_column": "caption"}, "usable_values has 0"),
        ({"rights_column": "caption", "usable_values": "cleared"}, "must be a list"),
        ({"rights_column": "caption", "usable_values": [None]}, "null is not a string"),
        ({"rights_column": "agency_id", "usable_values": ["3"]}, "not an integer"),
        ({"rights_column": "agency_id", "usable_values": [2**31]}, "Int32"),
        ({"usable_values": ["cleared"]}, "requires rights_column"),
    ]:
        with pytest.raises(pinrank.InvalidArgumentError, match=fragment):
            table.set_display(**fields)
    assert table.describe()["display"] == DISPLAY


def test_it_follows_the_columns_and_ends_with_its_table(client, table):
    table.add_columns({"rights": pa.string()})
    display = table.set_display(**DISPLAY | {"rights_column": "rights", "usable_values": ["ok"]})
    without_rights = display | {"rights_column": None, "usable_values": []}
    assert table.describe(1)["display"] == without_rights
    table.restore_version(1)
    assert table.describe()["display"] == without_rights
    assert table.describe(2)["display"] == display
    table.add_columns({"rights": pa.bool_()})
    assert table.describe()["display"] == without_rights

    client.drop_table(table.name)
    assert create_table(client, table.name, PHOTOS).describe()["display"] == NO_DISPLAY


def test_it_needs_the_write_role(client, table, send_request):
    for role, status in [("read", 403), ("write", 200)]:
        token = client.create_token(role, tables=[table.name])["token"]
        body = {"table": table.name, **DISPLAY}
        response = send_request("POST", "/v1/actions/set_display", token=token, json=body)
        assert response.status_code == status


def test_an_import_restores_it_only_to_an_empty_table(client, table, run_command, tmp_path):
    table.set_display(**DISPLAY)
    run_command("export", table.name, tmp_path / "backup")
    client.drop_table(table.name)
    run_command("import", table.name, tmp_path / "backup")
    assert table.describe()["display"] == DISPLAY
    table.set_display()
    run_command("import", table.name, tmp_path / "backup", "--restart")
    assert table.describe()["display"] == NO_DISPLAY
