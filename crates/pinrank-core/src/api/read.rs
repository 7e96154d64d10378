//! The request that starts a search, a lookup by ID, a scan or a count.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::encoding::{deserialize_columns, deserialize_vectors, serialize_vectors};
use super::id_lists::deserialize_read_ids;
use crate::{CommitId, Error, IdType, LeaseId, Result, RowIds, TableId};

/// The size limit of a request.
pub const MAX_REQUEST_BYTES: usize = 64 << 20;
/// The limit on query vectors in one search.
pub const MAX_QUERY_COUNT: usize = 10_000;
/// The limit on `k`, and on the number of `ids`.
pub const MAX_K: usize = 1_000_000;
/// The limit on the number of query vectors times `k`.
pub const MAX_RESULT_ROWS: usize = 10_000_000;
/// The size of a row ID or a vector component in JSON, for estimates.
const JSON_NUMBER_BYTES: usize = 21;

/// A read of one snapshot. Exactly one of `vectors`, `vector_ids`, `ids`, `scan` and `count_by` is set.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReadRequest {
    /// The table's name.
    pub table: String,
    /// Searches with these query vectors.
    #[serde(serialize_with = "serialize_vectors", deserialize_with = "deserialize_vectors")]
    pub vectors: Option<Vec<Vec<f32>>>,
    /// Searches with the vectors of these rows in the snapshot.
    #[serde(deserialize_with = "deserialize_read_ids")]
    pub vector_ids: Option<RowIds>,
    /// The vector column to search, instead of the table's default.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vector_column: Option<String>,
    /// The number of rows to return for each query vector. Without it, all that reach `min_score`.
    pub k: Option<usize>,
    /// Omits the rows with a lower score, so that queries may have different row counts.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_score: Option<f64>,
    /// Skips each ranked row that follows `group_size` rows with its value of this column, unless that
    /// is null.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub group_by: Option<String>,
    /// The most rows for each query and value of `group_by`. The default is 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub group_size: Option<usize>,
    /// Returns these rows in this order, omitting those that do not exist.
    #[serde(deserialize_with = "deserialize_read_ids")]
    pub ids: Option<RowIds>,
    /// Returns every matching row, in an order that is fixed for each version.
    pub scan: bool,
    /// The order of a scan, as after SQL's `ORDER BY`. The ID breaks ties.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub order_by: Option<String>,
    /// Returns each value of this column with the number of its matching rows, the greatest number first.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub count_by: Option<String>,
    /// A SQL predicate, applied before ranking.
    #[serde(rename = "where")]
    pub filter: Option<String>,
    /// The columns to return. The default omits vector and blob columns; `["*"]` selects all.
    #[serde(deserialize_with = "deserialize_columns")]
    pub columns: Option<Vec<String>>,
    /// Returns the JSON record of each reference instead of its object.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub references: bool,
    /// Reads this version instead of the latest.
    pub version: Option<u64>,
    /// Reads the version that this lease holds.
    pub lease: Option<LeaseId>,
    /// Reads the version that this tag names.
    pub tag: Option<String>,
    /// Omits the rows whose IDs are barred now, although the version that is read has them.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub exclude_takedowns: bool,
    /// With `exclude_takedowns`: applies the bars of this version instead of the latest, so that all
    /// parts of one result omit the same rows.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub takedown_version: Option<u64>,
    /// Refuses the request unless the table has this ID.
    pub table_id: Option<TableId>,
    /// Refuses the request unless this commit created the snapshot.
    pub commit_id: Option<CommitId>,
    /// Skips this many rows of the result.
    pub offset: Option<u64>,
    /// Ends the stream after this many rows.
    pub limit: Option<u64>,
    /// Over HTTP: continues the result of the page that returned this token.
    pub page_token: Option<String>,
    /// The deadline for the whole request.
    pub timeout_ms: Option<u64>,
    /// The number of endpoints that Flight's `GetFlightInfo` may return.
    pub partitions: Option<usize>,
    /// In a partition: how many queries of the whole result precede and follow `vectors`.
    pub omitted_queries: [u16; 2],
    /// In a Flight ticket: its lease on `version`. While that lives, it decides which takedowns
    /// bind the read. Unlike with `lease`, a stream takes its own lease.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ticket_lease: Option<LeaseId>,
}

