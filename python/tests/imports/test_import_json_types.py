"""JSON values that have another type than the column of an existing table."""

import pytest

from support.commands import Importer, create_rows


@pytest.fixture
def importer(cluster, client, table_name, tmp_path):
    return Importer(cluster, client, table_name, tmp_path)


@pytest.fixture
def table(client, table_name):
    rows = create_rows([0], keywords=[["dock"]], caption=["Dock"], sizes=[[1]])
    return client.create_table(table_name, rows, vector_column="embedding")


@pytest.mark.parametrize("command", ["import", "merge"])
def test_value_is_read_as_the_type_of_its_column(importer, table, command):
    table.upsert(create_rows([1, 2]))
    lines = [
        '{"id": 0, "keywords": "old pier", "caption": 1.50, "sizes": 7, "embedding": "[1,0.5]"}',
        '{"id": 1, "keywords": 1969, "caption": -7, "sizes": null, "embedding": "{0.25,2}"}',
        '{"id": 2, "keywords": ["a, b", 1e3], "caption": "[7]", "sizes": [2], "embedding": [3, 4]}',
    ]
    importer.write_text("feed.jsonl", "\n".join(lines))
    importer.run_command(command, table.name, "feed.jsonl")
    assert table.get([0, 1, 2], columns=["*"]).to_arrow().to_pydict() == {
        "id": [0, 1, 2],
        "embedding": [[1, 0.5], [0.25, 2], [3, 4]],
        "keywords": [["old pier"], ["1969"], ["a, b", "1e3"]],
        "caption": ["1.50", "-7", "[7]"],
        "sizes": [[7], None, [2]],
    }


@pytest.mark.parametrize(
    ("name", "value", "message"),
    [
        ("keywords", '"pier, dock"', "may be one item or a whole list"),
        ("keywords", r'"[\"pier\"]"', "may be one item or a whole list"),
        ("keywords", '""', "may be one item or a whole list"),
        ("sizes", '"5.000"', "expected ["),
        ("sizes", "1.5", "1.5"),
        ("caption", "true", "expected string"),
        ("embedding", '"[1]"', "expected length 2"),
        ("embedding", '"[1,2], \\"id\\": 0"', "expected JSON"),
    ],
)
def test_value_without_one_exact_reading_is_refused(importer, table, name, value, message):
    importer.write_text("feed.jsonl", f'{{"id": 0, "{name}": {value}}}')
    error = importer.run_command("merge", table.name, "feed.jsonl", expected_status=1)
    assert f"column '{name}'" in error
    assert message in error
    assert table.describe()["version"] == 1
