//! Clusters a segment's rows and encodes their residuals.

use bytemuck::{Zeroable, cast_slice_mut};

use super::basis::DIMENSIONS;
use super::centroids::Centroids;
use super::kmeans::Clustering;
use super::order::{estimate_norm_weight, order_clusters, order_rows};
use super::quantizer::{FRACTION_UNIT, Quantizer, ResidualTerms};
use super::{ClusterCodes, Piece, TERM_LINES, TileSummary, count_tile_lines};
use crate::codes::{Frame, LinearQuery, RowCodes, RowOrder};
use crate::kernel::{
    Kernel, MAX_TILE_CLUSTERS, STEP_AXES, TILE_ROWS, TermLanes, WIDE_AXES, WIDE_GROUPS, locate_row,
};
use crate::memory::{allocate_zeroed, prefetch_elements};

/// The number of rows by which prefetching runs ahead.
const PREFETCH_ROWS: usize = 4;

impl ClusterCodes {
    /// Returns the codes of `vectors` and their order, or `None` if the dimension is out of range or
    /// no basis was found. `codes` are those of `vectors` in the same order. The axes and scales are
    /// fitted to at most `sample_count` rows, and to `queries`. Earlier `assignments` of the same
    /// rows to clusters save most of the time.
    pub fn build(
        (codes, vectors): (&RowCodes, &[f32]),
        assignments: Option<Vec<u32>>,
        sample_count: usize,
        queries: &[LinearQuery],
    ) -> Option<(Self, RowOrder)> {
        let (frame, dimension) = (&codes.frame, codes.frame.dimension());
        if !DIMENSIONS.contains(&dimension) {
            return None;
        }
        let clustering = match assignments {
            Some(assignments) => Clustering::from_assignments(codes, assignments),
            None => Clustering::fit(codes),
        };
        let centroids = Centroids::new(dimension, &clustering.centroids, &clustering.biases);

        let rows = clustering.assignments.iter().copied().zip(0..);
        let sample = Vec::from_iter(rows.step_by(codes.row_count().div_ceil(sample_count)));
        let (residuals, biases) = list_residuals((frame, vectors), (&centroids, 1.0), &sample);
        let quantizer =
            Quantizer::fit(&residuals, (&biases, frame.get_usual_bias_sign()), queries)?;

        let norm_weight = estimate_norm_weight(&quantizer, queries);
        let cluster_order = order_clusters((&clustering, &centroids), &quantizer, queries);
        let slots = order_rows((codes, &clustering), &cluster_order, &quantizer, norm_weight);
        let find_start = |rank| slots.partition_point(|row| (row.0 as usize) < rank) as u32;
        let mut clusters = Self {
            cluster_starts: (0..=cluster_order.len()).map(find_start).collect(),
            lines: allocate_zeroed(slots.len().div_ceil(TILE_ROWS) * count_tile_lines(&quantizer)),
            typical_axis_count: dimension,
            quantizer,
            centroids: centroids.select_centroids(&cluster_order),
            norm_weight,
            max_code_norms: [0.0; 2],
            summaries: Vec::new(),
            pieces: Vec::new(),
        };
        for rows in slots.chunks(TILE_ROWS) {
            Kernel::get_default().vectorize(
                #[inline(always)]
                |kernel| clusters.append_tile(kernel, (frame, vectors), rows),
            );
        }
        Some((clusters, RowOrder::from_positions(slots.iter().map(|row| row.1).collect())))
    }

    /// Returns the cluster of each position, given the `order` of these codes. It depends on no query.
    pub fn list_assignments(&self, order: &RowOrder) -> Vec<u32> {
        let mut assignments = vec![0; order.positions.len()];
        for (cluster, bounds) in (0..).zip(self.cluster_starts.windows(2)) {
            let positions = &order.positions[bounds[0] as usize..bounds[1] as usize];
            positions.iter().for_each(|&position| assignments[position as usize] = cluster);
        }
        assignments
    }

