//! SQL predicates over the columns of a table.

mod binder;
mod cache;
mod column;
mod comparison;
mod dictionary;
mod evaluator;
mod expression;
mod key_column;
mod key_condition;
mod key_dictionary;
mod like;
mod matcher;
mod parser;
mod postings;
mod set_tests;
mod sort_order;
mod terms;
#[cfg(test)]
mod tests;
mod truth;
mod words;

use std::collections::BTreeSet;
use std::hash::{BuildHasher, Hash, Hasher};
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use arrow::array::{ArrayRef, NullArray, RecordBatch, RecordBatchOptions};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{Field, Schema};
use foldhash::quality::FixedState;

pub use self::cache::EvaluationCache;
use self::evaluator::Evaluator;
pub use self::evaluator::end_step;
use self::expression::Conjunct;
pub use self::key_column::{ColumnKeys, KeyColumn};
pub use self::key_condition::{KeyCondition, KeyPage, KeyPredicate};
pub use self::key_dictionary::{KeyDictionary, KeyLease};
use self::matcher::Matcher;
pub use self::parser::{MAX_PREDICATE_BYTES, find_term_function};
pub use self::postings::{Postings, PostingsBuilder, TermColumn};
pub use self::sort_order::{SortOrder, count_values};
pub use self::words::WordFolding;
use crate::{Result, TableSchema};

/// The conjuncts of a longer text are not cached, because a cache entry keeps its expression.
const MAX_CACHEABLE_TEXT_BYTES: usize = 16 << 10;

/// A parsed and type-checked `where` expression. Equal predicates select the same rows.
#[derive(Clone, Debug)]
pub struct Predicate {
    /// The cheapest first.
    conjuncts: Arc<[Conjunct]>,
    columns: Arc<[usize]>,
    /// A hash of the columns and constants.
    fingerprint: u64,
    /// See [`Self::attach_postings`].
    postings: Vec<Arc<Postings>>,
}

impl PartialEq for Predicate {
    fn eq(&self, other: &Self) -> bool {
        let [left, right] = [self, other]
            .map(|predicate| predicate.conjuncts.iter().map(|conjunct| &conjunct.expression));
        Arc::ptr_eq(&self.conjuncts, &other.conjuncts) || left.eq(right)
    }
}

impl Eq for Predicate {}

impl Hash for Predicate {
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write_u64(self.fingerprint);
    }
}

impl Predicate {
    /// Parses `text` and checks it against `schema`. Every error in `text` is reported here, as
    /// `INVALID_ARGUMENT`, and none depends on the rows.
    pub fn parse(text: &str, schema: &TableSchema) -> Result<Self> {
        let (expression, columns) =
            parser::parse_predicate(text, schema).map_err(|error| error.with_context("where"))?;
        let conjuncts = expression.into_conjuncts(text.len() <= MAX_CACHEABLE_TEXT_BYTES);
        Ok(Self { columns: columns.into_iter().collect(), ..Self::from_conjuncts(conjuncts) })
    }

    fn from_conjuncts(conjuncts: Vec<Conjunct>) -> Self {
        let (mut columns, mut hasher) = (BTreeSet::new(), FixedState::default().build_hasher());
        for conjunct in &conjuncts {
            conjunct.expression.visit_columns(&mut |column, matcher| {
                columns.insert(column.path[0]);
                (&column.path, matcher.map(Matcher::hash_constants)).hash(&mut hasher);
            });
        }
        let columns = columns.into_iter().collect();
        Self {
            conjuncts: conjuncts.into(),
            columns,
            fingerprint: hasher.finish(),
            postings: Vec::new(),
        }
    }

    /// Returns the indexes of the columns that the predicate reads, ascending.
    pub fn columns(&self) -> &[usize] {
        &self.columns
    }

    /// Estimates the time for a row if every condition is evaluated, in integer comparisons.
    pub fn estimate_cost(&self) -> u64 {
        self.conjuncts.iter().map(|conjunct| conjunct.cost).sum()
    }

    /// Returns the predicate without the conjuncts that read other `columns`. It is true for every
    /// row for which this one is.
    pub fn restrict_to_columns(&self, columns: &[usize]) -> Self {
        let is_available = |conjunct: &&Conjunct| {
            self.list_value_columns(conjunct).iter().all(|column| columns.contains(column))
        };
        Self {
            columns: self.columns.iter().copied().filter(|item| columns.contains(item)).collect(),
            postings: self.postings.clone(),
            ..Self::from_conjuncts(self.conjuncts.iter().filter(is_available).cloned().collect())
        }
    }

    /// Returns the rows of `batch` (stored form) for which the predicate is true. `batch` has the
    /// first columns of the table, and any later ones count as null.
    pub fn evaluate(&self, batch: &RecordBatch) -> Result<BooleanBuffer> {
        let mut evaluation = pin!(self.evaluate_in_steps(batch, None));
        loop {
            if let Poll::Ready(result) =
                evaluation.as_mut().poll(&mut Context::from_waker(Waker::noop()))
            {
                return result;
            }
        }
    }

    /// Like [`Self::evaluate`], but each poll tests at most one condition on a few thousand rows, so
    /// the caller can suspend or cancel the evaluation. It waits for nothing else. Every use of one
    /// `cache` must pass the same rows.
    pub async fn evaluate_in_steps(
        &self,
        batch: &RecordBatch,
        cache: Option<&EvaluationCache>,
    ) -> Result<BooleanBuffer> {
        Evaluator { batch, cache, postings: &self.postings }
            .evaluate_conjuncts(&self.conjuncts)
            .await
    }

    /// Converts a batch that has only [`Self::columns`] into one that can be evaluated.
    pub fn expand_projection(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        self.create_batch(batch.columns(), batch.num_rows())
    }

    /// Returns a batch that can be evaluated, given the values of the first of [`Self::columns`].
    /// Any later ones count as null.
    pub fn create_batch(&self, values: &[ArrayRef], row_count: usize) -> Result<RecordBatch> {
        let (mut arrays, placeholder) =
            (Vec::new(), Arc::new(NullArray::new(row_count)) as ArrayRef);
        for (&column, array) in self.columns.iter().zip(values) {
            arrays.resize(column, placeholder.clone());
            arrays.push(array.clone());
        }
        let fields = arrays.iter().map(|array| Field::new("", array.data_type().clone(), true));
        let schema = Schema::new(Vec::from_iter(fields));
        let options = RecordBatchOptions::new().with_row_count(Some(row_count));
        Ok(RecordBatch::try_new_with_options(schema.into(), arrays, &options)?)
    }
}
