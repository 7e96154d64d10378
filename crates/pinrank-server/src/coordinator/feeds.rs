//! The actions about rights feeds and takedowns that are more than a call of the writer.

use std::cmp::Reverse;

use arrow::array::RecordBatch;
use arrow::compute::concat;
use itertools::Itertools;
use pinrank_core::api::{
    Acknowledgment, ListTakedowns, MAX_LISTED_IDS, Merge, TakedownInfo, TakedownList, WriteRows,
};
use pinrank_core::blocking::run_blocking;
use pinrank_core::decoded_size::{check_row_size, count_json_bits};
use pinrank_core::{Error, Result, TableId, TableSchema, convert_value};
use pinrank_table::{Bar, SnapshotSelector, TableSelector};
use serde_json::{Map, Value};

use super::Coordinator;

/// A batch of JSON rows ends once its converted values reach this size.
const TARGET_BATCH_BYTES: u64 = 1 << 20;

impl Coordinator {
    /// Registers what a fetch worker serves of the write path.
    pub fn add_worker_routes(&self, router: &mut pinrank_rpc::Router) {
        self.writer.add_worker_routes(router);
        if !self.has_coordinator_role() {
            self.add_lookup_routes(router);
        }
    }

    /// Merges rows that arrive as JSON.
    pub(super) async fn merge_json_rows(&self, merge: Merge) -> Result<Acknowledgment> {
        let Merge { table, rows, request_id, base_version, table_id } = merge;
        let write = WriteRows { table, request_id, base_version, table_id };
        let column_names = rows.iter().take(1).flat_map(Map::keys).cloned().collect();
        let mut start = 0;
        let convert_next_rows = move |schema: &TableSchema| {
            let batch = convert_rows(&rows, start, schema)?;
            start += batch.as_ref().map_or(0, RecordBatch::num_rows);
            Ok(batch)
        };
        self.writer.merge_untyped_rows(write, column_names, convert_next_rows).await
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

/// Converts one batch of `rows`, from index `start`. Every row must have the same keys, because a
/// missing one would otherwise set a column to null.
fn convert_rows(
    rows: &[Map<String, Value>],
    start: usize,
    schema: &TableSchema,
) -> Result<Option<RecordBatch>> {
    if start == rows.len() {
        return Ok(None);
    }
    let find_field = |name: &String| Ok(schema.arrow_schema().field(schema.find_column(name)?));
    let fields = rows[0].keys().map(find_field).collect::<Result<Vec<_>>>()?;
    let (mut end, mut bit_count) = (start, 0);
    while let Some(row) = rows.get(end).filter(|_| bit_count < 8 * TARGET_BATCH_BYTES) {
        if row.len() != fields.len() || !row.keys().all(|key| rows[0].contains_key(key)) {
            return Err(Error::invalid_argument(format!(
                "rows[{end}] has other columns than rows[0]"
            )));
        }
        let row_bits =
            fields.iter().map(|field| count_json_bits(&row[field.name()], field.data_type())).sum();
        check_row_size(row_bits)
            .map_err(|error| error.with_context(format_args!("rows[{end}]")))?;
        bit_count += row_bits;
        end += 1;
    }
    let columns = fields.iter().map(|field| {
        let name = field.name();
        let convert_cell = |index: usize| {
            convert_value(&rows[index][name], field.data_type())
                .map_err(|error| error.with_context(format_args!("rows[{index}], column '{name}'")))
        };
        let cells: Vec<_> = (start..end).map(convert_cell).try_collect()?;
        Ok((name, concat(&cells.iter().map(AsRef::as_ref).collect_vec())?, true))
    });
    RecordBatch::try_from_iter_with_nullable(columns.collect::<Result<Vec<_>>>()?)
        .map(Some)
        .map_err(Error::invalid_argument)
}

#[cfg(test)]
mod tests {
    use arrow::array::AsArray;
    use arrow::datatypes::{DataType, Field, Int64Type, Schema};
    use pinrank_core::Metric;
    use serde_json::json;

    use super::*;

    #[test]
    fn wide_nulls_are_converted_in_small_batches() {
        let wide_type = DataType::new_fixed_size_list(DataType::Float32, 4096, true);
        let fields = [("id", DataType::Int64), ("vector", wide_type.clone()), ("wide", wide_type)];
        let fields = fields.map(|(name, data_type)| Field::new(name, data_type, true)).to_vec();
        let schema =
            TableSchema::new(&Schema::new(fields), "id", "vector", None, Metric::Dot, &[]).unwrap();
        let rows = (0..1000).map(|id| json!({"id": id, "wide": null})).collect();
        let rows: Vec<_> = serde_json::from_value(rows).unwrap();
        let mut ids = Vec::new();
        while let Some(batch) = convert_rows(&rows, ids.len(), &schema).unwrap() {
            assert!(batch.get_array_memory_size() < 3 << 20);
            ids.extend_from_slice(batch["id"].as_primitive::<Int64Type>().values());
        }
        assert_eq!(ids, Vec::from_iter(0..1000));
    }
}
