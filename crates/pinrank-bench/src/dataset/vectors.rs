//! The distributions of vectors.

use std::path::Path;

use anyhow::Result;

use super::topics::{TOPIC_COUNT, Topics};
use super::{Row, SHOOT_ROWS, VectorFile};
use crate::random::RandomKey;

/// The share of shoots whose frames are near-duplicates.
const BURST_FRACTION: f64 = 0.3;
/// The share of rows that repeat the vector of their shoot's first frame exactly.
const DUPLICATE_FRACTION: f64 = 0.03;
const SHOOT_AMPLITUDE: f32 = 0.7;
const FRAME_AMPLITUDE: f32 = 0.4;
const BURST_AMPLITUDE: f32 = 0.01;

pub enum VectorSource {
    /// Clusters of uneven size that consist of shoots, with a variance that falls by component.
    Archive {
        shoot_key: RandomKey,
        frame_key: RandomKey,
        centers: Vec<f32>,
        scales: Vec<f32>,
    },
    /// Independent uniform components, on which pruning gains nothing.
    Random(RandomKey),
    File(VectorFile),
}

impl VectorSource {
    pub fn open(name: &str, dimension: usize, key: RandomKey) -> Result<Self> {
        Ok(match name {
            "archive" => {
                let mut centers = vec![0.0; TOPIC_COUNT * dimension];
                key.add_noise(&mut centers, 1.0);
                let compute_scale =
                    |index| (1.0 + 8.0 * index as f32 / dimension as f32).sqrt().recip();
                let scales = (0..dimension).map(compute_scale).collect();
                Self::Archive {
                    shoot_key: key.derive_key(0),
                    frame_key: key.derive_key(1),
                    centers,
                    scales,
                }
            }
            "random" => Self::Random(key),
            path => Self::File(VectorFile::open(Path::new(path))?),
        })
    }

    pub fn fill_vector(&self, row: Row, topics: &Topics, vector: &mut [f32]) {
        match self {
            Self::Archive { shoot_key, frame_key, centers, scales } => {
                let shoot_key = shoot_key.derive_key(row.index / SHOOT_ROWS);
                let cluster_index = topics.get_topic(row.index);
                vector.copy_from_slice(&centers[cluster_index * scales.len()..][..scales.len()]);
                shoot_key.derive_key(0).add_noise(vector, SHOOT_AMPLITUDE);

                let is_burst = shoot_key.get_fraction(1) < BURST_FRACTION;
                let is_duplicate = row.derive_key(*frame_key).get_fraction(0) < DUPLICATE_FRACTION;
                let frame =
                    if is_duplicate { Row::new(row.index - row.index % SHOOT_ROWS) } else { row };
                let amplitude = if is_burst { BURST_AMPLITUDE } else { FRAME_AMPLITUDE };
                frame.derive_key(*frame_key).derive_key(0).add_noise(vector, amplitude);
                vector.iter_mut().zip(scales).for_each(|(component, scale)| *component *= scale);
            }
            Self::Random(key) => {
                vector.fill(0.0);
                row.derive_key(*key).add_noise(vector, 1.0);
            }
            Self::File(file) if row.state.generation == 0 => file.fill_vector(row.index, vector),
            Self::File(file) => file.fill_vector(row.derive_key(RandomKey(0)).0, vector),
        }
    }
}
