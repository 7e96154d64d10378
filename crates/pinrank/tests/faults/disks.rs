//! Old, empty and corrupted disks, and the removal of deleted bytes.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Result;
use arrow::array::AsArray;
use pinrank_bench::ClusterHarness;
use pinrank_client::api::{CollectGarbage, Compact, RowSelector, SetRetention};

use crate::harness::*;

/// Empties the disks of nodes 1 and 2 at once, so that only node 0 has any file.
async fn destroy_other_replicas(cluster: &mut ClusterHarness) -> Result<()> {
    for index in [1, 2] {
        cluster.kill_node(index).await?;
        fs::remove_dir_all(&cluster.manifest().nodes[index].data_dir)?;
    }
    for index in [1, 2] {
        cluster.restart_node(index).await?;
    }
    wait_until_replicated(&cluster.connect().await?).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_catches_up_and_survives_as_the_only_replica() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let mut cluster = start_cluster(directory.path(), 3).await?;
    let (client, data_directory) =
        (cluster.connect().await?, cluster.manifest().nodes[0].data_dir.clone());
    let recorder = start_recorder(&client).await?;
    for change_disk in [back_up_directory, restore_directory] {
        cluster.kill_node(0).await?;
        change_disk(&data_directory)?;
        cluster.restart_node(0).await?;
        wait_for_progress(&recorder).await;
    }
    wait_until_replicated(&client).await;
    destroy_other_replicas(&mut cluster).await?;
    check_recorded_history(recorder).await
}

#[tokio::test(flavor = "multi_thread")]
async fn corrupted_files_are_never_served_and_are_repaired() -> Result<()> {
    const DAMAGE: &[u8] = b"overwritten by the test";
    let directory = tempfile::tempdir()?;
    let mut cluster = start_cluster(directory.path(), 3).await?;
    let client = cluster.connect().await?;
    let photos = load_photos(&client).await?;
    let expected_rows = read_all_rows(photos.scan()).await?;
    for index in 0..3 {
        cluster.kill_node(index).await?;
    }
    let mut damaged_packs = Vec::new();
    for path in cluster.manifest().nodes[..2]
        .iter()
        .flat_map(|node| list_files(&node.data_dir.join("files")))
    {
        let (file, length) = (File::options().write(true).open(&path)?, path.metadata()?.len());
        for offset in (0..length.saturating_sub(DAMAGE.len() as u64)).step_by(4096) {
            file.write_all_at(DAMAGE, offset)?;
        }
        damaged_packs.extend((length > 1 << 20).then_some(path));
    }
    assert_eq!(damaged_packs.len(), 2);
    for index in 0..3 {
        cluster.restart_node(index).await?;
    }
    // Readers report the damage that they find; scrubbing would take a minute to start.
    wait_until(async || {
        assert!(read_all_rows(photos.scan()).await.unwrap().columns() == expected_rows.columns());
        damaged_packs.iter().all(|path| count_files_containing(path, DAMAGE) == 0)
    })
    .await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn purge_and_collection_remove_a_deleted_blob_from_every_disk() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let cluster = start_cluster(directory.path(), 4).await?;
    let client = cluster.connect().await?;
    let photos = load_photos(&client).await?;
    let row = read_all_rows(photos.get(vec![7])).await?;
    let count_copies = || {
        count_files_containing(
            directory.path(),
            &row["image"].as_binary::<i64>().value(0)[100..132],
        )
    };
    assert_eq!(count_copies(), 3);

    let (snapshot, table) = (photos.pin().await?, photos.name().to_owned());
    photos.delete(RowSelector::Ids(vec![7])).await?;
    client
        .call_action(&SetRetention { table: table.clone(), versions: Some(1), seconds: None })
        .await?;
    client.call_action(&Compact { table: table.clone(), purge: true }).await?;
    let collection = CollectGarbage { table };
    let blockers = client.call_action(&collection).await?.blockers;
    assert!(blockers.concat().contains(&snapshot.lease().to_string()), "{blockers:?}");
    assert_eq!(count_copies(), 3);

    snapshot.release().await?;
    assert_eq!(client.call_action(&collection).await?.blockers, [""; 0]);
    assert_eq!(count_copies(), 0);
    assert_eq!(read_all_rows(photos.scan()).await?.num_rows(), 999);
    Ok(())
}

fn count_files_containing(directory: &Path, pattern: &[u8]) -> usize {
    let contents = list_files(directory).flat_map(fs::read);
    contents.filter(|bytes| bytes.windows(pattern.len()).any(|window| window == pattern)).count()
}
