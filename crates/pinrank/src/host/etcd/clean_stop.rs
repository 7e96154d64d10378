//! Records a member's clean stop with a ticket from [`super::witness`], and issues those of others.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::select_ok;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use super::agreement::DatabaseSummary;
use super::config::ignore_missing_file;
use super::database::Database;
use super::decision::{LogPosition, LogSummary, PeerUrl, Report};
use super::peer_port::{PeerPort, TicketExchange};
use super::witness::{TicketRequest, Witness};
use super::{LocalMember, POLL_INTERVAL};

const RECORD_NAME: &str = "clean-stop.v1.json";
/// A stopping host cannot call a witness, because etcd holds the witness's peer port.
const WITNESS_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A host of release 0.2.0 issues no ticket.
const TICKET_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Serialize, Deserialize)]
struct CleanStop {
    ticket: u64,
    disk: DiskFingerprint,
}

/// Reveals files that were replaced or damaged after the stop.
#[derive(PartialEq, Serialize, Deserialize)]
struct DiskFingerprint {
    position: LogPosition,
    log_checksum: u32,
    database: DatabaseSummary,
}

impl DiskFingerprint {
    fn new(log: &LogSummary, database: &Database) -> Self {
        let range = database.summarize(std::iter::empty()).range;
        let database = database.summarize(std::iter::once(range));
        Self { position: log.position, log_checksum: log.checksum, database }
    }
}

impl LocalMember {
    fn get_record_path(&self) -> PathBuf {
        self.config.directory.join(RECORD_NAME)
    }

    /// Stores a ticket, if another member runs. This host's etcd must have exited just before.
    pub(super) async fn record_clean_stop(&self) -> Result<()> {
        if !self.is_other_member_running().await {
            return Ok(());
        }
        let listener = PeerPort::bind(&self.config.listen_address).await?;
        let mut report = Report::default();
        let (database, log) = (self.read_disk(&mut report)?, report.log);
        let (log, database) = log.zip(database).context("the etcd data is damaged")?;
        let request =
            TicketRequest { nonce: rand::random(), member_id: log.member_id, ticket: None };
        let exchange = TicketExchange::new(Some(request));
        let wait_for_ticket = async {
            while exchange.get_answer().is_none() && self.is_other_member_running().await {
                sleep(POLL_INTERVAL / 5).await;
            }
        };
        tokio::select! {
            _ = timeout(TICKET_TIMEOUT, wait_for_ticket) => {}
            never = self.peer_port.serve_requests(&listener, None, &exchange) => match never {},
        }
        let ticket = exchange.get_answer().context("no other host has issued a ticket")?;
        let record = CleanStop { ticket, disk: DiskFingerprint::new(&log, &database) };
        let write_record = || -> io::Result<()> {
            let mut file = File::create(self.get_record_path())?;
            file.write_all(&serde_json::to_vec(&record)?)?;
            file.sync_all()?;
            File::open(&self.config.directory)?.sync_all()
        };
        Ok(block_in_place(write_record)?)
    }

    /// It must precede the member's removal. A removed member could lead the others before they apply
    /// that, and a recovery does not count its copy of those commits.
    pub(super) fn delete_clean_stop(&self) -> io::Result<()> {
        block_in_place(|| {
            ignore_missing_file(fs::remove_file(self.get_record_path()))?;
            File::open(&self.config.directory)?.sync_all()
        })
    }

    async fn is_other_member_running(&self) -> bool {
        let hosts = self.get_hosts();
        let requests =
            hosts.list_other_urls().map(|url| Box::pin(self.peer_port.list_members(url)));
        !hosts.other_hosts.is_empty() && select_ok(requests).await.is_ok()
    }

    /// Returns a request to confirm the stored ticket, if the disk is as it was at that stop.
    pub(super) fn create_ticket_request(
        &self,
        report: &Report,
        database: Option<&Database>,
    ) -> Option<TicketRequest> {
        let log = report.log.as_ref().filter(|_| !report.is_suspect)?;
        let bytes = block_in_place(|| fs::read(self.get_record_path())).ok()?;
        let CleanStop { ticket, disk } = serde_json::from_slice(&bytes).ok()?;
        let request =
            TicketRequest { nonce: report.nonce, member_id: log.member_id, ticket: Some(ticket) };
        (disk == DiskFingerprint::new(log, database?)).then_some(request)
    }

    /// Answers the other hosts' requests for tickets. It must end with this host's etcd process.
    pub(super) async fn run_witness(&self) -> Infallible {
        let witness = &Mutex::new(Witness::default());
        let rounds = stream::repeat(()).then(async |()| {
            sleep(WITNESS_POLL_INTERVAL).await;
            stream::iter(Vec::from_iter(self.get_hosts().list_other_urls().cloned()))
        });
        // A host that does not answer must not delay the others. The next round repeats a failure.
        let poll_host = async |url| drop(self.answer_ticket_request(url, witness).await);
        rounds.flatten().for_each_concurrent(None, poll_host).await;
        unreachable!("the rounds do not end")
    }

    async fn answer_ticket_request(&self, url: PeerUrl, witness: &Mutex<Witness>) -> Result<()> {
        let request = self.peer_port.fetch_ticket_request(&url).await?;
        let members = self.peer_port.list_members(&self.peer_url).await?;
        let answer = witness.lock().answer_request(&url, request, &members, rand::random());
        let Some(ticket) = answer else { return Ok(()) };
        self.peer_port.send_ticket(&url, request.nonce, ticket).await
    }
}