impl ReadRequest {
    /// Returns the number of query vectors, or `None` if the request is not a search.
    pub fn query_count(&self) -> Option<usize> {
        let [preceding, following] = self.omitted_queries.map(usize::from);
        Some(preceding + self.count_included_queries()? + following)
    }

    fn count_included_queries(&self) -> Option<usize> {
        self.vectors.as_ref().map(Vec::len).or(self.vector_ids.as_ref().map(RowIds::len))
    }

    /// Returns the size of the query vectors.
    pub fn count_vector_bytes(&self) -> usize {
        self.vectors.iter().flatten().map(|vector| size_of_val(&vector[..])).sum()
    }

    /// Returns the size of `ids` and `vector_ids`.
    pub fn count_id_bytes(&self) -> usize {
        self.ids.iter().chain(&self.vector_ids).map(RowIds::count_bytes).sum()
    }

    /// Converts `ids` and `vector_ids` to the table's `id_type`.
    pub fn convert_ids(&mut self, id_type: IdType) -> Result<()> {
        for ids in self.ids.iter_mut().chain(&mut self.vector_ids) {
            *ids = ids.convert_to(id_type)?;
        }
        Ok(())
    }

    /// Returns the rows that `offset` and `limit` select, which may extend past the result.
    pub fn row_range(&self) -> Range<u64> {
        let offset = self.offset.unwrap_or(0);
        offset..offset.saturating_add(self.limit.unwrap_or(u64::MAX))
    }

    /// Returns an upper bound on the number of rows in the whole result.
    pub fn max_row_count(&self) -> usize {
        let ranked_row_count = (self.query_count())
            .map(|count| self.k.map_or(MAX_RESULT_ROWS, |k| count.saturating_mul(k)));
        ranked_row_count.or(self.ids.as_ref().map(RowIds::len)).unwrap_or(usize::MAX)
    }

    /// Returns whether only the table bounds the size of the result.
    pub fn is_unbounded(&self) -> bool {
        self.k.is_none() && self.ids.is_none()
    }

    /// Returns a request for `rows` of a result with `rows_per_query` rows for each query. It
    /// carries only the query vectors that those rows need, so that many partitions stay small.
    /// With `min_score` the position of a row depends on all queries, so it carries all of them.
    pub fn select_rows(&self, rows: Range<u64>, rows_per_query: u64) -> Self {
        let (vectors, omitted_queries) = match &self.vectors {
            Some(vectors) if !rows.is_empty() && self.can_omit_queries() => {
                let start = (rows.start / rows_per_query) as usize;
                let end = rows.end.div_ceil(rows_per_query) as usize;
                (Some(vectors[start..end].to_vec()), [start as u16, (vectors.len() - end) as u16])
            }
            vectors => (vectors.clone(), self.omitted_queries),
        };
        Self {
            table: self.table.clone(),
            vectors,
            vector_ids: self.vector_ids.clone(),
            vector_column: self.vector_column.clone(),
            ids: self.ids.clone(),
            group_by: self.group_by.clone(),
            order_by: self.order_by.clone(),
            count_by: self.count_by.clone(),
            filter: self.filter.clone(),
            columns: self.columns.clone(),
            tag: self.tag.clone(),
            offset: Some(rows.start),
            limit: Some(rows.end - rows.start),
            page_token: None,
            partitions: None,
            omitted_queries,
            ..*self
        }
    }

    fn can_omit_queries(&self) -> bool {
        self.omitted_queries == [0, 0] && self.min_score.is_none()
    }

