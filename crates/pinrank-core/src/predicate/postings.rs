//! The rows of each term of a column, which answer `match` and `array_has` without reading its values.
//! See journal/word-filters.md.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, LargeBinaryArray, NullBufferBuilder};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::util::bit_util::set_bit;
use foldhash::HashMap;

use super::Predicate;
use super::column::Column;
use super::expression::Conjunct;
use super::matcher::Matcher;
use super::terms::{TermKind, visit_terms};
use super::truth::TruthValues;
use crate::Result;

/// A term with more than one byte of gaps for this many rows gets a bitmap, which needs no decoding.
const MIN_ROWS_PER_GAP_BYTE: usize = 16;
/// The bit of each byte of a gap that says that another byte follows.
const CONTINUATION_BIT: u8 = 0x80;
/// A builder ends a block when its lists take this much, several times the size of the block.
const MAX_PENDING_BYTES: usize = 32 << 20;
/// A term's share of a hash table that has just doubled, and the least allocations of its key and list.
const PENDING_BYTES_PER_TERM: usize = 128;
/// A builder checks its size after this many rows.
const SLICE_ROW_COUNT: usize = 1024;

/// The words or the list items of a column, or of a field of it.
#[derive(Clone, Debug)]
pub struct TermColumn {
    column: Column,
    kind: TermKind,
}

impl PartialEq for TermColumn {
    fn eq(&self, other: &Self) -> bool {
        (&self.column.path, self.kind) == (&other.column.path, other.kind)
    }
}

impl TermColumn {
    /// Returns the terms that `matcher` tests in `column`, if it tests any.
    pub(super) fn new(column: &Column, matcher: &Matcher) -> Option<Self> {
        let kind = match matcher {
            Matcher::AllWords(_, folding) => TermKind::Word(*folding),
            Matcher::AnyItem(_) => TermKind::Item,
            _ => return None,
        };
        Some(Self { column: column.clone(), kind })
    }

    pub(super) fn from_items(column: Column) -> Self {
        Self { column, kind: TermKind::Item }
    }

    /// Returns the index of the table's column that is or contains this one.
    pub fn column_index(&self) -> usize {
        self.column.path[0]
    }
}

/// The postings of one [`TermColumn`] of an immutable batch.
#[derive(Debug)]
pub struct Postings {
    pub(super) column: TermColumn,
    row_count: usize,
    nulls: Option<NullBuffer>,
    blocks: Vec<PostingsBlock>,
}

/// The postings of consecutive rows. Its lists count rows from the first one of `bitmap_range`.
#[derive(Debug)]
struct PostingsBlock {
    /// The bytes of a bitmap of all rows that have the block's rows.
    bitmap_range: Range<usize>,
    /// Ascending.
    terms: LargeBinaryArray,
    /// For each term: those bytes or, if they are shorter, the gaps between its rows in LEB128.
    row_lists: LargeBinaryArray,
}

/// Creates [`Postings`] from consecutive chunks of a column.
pub struct PostingsBuilder {
    column: TermColumn,
    nulls: NullBufferBuilder,
    blocks: Vec<PostingsBlock>,
    /// The lists of the rows after `blocks`, their size, and the start of their `bitmap_range`.
    row_lists: HashMap<Box<[u8]>, GapList>,
    pending_bytes: usize,
    first_byte: usize,
}

#[derive(Default)]
struct GapList {
    /// The row after the last one.
    end_row: usize,
    bytes: Vec<u8>,
}

impl GapList {
    fn append_row(&mut self, row: usize) {
        let Some(mut gap) = row.checked_sub(self.end_row) else { return };
        while gap >= usize::from(CONTINUATION_BIT) {
            self.bytes.push(gap as u8 | CONTINUATION_BIT);
            gap >>= 7;
        }
        self.bytes.push(gap as u8);
        self.end_row = row + 1;
    }
}

/// Sets the bits of the rows of a [`GapList`].
fn decode_gaps(bytes: &[u8], bitmap: &mut [u8]) {
    let (mut row, mut shift) = (0, 0);
    for &byte in bytes {
        row += usize::from(byte & !CONTINUATION_BIT) << shift;
        shift += 7;
        if byte < CONTINUATION_BIT {
            set_bit(bitmap, row);
            (row, shift) = (row + 1, 0);
        }
    }
}

impl PostingsBuilder {
    /// About the most that a builder takes beside its blocks, unless 1,024 rows of one chunk need more.
    pub const MAX_WORKING_BYTES: usize = 2 * MAX_PENDING_BYTES;

