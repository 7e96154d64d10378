//! The faults that the simulation draws. Each stays within the tolerance that the status reports.

use pinrank_catalog::{Catalog, NodeInfo, encode_value};
use pinrank_core::{FileRef, NodeId};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::harness::{Cluster, Node, wait_until};
use crate::simulation::sleep_randomly;

pub struct FaultSource {
    rng: StdRng,
    replica_count: usize,
    controller: Node,
    pack_list: FileRef,
    /// The files that only `pack_list` references.
    pub packs: Vec<FileRef>,
    destroyed_workers: Vec<NodeId>,
}

impl FaultSource {
    /// Starts a controller that uses `catalog`, and commits a pack list.
    pub async fn start(
        cluster: &Cluster,
        catalog: Catalog,
        replica_count: usize,
        seed: u64,
    ) -> Self {
        let node = cluster.create_worker();
        let info =
            NodeInfo { id: NodeId([0; 16]), roles: cluster.coordinator.info.roles, ..node.info };
        let mut controller = Node { info, catalog, ..node };
        controller.start_process().await.unwrap();
        let (pack_list, packs) = cluster.commit_pack_list(12).await;
        let rng = StdRng::seed_from_u64(seed);
        Self { rng, replica_count, controller, pack_list, packs, destroyed_workers: Vec::new() }
    }

    pub async fn inject_fault(&mut self, cluster: &mut Cluster) {
        let index = self.rng.random_range(0..cluster.workers.len());
        let (storage, node_id) = (cluster.get_storage().clone(), cluster.workers[index].info.id);
        match self.rng.random_range(0..8) {
            0 => {
                let _pause = cluster.workers[index].pause_process();
                sleep_randomly(300, &mut self.rng).await;
            }
            1 => {
                wait_until(async || storage.drain_node(node_id).await.is_ok()).await;
                sleep_randomly(500, &mut self.rng).await;
                wait_until(async || storage.cancel_drain(node_id).await.is_ok()).await;
            }
            2 if self.replica_count > 1 => self.destroy_disk(cluster, index).await,
            2 | 3 => restart_node(&mut cluster.workers[index], &mut self.rng).await,
            4 => restart_node(&mut self.controller, &mut self.rng).await,
            5 => self.retire_worker(cluster, index).await,
            6 if self.replica_count > 1 => self.damage_pack_list(cluster).await,
            _ => self.lose_pack_list(cluster, index).await,
        }
    }

    /// Declares that the destroyed disks will not return, as their operator must.
    pub async fn discard_destroyed_disks(&self, cluster: &Cluster) {
        for &node_id in &self.destroyed_workers {
            let storage = cluster.get_storage();
            wait_until(async || storage.declare_node_destroyed(node_id).await.is_ok()).await;
        }
    }

    async fn destroy_disk(&mut self, cluster: &mut Cluster, index: usize) {
        wait_until_replicated(cluster).await;
        let worker = &mut cluster.workers[index];
        worker.kill_process().await;
        sleep_randomly(400, &mut self.rng).await;
        self.destroyed_workers.push(worker.info.id);
        worker.replace_disk();
        wait_until(async || worker.start_process().await.is_ok()).await;
    }

    /// Drains a worker that is online or offline, lets it leave and return, and destroys its disk.
    async fn retire_worker(&mut self, cluster: &mut Cluster, index: usize) {
        let (storage, node_id) = (cluster.get_storage().clone(), cluster.workers[index].info.id);
        cluster
            .wait_for_status(|status| {
                status
                    .workers
                    .iter()
                    .any(|worker| worker.node_id == node_id && worker.group_count > 0)
            })
            .await;
        let is_offline = self.rng.random_bool(0.5);
        if is_offline {
            cluster.workers[index].kill_process().await;
            sleep_randomly(400, &mut self.rng).await;
        }
        wait_until(async || storage.drain_node(node_id).await.is_ok()).await;
        if is_offline {
            // A false declaration, which is refused until the worker has left the members.
            let _ = storage.declare_node_destroyed(node_id).await;
            sleep_randomly(400, &mut self.rng).await;
            wait_until(async || cluster.workers[index].start_process().await.is_ok()).await;
        }
        wait_until_replicated(cluster).await;
        restart_node(&mut cluster.workers[index], &mut self.rng).await;
        restart_node(&mut self.controller, &mut self.rng).await;
        wait_until(async || {
            let status = storage.get_status().await.unwrap().replication.unwrap_or_default();
            let worker = status.workers.iter().find(|worker| worker.node_id == node_id);
            worker
                .inspect(|worker| {
                    assert!(worker.is_draining, "the drain of {node_id} is forgotten")
                })
                .is_some()
        })
        .await;
        self.destroy_disk(cluster, index).await;
    }

    /// Damages another byte of each copy, which the workers must repair by merging the copies.
    async fn damage_pack_list(&mut self, cluster: &Cluster) {
        wait_until_replicated(cluster).await;
        let expected = encode_value(&self.packs);
        cluster.overwrite_copies(&self.pack_list, |index| {
            let mut bytes = expected.to_vec();
            bytes[index * 20] ^= 1;
            bytes
        });
        restart_node(&mut self.controller, &mut self.rng).await;
        wait_until(async || cluster.get_storage().read_file(&self.pack_list).await.is_ok()).await;
    }

    /// While the pack list is lost, its packs must survive restarts and moves, and be repaired.
    async fn lose_pack_list(&mut self, cluster: &mut Cluster, index: usize) {
        wait_until_replicated(cluster).await;
        cluster.destroy_pack_list(&self.pack_list).await;
        restart_node(&mut self.controller, &mut self.rng).await;
        let pack = *self.packs.choose(&mut self.rng).unwrap();
        let worker = &mut cluster.workers[index];
        worker.kill_process().await;
        if let Some(path) = worker.find_path(pack.id).filter(|_| self.replica_count > 1) {
            std::fs::remove_file(path).unwrap();
        }
        sleep_randomly(400, &mut self.rng).await;
        wait_until(async || worker.start_process().await.is_ok()).await;
        let has_copies = |pack| cluster.find_holders(pack).len() >= self.replica_count;
        wait_until(async || self.packs.iter().all(has_copies)).await;
        cluster.overwrite_copies(&self.pack_list, |_| encode_value(&self.packs).into());
    }
}

async fn restart_node(node: &mut Node, rng: &mut StdRng) {
    node.kill_process().await;
    sleep_randomly(400, rng).await;
    wait_until(async || node.start_process().await.is_ok()).await;
}

async fn wait_until_replicated(cluster: &Cluster) {
    wait_until(async || cluster.get_storage().get_status().await.unwrap().is_replicated).await;
}
