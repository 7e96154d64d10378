"""Restarts of the etcd members of `pinrank host`, while another host hangs."""

import signal

import psutil

from support.cluster import wait_until
from support.host_cluster import HostCluster


def stop_follower(cluster):
    """Pause the host of a follower, and return the other hosts."""
    hung_host = next(host for host in cluster.hosts if not host.is_leader())
    hung_host.send_signal(signal.SIGSTOP)
    return [host for host in cluster.hosts if host is not hung_host]


def test_member_that_outlasts_its_stop_timeout_resumes_beside_a_hung_host(tmp_path):
    with HostCluster(tmp_path, ["etcd"] * 3) as cluster:
        hosts = stop_follower(cluster)
        [leader] = wait_until(lambda: [host for host in hosts if host.is_leader()])
        # etcd then waits for the hung host only in some runs, so it is paused too.
        [etcd] = psutil.Process(leader.process.pid).children()
        etcd.suspend()
        leader.terminate_process()
        assert (leader.directory / "etcd/clean-stop.v1.json").exists(), leader.read_log()
        leader.start_process()
        wait_until(leader.is_voter)


def test_restarted_member_votes_again_beside_a_hung_host(tmp_path):
    with HostCluster(tmp_path, ["etcd"] * 5) as cluster:
        restarted_host = next(host for host in stop_follower(cluster) if not host.is_leader())
        restarted_host.terminate_process()
        restarted_host.start_process()
        wait_until(restarted_host.is_voter)
