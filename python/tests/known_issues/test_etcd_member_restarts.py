"""Restarts and losses of the etcd members of `pinrank host`, while another host is gone."""

import os
import shutil

import pytest

from support.cluster import pause_processes, wait_until
from support.host_cluster import HostCluster
from support.promises import BrokenPromiseError, check_promise, poll_condition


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
        wait_until(
            lambda: intact_host.is_voter() or "a quorum needs the vote" in intact_host.read_log()
        )
        check_promise(poll_condition(intact_host.is_voter, 5), intact_host.read_log())


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="only one host has the ticket")
def test_clean_stop_outlasts_its_witness(tmp_path):
    with HostCluster(tmp_path, ["etcd"] * 3) as cluster:
        stopped_host, witness, other_host = cluster.hosts
        # Only the supervisor issues tickets, so this member runs throughout.
        with pause_processes([other_host.process.pid]):
            stopped_host.terminate_process()
        assert (stopped_host.directory / "etcd/clean-stop.v1.json").exists()
        witness.kill_processes()
        stopped_host.start_process()
        wait_until(lambda: "a recovery needs the log" in stopped_host.read_log())
        check_promise(poll_condition(stopped_host.is_voter, 5), stopped_host.read_log())
