//! Evaluates each condition only on the rows that earlier ones left undecided, in short steps.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use arrow::array::{ArrayRef, BooleanBufferBuilder, RecordBatch, UInt32Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::take;

use super::cache::{EvaluationCache, PartialMatches};
use super::column::Column;
use super::comparison::ColumnComparison;
use super::expression::{Conjunct, Expression};
use super::matcher::Matcher;
use super::postings::{Postings, find_postings};
use super::truth::{TruthValues, subtract_rows};
use crate::Result;

/// The most rows that one step tests. Each step of a `LIKE` compiles its pattern again.
const STEP_ROW_COUNT: usize = 16 << 10;
/// The cost of copying a candidate's value, in the unit of [`Matcher::estimate_cost`].
const GATHER_COST: u64 = 32;
/// A dictionary is used, and built if necessary, for at least one candidate in this many rows.
const MAX_ROWS_PER_DICTIONARY_CANDIDATE: usize = 32;

pub(super) struct Evaluator<'a> {
    pub batch: &'a RecordBatch,
    pub cache: Option<&'a EvaluationCache>,
    pub postings: &'a [Arc<Postings>],
}

impl Evaluator<'_> {
    /// Returns the rows for which all `conjuncts` are true.
    pub async fn evaluate_conjuncts(&self, conjuncts: &[Conjunct]) -> Result<BooleanBuffer> {
        let mut matches = BooleanBuffer::new_set(self.batch.num_rows());
        // Cached results come first, whatever their cost, because they are free.
        let mut pending = Vec::with_capacity(conjuncts.len());
        for conjunct in conjuncts {
            let cache = self.cache.filter(|_| conjunct.is_cacheable);
            let cached = cache.and_then(|cache| cache.find_matches(&conjunct.expression));
            if let Some(cached) = &cached {
                matches = &matches & &cached.may_match;
            }
            pending.push((conjunct, cache, cached));
        }
        for (conjunct, cache, cached) in pending {
            let candidates =
                cached.map_or_else(|| matches.clone(), |cached| &matches & &cached.is_untested);
            if is_empty(&candidates) {
                continue;
            }
            let values = self.evaluate(&conjunct.expression, &candidates, Some(true)).await?;
            let is_untested = !&candidates;
            let may_match = &values.is_true | &is_untested;
            matches = &matches & &may_match;
            if let Some(cache) = cache {
                cache.add_matches(&conjunct.expression, PartialMatches { may_match, is_untested });
            }
        }
        Ok(matches)
    }

    /// Returns the values of `expression`. Only those of `candidates` are valid, and only in the
    /// bitmap of `required`, or in both bitmaps if it is `None`.
    async fn evaluate(
        &self,
        expression: &Expression,
        candidates: &BooleanBuffer,
        required: Option<bool>,
    ) -> Result<TruthValues> {
        end_step().await;
        let (batch, row_count) = (self.batch, self.batch.num_rows());
        if let Expression::Match(column, matcher) = expression
            && let Some(postings) = find_postings(self.postings, column, matcher)
        {
            return Ok(postings.match_rows(matcher));
        }
        Ok(match expression {
            Expression::Constant(value) => TruthValues::from_constant(*value, row_count),
            Expression::And(operands) => {
                Box::pin(self.evaluate_chain(operands, false, candidates, required)).await?
            }
            Expression::Or(operands) => {
                Box::pin(self.evaluate_chain(operands, true, candidates, required)).await?
            }
            Expression::Not(operand) => {
                let required = required.map(|value| !value);
                Box::pin(self.evaluate(operand, candidates, required)).await?.negate_if(true)
            }
            Expression::Is(operand, expected) => {
                let values = Box::pin(self.evaluate(operand, candidates, *expected)).await?;
                TruthValues::new(values.select_rows(*expected), None)
            }
            Expression::IsNull(column) if column.is_absent(batch) => {
                TruthValues::from_constant(Some(true), row_count)
            }
            Expression::Match(column, _) if column.is_absent(batch) => {
                TruthValues::from_constant(None, row_count)
            }
            Expression::Compare(comparison) if comparison.has_absent_operand(batch) => {
                TruthValues::from_constant(None, row_count)
            }
            Expression::IsNull(column) => match column.read_values(batch) {
                (_, Some(nulls)) => TruthValues::new(nulls.into_inner(), None).negate_if(true),
                (_, None) => TruthValues::from_constant(Some(false), row_count),
            },
            Expression::Match(column, matcher) => {
                self.match_column(column, matcher, candidates).await?
            }
            Expression::Compare(comparison) => {
                let [(left, left_nulls), (right, right_nulls)] = comparison.read_operands(batch);
                let compare =
                    |values: &[ArrayRef]| comparison.compare_values(&values[0], &values[1]);
                let matches =
                    test_candidates(&[left, right], candidates, ColumnComparison::COST, compare)
                        .await?;
                let nulls = NullBuffer::union(left_nulls.as_ref(), right_nulls.as_ref());
                TruthValues::new(matches, nulls)
            }
        })
    }

    /// Evaluates an `AND`, or an `OR` as the negated `AND` of its negated operands.
    async fn evaluate_chain(
        &self,
        operands: &[Expression],
        is_or: bool,
        candidates: &BooleanBuffer,
        required: Option<bool>,
    ) -> Result<TruthValues> {
        let mut conjunction = TruthValues::from_constant(Some(true), self.batch.num_rows());
        let mut undecided = candidates.clone();
        for operand in operands {
            let values = self.evaluate(operand, &undecided, required).await?.negate_if(is_or);
            // The invalid value of a decided row cannot change the required bitmap.
            conjunction = conjunction.and(&values);
            undecided = match required == Some(!is_or) {
                true => &undecided & &values.is_true,
                false => subtract_rows(&undecided, &values.is_false),
            };
            if is_empty(&undecided) {
                break;
            }
        }
        Ok(conjunction.negate_if(is_or))
    }

    async fn match_column(
        &self,
        column: &Column,
        mut matcher: &Matcher,
        candidates: &BooleanBuffer,
    ) -> Result<TruthValues> {
        let (mut values, nulls) = column.read_values(self.batch);
        let cache = self.cache.filter(|_| {
            matcher.reads_bytes()
                && candidates.count_set_bits() * MAX_ROWS_PER_DICTIONARY_CANDIDATE >= values.len()
        });
        let dictionary = cache.and_then(|cache| cache.get_dictionary(&column.path, values));
        let code_matcher;
        if let Some(dictionary) = &dictionary {
            code_matcher = dictionary.translate_matcher(matcher)?;
            (values, matcher) = (&dictionary.codes, &code_matcher);
        }
        let test = |values: &[ArrayRef]| matcher.match_values(&values[0]);
        let matches = test_candidates(&[values], candidates, matcher.estimate_cost(), test).await?;
        Ok(TruthValues::new(matches, nulls))
    }
}

