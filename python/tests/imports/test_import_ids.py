"""The command line on tables whose IDs are strings or UUIDs."""

import csv
import io
import json
import subprocess

import numpy as np
import pyarrow as pa
import pytest

from support.cluster import BINARY_PATH
from support.commands import Importer
from support.data import PHOTOS, create_table, get_ids
from support.ids import IDS, convert_rows


@pytest.fixture
def importer(cluster, client, table_name, tmp_path):
    return Importer(cluster, client, table_name, tmp_path)


@pytest.fixture(params=["string", "uuid"])
def id_type(request):
    return request.param


def read_rows(importer):
    rows = importer.client.open_table(importer.table_name).scan(columns=["*"]).to_arrow()
    return {row["id"]: row for row in rows.to_pylist()}


def write_rows(importer, name, ids):
    """Each row's `number` is the index of its ID."""
    rows = [{"id": str(row_id), "embedding": [1.5, 1], "number": n} for n, row_id in enumerate(ids)]
    if name.endswith(".parquet"):
        return importer.write_parquet(name, pa.Table.from_pylist(rows))
    if name.endswith(".jsonl"):
        return importer.write_text(name, "\n".join(map(json.dumps, rows)))
    text = io.StringIO()
    writer = csv.DictWriter(text, rows[0], quoting=csv.QUOTE_NONNUMERIC)
    writer.writeheader()
    writer.writerows(rows)
    return importer.write_text(name, text.getvalue())


@pytest.mark.parametrize("name", ["rows.csv", "rows.jsonl", "rows.parquet"])
def test_text_is_imported_as_the_declared_type(importer, id_type, name):
    ids, option = IDS[id_type][:100], f"--id-type={id_type}"
    write_rows(importer, name, [*ids, ids[60]])
    importer.assert_refused(f"ID '{ids[60]}' is repeated in", name, option)
    write_rows(importer, name, ids)
    if name != "rows.parquet":
        importer.assert_refused("pass --id-type string or --id-type uuid", name)
    importer.run_command("import", importer.table_name, name, option)
    assert {key: row["number"] for key, row in read_rows(importer).items()} == {
        row_id: number for number, row_id in enumerate(ids)
    }
    write_rows(importer, name, ids[::-1])
    importer.run_command("merge", importer.table_name, name)
    assert read_rows(importer)[ids[0]]["number"] == 99
    command = ["import", importer.table_name, name, "--id-type=integer"]
    assert f"existing table has {id_type}" in importer.run_command(*command, expected_status=1)


def test_unquoted_csv_ids_keep_their_digits(importer):
    importer.write_text("a.csv", "id,caption\n007,a\n7,b\n1e3,c\nJM-2019-004711,d\nNA,e\n")
    np.save(importer.create_path("a.npy"), np.ones((5, 2), np.float32))
    rows = importer.import_rows(".", "--id-type=string")
    assert get_ids(rows) == ["007", "1e3", "7", "JM-2019-004711", "NA"]


@pytest.mark.parametrize(
    ("name", "text", "id_type", "message"),
    [
        ("a.csv", "id,embedding\n,[1.5]\n", "string", "line 2: column 'id': the ID must not be"),
        ("a.csv", "id,embedding\nNULL,[1.5]\n", "string", "may be null or text"),
        ("a.csv", "id,embedding\nx ,[1.5]\n", "string", "ends with whitespace"),
        ("a.csv", f"id,embedding\n{'x' * 257},[1.5]\n", "string", "has 257 bytes"),
        ("a.csv", "id,embedding\nJM-1,[1.5]\n", "uuid", "is not a hyphenated UUID"),
        ("a.jsonl", '{"id": 7, "embedding": [1.5]}', "string", "7 is no string"),
    ],
)
def test_invalid_id_is_refused(importer, name, text, id_type, message):
    importer.write_text(name, text)
    importer.assert_refused(message, name, f"--id-type={id_type}")


def test_integers_do_not_become_other_ids(importer, id_type):
    np.save(importer.create_path("a.npy"), np.ones((5, 2), np.float32))
    importer.assert_refused("cannot be numbered", "a.npy", f"--id-type={id_type}")
    importer.write_parquet("a.parquet", PHOTOS)
    importer.assert_refused(f"the IDs have the type {id_type}", "a.parquet", f"--id-type={id_type}")


