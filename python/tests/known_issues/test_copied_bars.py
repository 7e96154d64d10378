"""A takedown of an ID that is barred already changes nothing, even if that bar is a copy."""

import pytest

from support.cluster import Cluster
from support.commands import create_rows
from support.promises import BrokenPromiseError, check_promise
from support.releases import read_result


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="the bar keeps its origin")
def test_repeat_of_a_copied_takedown_applies_to_a_later_export(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    with Cluster(tmp_path / "site", node_count=1) as site:
        client = site.connect_client()
        table = client.create_table("photos", create_rows(range(8)), vector_column="embedding")
        table.take_down([7])
        read_result(site, "export", "photos", tmp_path / "monday")
        read_result(site, "import", "copy", tmp_path / "monday")
        table.lift_takedown([7])
        table.upsert(create_rows([7]))
        read_result(site, "export", "photos", tmp_path / "tuesday")
        client.drop_table("photos")
        client.open_table("copy").take_down([7])
        read_result(site, "import", "photos", tmp_path / "tuesday")
        check_promise(client.open_table("photos").count_rows() == 7, "the import has row 7")
