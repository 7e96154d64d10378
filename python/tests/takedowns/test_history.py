"""The history of writes, and `pin(as_of=)`, through every interface."""

import asyncio
import json
import os
import subprocess
from datetime import datetime, timedelta, timezone

import numpy as np
import pyarrow as pa
import pytest
import requests

import pinrank
import pinrank.aio
from support.cluster import BINARY_PATH, wait_until
from support.data import PHOTOS, create_rows, create_table, generate_photos


def get_time(write):
    return datetime.fromisoformat(write["time"].replace("Z", "+00:00"))


def wait_for_later_time(table):
    """Return a time after the last write and before the next."""
    time = get_time(table.history()[-1]) + timedelta(milliseconds=1)
    wait_until(lambda: datetime.now(timezone.utc) > time + timedelta(milliseconds=1))
    return time


def run_command(cluster, *arguments):
    environment = os.environ | cluster.get_environment()
    return subprocess.check_output([BINARY_PATH, *arguments], env=environment, text=True)


def test_history_outlives_an_erasure_and_a_lifting(private_cluster):
    client = private_cluster.connect_client()
    table = create_table(client, "photos", PHOTOS)
    token = client.create_token("write")
    editor = pinrank.connect(private_cluster.urls, token=token["token"]).open_table("photos")
    commits = [
        editor.upsert(generate_photos(200, first_id=5, seed=1)),
        editor.update({"caption": "secret caption"}, where="agency_id = 7"),
        editor.merge(pa.table({"id": [7, 9999], "caption": ["a", "b"]})),
        editor.take_down([7, 5000], reason="court order"),
    ]
    editor.delete(where="agency_id = 8")
    erasure = table.erase([7], reason="request 12", wait=True)
    table.lift_takedown([7, 9])

    writes = table.history([7])
    assert [(write["operation"], write["reason"], write["ids"]) for write in writes] == [
        ("create", "", [7]),
        ("upsert", "", [7]),
        ("update", "", [7]),
        ("merge", "", [7]),
        ("take_down", "court order", [7]),
        ("erase", "request 12", [7]),
        ("lift_takedown", "", [7]),
    ]
    versions = [1, *(commit.version for commit in commits), erasure["version"]]
    assert [write["version"] for write in writes[:6]] == versions
    is_editor = [write["token"] == token["token_id"] for write in writes]
    assert is_editor == [False, True, True, True, True, False, False]
    assert all(write["token"] for write in writes)
    (deletion,) = (write for write in table.history() if write["operation"] == "delete")
    assert deletion["ids"] == list(range(8, 205, 10))
    assert "secret" not in json.dumps(table.history())
    assert table.history([]) == table.history([12345]) == []

    with pytest.raises(pinrank.SnapshotExpiredError, match="the erasure at version"):
        table.pin(as_of=writes[1]["time"])
    reader = pinrank.connect(private_cluster.urls, token=client.create_token("read")["token"])
    with pytest.raises(pinrank.PermissionDeniedError):
        reader.open_table("photos").history([7])


def test_every_interface_lists_the_same_writes(cluster, table, stock_client):
    since = wait_for_later_time(table)
    table.take_down([3, 2**60], reason="licence ended")
    table.delete([4])
    expected = table.history([3, 4], since=since)
    assert [write["ids"] for write in expected] == [[3], [4]]
    assert [write["ids"] for write in table.history(since=since)] == [[3, 2**60], [4]]

    body = {"table": table.name, "ids": [3, 4], "since": since.isoformat()}
    assert stock_client.call_action("list_history", **body)["writes"] == expected
    url = f"{cluster.nodes[0]['http']}/v1/actions/list_history"
    headers = {"authorization": f"Bearer {cluster.token}"}
    assert requests.post(url, json=body, headers=headers, timeout=60).json()["writes"] == expected
    arguments = ["history", table.name, "--ids=3,4", f"--since={since.isoformat()}"]
    lines = run_command(cluster, *arguments, "--json").splitlines()
    assert list(map(json.loads, lines)) == expected
    assert "licence ended" in run_command(cluster, *arguments)

    async def read_history():
        client = await pinrank.aio.connect(cluster.urls, token=cluster.token)
        return await (await client.open_table(table.name)).history([3, 4], since=since)

    assert asyncio.run(read_history()) == expected


def test_large_write_spans_pages(client, table_name):
    ids = np.sort(np.random.default_rng(0).integers(-(2**63), 2**63, 60_000))
    table = create_table(client, table_name, create_rows(ids, np.ones((len(ids), 2))))
    assert [write["ids"] for write in table.history()] == [ids.tolist()]
    assert [write["ids"] for write in table.history(ids[::1000])] == [ids[::1000].tolist()]


def test_as_of_selects_the_version_that_was_newest(cluster, table):
    first_time = wait_for_later_time(table)
    version = table.delete([1]).version
    second_time = wait_for_later_time(table)
    table.delete([2])
    with table.pin(as_of=first_time) as first, table.pin(as_of=second_time) as second:
        assert (first.version, first.count_rows()) == (1, 100)
        assert (second.version, second.count_rows()) == (version, 99)
    arguments = ["lease", "create", table.name, f"--as-of={first_time.isoformat()}", "--json"]
    assert json.loads(run_command(cluster, *arguments))["version"] == 1

    table.set_retention(versions=1, seconds=0)
    day = timedelta(days=1)
    for options, error, message in [
        ({"as_of": second_time}, pinrank.SnapshotExpiredError, "retention is 1 versions"),
        ({"as_of": first_time - day}, pinrank.NotFoundError, "was created after"),
        ({"as_of": first_time + day}, pinrank.InvalidArgumentError, "in the future"),
        ({"as_of": datetime(2027, 1, 1)}, pinrank.InvalidArgumentError, "no time zone"),
        ({"as_of": "2027-01-01"}, pinrank.InvalidArgumentError, "RFC 3339"),
        ({"as_of": first_time, "version": 1}, pinrank.InvalidArgumentError, "at most one"),
    ]:
        with pytest.raises(error, match=message):
            table.pin(**options)
