"""Runs the code blocks of the guides and references on a table `photos`.

Only addresses, paths, versions and times that depend on the reader's cluster are replaced.
"""

import ast
import asyncio
import datetime
import json
import os
import re
import shutil
import subprocess

import duckdb
import numpy as np
import polars
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import pinrank
from support.cluster import BINARY_PATH, REPOSITORY_ROOT, Cluster
from support.data import create_rows, get_ids, replace_column

ROW_COUNT = 120
ROWS = create_rows(
    range(ROW_COUNT),
    np.random.default_rng(0).standard_normal((ROW_COUNT, 2)),
    caption=["A red tram", "A pier"] * 60,
    keywords=[["prague"], ["prague"], ["oslo"]] * 40,
    rights_status=["cleared", "cleared", "licensed"] * 40,
    agency=["AP", "dpa", None] * 40,
    agency_id=list(range(10)) * 12,
    shoot=list(range(10)) * 12,
    year=range(1950, 1950 + ROW_COUNT),
    taken_at=pa.array(range(ROW_COUNT), pa.timestamp("s")),
    is_public=[True, False] * 60,
    image=pa.array([b"image"] * ROW_COUNT, pa.large_binary()),
    thumbnail=pa.array([b"thumbnail"] * ROW_COUNT, pa.large_binary()),
)
VECTORS = [[0.6, 0.8], [1.0, 0.0]]

requires_curl = pytest.mark.skipif(shutil.which("curl") is None, reason="curl is not on PATH")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("recipes"), node_count=2) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    return cluster.connect_client()


@pytest.fixture(autouse=True)
def prepare_environment(cluster, client, monkeypatch, tmp_path):
    for name, value in cluster.get_environment().items():
        monkeypatch.setenv(name, value)
    monkeypatch.setenv("PATH", str(BINARY_PATH.parent), prepend=os.pathsep)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    monkeypatch.chdir(tmp_path)
    yield
    for name in client.list_tables():
        client.drop_table(name)


@pytest.fixture
def table(client):
    blob_columns = ["image", "thumbnail"]
    return client.create_table("photos", ROWS, vector_column="embedding", blob_columns=blob_columns)


def read_block(page, heading, language, replacements=()):
    """Return a block under `heading` in docs/`page`, with each key of `replacements` replaced."""
    text = (REPOSITORY_ROOT / "docs" / page).read_text()
    text = text[re.search(rf"^#+ {re.escape(heading)}\n", text, re.M).end() :]
    source = re.findall(rf"^```{language}\n(.*?)^```", text, re.M | re.S)[0]
    for placeholder, value in dict(replacements).items():
        assert placeholder in source
        source = source.replace(placeholder, str(value))
    return source


def run_python(page, heading, replacements=(), **variables):
    """Return the block's variables. The value of a final expression is `_`."""
    module = ast.parse(read_block(page, heading, "python", replacements))
    if isinstance(last := module.body[-1], ast.Expr):
        module.body[-1] = ast.Assign([ast.Name("_", ast.Store())], last.value)
    flags = ast.PyCF_ALLOW_TOP_LEVEL_AWAIT
    variables |= {"vectors": VECTORS, "query": VECTORS[0]}
    coroutine = eval(compile(ast.fix_missing_locations(module), page, "exec", flags), variables)
    if coroutine:
        asyncio.run(coroutine)
    return variables


def run_shell(page, heading, replacements=()):
    """Return the block's standard output."""
    script = read_block(page, heading, "sh", replacements)
    process = subprocess.run(
        ["bash", "-eu", "-o", "pipefail", "-O", "expand_aliases"],
        input=script,
        capture_output=True,
        text=True,
    )
    assert process.returncode == 0, process.stderr
    return process.stdout


def test_python_guide_creates_and_reads_a_table(cluster):
    replacements = {'["grpc://host-a:7400", "grpc://host-b:7400"]': cluster.urls}
    page = "guides/python.md"
    variables = run_python(page, "Python client", replacements, token=cluster.token, rows=ROWS)
    assert variables["result"].row_counts == [80, 80]
    table = variables["table"]
    with table.pin() as snapshot:
        variables = run_python(page, "Reading", {"=12": "=1"}, table=table, snapshot=snapshot)
        assert variables["_"].to_arrow()["_rank"].to_pylist() == list(range(50, 100))
    assert len(run_python(page, "Snapshots", table=table)["rows"]) == 2 * ROW_COUNT


def test_python_guide_queries_with_duckdb_and_polars(table, capfd):
    run_python("guides/python.md", "DuckDB and Polars", table=table, duckdb=duckdb, polars=polars)
    assert "agency_id" in capfd.readouterr().out


def test_python_guide_writes(table):
    run_python("guides/python.md", "Writing", table=table, rows=ROWS[:5])
    rows = table.get([1, 2, 3, 4, 7]).to_arrow()
    assert rows["rights_status"].to_pylist() == ["cleared", "editorial", "revoked"]
    assert table.upsert(ROWS[:5]).barred_ids == [4]
    with pytest.raises(pinrank.InvalidArgumentError, match="same columns"):
        run_python("guides/python.md", "Omitted columns", table=table)