    /// Estimates the JSON that [`Self::select_rows`] repeats in every partition, apart from the
    /// one query that two adjacent partitions may share.
    fn estimate_repeated_bytes(&self) -> usize {
        let vector_count = if self.can_omit_queries() { 0 } else { usize::MAX };
        let vector_lengths = self.vectors.iter().flatten().take(vector_count).map(Vec::len);

        let strings = self.columns.iter().flatten().chain(&self.filter).chain(&self.order_by);
        JSON_NUMBER_BYTES
            * (vector_lengths.sum::<usize>() + self.count_id_bytes() / size_of::<i64>())
            + strings.map(String::len).sum::<usize>()
    }

    /// Checks everything that does not depend on the table.
    pub fn validate(&self) -> Result<()> {
        self.find_violation().map_or(Ok(()), |message| Err(Error::invalid_argument(message)))
    }

    fn find_violation(&self) -> Option<String> {
        let count_true = |flags: &[bool]| flags.iter().filter(|&&flag| flag).count();
        let kinds = [
            self.vectors.is_some(),
            self.vector_ids.is_some(),
            self.ids.is_some(),
            self.scan,
            self.count_by.is_some(),
        ];
        let selectors = [self.version.is_some(), self.lease.is_some(), self.tag.is_some()];
        let id_count = self.ids.as_ref().map_or(0, RowIds::len);
        if self.table.is_empty() {
            return Some("table is required".into());
        }
        if self.page_token.is_some() {
            return Some("page_token is for HTTP; use lease and offset".into());
        }
        if count_true(&kinds) != 1 {
            return Some(
                "exactly one of vectors, vector_ids, ids, scan and count_by is required".into(),
            );
        }
        if let Some(message) = self.find_grouping_violation() {
            return Some(message.into());
        }
        if self.vector_column.is_some() && self.query_count().is_none() {
            return Some("vector_column requires vectors or vector_ids".into());
        }
        if count_true(&selectors) > 1 {
            return Some("at most one of version, lease and tag is allowed".into());
        }
        if self.offset.is_some_and(|offset| offset > 0) && count_true(&selectors) == 0 {
            return Some("offset requires version, lease or tag".into());
        }
        if self.takedown_version.is_some() && !self.exclude_takedowns {
            return Some("takedown_version requires exclude_takedowns".into());
        }
        if self.row_range().start > 0 && self.exclude_takedowns && self.takedown_version.is_none() {
            return Some(
                "offset with exclude_takedowns requires the takedown_version of the first page"
                    .into(),
            );
        }
        if id_count > MAX_K {
            return Some(format!("ids has {id_count} elements; the limit is {MAX_K}"));
        }
        if let Some(count) = self.partitions.filter(|count| !(1..=MAX_QUERY_COUNT).contains(count))
        {
            return Some(format!("partitions is {count}; it must be from 1 to {MAX_QUERY_COUNT}"));
        }
        if let Some(count) = self.partitions
            && (count - 1) * self.estimate_repeated_bytes() > MAX_REQUEST_BYTES
        {
            return Some(format!(
                "partitions is {count} and each ticket repeats {} bytes of the request; \
                 the limit is {MAX_REQUEST_BYTES} bytes in total",
                self.estimate_repeated_bytes()
            ));
        }
        match self.min_score {
            Some(score) if !score.is_finite() => {
                return Some(format!("min_score is {score}; it must be finite"));
            }
            Some(_) if self.query_count().is_none() || self.omitted_queries != [0, 0] => {
                return Some(
                    "min_score requires vectors or vector_ids, and no omitted_queries".into(),
                );
            }
            _ => {}
        }
        match (self.query_count(), self.k) {
            (None, None) if self.omitted_queries != [0, 0] => {
                Some("omitted_queries requires vectors or vector_ids".into())
            }
            (None, None) => None,
            (None, Some(_)) => Some("k requires vectors or vector_ids".into()),
            (Some(_), None) if self.min_score.is_none() => {
                Some("k is required, unless min_score is set".into())
            }
            _ if self.count_included_queries() == Some(0) => {
                Some("the request has 0 query vectors".into())
            }
            (Some(query_count), k) => self.find_search_violation(query_count, k.unwrap_or(1)),
        }
    }

