//! The sequential specification of the audited table.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use pinrank_client::Metric;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::added_columns::{AddedCells, Column, ColumnTypes, Values};
use crate::check::{Scorer, compute_squared_norm};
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
    /// The column that is compared. The default is the category.
    pub column: Option<Column>,
    /// `None` selects the nulls.
    pub value: Option<i64>,
    pub max_id: i64,
}

impl Predicate {
    pub fn select_category(category: i64, max_id: i64) -> Self {
        Self { column: None, value: Some(category), max_id }
    }

    pub fn format_sql(self) -> String {
        let comparison = match (self.column, self.value) {
            (_, None) => "IS NULL".to_owned(),
            (Some(column), Some(value)) => format!("= {}", column.format_literal(value)),
            (None, Some(value)) => format!("= {value}"),
        };
        let name = self.column.map_or("category", Column::name);
        format!("{name} {comparison} AND id <= {}", self.max_id)
    }

    fn matches_row(self, stored: &StoredRow) -> bool {
        let value = match self.column {
            Some(column) => stored.values[column.index],
            None => Some(stored.row.category).filter(|&category| category != NO_CATEGORY),
        };
        value == self.value && stored.row.id <= self.max_id
    }
}

impl Selector {
    fn matches_row(&self, stored: &StoredRow) -> bool {
        match self {
            Self::Ids(ids) => ids.contains(&stored.row.id),
            Self::Predicate(predicate) => predicate.matches_row(stored),
            Self::IdsAndPredicate(ids, predicate) => {
                ids.contains(&stored.row.id) && predicate.matches_row(stored)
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
    /// An upsert, a merge or an update that also sets added columns, by [`Column::generate_value`].
    WithColumns(Vec<Column>, Box<Mutation>),
    AddColumns(Vec<Column>),
    /// A `restore_version` of this version.
    Restore(u64),
}

impl Mutation {
    /// Returns the base version, if there is one, and the write without it.
    pub fn split_base_version(&self) -> (Option<u64>, &Self) {
        match self {
            Self::BasedOn(version, mutation) => (Some(*version), mutation),
            _ => (None, self),
        }
    }

    /// Returns the added columns that the write sets, and the write without them.
    pub fn split_columns(&self) -> (&[Column], &Self) {
        match self {
            Self::WithColumns(columns, mutation) => (columns, mutation),
            _ => (&[], self),
        }
    }

    fn has_predicate(&self) -> bool {
        matches!(
            self.split_base_version().1.split_columns().1,
            Self::Update { selector, .. } | Self::Delete(selector)
                if !matches!(selector, Selector::Ids(_))
        )
    }

    fn affects_row(&self, stored: &StoredRow) -> bool {
        let row = &stored.row;
        match self {
            Self::Upsert(rows) | Self::UpsertWithoutCategory(rows) => {
                rows.iter().any(|new| new.id == row.id)
            }
            Self::Update { selector, .. } | Self::Delete(selector) => selector.matches_row(stored),
            Self::Merge(categories) => categories.iter().any(|&(id, _)| id == row.id),
            Self::TakeDown(ids) => ids.contains(&row.id),
            Self::LiftTakedown(_) | Self::AddColumns(_) => false,
            Self::Restore(_) => true,
            Self::BasedOn(_, mutation) | Self::WithColumns(_, mutation) => {
                mutation.affects_row(stored)
            }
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
    #[serde(default, skip_serializing_if = "AddedCells::is_empty")]
    pub added_cells: AddedCells,
}

impl ResultRow {
    pub fn compare_rank(&self, other: &Self) -> Ordering {
        let [score, other_score] = [self.score_bits, other.score_bits].map(f64::from_bits);
        other_score.total_cmp(&score).then(self.row.id.cmp(&other.row.id))
    }
}

#[derive(Clone, Copy, PartialEq)]
struct StoredRow {
    row: Row,
    content_hash: u64,
    values: Values,
}

/// One version of the table.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Model {
    rows: BTreeMap<i64, StoredRow>,
    column_types: ColumnTypes,
    barred_ids: BTreeSet<i64>,
}

impl Model {
    /// A restore needs another version, so it goes through [`Self::restore_version`] instead.
    pub fn apply_mutation(&mut self, request_id: u64, mutation: &Mutation) -> Effect {
        let mut effect = Effect::default();
        let (columns, mutation) = mutation.split_base_version().1.split_columns();
        let set_values = |values: &mut Values, id| {
            for column in columns {
                values[column.index] = column.generate_value(request_id, id);
            }
        };
        let row_count = match mutation {
            Mutation::Upsert(rows) | Mutation::UpsertWithoutCategory(rows) => {
                for &(mut row) in rows {
                    if self.barred_ids.contains(&row.id) {
                        effect.barred_ids.push(row.id);
                        continue;
                    }
                    let old = self.rows.get(&row.id);
                    if matches!(mutation, Mutation::UpsertWithoutCategory(_)) {
                        row.category = old.map_or(NO_CATEGORY, |old| old.row.category);
                    }
                    let mut values = old.map(|old| old.values).unwrap_or_default();
                    set_values(&mut values, Some(row.id));
                    let content_hash = hash_content(&row.generate_vector(), &row.generate_blob());
                    self.rows.insert(row.id, StoredRow { row, content_hash, values });
                }
                rows.len() - effect.barred_ids.len()
            }
            Mutation::Update { category, .. } => {
                let mut row_count = 0;
                let matches = self.rows.values_mut().filter(|stored| mutation.affects_row(stored));
                for StoredRow { row, values, .. } in matches {
                    (row.category, row.written_by) = (*category, request_id as i64);
                    set_values(values, None);
                    row_count += 1;
                }
                row_count
            }
            Mutation::Merge(categories) => {
                for &(id, category) in categories {
                    match self.rows.get_mut(&id) {
                        Some(StoredRow { row, values, .. }) => {
                            (row.category, row.written_by) = (category, request_id as i64);
                            set_values(values, Some(id));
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
            Mutation::AddColumns(columns) => {
                for column in columns {
                    self.column_types[column.index] = Some(column.column_type);
                }
                0
            }
            Mutation::Delete(_) | Mutation::TakeDown(_) => {
                if let Mutation::TakeDown(ids) = mutation {
                    self.barred_ids.extend(ids);
                }
                self.rows.extract_if(.., |_, stored| mutation.affects_row(stored)).count()
            }
            Mutation::Restore(_) | Mutation::BasedOn(..) | Mutation::WithColumns(..) => {
                unreachable!("{mutation:?} is not a plain write")
            }
        };
        Effect { row_count: row_count as u64, ..effect }
    }

    /// Takes the columns of `source`, and those of its rows that are not barred now.
    pub fn restore_version(&mut self, source: &Self) -> Effect {
        (self.rows, self.column_types) = (source.rows.clone(), source.column_types);
        let barred_rows = self.rows.extract_if(.., |id, _| self.barred_ids.contains(id));
        let barred_ids = barred_rows.map(|(id, _)| id).collect();
        Effect { row_count: self.rows.len() as u64, barred_ids, absent_ids: Vec::new() }
    }

    /// Returns whether the rows that `mutation` would replace, change or delete differ from those in
    /// `base`. A write with a predicate ignores the rows that are barred now.
    pub fn has_conflict(&self, base: &Self, mutation: &Mutation) -> bool {
        let is_compared = |stored: &&StoredRow| {
            mutation.affects_row(stored)
                && !(mutation.has_predicate() && self.barred_ids.contains(&stored.row.id))
        };
        base.rows.values().filter(is_compared).ne(self.rows.values().filter(is_compared))
    }

    /// Returns every row that matches the filter, in rank order, whatever `k` is.
    pub fn rank_rows(&self, query: &Query) -> Vec<ResultRow> {
        let scorer = query
            .search
            .as_ref()
            .map(|(vector, _)| Scorer::<1>::new(METRIC, std::slice::from_ref(vector)));
        let create_result = |&StoredRow { row, content_hash, values }: &StoredRow| {
            let vector = row.generate_vector();
            let score = scorer.as_ref().map_or(0.0, |scorer| {
                scorer.compute_scores(&vector, compute_squared_norm(METRIC, &vector))[0]
            });
            ResultRow {
                row,
                score_bits: score.to_bits(),
                content_hash: query.has_content.then_some(content_hash),
                added_cells: AddedCells { types: self.column_types, values },
            }
        };
        let matches = self
            .rows
            .values()
            .filter(|stored| query.filter.is_none_or(|filter| filter.matches_row(stored)));
        let mut ranking = Vec::from_iter(matches.map(create_result));
        ranking.sort_unstable_by(ResultRow::compare_rank);
        ranking
    }
}
