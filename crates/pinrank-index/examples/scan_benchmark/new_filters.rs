//! A new filter for every query, on a status, a day and an agency that owns a topic.

use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Error, Result, bail};
use arrow::buffer::BooleanBuffer;
use pinrank_core::{KeyCondition, KeyPage};
use pinrank_index::{CodeFilter, ColumnCodes, ScanQuery, ScanTarget};
use rand::prelude::*;
use rayon::prelude::*;

use crate::dataset::Dataset;

pub const AGENCY_COUNT: usize = 256;
pub const DAY_COUNT: usize = 7300;
const CLEARED_RATE: f64 = 0.95;

/// Which agencies a filter lists.
#[derive(Clone, Copy, PartialEq)]
pub enum Correlation {
    /// It has no list.
    Independent,
    /// Those most similar to the query.
    Near,
    /// All but the most similar, which own 5% of the rows.
    Excluded,
    /// Those least similar to the query.
    Far,
}

impl FromStr for Correlation {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        Ok(match name {
            "independent" => Self::Independent,
            "near" => Self::Near,
            "excluded" => Self::Excluded,
            "far" => Self::Far,
            _ => bail!("unknown correlation {name:?}"),
        })
    }
}

/// The status, day and agency of each row, and their codes for each segment.
pub struct Attributes {
    pub rows: Vec<[u16; 3]>,
    /// A row's agency is that of the most similar of these vectors.
    centers: Vec<Vec<f32>>,
    pub agency_row_counts: Vec<usize>,
    codes: Vec<Vec<Arc<ColumnCodes>>>,
}

impl Attributes {
    pub fn generate(dataset: &Dataset) -> Self {
        let mut rng = SmallRng::seed_from_u64(5);
        let vectors = Vec::from_iter(dataset.vectors.chunks(dataset.dimension));
        let centers =
            Vec::from_iter((0..AGENCY_COUNT).map(|_| vectors.choose(&mut rng).unwrap().to_vec()));
        let agencies: Vec<_> =
            vectors.par_iter().map(|row| rank_centers(&centers, row)[0]).collect();
        let create_row = |&agency: &usize| {
            [
                rng.random_bool(CLEARED_RATE).into(),
                rng.random_range(0..DAY_COUNT as u16),
                agency as u16,
            ]
        };
        Self { centers, ..Self::from_rows(dataset, agencies.iter().map(create_row).collect()) }
    }

    pub fn from_rows(dataset: &Dataset, rows: Vec<[u16; 3]>) -> Self {
        let mut agency_row_counts = vec![0; AGENCY_COUNT];
        rows.iter().for_each(|row| agency_row_counts[usize::from(row[2])] += 1);
        let codes = dataset.segments.iter().map(|(range, index)| {
            let rows: &[[u16; 3]] = &rows[range.clone()];
            let build =
                |column: usize| ColumnCodes::build(index, |row| Some(rows[row][column].into()));
            (0..3).filter_map(build).map(Arc::new).collect()
        });
        Self { codes: codes.collect(), rows, centers: Vec::new(), agency_row_counts }
    }

    /// Returns a condition that about the fraction `rate` of the rows satisfies.
    pub fn create_condition(
        &self,
        rng: &mut SmallRng,
        query: &[f32],
        (correlation, rate): (Correlation, f64),
    ) -> KeyCondition {
        let mut agencies = rank_centers(&self.centers, query);
        if correlation == Correlation::Far {
            agencies.reverse();
        }
        let (first_rate, is_first_listed) = match correlation {
            Correlation::Independent => (0.0, false),
            Correlation::Excluded => (0.05, false),
            Correlation::Near | Correlation::Far => (rate / CLEARED_RATE, true),
        };
        let (mut page, mut total_rate, mut listed_rate) =
            (KeyPage { number: 0, bits: [0; 32] }, 0.0, 0.0);
        for agency in agencies {
            let agency_rate = self.agency_row_counts[agency] as f64 / self.rows.len() as f64;
            if (total_rate < first_rate) == is_first_listed {
                page.bits[agency / 8] |= 1 << (agency % 8);
                listed_rate += agency_rate;
            }
            total_rate += agency_rate;
        }
        let day_count = (DAY_COUNT as f64 * (rate / CLEARED_RATE / listed_rate).min(1.0)) as i128;
        let start = rng.random_range(0..=DAY_COUNT as i128 - day_count);
        let mut tests = vec![
            KeyCondition::Range(0, 1..=1),
            KeyCondition::Range(1, start..=start + day_count - 1),
        ];
        tests.extend(
            (correlation != Correlation::Independent).then(|| KeyCondition::Set(2, vec![page])),
        );
        KeyCondition::And(tests)
    }

    /// Evaluates `condition` row by row.
    pub fn select_rows(&self, condition: &KeyCondition) -> BooleanBuffer {
        self.rows.iter().map(|row| is_match(row, condition)).collect()
    }

    /// Returns `query` with filters for `condition` that no scan has evaluated.
    pub fn add_filter(&self, query: &ScanQuery, condition: &Arc<KeyCondition>) -> ScanQuery {
        let targets = query.targets.iter().zip(&self.codes).map(|(target, codes)| ScanTarget {
            code_filter: Some(Arc::new(CodeFilter::new(condition.clone(), codes.clone()))),
            ..target.clone()
        });
        ScanQuery { targets: targets.collect(), ..query.clone() }
    }
}

fn is_match(row: &[u16; 3], condition: &KeyCondition) -> bool {
    match condition {
        KeyCondition::And(operands) => operands.iter().all(|operand| is_match(row, operand)),
        KeyCondition::Not(operand) => !is_match(row, operand),
        KeyCondition::Range(column, keys) => keys.contains(&row[*column].into()),
        KeyCondition::Set(column, pages) => {
            pages[0].bits[usize::from(row[*column] / 8)] >> (row[*column] % 8) & 1 == 1
        }
    }
}

/// Returns the indexes of `centers` by decreasing inner product with `vector`.
fn rank_centers(centers: &[Vec<f32>], vector: &[f32]) -> Vec<usize> {
    let multiply = |center: &Vec<f32>| {
        // Separate sums vectorize.
        let mut sums = [0.0; 16];
        for (left, right) in center.as_chunks::<16>().0.iter().zip(vector.as_chunks::<16>().0) {
            (0..16).for_each(|lane| sums[lane] += left[lane] * right[lane]);
        }
        sums.iter().sum::<f32>()
    };
    let (scores, mut indexes) =
        (Vec::from_iter(centers.iter().map(multiply)), Vec::from_iter(0..centers.len()));
    indexes.sort_unstable_by(|&left, &right| scores[right].total_cmp(&scores[left]));
    indexes
}
