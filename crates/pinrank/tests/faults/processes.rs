//! Killed, paused and restarted processes, with the embedded catalog.

use anyhow::Result;
use arrow::compute::concat_batches;
use futures::TryStreamExt;
use pinrank_client::api::{CollectGarbage, Compact, Delete, ListLeases, ReleaseLease, RowSelector};
use pinrank_client::{Client, ErrorCode, Query, StreamOptions, Table};

use crate::harness::*;

#[tokio::test(flavor = "multi_thread")]
async fn killed_and_paused_nodes_fail_no_request() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let mut cluster = start_cluster(directory.path(), 4).await?;
    let recorder = start_recorder(&cluster.connect().await?).await?;
    for index in 0..4 {
        cluster.pause_node(index)?;
        wait_for_progress(&recorder).await;
        cluster.resume_node(index)?;
        wait_for_progress(&recorder).await;
        cluster.kill_node(index).await?;
        wait_for_progress(&recorder).await;
        cluster.restart_node(index).await?;
    }
    check_recorded_history(recorder).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rolling_restart_fails_no_request() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let mut cluster = start_cluster(directory.path(), 4).await?;
    let client = cluster.connect().await?;
    let recorder = start_recorder(&client).await?;
    for index in 0..4 {
        cluster.terminate_node(index).await?;
        wait_for_progress(&recorder).await;
        cluster.restart_node(index).await?;
        wait_until_replicated(&client).await;
    }
    check_recorded_history(recorder).await
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_leases_and_request_ids_survive_killing_every_process() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let cluster = start_cluster(directory.path(), 3).await?;
    let client = cluster.connect().await?;
    let table = load_photos(&client).await?;
    let snapshot = table.pin().await?;
    let expected_rows = read_all_rows(snapshot.scan()).await?;
    let create_delete = |filter: &str| Delete {
        table: table.name().to_owned(),
        ids: None,
        filter: Some(filter.to_owned()),
        request_id: Some("takedown".to_owned()),
        base_version: None,
        table_id: None,
        dry_run: false,
    };
    let acknowledgment = client.call_action(&create_delete("id < 100")).await?;
    cluster.kill_all_processes().await?;

    let cluster = start_cluster(directory.path(), 3).await?;
    let client = cluster.connect().await?;
    assert_eq!(client.call_action(&create_delete("id < 100")).await?, acknowledgment);
    let reuse_error = client.call_action(&create_delete("id >= 0")).await.unwrap_err();
    assert_eq!(reuse_error.code, ErrorCode::AlreadyExists);
    assert_eq!(read_all_rows(client.open_table(table.name()).await?.scan()).await?.num_rows(), 900);
    let leased_rows = read_all_rows(client.open_snapshot(snapshot.lease()).await?.scan()).await?;
    assert!(leased_rows.columns() == expected_rows.columns());
    Ok(())
}

/// Returns a search of 80 MB, of which a stream buffers 4 MiB.
fn create_large_search(client: &Client, table: &Table) -> Query {
    let client = client
        .with_stream_options(StreamOptions { buffer_bytes: 4 << 20, ..StreamOptions::default() });
    Table::new(client, table.name()).search_by_ids(Vec::from_iter(500..520), 1000).columns(["*"])
}

/// Moves the present version out of retention, and rewrites every file that it uses.
async fn replace_all_files(client: &Client, table: &Table) -> Result<()> {
    for id in 0..10 {
        table.delete(RowSelector::Ids(vec![id])).await?;
        client.call_action(&Compact { table: table.name().to_owned(), purge: true }).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_outlives_its_coordinator_and_its_retention() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let mut cluster = start_cluster(directory.path(), 4).await?;
    let client = cluster.connect_to_nodes([0, 1]).await?;
    let table = load_photos(&client).await?;
    let search = create_large_search(&client, &table);
    let expected_rows = read_all_rows(search.clone()).await?;

    // With node 1 down, node 0 coordinates the stream.
    cluster.kill_node(1).await?;
    let mut result = search.await?;
    let mut batches = Vec::from_iter(result.try_next().await?);
    cluster.restart_node(1).await?;
    cluster.kill_node(0).await?;
    replace_all_files(&client, &table).await?;
    client.call_action(&CollectGarbage { table: table.name().to_owned() }).await?;
    let unleased_read = table.scan().version(result.snapshot().version + 1).await;
    assert_eq!(unleased_read.err().map(|error| error.code), Some(ErrorCode::SnapshotExpired));
    batches.extend(result.try_collect::<Vec<_>>().await?);
    assert!(concat_batches(&batches[0].schema(), &batches)?.columns() == expected_rows.columns());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_that_loses_its_lease_fails() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let cluster = start_cluster(directory.path(), 3).await?;
    let client = cluster.connect().await?;
    let table = load_photos(&client).await?;
    let mut result = create_large_search(&client, &table).await?;
    result.try_next().await?;
    // A hedge of the read has its own lease, until the client has released it.
    let (action, mut leases) = (ListLeases { table: table.name().to_owned() }, Vec::new());
    wait_until(async || {
        leases = client.call_action(&action).await.unwrap().leases;
        leases.len() <= 1
    })
    .await;
    client.call_action(&ReleaseLease { lease: leases[0].lease }).await?;
    let error = result.try_for_each(async |_| Ok(())).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::LeaseLost);
    Ok(())
}