/// Applies `test`, which takes `cost` for a row, to parts of `arrays` that cover all `candidates`.
/// The result for other rows is arbitrary.
async fn test_candidates(
    arrays: &[&ArrayRef],
    candidates: &BooleanBuffer,
    cost: u64,
    test: impl Fn(&[ArrayRef]) -> Result<BooleanBuffer>,
) -> Result<BooleanBuffer> {
    let row_count = candidates.len();
    let mut matches = BooleanBufferBuilder::new(row_count);
    if candidates.count_set_bits() as u64 * (GATHER_COST + cost) >= row_count as u64 * cost {
        for start in (0..row_count).step_by(STEP_ROW_COUNT) {
            let length = STEP_ROW_COUNT.min(row_count - start);
            let slices = Vec::from_iter(arrays.iter().map(|array| array.slice(start, length)));
            matches.append_buffer(&test(&slices)?);
            end_step().await;
        }
        return Ok(matches.finish());
    }
    matches.append_n(row_count, false);
    let positions = UInt32Array::from_iter_values(candidates.set_indices_u32());
    for start in (0..positions.len()).step_by(STEP_ROW_COUNT) {
        let positions = positions.slice(start, STEP_ROW_COUNT.min(positions.len() - start));
        let values = arrays.iter().map(|array| take(array, &positions, None));
        for index in test(&values.collect::<Result<Vec<_>, _>>()?)?.set_indices() {
            matches.set_bit(positions.value(index) as usize, true);
        }
        end_step().await;
    }
    Ok(matches.finish())
}

fn is_empty(rows: &BooleanBuffer) -> bool {
    rows.set_indices().next().is_none()
}

/// Returns control to the caller of `poll` once.
pub async fn end_step() {
    let mut has_yielded = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}
