//! The reservations by which only one member at a time gives up its vote.
//!
//! A reservation is a key. During the alarm `NOSPACE`, etcd refuses keys, so it is then a role
//! without permissions. Roles have no compare-and-swap: a host reserves, reads again, and withdraws
//! if it sees another host's reservation or rejoin. Of any two hosts, the later one sees the other.

use anyhow::Result;
use pinrank_catalog::{Catalog, Compare, Operation, Revision, Transaction};

use super::client::EtcdClient;
use super::parse_member_id;

/// Holds the ID of the member that may be removed, in hexadecimal.
const RESERVATION_KEY: &str = "deploy/replaced-member";
/// Followed by such an ID.
const ROLE_PREFIX: &str = "replaced-member-";

pub(super) struct Reservations<'a> {
    client: &'a EtcdClient,
    catalog: Catalog,
    key_revision: Revision,
    key_id: Option<u64>,
    role_ids: Vec<u64>,
}

impl<'a> Reservations<'a> {
    pub async fn read(client: &'a EtcdClient) -> Result<Self> {
        let catalog = client.connect_catalog().await?;
        let (entry, roles) = (catalog.get(RESERVATION_KEY).await?, client.list_roles().await?);
        let parse_role =
            |role: &String| parse_member_id(role.strip_prefix(ROLE_PREFIX)?.as_bytes());
        Ok(Self {
            client,
            catalog,
            key_revision: entry.as_ref().map_or(0, |entry| entry.mod_revision),
            key_id: entry.and_then(|entry| parse_member_id(&entry.value)),
            role_ids: roles.iter().filter_map(parse_role).collect(),
        })
    }

    pub fn contains(&self, id: u64) -> bool {
        self.key_id == Some(id) || self.role_ids.contains(&id)
    }

    pub async fn reserve_member(&self, id: u64) -> Result<()> {
        if self.client.has_nospace_alarm().await? {
            return self.client.add_role(format_role(id)).await;
        }
        self.write_key(Operation::put(RESERVATION_KEY, format!("{id:x}"))).await
    }

    pub async fn release_member(&self, id: u64) -> Result<()> {
        if self.key_id == Some(id) {
            self.write_key(Operation::delete(RESERVATION_KEY)).await?;
        }
        if self.role_ids.contains(&id) {
            self.client.delete_role(format_role(id)).await?;
        }
        Ok(())
    }

    /// Deletes the roles of removed members, which have no effect.
    pub async fn delete_obsolete_roles(&self) -> Result<()> {
        for &id in &self.role_ids {
            if self.client.list_members().await?.iter().all(|member| member.id != id) {
                self.client.delete_role(format_role(id)).await?;
            }
        }
        Ok(())
    }

    /// Does nothing if the key has changed since it was read.
    async fn write_key(&self, operation: Operation) -> Result<()> {
        let compare = Compare::mod_revision(RESERVATION_KEY, self.key_revision);
        Ok(self.catalog.transact(Transaction::new([compare], [operation])).await.map(drop)?)
    }
}

fn format_role(id: u64) -> String {
    format!("{ROLE_PREFIX}{id:x}")
}
