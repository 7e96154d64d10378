//! Finding a local cluster.

use std::io::{BufRead, BufReader};
use std::process::Child;

use crate::harness::Shell;

/// A `cluster up` process. Dropping it sends SIGKILL, which leaves its manifest behind.
struct Supervisor(Child);

impl Supervisor {
    fn start(shell: &Shell, data_directory: &str) -> Self {
        let line =
            format!("cluster up --nodes 1 --port 0 --search-threads 1 --data-dir {data_directory}");
        let mut supervisor = Self(shell.create_command(&line).spawn().unwrap());
        let mut lines = BufReader::new(supervisor.0.stdout.as_mut().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().contains("ready")));
        supervisor
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

#[test]
fn only_running_local_cluster_is_the_default() {
    let shell = Shell::without_cluster();
    shell.assert_failure("table list", "no local cluster is running");
    let first = Supervisor::start(&shell, "first");
    shell.run_command("table create photos --dimension 2");
    let address = shell.read_result("status")["nodes"][0]["address"].clone();
    shell.assert_failure(
        &format!("table list --url grpc://{}", address.as_str().unwrap()),
        "PINRANK_TOKEN is not set",
    );

    let _second = Supervisor::start(&shell, "second");
    shell.assert_failure("table list", "several local clusters");
    assert_eq!(shell.run_command("table list --cluster first"), "photos\n");
    drop(first);
    assert!(shell.get_path("first/cluster.json").exists());
    shell.assert_failure("table list --cluster first", "no cluster of this user is running");
    assert_eq!(shell.run_command("table list"), "");
}
