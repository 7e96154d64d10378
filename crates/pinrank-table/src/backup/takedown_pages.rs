//! The objects in which a series holds takedowns.
//!
//! The bars of the versions after `AFTER` and through `THROUGH` are sent in pages, newest first. The
//! last page is `AFTER-THROUGH-NONCE`, and the others are `THROUGH-THROUGH-NONCE`. So the names form
//! a chain only once all pages exist, and each page names the one before it.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use chrono::{DateTime, Utc};
use pinrank_catalog::FormatLevel;
use pinrank_core::{Result, RowIds};
use serde::{Deserialize, Serialize};

use super::series::{Series, TAKEDOWNS};
use crate::{BlocklistReader, BlocklistRecord, Tables};

/// A page ends with the step that passes this size.
const PAGE_BYTES: usize = 4 << 20;
/// With the longest IDs and reasons, a step has about 5 MiB.
const STEP_RECORD_COUNT: usize = 4096;
const RECORD_OVERHEAD_BYTES: usize = 32;
const CONCURRENT_PAGE_COUNT: usize = 8;

/// The position among the pages of one range of versions.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Backlog {
    /// The range has every unsent takedown that was acknowledged before this time.
    pub time: DateTime<Utc>,
    /// The cluster clock at `time`.
    pub cluster_time_ms: u64,
    pub last_version: u64,
    /// In the first range of a series, the last erasure that preceded a lifting. Its bars may be gone.
    pub lifted_erasure_version: u64,
    /// The first bar of the next page.
    pub next_record: BlocklistRecord,
    pub previous_name: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct TakedownPage {
    time: DateTime<Utc>,
    history_id: Option<u64>,
    /// The bars below format level 3. Release 0.3.0 refuses a page without this field.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    records: Option<Vec<BlocklistRecord>>,
    #[serde(default)]
    groups: Vec<BarGroup>,
    #[serde(default)]
    previous_name: Option<String>,
    #[serde(default)]
    lifted_erasure_version: u64,
}

#[derive(Serialize, Deserialize)]
struct BarGroup {
    version: u64,
    reason: Arc<str>,
    ids: RowIds,
}

impl TakedownPage {
    fn into_groups(self) -> Vec<BarGroup> {
        self.records.map_or(self.groups, |records| group_records(&records))
    }
}

impl BarGroup {
    fn iter_records(&self) -> impl Iterator<Item = BlocklistRecord> {
        let Self { version, reason, ids } = self;
        ids.iter().map(|id| BlocklistRecord {
            id: id.to_id(),
            version: *version,
            reason: reason.clone(),
        })
    }
}

fn is_same_group(left: &BlocklistRecord, right: &BlocklistRecord) -> bool {
    left.version == right.version && left.reason == right.reason
}

fn group_records(records: &[BlocklistRecord]) -> Vec<BarGroup> {
    let groups = records.chunk_by(is_same_group).map(|records| BarGroup {
        version: records[0].version,
        reason: records[0].reason.clone(),
        ids: records.iter().map(|record| &record.id).collect(),
    });
    groups.collect()
}

/// Returns the versions `AFTER` and `THROUGH` in the name of a page.
pub(super) fn parse_versions(name: &str) -> Option<(u64, u64)> {
    let mut numbers = name.split('-').map(|number| number.parse().ok());
    numbers.next()?.zip(numbers.next()?)
}

/// Returns the bars of one page at `level`, and removes them from `range`.
pub(super) async fn read_page_records(
    reader: &BlocklistReader,
    range: &mut Range<BlocklistRecord>,
    level: FormatLevel,
) -> Result<Vec<BlocklistRecord>> {
    let (mut records, mut byte_count) = (Vec::<BlocklistRecord>::new(), 0);
    while byte_count < PAGE_BYTES && !Range::is_empty(range) {
        for mut record in reader.read_page(range, STEP_RECORD_COUNT).await? {
            let last = records.last().filter(|last| is_same_group(last, &record));
            if last.is_none() || level < FormatLevel::RELEASE_0_3_1 {
                byte_count += record.reason.len();
            }
            byte_count += record.id.as_ref().count_bytes() + RECORD_OVERHEAD_BYTES;
            record.reason = last.map_or(record.reason, |last| last.reason.clone());
            records.push(record);
        }
    }
    Ok(records)
}

/// When a page was read from its table, and in which history of the catalog.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct PageOrigin {
    pub time: DateTime<Utc>,
    pub history_id: Option<u64>,
}

/// The takedowns that a series has received after some version.
#[derive(Default)]
pub(super) struct SentTakedowns {
    pub records: Vec<BlocklistRecord>,
    /// Those that followed an unrecorded rollback, whatever their versions.
    pub reused_records: Vec<BlocklistRecord>,
    /// For each version of `records`, the pages that have it.
    pub page_origins: HashMap<u64, Vec<PageOrigin>>,
    pub lifted_erasure_version: u64,
}

/// The names of the pages of a series, and when they were written.
pub(super) struct PageListing<'a> {
    series: &'a Series,
    objects: Vec<(String, DateTime<Utc>)>,
}

