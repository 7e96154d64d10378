//! What evaluations on one immutable batch keep for later ones.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use arrow::array::ArrayRef;
use arrow::buffer::BooleanBuffer;
use foldhash::HashMap;

use super::column::Column;
use super::comparison::is_byte_string;
use super::dictionary::Dictionary;
use super::expression::Expression;
use super::postings::{Postings, PostingsBuilder, TermColumn};
use crate::schema::get_list_item;
use crate::{Result, TableSchema};

/// Each takes two bits a row.
const MAX_CONJUNCT_COUNT: usize = 32;

/// The result of a conjunct on the rows that evaluations have needed so far.
#[derive(Clone)]
pub(super) struct PartialMatches {
    /// The rows that match or are untested.
    pub may_match: BooleanBuffer,
    pub is_untested: BooleanBuffer,
}

/// `None` once it is known that the column has too many distinct values.
type DictionarySlot = Arc<OnceLock<Option<Arc<Dictionary>>>>;

/// The results of recent conjuncts on one batch, and dictionaries and postings of its columns.
#[derive(Default)]
pub struct EvaluationCache {
    /// The most recently used first. An expression names columns by index, so an entry stays valid
    /// when the table's schema changes.
    conjuncts: Mutex<VecDeque<(Arc<Expression>, PartialMatches)>>,
    dictionaries: Mutex<HashMap<Vec<usize>, DictionarySlot>>,
    postings: Mutex<Vec<Arc<Postings>>>,
}

impl EvaluationCache {
    /// Returns the present size of the cached bitmaps, dictionaries and postings.
    pub fn memory_bytes(&self) -> usize {
        let bitmap_bytes: usize =
            lock(&self.conjuncts).iter().map(|(_, matches)| matches.may_match.len() / 4).sum();
        let postings_bytes: usize =
            lock(&self.postings).iter().map(|postings| postings.memory_bytes()).sum();
        let dictionaries = lock(&self.dictionaries);
        let built = dictionaries.values().filter_map(|slot| slot.get()?.as_ref());
        bitmap_bytes
            + postings_bytes
            + built.map(|dictionary| dictionary.memory_bytes()).sum::<usize>()
    }

    /// Drops the cached bitmaps, dictionaries and postings.
    pub fn clear(&self) {
        lock(&self.conjuncts).clear();
        lock(&self.dictionaries).clear();
        lock(&self.postings).clear();
    }

    /// Builds the dictionary of `values`, or the postings of lists of strings, before a filter needs
    /// them. They are the column of `schema` at `index`.
    pub fn prepare_column(
        &self,
        schema: &TableSchema,
        index: usize,
        values: &ArrayRef,
    ) -> Result<()> {
        if !get_list_item(values.data_type()).is_some_and(|item| is_byte_string(item.data_type())) {
            self.get_dictionary(&[index], values);
            return Ok(());
        }
        let column = TermColumn::from_items(Column::from_index(schema, index));
        if self.find_postings(&column).is_none() {
            let mut builder = PostingsBuilder::new(column);
            builder.append_rows(values)?;
            self.insert_postings(builder.finish());
        }
        Ok(())
    }

    /// Returns the postings of `column`, if they are cached.
    pub fn find_postings(&self, column: &TermColumn) -> Option<Arc<Postings>> {
        lock(&self.postings).iter().find(|postings| postings.column == *column).cloned()
    }

    /// Caches `postings`, which must have all rows of the batch.
    pub fn insert_postings(&self, postings: Postings) -> Arc<Postings> {
        let (mut cached, postings) = (lock(&self.postings), Arc::new(postings));
        cached.retain(|other| other.column != postings.column);
        cached.push(postings.clone());
        postings
    }

    pub(super) fn find_matches(&self, expression: &Expression) -> Option<PartialMatches> {
        let mut conjuncts = lock(&self.conjuncts);
        let index = conjuncts.iter().position(|(other, _)| **other == *expression)?;
        let entry = conjuncts.remove(index)?;
        conjuncts.push_front(entry.clone());
        Some(entry.1)
    }

    /// Adds the rows that `matches` has tested to the cached result of `expression`.
    pub(super) fn add_matches(&self, expression: &Arc<Expression>, matches: PartialMatches) {
        let mut conjuncts = lock(&self.conjuncts);
        if let Some((_, cached)) = conjuncts.iter_mut().find(|(other, _)| other == expression) {
            cached.may_match = &cached.may_match & &matches.may_match;
            cached.is_untested = &cached.is_untested & &matches.is_untested;
        } else {
            conjuncts.truncate(MAX_CONJUNCT_COUNT - 1);
            conjuncts.push_front((expression.clone(), matches));
        }
    }

    /// Returns the dictionary of `values`, the column at `path`. The first call builds it.
    pub(super) fn get_dictionary(
        &self,
        path: &[usize],
        values: &ArrayRef,
    ) -> Option<Arc<Dictionary>> {
        let slot = lock(&self.dictionaries).entry(path.to_vec()).or_default().clone();
        slot.get_or_init(|| Dictionary::build(values).map(Arc::new)).clone()
    }
}

/// Every state between two statements above is valid, so poisoning means nothing.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
