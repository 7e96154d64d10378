//! A photo archive in which each row is a pure function of the seed, its ID and its generation.

mod attributes;
mod blob;
mod columns;
mod npy;
#[cfg(test)]
mod tests;
mod vectors;

use anyhow::Result;
use clap::{Parser, value_parser};
use pinrank_client::Metric;
use serde::{Deserialize, Serialize};

pub use self::attributes::{Attributes, FEE_LIMIT, KEYWORDS, SHOOT_ROWS};
pub use self::blob::Blob;
pub use self::columns::{BLOB_COLUMN, VECTOR_COLUMN, get_column, read_row_states};
pub use self::npy::VectorFile;
use self::vectors::VectorSource;
use crate::random::RandomKey;

/// Defines the table and its write schedule. All commands on one table need the same values.
#[derive(Clone, Debug, PartialEq, Parser, Serialize, Deserialize)]
#[command(next_help_heading = "Dataset")]
pub struct DatasetOptions {
    /// The table's name
    #[arg(long, default_value = "photos")]
    pub table: String,
    /// The number of rows before any ingest or takedown
    #[arg(long = "rows", default_value_t = 200_000, value_parser = value_parser!(u64).range(1..1 << 48))]
    pub row_count: u64,
    /// The seed of all rows
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// `archive`, `random`, or the path of a float32 .npy file
    #[arg(long, default_value = "archive")]
    pub vectors: String,
    /// The vector length; a .npy file has its own
    #[arg(long, default_value_t = 128, value_parser = value_parser!(u16).range(1..=4096))]
    pub dimension: u16,
    /// dot, cosine or l2
    #[arg(long, default_value = "cosine")]
    pub metric: Metric,
    /// The length of each blob; 0 omits the blob column
    #[arg(long, default_value_t = 65_536)]
    pub blob_bytes: u32,
    /// The rows in each ingest commit, of which a tenth replace existing rows
    #[arg(long = "ingest-rows", default_value_t = 1000, value_parser = value_parser!(u64).range(1..1 << 24))]
    pub ingest_row_count: u64,
}

/// Determines the values of a row together with its ID.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RowState {
    /// How often an upsert has replaced the row.
    pub generation: u8,
    /// Whether an update has set `rights_status` to `revoked`.
    pub is_revoked: bool,
}

/// One version of one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row {
    pub id: u64,
    pub state: RowState,
}

impl Row {
    /// Returns the row `id` as it is first written.
    pub fn new(id: u64) -> Self {
        Self { id, state: RowState::default() }
    }

    fn derive_key(self, key: RandomKey) -> RandomKey {
        key.derive_key(self.id << 8 | u64::from(self.state.generation))
    }
}

/// Generates any row on demand.
pub struct Dataset {
    pub options: DatasetOptions,
    pub dimension: usize,
    vectors: VectorSource,
    attribute_key: RandomKey,
    blob_key: RandomKey,
}

impl Dataset {
    pub fn open(options: &DatasetOptions) -> Result<Self> {
        let seed_key = RandomKey(0).derive_key(options.seed);
        let [vector_key, attribute_key, blob_key] =
            [0, 1, 2].map(|index| seed_key.derive_key(index));
        let vectors = VectorSource::open(&options.vectors, options.dimension.into(), vector_key)?;
        let dimension = match &vectors {
            VectorSource::File(file) => file.dimension,
            _ => options.dimension.into(),
        };
        Ok(Self { options: options.clone(), dimension, vectors, attribute_key, blob_key })
    }

    pub fn fill_vector(&self, row: Row, vector: &mut [f32]) {
        self.vectors.fill_vector(row, vector);
    }

    pub fn generate_vector(&self, row: Row) -> Vec<f32> {
        let mut vector = vec![0.0; self.dimension];
        self.fill_vector(row, &mut vector);
        vector
    }

    pub fn get_attributes(&self, row: Row) -> Attributes {
        Attributes { row, key: row.derive_key(self.attribute_key) }
    }

    pub fn get_blob(&self, row: Row) -> Blob {
        Blob { key: row.derive_key(self.blob_key), length: self.options.blob_bytes as usize }
    }
}