@pytest.mark.parametrize("path", ["export", "export.parquet"])
def test_export_restores_rows_and_takedowns(importer, client, id_type, path):
    ids, rows = IDS[id_type], convert_rows(id_type, PHOTOS)
    table = create_table(client, importer.table_name, rows)
    table.take_down(ids[:40], reason="before")
    importer.run_command("export", table.name, path)
    table.take_down(ids[40:45], reason="after")
    expected, schema = read_rows(importer), table.get_schema()
    client.drop_table(table.name)
    importer.run_command("import", table.name, path)
    assert read_rows(importer) == expected
    assert table.get_schema().equals(schema)
    assert table.upsert(rows).barred_ids == ids[:45]


def test_commands_take_and_print_ids(importer, id_type):
    name, ids = importer.table_name, IDS[id_type][:100]
    texts = list(map(str, ids))

    def run_json(*arguments):
        command = [BINARY_PATH, *arguments, "--json"]
        output = subprocess.check_output(command, env=importer.environment, cwd=importer.directory)
        return [json.loads(line) for line in output.splitlines()]

    run_json(
        "table", "create", name, "--dimension=2", f"--id-type={id_type}", "--column=number=Int64"
    )
    assert run_json("table", "describe", name)[0]["id_type"] == id_type
    write_rows(importer, "rows.jsonl", ids)
    run_json("import", name, "rows.jsonl")
    importer.write_text("all.txt", "\n".join(map(json.dumps, texts)))
    assert [row["id"] for row in run_json("get", name, "--ids-file=all.txt")] == texts
    rows = run_json("search", name, f"--vector-ids={texts[50]}", "-k100")
    assert [row["id"] for row in rows] == texts
    assert (
        run_json("update", name, f"--ids={texts[50]},{texts[51]}", "--set=number=0")[0]["row_count"]
        == 2
    )
    assert run_json("delete", name, f"--ids={texts[50]}")[0]["row_count"] == 1
    assert run_json("take-down", name, "--ids-file=all.txt")[0]["row_count"] == 99
    assert run_json("lift-takedown", name, f"--ids={texts[51]}")[0]["row_count"] == 1
    (takedown,) = run_json("list-takedowns", name)[0]["takedowns"]
    assert takedown["ids"] == texts[:51] + texts[52:]
    assert len(run_json("history", name, f"--ids={texts[51]}")) == 4
    assert [row["id"] for row in run_json("changes", name, "--from-version=0")][:100] == texts
    assert run_json("import", name, "rows.jsonl", "--restart")[0]["barred_ids"] == takedown["ids"]
    output = subprocess.check_output(
        [BINARY_PATH, "scan", name], env=importer.environment, text=True
    )
    assert texts[51] in output


def test_id_arguments_take_json_strings_with_commas(importer):
    name, ids = importer.table_name, ["Smith, J.", "a", "b", "a,b", 'say "a",b', 'c"']
    rows = {"id": ids, "embedding": [[1.0, float(index)] for index in range(len(ids))]}
    table = importer.client.create_table(name, rows, vector_column="embedding")

    def read_ids(*arguments):
        command = [BINARY_PATH, *arguments, "--json"]
        output = subprocess.check_output(command, env=importer.environment)
        return [json.loads(line)["id"] for line in output.splitlines()]

    assert read_ids("get", name, ",".join(map(json.dumps, ids))) == ids
    assert read_ids("get", name, 'c",a,"a,b"', "b") == ['c"', "a", "a,b", "b"]
    assert read_ids("search", name, '--vector-ids="a,b",b', "-k1") == ["a,b", "b"]
    for text in ['"a,b', '"a"b,a', "a,", "a, b"]:
        importer.run_command("take-down", name, f"--ids={text}", expected_status=1)
    importer.run_command("take-down", name, '--ids="a,b","Smith, J."')
    (takedown,) = table.list_takedowns()["takedowns"]
    assert takedown["ids"] == ["Smith, J.", "a,b"]
