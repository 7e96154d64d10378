"""Nodes and clients of release 0.2.0 beside those of this one, under a checked load."""

import os
import shutil
import subprocess
from contextlib import ExitStack

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import pinrank
from support.cluster import BINARY_PATH, Cluster, is_listening, pause_processes, wait_until
from support.commands import create_rows
from support.data import PHOTOS, QUERIES, create_table, generate_photos
from support.ids import convert_rows
from support.oracle import assert_rows_equal, search_rows
from support.releases import (
    RELEASES_DIRECTORY,
    REQUIRES_RELEASES,
    read_result,
    read_upgrade_status,
    record_history,
    replace_node,
    run_command,
    wait_for_commits,
)

PREVIOUS_DIRECTORY = RELEASES_DIRECTORY / "0.2.0"
PREVIOUS_BINARY_PATH = PREVIOUS_DIRECTORY / "pinrank"

pytestmark = REQUIRES_RELEASES


@pytest.fixture
def cluster(tmp_path):
    """A cluster that the previous release created and runs."""
    cluster = Cluster(tmp_path / "cluster", "--store=none", "--replicas=2", node_count=4)
    cluster.command[0] = PREVIOUS_BINARY_PATH
    with cluster:
        yield cluster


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
    assert client.get_status()["format_level"] == 3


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
    assert "upgrade a coordinator first" in run_command(cluster, "upgrade", "status").stderr
    for index in range(1, 4):
        replace_node(cluster, index, BINARY_PATH)
    # The first URL belongs to a node that lacks the actions of `pinrank upgrade`.
    old_node = cluster.nodes[0]
    levels = [node["max_format_level"] for node in read_upgrade_status(cluster)["nodes"]]
    assert sorted(levels) == [1, 3, 3, 3]
    refusal = run_command(cluster, "upgrade", "finalize")
    assert old_node["flight"].removeprefix("grpc://") in refusal.stderr
    assert read_upgrade_status(cluster)["format_level"] == 1

    del cluster.urls[0]
    with pause_processes([old_node["pid"]]):
        wait_until(lambda: run_command(cluster, "upgrade", "finalize").returncode == 0)
    wait_until(lambda: not is_listening(old_node["flight"]))
    assert_start_refused(old_node["command"])
    assert all(map(is_listening, cluster.urls))
    assert read_upgrade_status(cluster)["format_level"] == 3


def test_queries_that_need_new_search_nodes_are_refused_until_finalization(cluster):
    replace_node(cluster, 0, BINARY_PATH)
    table = create_table(pinrank.connect(cluster.urls[0], token=cluster.token), "photos", PHOTOS)
    for feature, send_request in [
        ("group_by", lambda: table.search(QUERIES, group_by="agency_id")),
        ("order_by", lambda: table.scan(order_by="caption")),
        ("count_by", lambda: table.count_rows(group_by="agency_id")),
        ("match", lambda: table.search(QUERIES, where="match(caption, 'photo')")),
        ("match", lambda: table.count_rows("match(caption, 'photo')")),
    ]:
        with pytest.raises(pinrank.InvalidArgumentError, match=f"{feature} .*upgrade finalize"):
            send_request()
    # A write is forwarded to the table's coordinator, which may be of either release.
    with pytest.raises(pinrank.InvalidArgumentError, match=r"'match' is not|upgrade finalize"):
        table.delete(where="match(caption, 'photo')")
    result = table.search(QUERIES, min_score=-1e9).to_arrow()
    assert_rows_equal(result, search_rows(PHOTOS, QUERIES, len(PHOTOS)))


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
    # The previous release does not know this option.
    arguments = private_cluster.nodes[0]["command"][1:]
    arguments = [item for item in arguments if not item.startswith("--request-memory")]
    assert_start_refused([PREVIOUS_BINARY_PATH, *arguments])
    assert read_upgrade_status(private_cluster)["format_level"] == 3


def read_sorted_rows(client):
    return client.open_table("photos").scan(columns=["*"]).to_arrow().sort_by("id")


