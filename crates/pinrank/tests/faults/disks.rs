//! Old, empty and corrupted disks, and the removal of deleted bytes.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use pinrank_bench::ClusterHarness;
use pinrank_client::WriteData;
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
    cluster.restart_nodes(&[0, 1, 2]).await?;
    // Readers report the damage that they find; scrubbing would take a minute to start.
    wait_until(async || {
        assert!(read_all_rows(photos.scan()).await.unwrap().columns() == expected_rows.columns());
        damaged_packs.iter().all(|path| count_files_containing(path, DAMAGE) == 0)
    })
    .await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pack_is_rebuilt_from_the_only_intact_copy_of_each_blob() -> Result<()> {
    const PACK_HEADER_BYTES: usize = 8;
    let directory = tempfile::tempdir()?;
    let cluster = start_cluster(directory.path(), 3).await?;
    let photos = load_photos(&cluster.connect().await?).await?;
    let expected_rows = read_all_rows(photos.scan()).await?;
    let paths = list_packs(directory.path());
    let expected_pack = fs::read(&paths[0])?;
    // Two replicas of each blob have the same damage, so a majority vote would keep it.
    for (replica_index, path) in paths.iter().enumerate() {
        let file = File::options().write(true).open(path)?;
        let offsets = (PACK_HEADER_BYTES..expected_pack.len()).step_by(4096).enumerate().take(60);
        for (_, offset) in offsets.filter(|(blob_index, _)| blob_index % 3 != replica_index) {
            file.write_all_at(b"damage", offset as u64)?;
        }
    }
    wait_until(async || {
        assert!(read_all_rows(photos.scan()).await.unwrap().columns() == expected_rows.columns());
        paths.iter().all(|path| fs::read(path).unwrap() == expected_pack)
    })
    .await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_has_all_replicas_although_disks_were_lost_during_its_upload() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let mut cluster = start_cluster(directory.path(), 3).await?;
    let photos = load_photos(&cluster.connect_to_nodes([0]).await?).await?;
    let rows = read_all_rows(photos.scan()).await?;
    // Enough blobs that a pack is uploaded while the stream is open.
    let batches =
        (1..=24).map(|index| copy_rows(&rows, index * 1000)).collect::<Result<Vec<_>>>()?;
    let schema = batches[0].schema();
    let (sender, receiver) = futures::channel::mpsc::unbounded();
    batches.into_iter().try_for_each(|batch| sender.unbounded_send(Ok(batch)))?;
    let lose_disks = async {
        wait_until(async || list_packs(directory.path()).len() >= 6).await;
        for index in [1, 2] {
            cluster.kill_node(index).await?;
            fs::remove_dir_all(&cluster.manifest().nodes[index].data_dir)?;
            cluster.restart_node(index).await?;
        }
        drop(sender);
        anyhow::Ok(())
    };
    let (acknowledgment, loss) =
        tokio::join!(photos.upsert(WriteData::from_stream(schema, receiver)), lose_disks);
    loss.and(Ok(acknowledgment?))?;
    let nodes = cluster.manifest().nodes.clone();
    cluster.kill_all_processes().await?;
    for node in nodes {
        let lengths = list_files(&node.data_dir.join("files")).flat_map(fs::metadata);
        assert!(lengths.map(|metadata| metadata.len()).sum::<u64>() >= 24_000 * 4096);
    }
    Ok(())
}

/// Returns the table columns of `rows`, with consecutive IDs from `first_id` on.
fn copy_rows(rows: &RecordBatch, first_id: i64) -> Result<RecordBatch> {
    let ids: ArrayRef = Arc::new(Int64Array::from_iter_values((first_id..).take(rows.num_rows())));
    let names = rows.schema_ref().fields().iter().map(|field| field.name());
    let columns = names
        .filter(|name| !name.starts_with('_'))
        .map(|name| (name, if name == "id" { ids.clone() } else { rows[name.as_str()].clone() }));
    Ok(RecordBatch::try_from_iter(columns)?)
}

/// Lists the complete replicas that are too large to be segments.
fn list_packs(directory: &Path) -> Vec<PathBuf> {
    let is_pack = |path: &PathBuf| {
        path.extension().is_some_and(|extension| extension == "v1")
            && path.metadata().is_ok_and(|metadata| metadata.len() > 4_000_000)
    };
    list_files(directory).filter(is_pack).collect()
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
