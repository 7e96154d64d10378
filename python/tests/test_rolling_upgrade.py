"""Nodes and clients of the previous release beside those of this one, under a checked load."""

import json
import os
import signal
import subprocess
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pyarrow as pa
import pytest

import pinrank
from support.cluster import BINARY_PATH, Cluster, is_listening, pause_processes, wait_until
from support.commands import create_rows
from support.data import PHOTOS, create_table

PREVIOUS_DIRECTORY = Path(os.environ.get("PINRANK_PREVIOUS_RELEASE", ""))
PREVIOUS_BINARY_PATH = PREVIOUS_DIRECTORY / "pinrank"
BENCH_PATH = BINARY_PATH.with_name("pinrank-bench")
# Each recorder commits this many versions between two steps of an upgrade.
STEP_VERSION_COUNT = 20

pytestmark = pytest.mark.skipif(
    "PINRANK_PREVIOUS_RELEASE" not in os.environ,
    reason="PINRANK_PREVIOUS_RELEASE is not an output of .ci/build-previous-release",
)


@pytest.fixture
def cluster(tmp_path):
    """A cluster that the previous release created and runs."""
    cluster = Cluster(tmp_path / "cluster", "--store=none", "--replicas=2", node_count=4)
    cluster.command[0] = PREVIOUS_BINARY_PATH
    with cluster:
        yield cluster


def run_command(cluster, *arguments, binary_path=BINARY_PATH):
    environment = os.environ | cluster.get_environment()
    command = [binary_path, *arguments]
    return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120)


def read_upgrade_status(cluster):
    return json.loads(run_command(cluster, "upgrade", "status", "--json").stdout)


def has_exited(process_id):
    return not Path(f"/proc/{process_id}/exe").exists()


def replace_node(cluster, index, binary_path):
    node = cluster.nodes[index]
    os.kill(node["pid"], signal.SIGTERM)
    wait_until(lambda: has_exited(node["pid"]))
    node["command"][0] = binary_path
    cluster.start_node(index)
    wait_until(lambda: is_replicated_member(cluster, node))


def is_replicated_member(cluster, node):
    status = json.loads(run_command(cluster, "status", "--wait-replicated", "--json").stdout)
    return any(item["http_url"] == node["http"] and item["status"] for item in status["nodes"])


@contextmanager
def record_history(cluster, bench_path, table_name, directory):
    """Send conflicting requests during the block. Each must succeed, and keep every guarantee."""
    path, environment = directory / f"{table_name}.history", os.environ | cluster.get_environment()
    command = [bench_path, "record-history", f"--table={table_name}", f"--output={path}"]
    with subprocess.Popen(command, env=environment) as process:
        try:
            yield
        finally:
            process.terminate()
    assert process.returncode == 0
    result = run_command(cluster, "check-history", path, binary_path=BENCH_PATH)
    assert result.returncode == 0, result.stderr
    assert "of which 0 failed" in result.stderr


def wait_for_commits(client, table_names):
    def list_versions():
        return [client.open_table(name).describe()["version"] for name in table_names]

    wait_until(lambda: set(table_names) <= set(client.list_tables()))
    targets = [version + STEP_VERSION_COUNT for version in list_versions()]
    wait_until(lambda: all(map(int.__ge__, list_versions(), targets)))


def test_nodes_upgrade_and_downgrade_one_at_a_time_without_a_failed_request(cluster, tmp_path):
    directories = {"previous": PREVIOUS_DIRECTORY, "current": BINARY_PATH.parent}
    client = cluster.connect_client()
    with ExitStack() as stack:
        for name, directory in directories.items():
            stack.enter_context(
                record_history(cluster, directory / "pinrank-bench", name, tmp_path)
            )
        upgrades = [(index, BINARY_PATH) for index in range(len(cluster.nodes))]
        downgrades = [(index, PREVIOUS_BINARY_PATH) for index in range(len(cluster.nodes))]
        for index, binary_path in [*upgrades, *downgrades, *upgrades]:
            wait_for_commits(client, directories)
            replace_node(cluster, index, binary_path)
        assert read_upgrade_status(cluster)["format_level"] == 1
        assert run_command(cluster, "upgrade", "finalize").returncode == 0
        wait_for_commits(client, directories)
    assert client.get_status()["format_level"] == 2


