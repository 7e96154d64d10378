//! The mixed load of `pinrank-bench` on a cluster of processes.

use std::io::Write;
use std::net::TcpListener;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use futures::future::join_all;
use pinrank_bench::{
    ClusterHarness, CommandLine, DatasetOptions, LoadDriver, LoadOptions, Measurement, RunOptions,
    load_table,
};
use pinrank_client::api::RowSelector;

async fn start_loaded_cluster(
    directory: &Path,
    takedown_kinds: &str,
) -> Result<(ClusterHarness, DatasetOptions)> {
    let binary = Path::new(env!("CARGO_BIN_EXE_pinrank"));
    let cluster = ClusterHarness::start(binary, directory, 3, &["--search-threads=2"]).await?;
    let dataset = DatasetOptions::parse_from(
        "dataset --rows=4000 --dimension=33 --metric=l2 --blob-bytes=999 --ingest-rows=50"
            .split(' ')
            .chain(["--takedown-kinds", takedown_kinds]),
    );
    for shard in ["--shard=0/2", "--shard=1/2", "--shard=1/2"] {
        load_table(&cluster.connect().await?, &dataset, &LoadOptions::parse_from(["load", shard]))
            .await?;
    }
    Ok((cluster, dataset))
}

#[tokio::test(flavor = "multi_thread")]
async fn consecutive_runs_are_right_while_a_node_restarts() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let takedown_kinds = "delete-where,update-where,take-down,update,delete";
    let (mut cluster, dataset) = start_loaded_cluster(directory.path(), takedown_kinds).await?;
    let output_path = directory.path().join("run.bench");
    let output_argument = format!("--output={}", output_path.display());
    let arguments = "run --batch-jobs=1 --batch-queries=10 --editor-rate=50 --takedown-rate=20 --ingest-interval=0.2 --monitor";
    let mut predicate_count = 0.0;
    // However long the first run takes, the second has takedowns left.
    for reserved_takedown_count in [100, 0] {
        let mut options = RunOptions::parse_from(
            arguments.split(' ').chain(["--query-seed=1", &output_argument]),
        );
        options.reserved_takedown_count = reserved_takedown_count;
        let driver = LoadDriver::prepare(cluster.connect().await?, &dataset, options).await?;
        let restart_node = async {
            driver.wait_for_batch_rows(25_000).await;
            cluster.kill_node(1).await?;
            driver.wait_for_batch_rows(50_000).await;
            cluster.restart_node(1).await?;
            driver.wait_for_batch_rows(100_000).await;
            driver.stop();
            Ok(())
        };
        tokio::try_join!(driver.run(), restart_node)?;
        let report = Measurement::read_files(std::slice::from_ref(&output_path))?
            .verify_and_report()
            .await?;
        report.check_answers()?;
        for kind in ["batch", "ingest", "takedown"] {
            assert!(report.get_figure(&format!("{kind} successes"))? > 0.0, "{report}");
            assert_eq!(report.get_figure(&format!("{kind} errors"))?, 0.0, "{report}");
        }
        assert_eq!(report.get_figure("server processes")?, 3.0);
        predicate_count += report.get_figure("delete-where takedowns").unwrap_or(0.0);
    }
    assert!(predicate_count > 0.0);
    cluster.stop().await
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_that_are_missing_from_the_table_are_reported() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let (cluster, dataset) = start_loaded_cluster(directory.path(), "take-down,update").await?;
    let client = cluster.connect().await?;
    // No takedown names these shoots, so their absence cannot be explained by an earlier run.
    let shoot_ids: Vec<_> = (15..500).step_by(16).map(|id| id.to_string()).collect();
    let predicate = format!("shoot_id IN ({})", shoot_ids.join(", "));
    client.open_table(&dataset.table).await?.delete(RowSelector::Predicate(predicate)).await?;
    let options = RunOptions::parse_from(
        "run --batch-jobs=1 --batch-count=1 --batch-queries=4 --query-seed=1".split(' '),
    );
    let report = LoadDriver::prepare(client, &dataset, options)
        .await?
        .run()
        .await?
        .verify_and_report()
        .await?;
    assert_eq!(report.get_figure("wrong answers")?, 4.0);
    assert!(
        report
            .check_answers()
            .is_err_and(|error| error.to_string().contains("not the exact top K"))
    );
    cluster.stop().await
}

#[tokio::test(flavor = "multi_thread")]
async fn missing_rows_that_a_takedown_could_have_named_are_reported() -> Result<()> {
    for (takedown_kind, expected) in [
        ("delete-where", "gap in the writes"),
        ("take-down", "lost or changed rows"),
        ("update-where", "lost or changed rows"),
    ] {
        let directory = tempfile::tempdir()?;
        let (cluster, dataset) = start_loaded_cluster(directory.path(), takedown_kind).await?;
        let client = cluster.connect().await?;
        let predicate = RowSelector::Predicate("shoot_id >= 375".to_owned());
        client.open_table(&dataset.table).await?.delete(predicate).await?;
        // Without searches, the oracle cannot be what finds the loss.
        let options = RunOptions::parse_from(["run", "--duration=0"]);
        let measurement = LoadDriver::prepare(client, &dataset, options).await?.run().await?;
        let error = measurement.verify_and_report().await?.check_answers().unwrap_err();
        assert!(error.to_string().contains(expected), "{takedown_kind}: {error}");
        cluster.stop().await?;
    }
    Ok(())
}

