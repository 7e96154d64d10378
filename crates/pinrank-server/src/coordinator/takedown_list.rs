//! Lists the takedowns of an existing or a dropped table.

use itertools::Itertools;
use pinrank_core::api::{
    ListTakedowns, MAX_LISTED_IDS, TakedownInfo, TakedownList, count_listed_ids,
};
use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, IdType, Result, RowId, TableId};
use pinrank_table::{
    BlocklistReader, BlocklistRecord, DroppedBlocklist, SnapshotSelector, TableSelector,
};

use super::Coordinator;

/// Bounds the records that a page holds beside its own.
const LOOKUP_ID_COUNT: usize = 1 << 16;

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
        if let Some(table_id) = action.dropped_table_id {
            table.check_id(table_id)?;
            let read =
                |dropped: DroppedBlocklist| select_page(table_id, None, dropped.blocklist, &action);
            return tables.read_dropped_blocklist(table.name, table_id, read).await;
        }
        let pin = tables.pin_selected_table(table, SnapshotSelector::Latest).await?;
        let (table_id, id_type) = (pin.snapshot().id.table_id, pin.snapshot().schema.id_type());
        select_page(table_id, Some(id_type), pin.open_blocklist().await?, &action).await
    }
}

/// A page token is the table's ID and the page's first record.
fn parse_page_token(token: &str) -> Result<(TableId, BlocklistRecord)> {
    let parse_fields = || {
        let (table_id, version, id, reason) = token.splitn(4, '/').collect_tuple()?;
        let (version, id, reason) = (version.parse().ok()?, RowId::parse_token(id)?, reason.into());
        Some((table_id.parse().ok()?, BlocklistRecord { id, version, reason }))
    };
    parse_fields().ok_or_else(|| {
        Error::invalid_argument(format!("page_token '{token:.64}' is not a next_page_token"))
    })
}

async fn select_page(
    table_id: TableId,
    id_type: Option<IdType>,
    blocklist: BlocklistReader,
    action: &ListTakedowns,
) -> Result<TakedownList> {
    let mut range = BlocklistRecord::select_all();
    if let Some(token) = &action.page_token {
        let expected_id;
        (expected_id, range.start) = parse_page_token(token)?;
        TableSelector::with_id(&action.table, expected_id).check_id(table_id)?;
    }
    let (mut id_count, mut records) = match action.ids.clone() {
        None => (
            blocklist.count_ids().await?,
            blocklist.read_page(&mut range, MAX_LISTED_IDS + 1).await?,
        ),
        Some(ids) => {
            // A dropped table has no schema, but any of its bars has the type.
            let id_type = match id_type {
                Some(id_type) => id_type,
                None => {
                    let records =
                        blocklist.read_page(&mut BlocklistRecord::select_all(), 1).await?;
                    records.first().map_or(ids.get_type(), |record| record.id.as_ref().get_type())
                }
            };
            let ids = run_blocking(move || Ok(ids.convert_to(id_type)?.sort_unique())).await?;
            let (mut id_count, mut page) = (0, Vec::new());
            for ids in Vec::from_iter(ids.chunks(LOOKUP_ID_COUNT)) {
                let (records, range) = (blocklist.find_records(ids).await?, range.clone());
                id_count += records.len() as u64;
                page = run_blocking(move || {
                    page.extend(records.into_iter().filter(|record| range.contains(record)));
                    page.sort();
                    page.truncate(MAX_LISTED_IDS + 1);
                    Ok(page)
                })
                .await?;
            }
            (id_count, page)
        }
    };
    if action.page_token.is_none() && records.len() <= MAX_LISTED_IDS {
        // The stored count includes the bars in the unreadable files of a dropped table.
        id_count = records.len() as u64;
    }
    run_blocking(move || {
        let listed_count = count_listed_ids(records.iter().map(|record| record.id.as_ref()));
        let next_page_token =
            records.get(listed_count).map(|BlocklistRecord { id, version, reason }| {
                format!("{table_id}/{version}/{}/{reason}", id.as_ref().format_token())
            });
        records.truncate(listed_count);
        let groups = records
            .chunk_by(|left, right| (left.version, &left.reason) == (right.version, &right.reason));
        let takedowns = groups.map(|group| TakedownInfo {
            version: group[0].version,
            reason: group[0].reason.to_string(),
            ids: group.iter().map(|record| &record.id).collect(),
        });
        Ok(TakedownList { id_count, takedowns: takedowns.collect(), next_page_token })
    })
    .await
}