    /// Creates a builder without rows.
    pub fn new(column: TermColumn) -> Self {
        let (blocks, row_lists, pending_bytes, first_byte) = Default::default();
        let nulls = NullBufferBuilder::new(0);
        Self { column, nulls, blocks, row_lists, pending_bytes, first_byte }
    }

    /// Appends rows of the table's column at [`TermColumn::column_index`].
    pub fn append_rows(&mut self, values: &ArrayRef) -> Result<()> {
        for start in (0..values.len()).step_by(SLICE_ROW_COUNT) {
            self.append_slice(&values.slice(start, SLICE_ROW_COUNT.min(values.len() - start)))?;
            if self.pending_bytes >= MAX_PENDING_BYTES {
                self.end_block();
            }
        }
        Ok(())
    }

    fn append_slice(&mut self, values: &ArrayRef) -> Result<()> {
        let (values, nulls) = self.column.column.select_values(values);
        let first_row = self.nulls.len() - 8 * self.first_byte;
        match nulls {
            Some(nulls) => self.nulls.append_buffer(&nulls),
            None => self.nulls.append_n_non_nulls(values.len()),
        }
        visit_terms(values, self.column.kind, |row, term| {
            let list = match self.row_lists.get_mut(term) {
                Some(list) => list,
                None => {
                    self.pending_bytes += PENDING_BYTES_PER_TERM + term.len();
                    self.row_lists.entry(term.into()).or_default()
                }
            };
            let old_capacity = list.bytes.capacity();
            list.append_row(first_row + row);
            self.pending_bytes += list.bytes.capacity() - old_capacity;
        })
    }

    /// Returns the size of the completed blocks.
    pub fn count_block_bytes(&self) -> usize {
        self.blocks.iter().map(PostingsBlock::memory_bytes).sum()
    }

    /// Converts the rows since the last block into one.
    pub fn end_block(&mut self) {
        let bitmap_range = self.first_byte..self.nulls.len().div_ceil(8);
        let row_count = self.nulls.len() - 8 * self.first_byte;
        (self.first_byte, self.pending_bytes) = (self.nulls.len() / 8, 0);
        let mut entries = Vec::from_iter(std::mem::take(&mut self.row_lists));
        if entries.is_empty() {
            return;
        }
        entries.sort_unstable_by(|(left, _), (right, _)| left.cmp(right));
        let mut terms = LargeBinaryArray::from_iter_values(entries.iter().map(|(term, _)| term));
        let encode_list = |(_, list): (_, GapList)| {
            if list.bytes.len() * MIN_ROWS_PER_GAP_BYTE < row_count {
                return list.bytes;
            }
            let mut bitmap = vec![0; bitmap_range.len()];
            decode_gaps(&list.bytes, &mut bitmap);
            bitmap
        };
        let mut row_lists =
            LargeBinaryArray::from_iter_values(entries.into_iter().map(encode_list));
        terms.shrink_to_fit();
        row_lists.shrink_to_fit();
        self.blocks.push(PostingsBlock { bitmap_range, terms, row_lists });
    }

    /// Returns the postings of the appended rows.
    pub fn finish(mut self) -> Postings {
        self.end_block();
        let (row_count, nulls) = (self.nulls.len(), self.nulls.finish());
        Postings { column: self.column, row_count, nulls, blocks: self.blocks }
    }
}

impl PostingsBlock {
    fn memory_bytes(&self) -> usize {
        self.terms.get_array_memory_size() + self.row_lists.get_array_memory_size()
    }

    /// Sets the bits of the rows that have `term`, in a `bitmap` of all rows.
    fn set_term_rows(&self, term: &[u8], bitmap: &mut [u8]) {
        let Some(list) = self.find_row_list(term) else { return };
        let bitmap = &mut bitmap[self.bitmap_range.clone()];
        if list.len() == bitmap.len() {
            bitmap.iter_mut().zip(list).for_each(|(byte, other)| *byte |= other);
        } else {
            decode_gaps(list, bitmap);
        }
    }

    fn find_row_list(&self, term: &[u8]) -> Option<&[u8]> {
        let (mut start, mut end) = (0, self.terms.len());
        while start < end {
            let middle = start.midpoint(end);
            match self.terms.value(middle).cmp(term) {
                Ordering::Less => start = middle + 1,
                Ordering::Equal => return Some(self.row_lists.value(middle)),
                Ordering::Greater => end = middle,
            }
        }
        None
    }
}