    fn find_grouping_violation(&self) -> Option<&'static str> {
        Some(if self.group_by.is_some() && self.query_count().is_none() {
            "group_by requires vectors or vector_ids; count_by counts the rows of each value"
        } else if self.group_size.is_some() && self.group_by.is_none() {
            "group_size requires group_by"
        } else if self.group_size == Some(0) {
            "group_size is 0; it must be at least 1"
        } else if self.order_by.is_some() && !self.scan {
            "order_by requires scan"
        } else if self.count_by.is_some() && (self.columns.is_some() || self.references) {
            "count_by returns its column and _count, and takes neither columns nor references"
        } else {
            return None;
        })
    }

    fn find_search_violation(&self, query_count: usize, k: usize) -> Option<String> {
        if query_count > MAX_QUERY_COUNT {
            return Some(format!(
                "the request has {query_count} query vectors; the limit is {MAX_QUERY_COUNT}"
            ));
        }
        if !(1..=MAX_K).contains(&k) {
            return Some(format!("k is {k}; it must be from 1 to {MAX_K}"));
        }
        if query_count * k > MAX_RESULT_ROWS {
            return Some(format!(
                "{query_count} query vectors times k = {k} exceeds the limit of {MAX_RESULT_ROWS} rows"
            ));
        }
        let byte_count = self.count_vector_bytes();
        (byte_count > MAX_REQUEST_BYTES)
            .then(|| format!("vectors has {byte_count} bytes; the limit is {MAX_REQUEST_BYTES}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::parse_json;

    fn parse_request(fields: &str) -> Result<ReadRequest> {
        let text = format!(r#"{{"table": "photos", {fields}}}"#);
        let request: ReadRequest = parse_json("request", text.as_bytes())?;
        request.validate().map(|()| request)
    }

    #[test]
    fn ids_are_read_from_numbers_and_strings() {
        let request = parse_request(r#""ids": [9007199254740993, "9223372036854775807"]"#);
        assert_eq!(request.unwrap().ids, Some(vec![9007199254740993, i64::MAX].into()));
    }

    #[test]
    fn vectors_round_trip_through_json() {
        let request =
            ReadRequest { vectors: Some(vec![vec![7.038531e-26, f32::MAX]]), ..Default::default() };
        let text = serde_json::to_vec(&request).unwrap();
        assert_eq!(parse_json::<ReadRequest>("request", &text).unwrap(), request);
    }

    #[test]
    fn partitions_of_a_large_request_are_limited() {
        let validate = |partitions| {
            let (table, ids) = ("photos".into(), Some(vec![0; MAX_K].into()));
            ReadRequest { table, ids, partitions, ..Default::default() }.validate()
        };
        assert_eq!(validate(Some(4)), Ok(()));
        assert!(validate(Some(10_000)).unwrap_err().message.contains("partitions is 10000"));
    }

    #[test]
    fn invalid_requests_name_their_cause() {
        for (fields, expected) in [
            (r#""vectors": [[1]]"#, "k is required"),
            (r#""vectors": [[1]], "k": 0"#, "k is 0"),
            (r#""vectors": [], "k": 1"#, "0 query vectors"),
            (r#""vectors": [[1]], "k": 1, "offset": 1"#, "offset requires"),
            (r#""vectors": [[1]], "k": 1, "scan": true"#, "exactly one of"),
            (r#""scan": true, "version": 1, "tag": "a""#, "at most one of"),
            (r#""scan": true, "filter": "a = 1""#, "unknown field `filter`"),
            (r#""scan": true, "min_score": 0.5"#, "min_score requires"),
            (r#""scan": true, "group_by": "a""#, "group_by requires"),
            (r#""vectors": [[1]], "k": 1, "group_size": 2"#, "group_size requires"),
            (r#""vectors": [[1]], "k": 1, "group_by": "a", "group_size": 0"#, "group_size is 0"),
            (r#""ids": [1], "order_by": "a""#, "order_by requires scan"),
            (r#""count_by": "a", "columns": []"#, "neither columns"),
            (r#""ids": [1.5]"#, "row ID 1.5"),
        ] {
            let error = parse_request(fields).unwrap_err();
            assert!(error.message.contains(expected), "{fields}: {error}");
        }
    }
}
