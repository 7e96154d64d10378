//! What a table's cluster has sent to a series. Each object is written once under a counter, so a
//! delayed write replaces no later one.

use std::time::Duration;

use chrono::{DateTime, Utc};
use pinrank_catalog::FormatLevel;
use pinrank_core::api::Lineage;
use pinrank_core::{Error, Result};
use pinrank_storage::{BackupLocation, StoreInstance};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::feed::Feed;
use super::series::Series;
use super::sources::SourceSeriesMap;
use crate::Tables;

/// The directory of the objects `COUNTER-NONCE`.
const PROGRESS: &str = "progress";
/// Holds the progress with counter 0, or a copy of a counted one. Release 0.3.0 reads only this
/// object, and prunes the series of another cluster that does not renew it.
const UNCOUNTED_PATH: &str = "progress.v1";
/// Every such counter deletes the earlier objects, which takes several requests.
const DELETION_PERIOD: u64 = 8;
/// A read can fail only through a deletion between its listing and its request.
const MAX_READ_ATTEMPT_COUNT: usize = 4;
/// Takedowns must reach the location while the store is down.
const STORE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Progress {
    /// Rises with each write. It is 0 below [`FormatLevel::RELEASE_0_3_1`].
    #[serde(default)]
    pub counter: u64,
    /// The series has every takedown that was acknowledged before this time.
    pub time: DateTime<Utc>,
    /// The version with which its objects of takedowns end.
    pub takedown_version: u64,
    pub last_erasure_version: u64,
    /// Whether the table is dropped, and its feed has ended.
    #[serde(default)]
    pub is_finished: bool,
    /// The table's current lineage. Release 0.3.0 stores none.
    #[serde(default)]
    pub lineage: Option<Lineage>,
    #[serde(default)]
    pub source_series: SourceSeriesMap,
    /// That of the cluster, once a sender has reached it. Release 0.3.0 stores none.
    #[serde(default)]
    pub store: Option<StoreInstance>,
}

impl Progress {
    /// Concurrent senders write the same counter, and each has sent all that it states.
    fn merge_tie(self, other: Self) -> Self {
        let count_sources = |progress: &Self| progress.lineage.as_ref().map(|it| it.sources.len());
        let (mut merged, other) = match count_sources(&self) >= count_sources(&other) {
            true => (self, other),
            false => (other, self),
        };
        merged.time = merged.time.max(other.time);
        merged.takedown_version = merged.takedown_version.max(other.takedown_version);
        merged.last_erasure_version = merged.last_erasure_version.max(other.last_erasure_version);
        merged.is_finished |= other.is_finished;
        merged.store = merged.store.or(other.store);
        merged
    }

    /// `uncounted` is a delayed write, or follows a rollback to before the finalization.
    fn merge_uncounted(self, uncounted: Self) -> Self {
        let counter = self.counter;
        let (later, earlier) =
            if uncounted.time > self.time { (uncounted, self) } else { (self, uncounted) };
        Self { counter, is_finished: later.is_finished, ..later.merge_tie(earlier) }
    }
}

fn parse_counter(name: &str) -> Option<u64> {
    name.split_once('-')?.0.parse().ok()
}

/// Returns whether the directory of a series has any progress.
pub(super) async fn has_progress(location: &BackupLocation) -> Result<bool> {
    Ok(!location.list_objects(PROGRESS).await?.is_empty()
        || location.read_record::<Progress>(UNCOUNTED_PATH).await?.is_some())
}

impl Series {
    /// Returns `previous` with the next counter, the table's current `lineage` and its source series.
    /// `previous` is the progress in the feed's record, or the default for a new series.
    pub async fn create_next_progress(
        &self,
        tables: &Tables,
        previous: &Progress,
        lineage: Lineage,
    ) -> Result<Progress> {
        let has_counter = tables.catalog().read_format_level().await? >= FormatLevel::RELEASE_0_3_1;
        let mut store = previous.store.clone();
        if store.is_none() {
            let outcome = timeout(STORE_TIMEOUT, tables.storage().read_store_instance()).await;
            store = outcome.ok().and_then(Result::ok);
        }
        Ok(Progress {
            store,
            counter: if has_counter { previous.counter + 1 } else { 0 },
            source_series: self.observe_source_series(tables, previous, &lineage).await?,
            lineage: Some(lineage),
            ..previous.clone()
        })
    }

    /// A new series has no `feed` yet.
    pub async fn write_progress(
        &self,
        tables: &Tables,
        feed: Option<&Feed>,
        progress: &Progress,
    ) -> Result<()> {
        let counter = progress.counter;
        self.location.write_record(UNCOUNTED_PATH, progress).await?;
        if counter == 0 {
            return Ok(());
        }
        let name = format!("{counter}-{:016x}", rand::random::<u64>());
        // It follows a write, so a location that refuses all writes causes no keys.
        if let Some(feed) = feed {
            feed.register_progress(tables, &name).await?;
        }
        self.write_record(PROGRESS, &name, progress).await?;
        if !counter.is_multiple_of(DELETION_PERIOD) {
            return Ok(());
        }
        // The predecessor stays, so that the listing of a directory cannot miss both.
        let deletion = async {
            let mut names = self.list_names(PROGRESS).await?;
            names.retain(|name| parse_counter(name).is_some_and(|other| other + 1 < counter));
            self.delete_records(PROGRESS, &names).await
        };
        // A location may refuse deletions, which must not stop its takedowns.
        if let Err(error) = deletion.await {
            tracing::warn!(self.address.url, %error, "cannot delete the old progress of a backup");
        }
        Ok(())
    }

    /// Lists the counter and the name of each object.
    pub async fn list_counted_progress(&self) -> Result<Vec<(u64, String)>> {
        let names = self.list_names(PROGRESS).await?.into_iter();
        Ok(names.filter_map(|name| Some((parse_counter(&name)?, name))).collect())
    }

    /// A series lacks it during its creation and its deletion.
    pub async fn find_progress(&self) -> Result<Option<Progress>> {
        for _ in 0..MAX_READ_ATTEMPT_COUNT {
            let (mut names, uncounted) = tokio::try_join!(
                self.list_names(PROGRESS),
                self.location.read_record::<Progress>(UNCOUNTED_PATH)
            )?;
            let Some(counter) = names.iter().filter_map(|name| parse_counter(name)).max() else {
                return Ok(uncounted);
            };
            names.retain(|name| parse_counter(name) == Some(counter));
            let name_count = names.len();
            let records = self.read_records::<Progress>(PROGRESS, names).await?;
            if records.len() == name_count {
                let counted = records.into_iter().map(|(_, tie)| tie).reduce(Progress::merge_tie);
                let uncounted = uncounted.filter(|progress| progress.counter == 0);
                return Ok(counted.into_iter().chain(uncounted).reduce(Progress::merge_uncounted));
            }
        }
        Err(Error::unavailable(format!("{}/{PROGRESS} changes during each read", self.address)))
    }

    pub async fn read_progress(&self) -> Result<Progress> {
        self.find_progress().await?.ok_or_else(|| self.create_missing_error("its progress"))
    }
}
