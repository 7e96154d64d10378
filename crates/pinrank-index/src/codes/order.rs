//! An order of a segment's rows in which each tile holds similar rows.

use std::array;

use crate::kernel::{Kernel, TILE_ROWS};

/// The leading components by which rows are clustered. More of them prune no better.
const CLUSTER_DIMENSIONS: usize = 16;
const AXIS_SAMPLE_ROWS: usize = 128;
const AXIS_ITERATIONS: usize = 4;

type Vector = [f32; CLUSTER_DIMENSIONS];

/// Maps each slot, which is the index of a row in the codes, to its position in the segment.
#[derive(Debug)]
pub struct RowOrder {
    pub positions: Vec<u32>,
    /// The slot of each position.
    pub slots: Vec<u32>,
}

struct Point {
    codes: [u8; CLUSTER_DIMENSIONS],
    position: u32,
    /// The component along the axis of the current split.
    component: i32,
}

impl RowOrder {
    /// Orders rows by their leading `codes`: it splits them along their principal axis, between two
    /// tiles and close to their mean, until each part is one tile.
    /// A row has one code for each of `scales`.
    pub fn cluster_rows(codes: &[u8], scales: &[f64]) -> Self {
        // Codes with a scale for each axis would give the minor axes the weight of the major ones.
        let max_scale = scales.iter().copied().fold(0.0, f64::max);
        let weights: [u16; CLUSTER_DIMENSIONS] =
            array::from_fn(|axis| (256.0 * scales[axis] / max_scale) as u16);
        let create_point = |(position, row): (u32, &[u8])| {
            let codes = array::from_fn(|axis| (u16::from(row[axis]) * weights[axis] / 256) as u8);
            Point { codes, position, component: 0 }
        };
        let mut points: Vec<Point> =
            (0..).zip(codes.chunks(scales.len())).map(create_point).collect();
        let mut parts = vec![points.as_mut_slice()];
        while let Some(part) = parts.pop() {
            if part.len() > TILE_ROWS {
                let split_index = Kernel::get_default().vectorize(
                    #[inline(always)]
                    |_| project_points(part),
                );
                part.select_nth_unstable_by_key(split_index, |point| point.component);
                parts.extend(<[_; 2]>::from(part.split_at_mut(split_index)));
            }
        }
        let mut slots = vec![0; points.len()];
        (0..).zip(&points).for_each(|(slot, point)| slots[point.position as usize] = slot);
        Self { positions: points.iter().map(|point| point.position).collect(), slots }
    }
}

/// Sets the components of `points`, and returns the rank at which to split them.
#[inline(always)]
fn project_points(points: &mut [Point]) -> usize {
    let (mean, axis) = estimate_principal_axis(points);
    let mut negative_count = 0;
    for point in points.iter_mut() {
        point.component = (256.0 * multiply_vectors(center_point(point, mean), axis)) as i32;
        negative_count += usize::from(point.component < 0);
    }
    // Each side gets at least a quarter, which bounds the depth.
    let tile_count = points.len().div_ceil(TILE_ROWS);
    let min_tiles = tile_count.div_ceil(4);
    let negative_tiles = (negative_count + TILE_ROWS / 2) / TILE_ROWS;
    negative_tiles.clamp(min_tiles, tile_count - min_tiles) * TILE_ROWS
}

/// Returns the mean of a sample of `points`, and its principal axis by power iteration.
#[inline(always)]
fn estimate_principal_axis(points: &[Point]) -> (Vector, Vector) {
    let sample = points.iter().step_by(points.len().div_ceil(AXIS_SAMPLE_ROWS));
    let mut mean = Vector::default();
    for point in sample.clone() {
        add_multiple(&mut mean, point.codes.map(f32::from), (sample.len() as f32).recip());
    }
    let mut axis = center_point(&points[0], mean);
    for _ in 0..AXIS_ITERATIONS {
        let mut sum = Vector::default();
        for point in sample.clone() {
            let centered = center_point(point, mean);
            add_multiple(&mut sum, centered, multiply_vectors(centered, axis));
        }
        let norm = multiply_vectors(sum, sum).sqrt().max(1.0);
        axis = sum.map(|value| value / norm);
    }
    (mean, axis)
}

#[inline(always)]
fn center_point(point: &Point, mean: Vector) -> Vector {
    array::from_fn(|index| f32::from(point.codes[index]) - mean[index])
}

#[inline(always)]
fn add_multiple(sum: &mut Vector, vector: Vector, factor: f32) {
    sum.iter_mut().zip(vector).for_each(|(sum, value)| *sum += value * factor);
}

/// Returns the inner product, summed in an order that vectorizes.
#[inline(always)]
fn multiply_vectors(left: Vector, right: Vector) -> f32 {
    let mut products: Vector = array::from_fn(|index| left[index] * right[index]);
    for width in [8, 4, 2, 1] {
        (0..width).for_each(|index| products[index] += products[index + width]);
    }
    products[0]
}