def test_queries(table):
    def run_query(heading):
        return run_python("guides/queries.md", heading, table=table, ids=[7])

    assert len(run_query("Groups")["_"].to_arrow()) == 20
    matching_ids = [row_id for row_id in range(0, ROW_COUNT, 2) if row_id % 3 < 2]
    ids = get_ids(run_query("Words and keywords")["_"].to_arrow())
    assert len(ids) == 10
    assert set(ids) <= set(matching_ids)
    assert 7 in get_ids(run_query("Thresholds")["duplicates"].to_arrow())
    assert run_query("Counts")["_"] == {"AP": 40, "dpa": 40}
    assert get_ids(run_query("Order")["_"].to_arrow()) == list(range(118, 18, -2))


def test_jobs(client, table):
    variables = run_python("guides/jobs.md", "Jobs on several machines", table=table, client=client)
    assert len(variables["rows"]) == ROW_COUNT
    assert run_python("guides/jobs.md", "asyncio")["result"].row_counts == [ROW_COUNT] * 2


def test_history(table, capfd):
    page, since = "guides/history.md", {"2027-01-01": "2020-01-01"}
    table.take_down([42, 4711], reason="court order")
    run_python(page, "The writes of a photo", since, table=table)
    assert "take_down court order" in capfd.readouterr().out
    assert "court order" in run_shell(page, "The writes of a photo", since)

    time = {"2027-01-10T08:00:00Z": datetime.datetime.now(datetime.UTC).isoformat()}
    assert run_python(page, "The version at a time", time, table=table)["result"].version == 2
    variables = run_python(page, "An old version without its takedowns", {"1200": 1}, table=table)
    assert (variables["result"].version, variables["result"].takedown_version) == (1, 2)
    batch = run_python(page, "The change feed", {"1200": 1}, table=table)["batch"]
    assert batch.schema.names == ["_version", "_change_type", "_cursor", "id", "caption"]


def test_conditional_and_repeated_writes(table):
    def edit(rows):
        return replace_column(rows, "caption", pa.array(["edited"]))

    run_python("reference/writes.md", "Conditional writes", table=table, edit=edit)
    feeds = {"feed": {"id": [1], "year": [1]}, "other_feed": {"id": [1], "year": [2]}}
    with pytest.raises(pinrank.AlreadyExistsError):
        run_python("reference/writes.md", "Request IDs and errors", table=table, **feeds)
    assert table.count_rows("caption = 'edited' OR year = 1") == 2


def test_stock_flight_client(cluster, table, capfd):
    page, address = "reference/flight.md", {"grpc://127.0.0.1:7400": cluster.urls[0]}
    variables = run_python(page, "Arrow Flight interface", address, token=cluster.token)
    assert sum(map(int, capfd.readouterr().out.split())) == ROW_COUNT
    result = run_python(page, "Writing rows", **variables, rows=ROWS)["result"]
    assert json.loads(result.to_pybytes())["row_count"] == ROW_COUNT


@requires_curl
def test_curl_searches_and_the_page_is_declared(cluster, table):
    address = {"http://127.0.0.1:7401": cluster.nodes[0]["http"]}
    assert json.loads(run_shell("reference/http.md", "Search", address))["rows"][0]["id"] == "42"
    run_shell("reference/http.md", "Declaring the columns")
    assert table.describe()["display"]["usable_values"] == ["cleared", "licensed"]


@requires_curl
def test_curl_writes(cluster, client):
    run_shell("reference/http.md", "Writing", {"http://127.0.0.1:7401": cluster.nodes[0]["http"]})
    rows = client.open_table("photos").get(["JM-2019-004711"]).to_arrow()
    assert rows["caption"].to_pylist() == ["Fjord"]


def test_command_line(client, tmp_path):
    (tmp_path / "images").mkdir()
    (tmp_path / "images/0.jpg").write_bytes(b"photo")
    rows = ROWS.drop_columns(["image", "thumbnail"])
    pq.write_table(rows.append_column("path", [["0.jpg"] * ROW_COUNT]), "photos.parquet")
    run_shell("guides/command-line.md", "Command line", {"pinrank cluster up": "#"})
    assert pq.read_table("backup")["image"].to_pylist() == [b"photo"] * ROW_COUNT
    assert client.open_table("photos").count_rows("rights_status = 'revoked'") == 0


def test_export_is_restored_after_a_drop(client, table, tmp_path):
    table.take_down([42])
    drop = "pinrank table drop photos --yes && pinrank import"
    run_shell("guides/export.md", "Export", {"/backups": tmp_path, "pinrank import": drop})
    restored = client.open_table("photos")
    assert (restored.count_rows(), restored.upsert(ROWS).barred_ids) == (ROW_COUNT - 1, [42])


def test_erasure(table):
    erasure_id = "$(pinrank erasure list photos --json | grep -oE '[0-9a-f]{16}' | head -1)"
    run_shell("operations/administration.md", "Erasing a photo", {"ERASURE_ID": erasure_id})
    assert [erasure["state"] for erasure in table.list_erasures()] == ["finished"]
    assert get_ids(table.get([41, 42, 43]).to_arrow()) == [41]