    /// Encodes `rows`, each a cluster and a position, as the next tile.
    #[inline(always)]
    fn append_tile(&mut self, kernel: Kernel, vectors: (&Frame, &[f32]), rows: &[(u32, u32)]) {
        let (quantizer, first_cluster) = (&self.quantizer, rows[0].0);
        let cluster_count = rows[rows.len() - 1].0 - first_cluster + 1;
        assert!(cluster_count as usize <= MAX_TILE_CLUSTERS, "a tile has {cluster_count} clusters");
        let (residuals, biases) =
            list_residuals(vectors, (&self.centroids, quantizer.residual_unit), rows);
        let components = quantizer.basis.project_vectors(kernel, &residuals);

        let (line_count, stage_count) = (count_tile_lines(quantizer), quantizer.step_counts.len());
        let lines = &mut self.lines[self.summaries.len() * line_count..][..line_count];
        let (term_lines, steps) = lines.split_at_mut((stage_count + 2) * TERM_LINES);
        let term_lanes: &mut [TermLanes] = cast_slice_mut(term_lines);
        let steps: &mut [[[u8; 4]; TILE_ROWS]] = cast_slice_mut(steps);
        let first_piece = self.pieces.len();
        self.pieces.resize(first_piece + cluster_count as usize, Piece::EMPTY);
        let mut summary = TileSummary {
            first_cluster,
            cluster_count,
            first_piece: first_piece as u32,
            ..Zeroable::zeroed()
        };
        let axis_count = quantizer.scales.len();
        let (mut codes, mut changes) = (vec![0; axis_count], vec![0.0; axis_count]);
        let inputs = residuals.chunks(vectors.0.dimension()).zip(components.chunks(axis_count));
        for (row, input) in inputs.enumerate() {
            let tile_cluster = (rows[row].0 - first_cluster) as usize;
            let terms =
                quantizer.encode_row(input, (biases[row], tile_cluster), &mut codes, &mut changes);
            if !terms.is_bounded() {
                summary.unbounded_rows |= 1 << row;
                continue;
            }
            let (wide_codes, narrow_codes) = codes.split_at(WIDE_AXES);
            for (group, &codes) in steps.iter_mut().zip(wide_codes.as_chunks().0) {
                group[locate_row(row)] = codes;
            }
            for (step, codes) in
                steps[WIDE_GROUPS..].iter_mut().zip(narrow_codes.as_chunks::<STEP_AXES>().0)
            {
                let codes = u64::from_le_bytes(*codes);
                step[locate_row(row)] = ((codes | codes >> 28) as u32).to_le_bytes();
            }
            let (errors, other_terms) = term_lanes.split_at_mut(stage_count);
            for (lanes, error) in errors.iter_mut().rev().zip(terms.errors) {
                lanes.0[row] = (error * FRACTION_UNIT) as i16 + 1;
            }
            other_terms[0].0[row] = (terms.scale * FRACTION_UNIT) as i16;
            other_terms[1].0[row] = (terms.bias * FRACTION_UNIT).round_ties_even() as i16;
            self.pieces[first_piece + tile_cluster].add_row(&terms, self.norm_weight as f32);
            self.max_code_norms =
                [0, 1].map(|width| self.max_code_norms[width].max(terms.code_norms[width].into()));
            summary.add_row(&terms);
        }
        summary.finish_rows(rows.len());
        self.summaries.push(summary);
    }
}

impl Piece {
    /// Every term of a bounded row replaces these.
    const EMPTY: Self =
        Self { max_key: -1.0, min_bias: 1.0, max_bias: -1.0, min_norm: 1.0, max_norm: 0.0 };

    #[inline(always)]
    fn add_row(&mut self, &ResidualTerms { bias, norm, .. }: &ResidualTerms, norm_weight: f32) {
        self.max_key = self.max_key.max(bias + norm_weight * norm);
        self.min_bias = self.min_bias.min(bias);
        self.max_bias = self.max_bias.max(bias);
        (self.min_norm, self.max_norm) = (self.min_norm.min(norm), self.max_norm.max(norm));
    }
}

/// The typical terms are means of fourth powers, because the rows with large ones survive first.
impl TileSummary {
    #[inline(always)]
    fn add_row(&mut self, terms: &ResidualTerms) {
        self.typical_scale += terms.scale.powi(4);
        self.typical_errors
            .iter_mut()
            .zip(terms.errors)
            .for_each(|(sum, error)| *sum += error.powi(4));
    }

    fn finish_rows(&mut self, row_count: usize) {
        for sum in self.typical_errors.iter_mut().chain([&mut self.typical_scale]) {
            *sum = (*sum / row_count as f32).sqrt().sqrt();
        }
    }
}

/// Returns the residuals, in multiples of `unit`, and the relative biases of `rows`, which are each
/// a cluster and a position.
#[inline(always)]
fn list_residuals(
    (frame, vectors): (&Frame, &[f32]),
    (centroids, unit): (&Centroids, f64),
    rows: &[(u32, u32)],
) -> (Vec<f32>, Vec<f64>) {
    let dimension = frame.dimension();
    let get_vector = |position: u32| &vectors[position as usize * dimension..][..dimension];
    let (mut residuals, mut biases) = (vec![0.0; rows.len() * dimension], Vec::new());
    let mut scratch = vec![0.0; dimension];
    for (index, residual) in residuals.chunks_mut(dimension).enumerate() {
        prefetch_elements(get_vector(rows[(index + PREFETCH_ROWS).min(rows.len() - 1)].1));
        let (row, centroid) = ((frame, get_vector(rows[index].1)), (rows[index].0 as usize, unit));
        biases.push(centroids.subtract_centroid(row, centroid, &mut scratch, residual));
    }
    (residuals, biases)
}
