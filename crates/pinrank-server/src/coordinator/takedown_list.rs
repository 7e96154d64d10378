//! Lists the takedowns of an existing or a dropped table.

use std::cmp::Reverse;

use itertools::Itertools;
use pinrank_core::api::{ListTakedowns, MAX_LISTED_IDS, TakedownInfo, TakedownList};
use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, Result, TableId};
use pinrank_table::{LoadedBlocklist, PageKey, SnapshotSelector, TableSelector, get_page_key};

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
        let (table_id, loaded) = match action.dropped_table_id {
            Some(table_id) => {
                table.check_id(table_id)?;
                (table_id, tables.load_dropped_blocklist(table.name, table_id).await?.blocklist)
            }
            None => {
                let pin = tables.pin_selected_table(table, SnapshotSelector::Latest).await?;
                (
                    pin.snapshot().id.table_id,
                    tables.load_blocklist(&pin.snapshot().blocklist).await?,
                )
            }
        };
        if let Some((expected_id, _)) = action.page_token.as_deref().and_then(parse_page_token) {
            TableSelector::with_id(table.name, expected_id).check_id(table_id)?;
        }
        run_blocking(move || {
            select_page(table_id, &loaded, action.ids, action.page_token.as_deref())
        })
        .await
    }
}

/// A page token is the table's ID and the key of the page's first ID.
fn parse_page_token(token: &str) -> Option<(TableId, PageKey<'_>)> {
    let (table_id, version, id, reason) = token.splitn(4, '/').collect_tuple()?;
    Some((table_id.parse().ok()?, (Reverse(version.parse().ok()?), reason, id.parse().ok()?)))
}

fn select_page(
    table_id: TableId,
    loaded: &LoadedBlocklist,
    ids: Option<Vec<i64>>,
    page_token: Option<&str>,
) -> Result<TakedownList> {
    let parse_token = |token| {
        parse_page_token(token).map(|(_, key)| key).ok_or_else(|| {
            Error::invalid_argument(format!("page_token '{token:.64}' is not a next_page_token"))
        })
    };
    let first_key = page_token.map(parse_token).transpose()?;
    let (id_count, mut entries) = match ids {
        None => (loaded.count_ids(), loaded.list_page(first_key, MAX_LISTED_IDS + 1)),
        Some(ids) => {
            let ids = ids.into_iter().sorted().dedup();
            let entries = ids.filter_map(|id| Some((id, loaded.find_entry(id)?)));
            let entries = entries.sorted_by_key(get_page_key);
            (
                entries.len(),
                entries.filter(|entry| Some(get_page_key(entry)) >= first_key).collect(),
            )
        }
    };
    let next_page_token = (entries.get(MAX_LISTED_IDS))
        .map(|(id, entry)| format!("{table_id}/{}/{id}/{}", entry.version, entry.reason));
    entries.truncate(MAX_LISTED_IDS);
    let groups = entries.chunk_by(|(_, left), (_, right)| {
        (left.version, &left.reason) == (right.version, &right.reason)
    });
    let takedowns = groups.map(|group| TakedownInfo {
        version: group[0].1.version,
        reason: group[0].1.reason.clone(),
        ids: group.iter().map(|&(id, _)| id).collect(),
    });
    Ok(TakedownList { id_count: id_count as u64, takedowns: takedowns.collect(), next_page_token })
}
