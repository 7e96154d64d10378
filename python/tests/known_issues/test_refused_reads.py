"""Valid reads and feeds that are refused, and invalid ones that are accepted."""

import pyarrow.parquet as pq
import pytest

import pinrank
from support.promises import BrokenPromiseError, check_promise, convert_errors
from support.releases import run_command


@pytest.fixture
def tagged_table(table):
    """A table whose tag `december` has a row that was taken down later."""
    table.create_tag("december")
    table.take_down([3])
    return table


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="`to_dataset` lacks the option")
def test_dataset_of_an_old_version_can_exclude_takedowns(cluster, client, tagged_table):
    token = client.create_token("read")["token"]
    table = pinrank.connect(cluster.urls, token).open_table(tagged_table.name)
    assert table.count_rows(tag="december", exclude_takedowns=True) == 99
    with table.pin(tag="december") as snapshot:
        with convert_errors(TypeError, match="exclude_takedowns"):
            dataset = snapshot.to_dataset(exclude_takedowns=True)
        assert dataset.count_rows() == 99


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="`export` lacks the option")
def test_export_of_an_old_version_can_exclude_takedowns(cluster, tagged_table, tmp_path):
    arguments = ["export", tagged_table.name, tmp_path / "export", "--tag=december"]
    result = run_command(cluster, *arguments, "--exclude-takedowns")
    check_promise("unexpected argument" not in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr
    assert sum(len(pq.read_table(path)) for path in tmp_path.glob("export/*.parquet")) == 99


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="a write needs file fragments")
def test_dataset_of_a_snapshot_can_be_written(table):
    with table.pin() as snapshot, convert_errors(AttributeError, match="dataset_schema"):
        assert table.upsert(snapshot.to_dataset()).row_count == 100
