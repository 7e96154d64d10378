//! Reads the Prometheus metrics of a server.

use std::collections::BTreeMap;

use tokio::process::Command;

/// Returns each series with its labels, or `None` if the server at `base_url` does not answer.
pub async fn read_metrics(base_url: &str) -> Option<BTreeMap<String, f64>> {
    let url = format!("{base_url}/metrics");
    let arguments = ["--silent", "--fail", "--max-time", "2", "--noproxy", "*", &url];
    let output = Command::new("curl").args(arguments).output().await.ok()?;
    let parse_line = |line: &str| {
        let (name, value) = line.rsplit_once(' ').filter(|_| !line.starts_with('#'))?;
        Some((name.to_owned(), value.parse().ok()?))
    };
    let text = String::from_utf8(output.stdout).ok().filter(|_| output.status.success())?;
    Some(text.lines().filter_map(parse_line).collect())
}
