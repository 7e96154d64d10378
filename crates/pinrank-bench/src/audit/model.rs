//! The sequential specification of the audited table.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use pinrank_client::Metric;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::check::{Scorer, compute_norm};
use crate::random::RandomKey;

/// Few IDs and categories, so that concurrent writes conflict.
pub(super) const ID_COUNT: i64 = 2000;
pub(super) const CATEGORY_COUNT: i64 = 6;
/// Stands for a null category.
pub(super) const NO_CATEGORY: i64 = -1;
/// With three values for each component, most scores are tied.
pub(super) const DIMENSION: usize = 6;
pub(super) const METRIC: Metric = Metric::Cosine;
const COMPONENT_VALUES: [f32; 3] = [-0.7, 0.1, 1.3];
const MAX_BLOB_BYTES: u64 = 32 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Row {
    pub id: i64,
    pub category: i64,
    /// The request ID of the last upsert, which determines the vector and the blob.
    pub upserted_by: i64,
    /// The request ID of the last upsert or update.
    pub written_by: i64,
}

impl Row {
    fn derive_key(&self) -> RandomKey {
        RandomKey(self.id as u64).derive_key(self.upserted_by as u64)
    }

    pub fn generate_vector(&self) -> [f32; DIMENSION] {
        let key = self.derive_key().derive_key(0);
        std::array::from_fn(|index| COMPONENT_VALUES[(key.get_word(index as u64) % 3) as usize])
    }

    pub fn generate_blob(&self) -> Vec<u8> {
        let key = self.derive_key();
        let word_count = key.get_skewed(0, MAX_BLOB_BYTES / 8);
        (1..=word_count).flat_map(|index| key.get_word(index).to_le_bytes()).collect()
    }
}