/// An expected failure. See journal/bugs/load-checker-accepts-loss.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the checker accepted the loss")]
async fn missing_rows_of_exactly_the_next_takedown_are_reported() {
    let run_after_loss = async {
        let directory = tempfile::tempdir()?;
        let binary = Path::new(env!("CARGO_BIN_EXE_pinrank"));
        let cluster =
            ClusterHarness::start(binary, directory.path(), 1, &["--search-threads=2"]).await?;
        let client = cluster.connect().await?;
        let dataset = DatasetOptions::parse_from(
            "dataset --rows=4000 --dimension=33 --blob-bytes=999 --profile=baseline --takedown-kinds=delete-where"
                .split(' '),
        );
        load_table(&client, &dataset, &LoadOptions::parse_from(["load"])).await?;
        let predicate = RowSelector::Predicate("shoot_id = 0".to_owned());
        assert_ne!(client.open_table(&dataset.table).await?.delete(predicate).await?.row_count, 0);
        let options = RunOptions::parse_from(["run", "--duration=0"]);
        let measurement = LoadDriver::prepare(client, &dataset, options).await?.run().await?;
        cluster.stop().await?;
        measurement.verify_and_report().await
    };
    let report = run_after_loss.await.unwrap();
    assert!(report.check_answers().is_err(), "the checker accepted the loss");
}

const PORTS_PER_MACHINE: u16 = 6;

/// Runs `machine` for the first `running_count` lines of a hosts file with these roles.
async fn run_machines(
    directory: &Path,
    roles: &[&str],
    running_count: usize,
    arguments: &str,
) -> Result<Vec<Result<()>>> {
    let port_count = PORTS_PER_MACHINE * roles.len() as u16;
    let are_free = |&first: &u16| {
        (first..first + port_count).all(|port| TcpListener::bind(("127.0.0.1", port)).is_ok())
    };
    // Below the ports that `cluster up` chooses, which it could take between this check and their use.
    let first_port =
        std::iter::repeat_with(|| rand::random_range(8_000..9_900)).find(are_free).unwrap();
    let addresses: Vec<_> = (first_port..)
        .step_by(PORTS_PER_MACHINE.into())
        .take(roles.len())
        .map(|port| format!("127.0.0.1:{port}"))
        .collect();
    let lines = addresses.iter().zip(roles).map(|(address, roles)| format!("{address} {roles}\n"));
    std::fs::write(directory.join("hosts"), String::from_iter(lines))?;
    std::fs::write(directory.join("secret"), "s".repeat(32))?;
    let (directory, binary) = (directory.display(), env!("CARGO_BIN_EXE_pinrank"));
    let run_machine = |(index, address)| {
        let command = format!(
            "pinrank-bench machine --binary={binary} --hosts={directory}/hosts --host={address} \
             --credentials={directory} --temp-dir={directory} --output-dir={directory}/{index} {arguments}"
        );
        CommandLine::parse_from(command.split(' ')).run()
    };
    Ok(join_all(addresses[..running_count].iter().enumerate().map(run_machine)).await)
}

#[tokio::test(flavor = "multi_thread")]
async fn machines_start_load_and_share_batches_unattended() -> Result<()> {
    if std::process::Command::new("etcd").arg("--version").output().is_err() {
        return Ok(writeln!(
            std::io::stderr(),
            "SKIPPED: a test of `machine`; etcd is not on PATH"
        )?);
    }
    let directory = tempfile::tempdir()?;
    let roles = ["writer,editor,batch", "etcd,coordinator,batch", "search,fetch", "search,fetch"];
    let arguments = "--rows=4000 --blob-bytes=99 --load-on-workers --duration=5 --editor-rate=20 --batch-jobs=1 \
                     --batch-queries=3 --batch-k=100 --slow-share=0.5 --tcp-duration=1 --one-machine-duration=5 \
                     -- --replicas=2 --search-threads=1";
    run_machines(directory.path(), &roles, roles.len(), arguments)
        .await?
        .into_iter()
        .collect::<Result<()>>()?;
    for stage_name in ["machines-per-job-2", "machines-per-job-1"] {
        let report = Measurement::read_files(&[directory.path().join("0").join(stage_name)])?
            .create_report(Duration::from_secs(1));
        report.check_answers()?;
        for name in [
            "batch successes",
            "takedown successes",
            "slowed machines",
            "oracle queries verified",
            "raw TCP throughput",
        ] {
            assert!(report.get_figure(name)? > 0.0, "{name}: {report}");
        }
        assert_eq!(report.get_figure("batch errors")?, 0.0, "{report}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn missing_machine_ends_the_run_before_any_server_starts() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let roles = ["writer", "etcd,coordinator", "search,fetch"];
    for outcome in run_machines(directory.path(), &roles, 2, "--start-timeout=1").await? {
        assert!(outcome.is_err_and(|error| error.to_string().contains("no route within")));
    }
    assert!(!directory.path().join("1/node.log").exists());
    Ok(())
}
