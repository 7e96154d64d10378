//! An order of a segment's rows in which each tile holds similar rows.

use std::array;

use crate::kernel::{Kernel, TILE_ROWS};
use crate::stored::implement_stored;

/// The number of coordinates by which rows are clustered. More of them prune no better.
pub const CLUSTER_DIMENSIONS: usize = 16;
const AXIS_SAMPLE_ROWS: usize = 128;
const AXIS_ITERATIONS: usize = 4;

/// The coordinates by which a row is clustered.
pub type Features = [u8; CLUSTER_DIMENSIONS];
type Vector = [f32; CLUSTER_DIMENSIONS];

/// Maps each slot, which is the index of a row in the codes, to its position in the segment.
#[derive(Debug)]
pub struct RowOrder {
    pub positions: Vec<u32>,
    /// The slot of each position.
    pub slots: Vec<u32>,
}

struct Point {
    features: Features,
    position: u32,
    /// The component along the axis of the current split.
    component: i32,
}

implement_stored!(RowOrder { positions, slots });

impl RowOrder {
    /// Orders rows by their `features`: it splits them along their principal axis, between two tiles
    /// and close to their mean, until each part is one tile. Low features tend to come first.
    pub fn cluster_rows(features: Vec<Features>) -> Self {
        let create_point = |(position, features)| Point { features, position, component: 0 };
        let mut points: Vec<Point> = (0..).zip(features).map(create_point).collect();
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

/// Returns the mean of a sample of `points`, and its principal axis by power iteration. The axis
/// points towards higher values of its largest components.
#[inline(always)]
fn estimate_principal_axis(points: &[Point]) -> (Vector, Vector) {
    let sample = points.iter().step_by(points.len().div_ceil(AXIS_SAMPLE_ROWS));
    let mut mean = Vector::default();
    for point in sample.clone() {
        add_multiple(&mut mean, point.features.map(f32::from), (sample.len() as f32).recip());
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
    let sign = axis.iter().map(|value| value.powi(3)).sum::<f32>().signum();
    (mean, axis.map(|value| sign * value))
}

#[inline(always)]
fn center_point(point: &Point, mean: Vector) -> Vector {
    array::from_fn(|index| f32::from(point.features[index]) - mean[index])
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