pub(super) fn hash_content(vector: &[f32], blob: &[u8]) -> u64 {
    let seed =
        vector.iter().fold(RandomKey(0), |key, value| key.derive_key(value.to_bits().into()));
    XxHash3_64::oneshot_with_seed(seed.0, blob)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Selector {
    Ids(Vec<i64>),
    Predicate(Predicate),
    IdsAndPredicate(Vec<i64>, Predicate),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Predicate {
    pub category: i64,
    pub max_id: i64,
}

impl Predicate {
    pub fn format_sql(self) -> String {
        format!("category = {} AND id <= {}", self.category, self.max_id)
    }

    fn matches_row(self, row: &Row) -> bool {
        row.category == self.category && row.id <= self.max_id
    }
}

impl Selector {
    fn matches_row(&self, row: &Row) -> bool {
        match self {
            Self::Ids(ids) => ids.contains(&row.id),
            Self::Predicate(predicate) => predicate.matches_row(row),
            Self::IdsAndPredicate(ids, predicate) => {
                ids.contains(&row.id) && predicate.matches_row(row)
            }
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Mutation {
    Upsert(Vec<Row>),
    Update {
        selector: Selector,
        category: i64,
    },
    Delete(Selector),
    /// Ignores the categories of the rows.
    UpsertWithoutCategory(Vec<Row>),
    /// The new category of each ID, ascending by ID.
    Merge(Vec<(i64, i64)>),
    TakeDown(Vec<i64>),
    LiftTakedown(Vec<i64>),
    /// A write with a `base_version`.
    BasedOn(u64, Box<Mutation>),
}

impl Mutation {
    /// Returns the base version, if there is one, and the write without it.
    pub fn split_base_version(&self) -> (Option<u64>, &Self) {
        match self {
            Self::BasedOn(version, mutation) => (Some(*version), mutation),
            _ => (None, self),
        }
    }

    fn affects_row(&self, row: &Row) -> bool {
        match self {
            Self::Upsert(rows) | Self::UpsertWithoutCategory(rows) => {
                rows.iter().any(|new| new.id == row.id)
            }
            Self::Update { selector, .. } | Self::Delete(selector) => selector.matches_row(row),
            Self::Merge(categories) => categories.iter().any(|&(id, _)| id == row.id),
            Self::TakeDown(ids) => ids.contains(&row.id),
            Self::LiftTakedown(_) => false,
            Self::BasedOn(_, mutation) => mutation.affects_row(row),
        }
    }
}

/// What the acknowledgment of a write must report.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Effect {
    pub row_count: u64,
    pub absent_ids: Vec<i64>,
    pub barred_ids: Vec<i64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Query {
    /// The query vector and `k`. A scan has none.
    pub search: Option<(Vec<f32>, usize)>,
    pub filter: Option<Predicate>,
    /// Whether the result includes the vector and the blob.
    pub has_content: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct ResultRow {
    pub row: Row,
    /// Zero in a scan.
    pub score_bits: u64,
    pub content_hash: Option<u64>,
}

impl ResultRow {
    pub fn compare_rank(&self, other: &Self) -> Ordering {
        let [score, other_score] = [self.score_bits, other.score_bits].map(f64::from_bits);
        other_score.total_cmp(&score).then(self.row.id.cmp(&other.row.id))
    }
}

/// One version of the table.
#[derive(Clone, Default)]
pub(super) struct Model {
    /// Each row with the hash of its content.
    rows: BTreeMap<i64, (Row, u64)>,
    barred_ids: BTreeSet<i64>,
}

impl Model {
    pub fn apply_mutation(&mut self, request_id: u64, mutation: &Mutation) -> Effect {
        let (mut effect, (_, mutation)) = (Effect::default(), mutation.split_base_version());
        let row_count = match mutation {
            Mutation::Upsert(rows) | Mutation::UpsertWithoutCategory(rows) => {
                for &(mut row) in rows {
                    if self.barred_ids.contains(&row.id) {
                        effect.barred_ids.push(row.id);
                        continue;
                    }
                    if matches!(mutation, Mutation::UpsertWithoutCategory(_)) {
                        row.category =
                            self.rows.get(&row.id).map_or(NO_CATEGORY, |(old, _)| old.category);
                    }
                    self.rows.insert(
                        row.id,
                        (row, hash_content(&row.generate_vector(), &row.generate_blob())),
                    );
                }
                rows.len() - effect.barred_ids.len()
            }
            Mutation::Update { category, .. } => {
                let mut row_count = 0;
                for (row, _) in self.rows.values_mut().filter(|(row, _)| mutation.affects_row(row))
                {
                    (row.category, row.written_by) = (*category, request_id as i64);
                    row_count += 1;
                }
                row_count
            }
            Mutation::Merge(categories) => {
                for &(id, category) in categories {
                    match self.rows.get_mut(&id) {
                        Some((row, _)) => {
                            (row.category, row.written_by) = (category, request_id as i64)
                        }
                        None if self.barred_ids.contains(&id) => effect.barred_ids.push(id),
                        None => effect.absent_ids.push(id),
                    }
                }
                categories.len() - effect.barred_ids.len() - effect.absent_ids.len()
            }
            Mutation::LiftTakedown(ids) => {
                ids.iter().filter(|id| self.barred_ids.remove(id)).count()
            }
            _ => {
                if let Mutation::TakeDown(ids) = mutation {
                    self.barred_ids.extend(ids);
                }
                self.rows.extract_if(.., |_, (row, _)| mutation.affects_row(row)).count()
            }
        };
        Effect { row_count: row_count as u64, ..effect }
    }

    /// Returns the rows that `mutation` would replace, change or delete.
    pub fn list_affected_rows(&self, mutation: &Mutation) -> Vec<Row> {
        self.rows.values().map(|&(row, _)| row).filter(|row| mutation.affects_row(row)).collect()
    }

    /// Returns every row that matches the filter, in rank order, whatever `k` is.
    pub fn rank_rows(&self, query: &Query) -> Vec<ResultRow> {
        let scorer = query
            .search
            .as_ref()
            .map(|(vector, _)| Scorer::<1>::new(METRIC, std::slice::from_ref(vector)));
        let create_result = |&(row, hash): &(Row, u64)| {
            let vector = row.generate_vector();
            let score = scorer.as_ref().map_or(0.0, |scorer| {
                scorer.compute_scores(&vector, compute_norm(METRIC, &vector))[0]
            });
            ResultRow {
                row,
                score_bits: score.to_bits(),
                content_hash: query.has_content.then_some(hash),
            }
        };
        let matches = self
            .rows
            .values()
            .filter(|(row, _)| query.filter.is_none_or(|filter| filter.matches_row(row)));
        let mut ranking = Vec::from_iter(matches.map(create_result));
        ranking.sort_unstable_by(ResultRow::compare_rank);
        ranking
    }
}