impl Series {
    /// Writes the next page of `backlog`, and returns its name. The last page has `after_version`.
    pub async fn write_takedown_page(
        &self,
        tables: &Tables,
        backlog: &Backlog,
        after_version: Option<u64>,
        (records, level): (Vec<BlocklistRecord>, FormatLevel),
    ) -> Result<String> {
        let (groups, records) = match level >= FormatLevel::RELEASE_0_3_1 {
            true => (group_records(&records), None),
            false => (Vec::new(), Some(records)),
        };
        let page = TakedownPage {
            time: backlog.time,
            history_id: tables.storage().read_history_id().await?,
            records,
            groups,
            previous_name: backlog.previous_name.clone(),
            lifted_erasure_version: backlog.lifted_erasure_version,
        };
        let (last_version, nonce) = (backlog.last_version, rand::random::<u64>());
        let name = format!("{}-{last_version}-{nonce:016x}", after_version.unwrap_or(last_version));
        self.write_record(TAKEDOWNS, &name, &page).await.and(Ok(name))
    }

    /// Returns no bars for a page that does not exist.
    pub async fn read_takedown_page(&self, name: String) -> Result<Vec<BlocklistRecord>> {
        let pages = self.read_records::<TakedownPage>(TAKEDOWNS, vec![name]).await?;
        let groups = pages.into_iter().flat_map(|(_, page)| page.into_groups());
        Ok(groups.flat_map(|group| Vec::from_iter(group.iter_records())).collect())
    }

    pub async fn list_takedown_pages(&self) -> Result<PageListing<'_>> {
        let mut objects = self.list_objects(TAKEDOWNS).await?;
        objects.sort_by_key(|(name, _)| parse_versions(name));
        Ok(PageListing { series: self, objects })
    }
}

impl PageListing<'_> {
    pub fn is_empty(&self) -> bool {
        self.objects.is_empty()
    }

    /// Lists the pages that may have bars through `version`.
    pub fn list_names_through(&self, version: u64) -> Vec<String> {
        // The other pages of a range precede its last, and have only its end in their names.
        let ranges =
            || self.objects.iter().filter_map(|(name, _)| Some((name, parse_versions(name)?)));
        let ends = ranges().filter(|(_, (after, _))| *after < version).map(|(_, (_, last))| last);
        let end = ends.max().unwrap_or(0);
        ranges().filter(|(_, (_, last))| *last <= end).map(|(name, _)| name.clone()).collect()
    }

    /// Returns the version through which the pages have all bars after `version`.
    pub fn find_chain_end(&self, version: u64) -> u64 {
        let ranges = self.objects.iter().filter_map(|(name, _)| parse_versions(name));
        ranges.fold(version, |end, (after, last)| if after <= end { end.max(last) } else { end })
    }

    /// Reads the bars after `version`. `backup` is the time and the history of a backup that
    /// covers `version`: a rollback under release 0.3.0 has given later takedowns earlier versions.
    pub async fn read_takedowns(
        &self,
        version: u64,
        backup: Option<(DateTime<Utc>, Option<u64>)>,
    ) -> Result<SentTakedowns> {
        let has_later_bars = |name: &str| parse_versions(name).is_some_and(|pair| pair.1 > version);
        let objects = self.objects.iter().filter(|(name, time)| {
            has_later_bars(name) || backup.is_some_and(|(created_at, _)| *time >= created_at)
        });
        let names = Vec::from_iter(objects.map(|(name, _)| name.clone()));
        let all_names = HashSet::<_>::from_iter(self.objects.iter().map(|(name, _)| name));
        let create_error =
            |name: &str| self.series.create_missing_error(&format!("the takedowns in {name}"));
        let mut takedowns = SentTakedowns::default();
        for names in names.chunks(CONCURRENT_PAGE_COUNT) {
            let pages = self.series.read_records::<TakedownPage>(TAKEDOWNS, names.to_vec()).await?;
            let is_read = |name: &String| pages.iter().any(|page| page.0 == *name);
            if let Some(name) = names.iter().find(|name| has_later_bars(name) && !is_read(name)) {
                return Err(create_error(name));
            }
            for (name, page) in pages {
                if let Some(previous_name) =
                    page.previous_name.as_ref().filter(|_| has_later_bars(&name))
                    && !all_names.contains(previous_name)
                {
                    return Err(create_error(previous_name));
                }
                takedowns.lifted_erasure_version =
                    takedowns.lifted_erasure_version.max(page.lifted_erasure_version);
                let is_reused = backup.is_some_and(|(created_at, history_id)| {
                    page.history_id != history_id && page.time >= created_at
                });
                let origin = PageOrigin { time: page.time, history_id: page.history_id };
                for group in page.into_groups() {
                    let records = match is_reused {
                        _ if group.version > version => &mut takedowns.records,
                        true => &mut takedowns.reused_records,
                        false => continue,
                    };
                    let origins = takedowns.page_origins.entry(group.version).or_default();
                    origins.push(origin);
                    origins.dedup();
                    records.extend(group.iter_records());
                }
            }
        }
        Ok(takedowns)
    }
}