def test_records_and_refusals_hold_across_releases(cluster):
    table, outcomes = create_table(cluster.connect_client(), "photos", PHOTOS), {}

    def send_writes(step):
        """Return the acknowledgments of some writes, beside which two others are refused."""
        with pytest.raises(pinrank.InvalidArgumentError):
            table.merge({"id": [0], f"column_{step}": [1]}, request_id=f"refused input {step}")
        with pytest.raises(pinrank.InvalidArgumentError):
            table.update({f"column_{step}": 1}, ids=[0], request_id=f"refused update {step}")
        return [
            table.upsert(PHOTOS[:2], request_id=f"upsert {step}"),
            table.update({"agency_id": step}, ids=[1], request_id=f"update {step}"),
            table.delete(where=f"id = {step + 2}", request_id=f"delete {step}"),
            table.take_down([step + 50], reason="test", request_id=f"takedown {step}"),
        ]

    for step, binary_path in enumerate([BINARY_PATH, PREVIOUS_BINARY_PATH, BINARY_PATH, None]):
        outcomes[step] = send_writes(step)
        table.add_columns({f"column_{step}": pa.int64()})
        if binary_path:
            for index in range(len(cluster.nodes)):
                replace_node(cluster, index, binary_path)
        else:
            assert run_command(cluster, "upgrade", "finalize").returncode == 0
        for earlier_step, expected in outcomes.items():
            assert send_writes(earlier_step) == expected
            with pytest.raises(pinrank.AlreadyExistsError):
                table.upsert(PHOTOS[:1], request_id=f"upsert {earlier_step}")


def test_finalization_stops_the_previous_release(cluster):
    for index in range(3):
        replace_node(cluster, index, BINARY_PATH)
    old_node, cluster.urls = cluster.nodes[3], cluster.urls[:3]
    levels = [node["max_format_level"] for node in read_upgrade_status(cluster)["nodes"]]
    assert sorted(levels) == [1, 2, 2, 2]
    refusal = run_command(cluster, "upgrade", "finalize")
    assert old_node["flight"].removeprefix("grpc://") in refusal.stderr
    assert read_upgrade_status(cluster)["format_level"] == 1

    with pause_processes([old_node["pid"]]):
        wait_until(lambda: run_command(cluster, "upgrade", "finalize").returncode == 0)
    wait_until(lambda: not is_listening(old_node["flight"]))
    assert_start_refused(old_node["command"])
    assert all(map(is_listening, cluster.urls))
    assert read_upgrade_status(cluster)["format_level"] == 2


def test_export_of_the_previous_release_obeys_the_takedowns_of_a_dropped_table(cluster, tmp_path):
    client, path = cluster.connect_client(), tmp_path / "backup"
    table = client.create_table("photos", create_rows(range(4)), vector_column="embedding")
    table.take_down([0])
    run_command(cluster, "export", "photos", path, binary_path=PREVIOUS_BINARY_PATH)
    table.take_down([1])
    for index in range(len(cluster.nodes)):
        replace_node(cluster, index, BINARY_PATH)
    client.drop_table("photos")
    result = run_command(cluster, "import", "restored", path)
    assert result.returncode == 0, result.stderr
    assert sorted(client.open_table("restored").scan().to_arrow()["id"].to_pylist()) == [2, 3]


def assert_start_refused(command):
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode != 0
    assert "'cluster/id': value has format version 2" in result.stderr


def test_new_cluster_refuses_the_previous_release(private_cluster):
    private_cluster.kill_node(0)
    assert_start_refused([PREVIOUS_BINARY_PATH, *private_cluster.nodes[0]["command"][1:]])
    assert read_upgrade_status(private_cluster)["format_level"] == 2
