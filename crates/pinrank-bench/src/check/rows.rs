//! Checks the score, the filter, the liveness and the columns of each row.

use anyhow::{Context, Result, bail, ensure};
use arrow::array::{
    AsArray, FixedSizeListArray, Float64Array, Int64Array, LargeBinaryArray, RecordBatch,
    UInt32Array,
};
use arrow::datatypes::Float32Type;
use foldhash::HashSet;

use super::score::{Scorer, compute_squared_norm};
use crate::dataset::{
    Dataset, Row, RowState, THUMBNAIL_COLUMN, VECTOR_COLUMN, get_column, read_row_states,
};
use crate::workload::{Columns, Filter, Search, Step, Workload};

/// What some rows of one answer have shown.
#[derive(Debug, Default)]
pub struct RowSummary {
    /// The steps that the snapshot must include (`true`) or lack (`false`) to have these rows.
    pub required_steps: HashSet<(Step, bool)>,
    pub row_count: u64,
    /// The number of blobs of which every byte was compared.
    pub full_blob_count: u64,
}

impl RowSummary {
    pub fn merge(&mut self, other: Self) {
        self.required_steps.extend(other.required_steps);
        self.row_count += other.row_count;
        self.full_blob_count += other.full_blob_count;
    }
}

/// Checks a batch that passed the [`OrderChecker`](super::OrderChecker). It compares every byte of
/// a random `blob_fraction` of the blobs, and the length and both ends of the others.
pub fn check_rows(
    workload: &Workload,
    search: &Search,
    batch: &RecordBatch,
    blob_fraction: f64,
) -> Result<RowSummary> {
    let dataset = &*workload.dataset;
    let query_indexes = get_column::<UInt32Array>(batch, "_query_index")?.values();
    let scores = get_column::<Float64Array>(batch, "_score")?.values();
    let ids = get_column::<Int64Array>(batch, "id")?.values();
    let states = (search.columns != Columns::Ids).then(|| read_row_states(batch)).transpose()?;

    let vector = vec![0.0; dataset.dimension];
    let mut checker =
        RowChecker { workload, filter: search.filter, vector, required_steps: HashSet::default() };
    let mut rows = Vec::with_capacity(ids.len());
    for group in query_indexes.chunk_by(|left, right| left == right) {
        let scorer = Scorer::new(dataset.options.metric, &search.vectors[group[0] as usize..][..1]);
        for index in rows.len()..rows.len() + group.len() {
            let (id, state) = (ids[index], states.as_ref().map(|states| states[index]));
            let row = checker.check_row(&scorer, id, scores[index], state);
            rows.push(row.with_context(|| format!("row {id} of query {}", group[0]))?);
        }
    }

    let mut summary = RowSummary {
        required_steps: checker.required_steps,
        row_count: rows.len() as u64,
        full_blob_count: 0,
    };
    if search.columns != Columns::Ids {
        check_narrow_columns(dataset, &rows, batch)?;
    }
    if search.columns == Columns::All {
        check_vectors(dataset, &rows, batch)?;
    }
    for (column, _) in dataset.list_blob_columns() {
        if search.columns == Columns::All
            || (search.columns, column) == (Columns::Thumbnails, THUMBNAIL_COLUMN)
        {
            summary.full_blob_count += check_blobs(dataset, &rows, batch, column, blob_fraction)?;
        }
    }
    Ok(summary)
}

struct RowChecker<'a> {
    workload: &'a Workload,
    filter: Filter,
    vector: Vec<f32>,
    required_steps: HashSet<(Step, bool)>,
}

impl RowChecker<'_> {
    /// Finds the states of the row's history that explain the returned row, and requires its step
    /// if only one does. Without `claimed_state`, a revoked row may equal the original.
    fn check_row(
        &mut self,
        scorer: &Scorer<1>,
        id: i64,
        score: f64,
        claimed_state: Option<RowState>,
    ) -> Result<Row> {
        let dataset = &self.workload.dataset;
        let index = dataset.find_row_index(id).context("the ID was never written")?;
        let history = self.workload.schedule.get_history(index);
        self.required_steps.extend(history.insertion.map(|step| (step, true)));
        let (mut matching_row, mut cause) =
            (None, "the row never had this generation and rights_status");
        for state in history
            .list_states()
            .filter(|&state| claimed_state.is_none_or(|claimed| claimed == state))
        {
            let row = Row { index, state };
            if !self.filter.matches_row(dataset.get_attributes(row)) {
                cause = "the row does not match the filter";
                continue;
            }
            let has_same_vector =
                matching_row.is_some_and(|other: Row| other.state.generation == state.generation);
            if !has_same_vector && self.compute_score(scorer, row).to_bits() != score.to_bits() {
                cause = "the score is wrong";
            } else if matching_row.replace(row).is_some() {
                return Ok(row);
            }
        }
        let Some(row) = matching_row else {
            bail!("{cause}: score {score}, state {claimed_state:?}, {history:?}");
        };
        if let Some((step, after)) = history.change {
            self.required_steps.insert((step, after == Some(row.state)));
        }
        Ok(row)
    }

    fn compute_score(&mut self, scorer: &Scorer<1>, row: Row) -> f64 {
        let dataset = &self.workload.dataset;
        dataset.fill_vector(row, &mut self.vector);
        scorer.compute_scores(
            &self.vector,
            compute_squared_norm(dataset.options.metric, &self.vector),
        )[0]
    }
}

fn check_narrow_columns(dataset: &Dataset, rows: &[Row], batch: &RecordBatch) -> Result<()> {
    for (name, expected) in dataset.build_narrow_columns(rows) {
        let actual =
            batch.column_by_name(name).with_context(|| format!("column {name} is missing"))?;
        if **actual == *expected {
            continue;
        }
        for (index, row) in rows.iter().enumerate() {
            let (actual, expected) = (actual.slice(index, 1), expected.slice(index, 1));
            ensure!(
                *actual == *expected,
                "column {name} of {row:?} is {actual:?}; expected {expected:?}"
            );
        }
    }
    Ok(())
}

fn check_vectors(dataset: &Dataset, rows: &[Row], batch: &RecordBatch) -> Result<()> {
    let values = get_column::<FixedSizeListArray>(batch, VECTOR_COLUMN)?.values();
    let values =
        values.as_primitive_opt::<Float32Type>().context("the vectors are not float32")?.values();
    ensure!(values.len() == rows.len() * dataset.dimension, "the vectors have the wrong length");
    for (&row, actual) in rows.iter().zip(values.chunks(dataset.dimension)) {
        ensure!(actual == dataset.generate_vector(row), "the vector of {row:?} is wrong");
    }
    Ok(())
}

fn check_blobs(
    dataset: &Dataset,
    rows: &[Row],
    batch: &RecordBatch,
    column: &str,
    blob_fraction: f64,
) -> Result<u64> {
    let blobs = get_column::<LargeBinaryArray>(batch, column)?;
    let mut full_blob_count = 0;
    for (index, &row) in rows.iter().enumerate() {
        let (actual, expected) = (blobs.value(index), dataset.get_blob(row, column));
        let is_sampled = rand::random::<f64>() < blob_fraction;
        let is_equal =
            if is_sampled { expected.matches_bytes(actual) } else { expected.matches_ends(actual) };
        ensure!(
            is_equal,
            "the blob in column {column} of {row:?} is wrong ({} bytes)",
            actual.len()
        );
        full_blob_count += u64::from(is_sampled);
    }
    Ok(full_blob_count)
}
