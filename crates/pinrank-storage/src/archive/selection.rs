//! A part of the catalog in the form of the archive, which a backup stores.

use pinrank_catalog::{Catalog, Event, KeyRange, RangeQuery, Revision};
use pinrank_core::Result;
use serde::{Deserialize, Serialize};

use super::object::ArchivedKey;
use super::{archive_revision, is_durable_key};
use crate::{Storage, controller};

/// The durable keys of some ranges at one revision.
#[derive(Serialize, Deserialize)]
pub struct ArchivedKeys {
    /// The revision.
    pub revision: Revision,
    keys: Vec<ArchivedKey>,
}

impl ArchivedKeys {
    /// Reads the current keys of `ranges`.
    pub async fn read(catalog: &Catalog, ranges: Vec<KeyRange>) -> Result<Self> {
        let (revision, mut keys) = (catalog.get_revision().await?, Vec::new());
        for range in ranges {
            let mut entries =
                catalog.read_range(RangeQuery::new(range).with_revision(revision)).await?.entries;
            entries.retain(|entry| is_durable_key(&entry.key));
            keys.extend(entries.into_iter().map(|entry| ArchivedKey::from(Event::Put(entry))));
        }
        Ok(Self { revision, keys })
    }

    /// Returns a catalog in memory that has only these keys.
    pub async fn load_catalog(&self) -> Result<Catalog> {
        let catalog = Catalog::in_memory();
        for ArchivedKey { key, value, .. } in &self.keys {
            catalog.put(key, value.clone().unwrap_or_default()).await?;
        }
        Ok(catalog)
    }
}

impl Storage {
    /// Returns once no recovery from the store can lack the catalog's `revision`.
    pub async fn archive_revision(&self, revision: Revision) -> Result<()> {
        archive_revision(&self.context, revision).await
    }

    /// Returns the ID that the last accepted rollback has given the catalog's history.
    pub async fn read_history_id(&self) -> Result<Option<u64>> {
        controller::read_history_id(&self.context.catalog).await
    }
}