@pytest.mark.parametrize("options", [[], ["--store=none", "--replicas=2"]], ids=["store", "disks"])
def test_stopped_cluster_opens_in_both_releases_until_it_is_finalized(tmp_path, options):
    """Each release reads the catalog, the store and the nodes' files that the other one wrote."""
    cluster, expected = Cluster(tmp_path / "cluster", *options, node_count=2), PHOTOS
    binary_paths = [PREVIOUS_BINARY_PATH, BINARY_PATH] * 2
    for index, binary_path in enumerate(binary_paths):
        cluster.command[0] = binary_path
        with cluster:
            client = cluster.connect_client()
            table = client.open_table("photos") if index else create_table(client, "photos", PHOTOS)
            assert_rows_equal(read_sorted_rows(client), expected)
            barred_count = read_result(cluster, "list-takedowns", "photos")["id_count"]
            assert barred_count == index
            rows = generate_photos(100, first_id=100 * (index + 1))
            table.upsert(rows)
            table.take_down([index], reason="expired")
            expected = pa.concat_tables([expected.slice(1), rows])
            read_result(cluster, "compact", "photos")
            result = table.search(QUERIES, k=50, columns=["*"]).to_arrow()
            assert_rows_equal(result, search_rows(expected, QUERIES, 50))
            if index == len(binary_paths) - 1:
                assert read_upgrade_status(cluster)["format_level"] == 1
                with pytest.raises(pinrank.InvalidArgumentError, match="upgrade finalize"):
                    create_table(client, "names", convert_rows("string", PHOTOS))
                read_result(cluster, "upgrade", "finalize")
                create_table(client, "names", convert_rows("string", PHOTOS))

    command = [PREVIOUS_BINARY_PATH, *cluster.command[1:]]
    assert_start_refused(command)
    with cluster:
        assert_rows_equal(read_sorted_rows(cluster.connect_client()), expected)
        # No write has been recorded yet, so only the log knows the times.
        table = cluster.connect_client().open_table("photos")
        with pytest.warns(UserWarning, match="incomplete before version"):
            history = table.history([0])
        first, *_, last = table.list_versions()
        assert (history, history.first_version > first["version"]) == ([], True)
        for info in (first, last):
            with table.pin(as_of=info["committed_at"]) as snapshot:
                assert snapshot.version == info["version"]


def test_bar_file_opens_in_both_releases_and_is_converted_after_finalization(tmp_path):
    cluster, expected = Cluster(tmp_path / "cluster", node_count=1), {}

    def list_format_versions():
        paths = (path for path in (cluster.data_directory / "store").rglob("*") if path.is_file())
        contents = (path.read_bytes() for path in paths)
        return {data[4] for data in contents if data.startswith(b"PRBR")}

    binary_paths = [PREVIOUS_BINARY_PATH, BINARY_PATH, PREVIOUS_BINARY_PATH, BINARY_PATH]
    for step, binary_path in enumerate(binary_paths):
        cluster.command[0], is_last = binary_path, step == len(binary_paths) - 1
        with cluster:
            client = cluster.connect_client()
            table = client.open_table("photos") if step else create_table(client, "photos", PHOTOS)
            if is_last:
                read_result(cluster, "upgrade", "finalize")
                table.lift_takedown([expected.popitem()[0]])
            # So many IDs are moved into a file.
            ids = range(1000 + step, 101_000, 5)
            table.take_down(ids, reason=f"step {step}")
            expected |= dict.fromkeys(ids, f"step {step}")
            table.compact()
            assert max(list_format_versions()) == (2 if is_last else 1)
            takedowns = table.list_takedowns()
            assert takedowns["id_count"] == len(expected)
            items = takedowns["takedowns"]
            assert {id_: item["reason"] for item in items for id_ in item["ids"]} == expected
            commit = table.upsert(generate_photos(1, first_id=1000))
            assert (commit.row_count, commit.barred_count) == (0, 1)


def test_previous_command_imports_and_exports_at_the_new_level(
    private_cluster, tmp_path, monkeypatch
):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    pq.write_table(PHOTOS, tmp_path / "input.parquet")
    for binary_path, *arguments in [
        (PREVIOUS_BINARY_PATH, "import", "source", tmp_path / "input.parquet", "--metric=dot"),
        (PREVIOUS_BINARY_PATH, "take-down", "source", "--ids=0", "--reason=expired"),
        (PREVIOUS_BINARY_PATH, "export", "source", tmp_path / "export.parquet"),
        (BINARY_PATH, "import", "photos", tmp_path / "export.parquet"),
        (PREVIOUS_BINARY_PATH, "status"),
    ]:
        read_result(private_cluster, *arguments, binary_path=binary_path)
    assert_rows_equal(read_sorted_rows(private_cluster.connect_client()), PHOTOS.slice(1))
    assert read_result(private_cluster, "list-takedowns", "photos")["id_count"] == 1


