//! The single-use tickets that prove a stopped member's disk current. It does no I/O.
//!
//! A stopping host stores one ticket, and the witness that issued it confirms it to one start. The
//! witness keeps it only in memory, and only while its own etcd process runs. So no old disk revives
//! a ticket, and none outlasts a recovery, for which every member stops.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};

use super::decision::{Member, PeerUrl};

/// What a host asks of the running members while its own is stopped.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TicketRequest {
    /// Drawn anew for each stop and each start.
    pub nonce: u64,
    pub member_id: u64,
    /// The ticket to confirm. A stopping host has none yet.
    pub ticket: Option<u64>,
}

struct IssuedTicket {
    ticket: u64,
    stop_nonce: u64,
    /// The start that has consumed it.
    start_nonce: Option<u64>,
}

/// The last ticket of each other host.
#[derive(Default)]
pub struct Witness(HashMap<PeerUrl, IssuedTicket>);

impl Witness {
    /// Returns the ticket that it issues or confirms. A repeated `request` gets the same answer.
    /// `members` is the witness's membership, and `new_ticket` is random.
    pub fn answer_request(
        &mut self,
        url: &str,
        request: TicketRequest,
        members: &[Member],
        new_ticket: u64,
    ) -> Option<u64> {
        members.iter().find(|member| member.id == request.member_id)?;
        let Some(ticket) = request.ticket else {
            if self.0.get(url).is_none_or(|issued| issued.stop_nonce != request.nonce) {
                let issued = IssuedTicket {
                    ticket: new_ticket,
                    stop_nonce: request.nonce,
                    start_nonce: None,
                };
                self.0.insert(url.to_owned(), issued);
            }
            return Some(self.0[url].ticket);
        };
        let issued = self.0.get_mut(url).filter(|issued| issued.ticket == ticket)?;
        (*issued.start_nonce.get_or_insert(request.nonce) == request.nonce).then_some(ticket)
    }
}
