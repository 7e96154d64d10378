"""Restarts and losses of the etcd members of `pinrank host`, while another host is gone."""

import os
import shutil
import signal
import time

import pytest

from support.cluster import wait_until
from support.host_cluster import HostCluster
from support.promises import BrokenPromiseError, check_promise, poll_condition


# It is not strict, because the outcome depends on etcd's timing.
@pytest.mark.xfail(
    strict=False, raises=BrokenPromiseError, reason="a host that kills its etcd requests no ticket"
)
def test_stop_of_the_leader_beside_a_hung_host_is_clean(tmp_path):
    with HostCluster(tmp_path, ["etcd,coordinator,search,fetch"] * 3) as cluster:
        client = cluster.connect_client()
        wait_until(lambda: len(client.get_status()["nodes"]) == 3)
        hung_host = next(host for host in cluster.hosts if not host.is_leader())
        hung_host.send_signal(signal.SIGSTOP)
        # In the first seconds of the hang, the outcome varies.
        time.sleep(8)
        hosts = [host for host in cluster.hosts if host is not hung_host]
        [leader] = wait_until(lambda: [host for host in hosts if host.is_leader()])
        leader.terminate_process()
        ticket_path = leader.directory / "etcd/clean-stop.v1.json"
        check_promise(ticket_path.exists(), "the member has no ticket, so it cannot resume")


@pytest.mark.xfail(
    strict=True, raises=BrokenPromiseError, reason="it gives up its vote, and its etcd then hangs"
)
def test_restarted_member_votes_again_beside_a_hung_host(tmp_path):
    with HostCluster(tmp_path, ["etcd"] * 5) as cluster:
        hung_host, restarted_host, *_ = [host for host in cluster.hosts if not host.is_leader()]
        hung_host.send_signal(signal.SIGSTOP)
        restarted_host.terminate_process()
        restarted_host.start_process()
        check_promise(poll_condition(restarted_host.is_voter, 15), restarted_host.read_log())


@pytest.mark.xfail(
    strict=True, raises=BrokenPromiseError, reason="a recovery needs both of the two voters"
)
def test_lost_host_is_recovered_from_while_another_rejoins(tmp_path):
    with HostCluster(tmp_path, ["etcd"] * 3) as cluster:
        rejoining_host, intact_host, lost_host = cluster.hosts
        # This etcd is slow to start, which keeps its member a learner.
        stub_path = tmp_path / "bin/etcd"
        stub_path.parent.mkdir()
        stub_path.write_text(
            f"#!/bin/sh\ngrep -q 'as a learner' {rejoining_host.log_path} && sleep 300\n"
            f'exec {shutil.which("etcd")} "$@"\n'
        )
        stub_path.chmod(0o755)
        rejoining_host.terminate_process()
        rejoining_host.start_process(search_path=f"{stub_path.parent}:{os.environ['PATH']}")
        wait_until(lambda: "isLearner" in str(intact_host.run_etcdctl("member", "list")))
        for host in cluster.hosts:
            host.kill_processes()
        for host in (rejoining_host, intact_host):
            host.start_process(f"--lost-host={lost_host.address}")
        wait_until(lambda: intact_host.is_voter() or "have no log" in intact_host.read_log())
        check_promise(poll_condition(intact_host.is_voter, 5), intact_host.read_log())