impl Postings {
    pub(super) fn memory_bytes(&self) -> usize {
        let null_bytes = self.nulls.as_ref().map_or(0, |nulls| nulls.buffer().len());
        null_bytes + self.blocks.iter().map(PostingsBlock::memory_bytes).sum::<usize>()
    }

    /// Returns the value of `matcher`, which tests this column's terms, for every row.
    pub(super) fn match_rows(&self, matcher: &Matcher) -> TruthValues {
        let matches = match matcher {
            Matcher::AllWords(words, _) => self.intersect_terms(words),
            Matcher::AnyItem(item_matcher) => {
                let items = item_matcher.list_constants().expect("items are tested for equality");
                self.unite_terms(&items.into_terms())
            }
            _ => unreachable!("{matcher:?} tests no terms"),
        };
        TruthValues::new(matches, self.nulls.clone())
    }

    fn intersect_terms(&self, terms: &[Vec<u8>]) -> BooleanBuffer {
        let mut matches = BooleanBuffer::new_set(self.row_count);
        for term in terms.chunks(1) {
            matches = &matches & &self.unite_terms(term);
            if matches.set_indices().next().is_none() {
                break;
            }
        }
        matches
    }

    fn unite_terms(&self, terms: &[Vec<u8>]) -> BooleanBuffer {
        let mut bitmap = vec![0; self.row_count.div_ceil(8)];
        for block in &self.blocks {
            terms.iter().for_each(|term| block.set_term_rows(term, &mut bitmap));
        }
        BooleanBuffer::new(bitmap.into(), 0, self.row_count)
    }
}

/// Returns those of `postings` that answer `matcher` on `column`.
pub(super) fn find_postings<'a>(
    postings: &'a [Arc<Postings>],
    column: &Column,
    matcher: &Matcher,
) -> Option<&'a Arc<Postings>> {
    let column = TermColumn::new(column, matcher)?;
    postings.iter().find(|postings| postings.column == column)
}

impl Predicate {
    /// Returns the columns whose terms the predicate tests.
    pub fn list_term_columns(&self) -> Vec<TermColumn> {
        let mut columns = Vec::new();
        self.visit_tests(|column| columns.extend(column.filter(|item| !columns.contains(item))));
        columns
    }

    /// Returns whether postings can answer all of its conditions.
    pub fn tests_only_terms(&self) -> bool {
        let mut tests_only_terms = true;
        self.visit_tests(|column| tests_only_terms &= column.is_some());
        tests_only_terms
    }

    /// Returns the predicate for the one batch that has `postings`. Its [`Self::columns`] are only those
    /// whose values it still reads.
    pub fn attach_postings(&self, postings: Vec<Arc<Postings>>) -> Self {
        if postings.is_empty() {
            return self.clone();
        }
        let mut attached = Self { postings, ..self.clone() };
        let (mut conjuncts, mut columns) = (Vec::new(), Vec::new());
        for conjunct in self.conjuncts.iter() {
            let value_columns = attached.list_value_columns(conjunct);
            conjuncts.push(match value_columns.is_empty() {
                true => Conjunct { cost: 0, is_cacheable: false, ..conjunct.clone() },
                false => conjunct.clone(),
            });
            columns.extend(value_columns);
        }
        conjuncts.sort_by_key(|conjunct| conjunct.cost);
        columns.sort_unstable();
        columns.dedup();
        (attached.conjuncts, attached.columns) = (conjuncts.into(), columns.into());
        attached
    }

    /// Returns the indexes of the columns whose values `conjunct` reads.
    pub(super) fn list_value_columns(&self, conjunct: &Conjunct) -> Vec<usize> {
        let mut columns = Vec::new();
        conjunct.expression.visit_columns(&mut |column, matcher| {
            if matcher.and_then(|matcher| find_postings(&self.postings, column, matcher)).is_none()
            {
                columns.push(column.path[0]);
            }
        });
        columns
    }

    /// Calls `visit` for each column that a condition reads, with the terms that it tests if any.
    fn visit_tests(&self, mut visit: impl FnMut(Option<TermColumn>)) {
        for conjunct in self.conjuncts.iter() {
            conjunct.expression.visit_columns(&mut |column, matcher| {
                visit(matcher.and_then(|matcher| TermColumn::new(column, matcher)));
            });
        }
    }
}
