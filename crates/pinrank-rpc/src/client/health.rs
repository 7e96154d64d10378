//! Pings the peers that callers wait for. Each peer has at most one probe, which all callers share.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use pinrank_core::{Error, Result};
use tokio::time::{Instant, sleep};

use super::{Peer, Pool, RpcClient};
use crate::policy::{HedgeBudget, PeerState};
use crate::server::Ping;

/// A waiting caller pings at intervals of a quarter of its wait, within these bounds. A peer that is
/// not responsive is pinged at the upper one.
const MIN_PING_INTERVAL: Duration = Duration::from_millis(20);
const MAX_PING_INTERVAL: Duration = Duration::from_millis(200);
/// A waiting caller counts a silence in steps, so that a stall of its own process is only one step.
const SILENCE_STEP: Duration = Duration::from_millis(4);
/// A peer that is silent for this long loses its connections. After a partition, a new connection
/// recovers sooner than TCP's retransmission backoff.
const PING_TIMEOUT: Duration = Duration::from_secs(2);
/// A peer that never answers is forgotten, so departed nodes are not probed forever.
const MAX_PROBE_DURATION: Duration = Duration::from_secs(300);

impl RpcClient {
    /// Succeeds if the node at `address` answers and accepts the token, even if it is degraded.
    pub async fn ping(&self, address: &str, call_timeout: Duration) -> Result<()> {
        self.call(address, &Ping {}, call_timeout).await.map(drop)
    }

    /// Returns what pings have shown about the peer. This is only a routing hint.
    pub fn get_peer_state(&self, address: &str) -> PeerState {
        let peers = self.pool.peers.read();
        let health = peers.get(address).map(|peer| peer.health.lock());
        health.map_or(PeerState::Responsive, |health| {
            health.get_state(health.get_silence(Instant::now()))
        })
    }

    /// Returns whether the peer failed and has not answered since. This is only a routing hint.
    pub fn is_suspect(&self, address: &str) -> bool {
        self.pool.peers.read().get(address).is_some_and(|peer| peer.health.lock().is_suspect)
    }

    /// Marks the peer as suspect until it answers a ping: one round trip, if it is healthy.
    pub fn mark_suspect(&self, address: &str) {
        let peer = self.get_peer(address);
        peer.health.lock().is_suspect = true;
        self.start_probe(address, &peer);
    }

    /// Returns whether the peer has answered some call since `time`.
    pub fn has_replied_since(&self, address: &str, time: Instant) -> bool {
        self.get_peer(address).health.lock().has_replied_since(time)
    }

    /// Pings the peer unless it has answered some call since `time`.
    pub fn probe_if_silent_since(&self, address: &str, time: Instant) {
        if !self.has_replied_since(address, time) {
            self.start_probe(address, &self.get_peer(address));
        }
    }

    /// Pings the peer until it is in `state` or a worse one. This bounds a call without limiting how
    /// long a responsive peer may work on it.
    pub async fn wait_for_peer_state(&self, address: &str, state: PeerState) {
        let start_time = Instant::now();
        loop {
            sleep((start_time.elapsed() / 4).clamp(MIN_PING_INTERVAL, MAX_PING_INTERVAL)).await;
            let peer = self.get_peer(address);
            self.start_shared_probe(address, &peer, MIN_PING_INTERVAL);
            let mut silence = Duration::ZERO;
            loop {
                let step = SILENCE_STEP.max(silence / 8);
                sleep(step).await;
                let health = peer.health.lock();
                silence = health.get_silence(Instant::now()).min(silence + 2 * step);
                if health.get_state(silence) >= state {
                    return;
                } else if silence.is_zero() {
                    break;
                }
            }
        }
    }

    /// Pings the peer until a ping fails or times out, and returns that error.
    pub async fn wait_for_failed_ping(&self, address: &str) -> Error {
        let start_time = Instant::now();
        loop {
            sleep(MAX_PING_INTERVAL).await;
            let peer = self.get_peer(address);
            if let Some(error) = peer.health.lock().get_failure_since(start_time) {
                return error;
            }
            self.start_shared_probe(address, &peer, MAX_PING_INTERVAL);
        }
    }

    /// Returns when a late call to `address` may be repeated on another peer: as soon as `budget`
    /// allows it, or regardless of the budget once the peer is unreachable.
    pub async fn acquire_hedge(&self, address: &str, budget: &HedgeBudget) {
        let credit = async {
            while !budget.try_spend(1.0, Instant::now()) {
                sleep(MIN_PING_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = credit => {}
            () = self.wait_for_peer_state(address, PeerState::Unreachable) => {}
        }
    }

    /// Pings at most once in `interval`, so that concurrent callers do not multiply the pings.
    fn start_shared_probe(&self, address: &str, peer: &Arc<Peer>, interval: Duration) {
        if !peer.health.lock().was_pinged_since(Instant::now() - interval) {
            self.start_probe(address, peer);
        }
    }

    fn start_probe(&self, address: &str, peer: &Arc<Peer>) {
        if !peer.is_probing.swap(true, Ordering::Relaxed) {
            tokio::spawn(probe_peer(Arc::downgrade(&self.pool), address.to_owned(), peer.clone()));
        }
    }
}

/// Pings until the peer is responsive.
async fn probe_peer(pool: Weak<Pool>, address: String, peer: Arc<Peer>) {
    let deadline = Instant::now() + MAX_PROBE_DURATION;
    while let Some(client) = pool.upgrade().map(|pool| RpcClient { pool }) {
        let start_time = Instant::now();
        peer.health.lock().record_ping(start_time);
        let reply = client.call(&address, &Ping {}, PING_TIMEOUT).await;
        {
            let mut health = peer.health.lock();
            health.record_ping_outcome(reply.map(|reply| reply.fault.is_some()), Instant::now());
            if health.get_state(Duration::ZERO) == PeerState::Responsive {
                // The lock orders this with `mark_suspect`, which would otherwise start no probe.
                return peer.is_probing.store(false, Ordering::Relaxed);
            }
        }
        if start_time.elapsed() >= PING_TIMEOUT {
            for connection in peer.connections.lock().iter().flatten() {
                connection.close();
            }
        }
        if Instant::now() > deadline {
            client.pool.peers.write().remove(&address);
            return;
        }
        drop(client);
        sleep(MAX_PING_INTERVAL).await;
    }
}
