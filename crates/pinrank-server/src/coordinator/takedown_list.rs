//! The actions about rights feeds and takedowns that are more than a call of the writer.

use std::cmp::Reverse;

use itertools::Itertools;
use pinrank_core::api::{ListTakedowns, MAX_LISTED_IDS, TakedownInfo, TakedownList};
use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, Result, TableId};
use pinrank_table::{Bar, SnapshotSelector, TableSelector};

use super::Coordinator;

impl Coordinator {
    /// Registers what a fetch worker serves of the write path.
    pub fn add_worker_routes(&self, router: &mut pinrank_rpc::Router) {
        self.writer.add_worker_routes(router);
        if !self.has_coordinator_role() {
            self.add_lookup_routes(router);
        }
    }

    pub(super) async fn list_takedowns(
        &self,
        table: TableSelector<'_>,
        action: ListTakedowns,
    ) -> Result<TakedownList> {
        let tables = &self.context.tables;
        let pin = tables.pin_selected_table(table, SnapshotSelector::Latest).await?;
        let table_id = pin.snapshot().id.table_id;
        if let Some((expected_id, _)) = action.page_token.as_deref().and_then(parse_page_token) {
            TableSelector::with_id(table.name, expected_id).check_id(table_id)?;
        }
        let loaded = tables.load_bars(&pin.snapshot().bars).await?;
        run_blocking(move || {
            let page_token = action.page_token.as_deref();
            let Some(ids) = action.ids else {
                return select_page(table_id, loaded.iter_bars(), page_token);
            };
            let ids = ids.into_iter().sorted().dedup();
            select_page(table_id, ids.filter_map(|id| Some((id, loaded.find_bar(id)?))), page_token)
        })
        .await
    }
}

/// Orders barred IDs. An ID keeps its key until its bar is lifted, so pages that are read from
/// different versions neither repeat nor miss an ID that stays barred.
type PageKey<'a> = (Reverse<u64>, &'a str, i64);

fn get_page_key<'a>(&(id, bar): &(i64, &'a Bar)) -> PageKey<'a> {
    (Reverse(bar.version), &bar.reason, id)
}

/// A page token is the table's ID and the key of the page's first ID.
fn parse_page_token(token: &str) -> Option<(TableId, PageKey<'_>)> {
    let (table_id, version, id, reason) = token.splitn(4, '/').collect_tuple()?;
    Some((table_id.parse().ok()?, (Reverse(version.parse().ok()?), reason, id.parse().ok()?)))
}

fn select_page<'a>(
    table_id: TableId,
    bars: impl Iterator<Item = (i64, &'a Bar)>,
    page_token: Option<&str>,
) -> Result<TakedownList> {
    let parse_token = |token| {
        parse_page_token(token).map(|(_, key)| key).ok_or_else(|| {
            Error::invalid_argument(format!("page_token '{token:.64}' is not a next_page_token"))
        })
    };
    let (first_key, mut id_count) = (page_token.map(parse_token).transpose()?, 0);
    let mut bars = bars
        .inspect(|_| id_count += 1)
        .filter(|bar| first_key.is_none_or(|key| get_page_key(bar) >= key))
        .k_smallest_relaxed_by_key(MAX_LISTED_IDS + 1, get_page_key)
        .collect_vec();
    let next_page_token = (bars.get(MAX_LISTED_IDS))
        .map(|(id, bar)| format!("{table_id}/{}/{id}/{}", bar.version, bar.reason));
    bars.truncate(MAX_LISTED_IDS);
    let groups = bars.chunk_by(|(_, left), (_, right)| {
        (left.version, &left.reason) == (right.version, &right.reason)
    });
    let takedowns = groups.map(|group| TakedownInfo {
        version: group[0].1.version,
        reason: group[0].1.reason.clone(),
        ids: group.iter().map(|&(id, _)| id).collect(),
    });
    Ok(TakedownList { id_count, takedowns: takedowns.collect(), next_page_token })
}