class HostGroup:
    """Two hosts with a node and an etcd member, and a third with only an etcd member."""

    def __init__(self, directory):
        self.directory, self.processes = directory, {}
        # No other process uses this loopback address.
        host = ".".join(map(str, (127 << 24 | 1 << 23 | os.getpid()).to_bytes(4)))
        self.addresses = [f"{host}:{15400 + 10 * index}" for index in range(3)]
        self.urls = [f"grpc://{address}" for address in self.addresses[:2]]
        lines = [f"{address} etcd,coordinator,search,fetch" for address in self.addresses[:2]]
        (directory / "hosts").write_text("\n".join([*lines, f"{self.addresses[2]} etcd"]))
        secret_path = directory / "secret"
        secret_path.touch(mode=0o600)
        secret_path.write_text("0" * 64)
        command = [BINARY_PATH, "token", "create", "--role=admin", f"--secret-file={secret_path}"]
        self.token = subprocess.check_output(command, text=True).strip()

    def start_host(self, index, binary_path, *options):
        command = [binary_path, "host", "start", "--insecure", "--hosts=hosts", "--credentials=."]
        command += [f"--host={self.addresses[index]}", f"--data-dir=host-{index}", *options]
        command += ["--", "--replicas=2", "--search-threads=2"]
        self.processes[index] = subprocess.Popen(command, cwd=self.directory)

    def stop_hosts(self, indexes):
        for index in indexes:
            self.processes[index].terminate()
        for index in indexes:
            self.processes[index].wait()

    def wait_until_replicated(self):
        wait_until(lambda: all(map(is_listening, self.urls)))
        read_result(self, "status", "--wait-replicated")

    def get_environment(self):
        return {"PINRANK_URL": ",".join(self.urls), "PINRANK_TOKEN": self.token}


@pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not on PATH")
def test_etcd_recovers_after_a_finalization_with_a_host_of_the_previous_release(tmp_path):
    """A host without a node is no member, so `finalize` cannot wait for its upgrade."""
    hosts = HostGroup(tmp_path)
    try:
        for index in range(3):
            hosts.start_host(index, PREVIOUS_BINARY_PATH, "--bootstrap")
        hosts.wait_until_replicated()
        create_table(pinrank.connect(hosts.urls, token=hosts.token), "photos", PHOTOS)
        for index in range(2):
            hosts.stop_hosts([index])
            hosts.start_host(index, BINARY_PATH)
            hosts.wait_until_replicated()
        assert read_result(hosts, "upgrade", "finalize")["format_level"] == 3

        hosts.stop_hosts(range(3))
        for index, binary_path in enumerate([BINARY_PATH, BINARY_PATH, PREVIOUS_BINARY_PATH]):
            hosts.start_host(index, binary_path)
        hosts.wait_until_replicated()
        assert_rows_equal(read_sorted_rows(pinrank.connect(hosts.urls, token=hosts.token)), PHOTOS)
    finally:
        hosts.stop_hosts(hosts.processes)


def test_new_kinds_of_columns_wait_for_the_finalization(cluster):
    for index in range(4):
        replace_node(cluster, index, BINARY_PATH)
    table = create_table(cluster.connect_client(), "columns", PHOTOS)
    calls = [
        lambda: table.add_vector_column("new", 2),
        lambda: table.add_columns(blob_columns=["thumbnail"]),
        lambda: table.merge({"id": [0], "image": [b"another image"]}),
        lambda: table.drop_columns(["caption"]),
    ]
    for call in [*calls, lambda: table.set_default_vector_column("embedding")]:
        with pytest.raises(pinrank.InvalidArgumentError, match="upgrade finalize"):
            call()
    assert table.describe()["version"] == 1
    wait_until(lambda: run_command(cluster, "upgrade", "finalize").returncode == 0)
    assert [call().version for call in calls] == [2, 3, 4, 5]
    # The drop starts a compaction, which has a version too.
    merge = table.merge({"id": PHOTOS["id"], "new": [[1.0, 2.0]] * len(PHOTOS)})
    assert table.set_default_vector_column("new").version > merge.version
    assert table.describe()["vector_column"] == "new"
