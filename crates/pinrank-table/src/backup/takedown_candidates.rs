//! Selects the bars and erasures that a restore applies from those that it has read.

use pinrank_core::api::{
    Origin, OriginRange, RelatedTable, SourceVersions, TakedownSelection, TakedownSource,
    TakedownVerdict, merge_versions,
};
use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, IdType, Result, RowIds};

use super::related_takedowns::RelatedTakedowns;
use super::saved_table::SavedTable;
use super::series::Series;
use crate::BlocklistRecord;

const FOREIGN_REASON: &str = "may belong to a drill, because the backup is from another cluster";
const LIFTED_REASON: &str = "cannot be applied, because it lifted one after an erasure before it had \
                             backups at this location, so an erased row could return";

/// A table of this cluster, or a series, that is related to the backup.
pub(super) struct Candidate<'a> {
    pub table: RelatedTable,
    pub series: Option<&'a Series>,
    /// Whether its versions continue those of the backup, as far as lineages tell.
    pub is_same_branch: bool,
    /// Whether it is in another cluster than the backup, and the rows were not restored from it.
    pub is_foreign: bool,
    /// Whether it sends to the restored series, which then has each bar before its lifting.
    pub has_feed: bool,
    pub takedowns: RelatedTakedowns,
}

/// A bar that the restore may need, with the index of its candidate.
pub(super) struct Selected {
    pub record: BlocklistRecord,
    pub index: usize,
    pub verdict: TakedownVerdict,
}

impl Candidate<'_> {
    /// Restricts the `verdict` of `selection` to what the backup's cluster has decided.
    fn restrict_verdict(
        &self,
        selection: &TakedownSelection,
        verdict: TakedownVerdict,
    ) -> TakedownVerdict {
        match verdict {
            TakedownVerdict::Apply if self.is_foreign && !selection.is_included(&self.table) => {
                TakedownVerdict::Undecided(FOREIGN_REASON)
            }
            verdict => verdict,
        }
    }

    /// A series also has bars that were lifted since.
    fn add_origin(&self, origin: &mut Origin, version: u64) {
        let RelatedTable { table_id, lineage, .. } = &self.table;
        for (branch_id, added) in lineage.find_origin(*table_id, version, version..=version) {
            let range =
                origin.entry(branch_id).or_insert(OriginRange { has_lifted: true, ..added });
            range.first_version = range.first_version.min(added.first_version);
            range.last_version = range.last_version.max(added.last_version);
        }
    }

    /// Release 0.3.0 also counts a version as sent if its bars were lifted before the sending.
    fn is_series_with_version(&self, version: u64) -> bool {
        self.series.is_some_and(|series| {
            series.origin.has_all_takedowns
                || self.takedowns.records.iter().any(|record| record.version == version)
        })
    }

    /// Returns whether this has every bar of the erasure at `version` of `other`, and of earlier ones.
    fn has_erased_bars(&self, other: &Self, version: u64) -> bool {
        let find_branch_id =
            |table: &RelatedTable| table.lineage.find_branch(table.table_id, version).branch_id;
        self.is_series_with_version(version)
            && find_branch_id(&self.table) == find_branch_id(&other.table)
            && (self.takedowns.lifted_erasure_version + 1..=self.takedowns.last_version)
                .contains(&version)
    }
}

/// Returns whether an erasure of `candidates` applies, and adds theirs to `origin`. An undecided one
/// is refused, unless the restore `has_erasure` anyway.
pub(super) fn select_erasures(
    candidates: &[Candidate],
    selection: &TakedownSelection,
    mut has_erasure: bool,
    origin: &mut Origin,
) -> Result<bool> {
    let mut refusal = None;
    for candidate in candidates {
        check_lifted_erasure(candidate, candidates, selection)?;
        let RelatedTakedowns { erasure_version, reused_records, .. } = &candidate.takedowns;
        let verdict = selection.judge_version(&candidate.table, *erasure_version);
        match candidate.restrict_verdict(selection, verdict) {
            TakedownVerdict::Apply => {
                candidate.add_origin(origin, *erasure_version);
                has_erasure = true;
            }
            TakedownVerdict::Undecided(reason) => {
                refusal = Some(candidate.table.format_refusal(reason));
            }
            TakedownVerdict::Skip => {
                let is_reused = candidate.series.is_none() && !reused_records.is_empty();
                has_erasure |= is_reused && *erasure_version > 0;
            }
        }
    }
    match refusal.filter(|_| !has_erasure) {
        Some(refusal) => Err(Error::conflict(format!("{refusal} (one is an erasure)"))),
        None => Ok(has_erasure),
    }
}

