//! An erasure of an ID that is barred already keeps the bar's version. If a related table has copied
//! that bar or inherited it from an earlier branch, and the backup's table has lifted it, then only the
//! erasure's version is later than the backup. Nothing records an erasure's IDs, so the operator
//! decides.

use pinrank_catalog::FormatLevel;
use pinrank_core::Result;
use pinrank_core::api::{RelatedTable, TakedownSelection, TakedownVerdict};

use super::bar_source::read_bar_page;
use super::saved_table::SavedTable;
use super::takedown_candidates::{Candidate, Selected, remove_barred};
use crate::{BlocklistRecord, Tables};

const REASON: &str = "were lifted before the backup, but a later erasure may have repeated them";

impl Tables {
    /// Selects the skipped bars that `backup` lacks, of each candidate whose erasure applies and that
    /// has copied them. It holds one page at a time.
    pub(super) async fn select_erased_copies(
        &self,
        candidates: &[Candidate<'_>],
        selection: &TakedownSelection<'_>,
        backup: &SavedTable,
    ) -> Result<Vec<Selected>> {
        let (mut selected, id_type) = (Vec::new(), backup.get_id_type()?);
        for (index, Candidate { table, series, takedowns, is_same_branch, .. }) in
            candidates.iter().enumerate()
        {
            let RelatedTable { table: name, table_id, lineage, .. } = table;
            let copies = lineage.copied_ranges.iter().map(|range| range.last_version);
            let branches = lineage.earlier_branches.iter().map(|branch| branch.last_version);
            let last_version = copies.chain(branches).fold(lineage.copied_version, u64::max);
            if *is_same_branch
                || last_version == 0
                || selection.judge_version(table, takedowns.erasure_version)
                    == TakedownVerdict::Skip
            {
                continue;
            }
            let verdict = match selection.is_included(table) {
                true => TakedownVerdict::Apply,
                false => TakedownVerdict::Undecided(REASON),
            };
            let select_missing = |mut records: Vec<BlocklistRecord>| {
                records.retain(|it| {
                    it.version <= last_version
                        && selection.judge_version(table, it.version) == TakedownVerdict::Skip
                });
                let records = records.iter().flat_map(|record| {
                    record.id.as_ref().convert_barred_id(id_type).map(|id| Selected {
                        record: BlocklistRecord { id, ..record.clone() },
                        index,
                        verdict,
                    })
                });
                remove_barred(backup, records.collect())
            };
            if let Some(series) = series {
                for name in series.list_takedown_pages().await?.list_names_through(last_version) {
                    selected.extend(select_missing(series.read_takedown_page(name).await?).await?);
                }
                continue;
            }
            let mut range = BlocklistRecord::select_versions(1..=last_version);
            loop {
                let page = read_bar_page(self, name, *table_id, range.clone(), FormatLevel::NEWEST)
                    .await?;
                selected.extend(select_missing(page.records).await?);
                let Some(record) = page.next_record else { break };
                range.start = record;
            }
        }
        Ok(selected)
    }
}