/// Fails if no series has the bars of an erasure that applies, and a lifting may have ended them.
fn check_lifted_erasure(
    candidate: &Candidate,
    candidates: &[Candidate],
    selection: &TakedownSelection,
) -> Result<()> {
    let (table, version) = (&candidate.table, candidate.takedowns.lifted_erasure_version);
    if selection.judge_version(table, version) == TakedownVerdict::Skip
        || selection.is_included(table)
        || candidate.has_feed
        || candidates.iter().any(|other| other.has_erased_bars(candidate, version))
    {
        return Ok(());
    }
    if !candidate.is_same_branch {
        return Err(Error::conflict(table.format_refusal(LIFTED_REASON)));
    }
    let has_received_erasure = |other: &Candidate| {
        let RelatedTakedowns { lifted_erasure_version, erasure_version, .. } = other.takedowns;
        other.is_same_branch
            && other.is_series_with_version(version)
            && (lifted_erasure_version + 1..=erasure_version).contains(&version)
    };
    if candidates.iter().any(has_received_erasure) {
        return Ok(());
    }
    Err(Error::conflict(format!(
        "table '{}' lifted a takedown after an erasure that this location did not receive, so an \
         erased row could return; pass --include-takedowns {} to restore with its other takedowns",
        table.table,
        table.get_branch_id()
    )))
}

/// Takes the bars of `candidates` that are not skipped, with IDs of `id_type`. Adds the origins that
/// they cover to `sources`.
pub(super) fn select_records(
    candidates: &mut [Candidate],
    selection: &TakedownSelection,
    id_type: IdType,
    sources: &mut SourceVersions,
) -> Vec<Selected> {
    let mut selected = Vec::new();
    for (index, candidate) in candidates.iter_mut().enumerate() {
        let records = std::mem::take(&mut candidate.takedowns.records);
        let reused_records = std::mem::take(&mut candidate.takedowns.reused_records);
        let groups = records.chunk_by(|left, right| left.version == right.version);
        let groups = groups.map(|group| {
            let verdict = selection.judge_missing_bars(&candidate.table, group[0].version);
            (group, candidate.restrict_verdict(selection, verdict))
        });
        for (group, verdict) in groups.chain([(&reused_records[..], TakedownVerdict::Apply)]) {
            if let (Some(record), TakedownVerdict::Apply) = (group.first(), verdict) {
                merge_versions(
                    sources,
                    selection.list_gone_origins(&candidate.table, record.version),
                );
            }
            for record in group.iter().filter(|_| verdict != TakedownVerdict::Skip) {
                selected.extend(record.id.as_ref().convert_barred_id(id_type).map(|id| Selected {
                    record: BlocklistRecord { id, ..record.clone() },
                    index,
                    verdict,
                }));
            }
        }
    }
    selected
}

/// Keeps one bar for each ID that the backup does not bar, ascending, and prefers a decided one.
pub(super) async fn remove_barred(
    table: &SavedTable,
    mut selected: Vec<Selected>,
) -> Result<Vec<Selected>> {
    if selected.is_empty() {
        return Ok(selected);
    }
    let sort_records = move || {
        let get_rank =
            |it: &Selected| (it.verdict != TakedownVerdict::Apply, it.index, it.record.version);
        selected.sort_unstable_by(|left, right| {
            (&left.record.id, get_rank(left)).cmp(&(&right.record.id, get_rank(right)))
        });
        selected.dedup_by(|left, right| left.record.id == right.record.id);
        let ids = RowIds::from_iter(selected.iter().map(|selected| &selected.record.id));
        Ok((selected, ids))
    };
    let (mut selected, ids) = run_blocking(sort_records).await?;
    let reader = table.tables.open_blocklist(&table.build_head().await?.blocklist).await?;
    let barred = reader.find_records(ids).await?;
    selected.retain(|it| barred.binary_search_by(|bar| bar.id.cmp(&it.record.id)).is_err());
    Ok(selected)
}

/// Returns the tables that `selected` come from, and adds their origins to `origin`. Fails if one
/// is undecided.
pub(super) fn attribute_records(
    selected: &[Selected],
    candidates: &[Candidate],
    origin: &mut Origin,
) -> Result<Vec<TakedownSource>> {
    let mut sources = Vec::<TakedownSource>::new();
    let get_key = |selected: &Selected| (selected.index, selected.record.version);
    for group in selected.chunk_by(|left, right| get_key(left) == get_key(right)) {
        let Selected { record, index, verdict } = &group[0];
        let table = &candidates[*index].table;
        if let TakedownVerdict::Undecided(reason) = verdict {
            let refusal = table.format_refusal(reason);
            return Err(Error::conflict(format!("{refusal} (one bars ID {})", record.id)));
        }
        candidates[*index].add_origin(origin, record.version);
        let (branch_id, takedown_count) = (table.get_branch_id(), group.len() as u64);
        match sources.iter_mut().find(|source| source.branch_id == branch_id) {
            Some(source) => source.takedown_count += takedown_count,
            None => sources.push(TakedownSource {
                table: table.table.clone(),
                branch_id,
                takedown_count,
            }),
        }
    }
    Ok(sources)
}
