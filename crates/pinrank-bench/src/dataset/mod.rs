//! A photo archive in which each row is a pure function of the seed, its index and its generation.

mod attributes;
mod blob;
mod columns;
mod npy;
#[cfg(test)]
mod tests;
mod vectors;

use anyhow::Result;
use clap::{Parser, ValueEnum, value_parser};
use pinrank_client::Metric;
use serde::{Deserialize, Serialize};

pub use self::attributes::{AGENCY_COUNT, Attributes, FEE_LIMIT, KEYWORDS, SHOOT_ROWS};
pub use self::blob::Blob;
pub use self::columns::{
    BLOB_COLUMN, NARROW_COLUMNS, THUMBNAIL_COLUMN, VECTOR_COLUMN, get_column, read_row_states,
};
pub use self::npy::VectorFile;
use self::vectors::VectorSource;
use crate::random::{Permutation, RandomKey};

/// Scattered IDs are below this value, so JSON clients represent them exactly.
const ID_LIMIT: u64 = 1 << 48;

/// The kind of data and traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
pub enum Profile {
    /// Scattered IDs, long captions, text queries, hundreds of filters and overlapping writes
    Realistic,
    /// Sequential IDs, short captions, image queries, few filters and sequential writes
    Baseline,
}

/// The order in which rows are loaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
pub enum RowOrder {
    /// Similar rows are scattered over the table
    Shuffled,
    /// The similar rows of a shoot are adjacent
    Shoots,
}

/// Defines the table and its write schedule. All commands on one table need the same values.
#[derive(Clone, Debug, PartialEq, Parser, Serialize, Deserialize)]
#[command(next_help_heading = "Dataset")]
pub struct DatasetOptions {
    /// The table's name
    #[arg(long, default_value = "photos")]
    pub table: String,
    /// The number of rows before any ingest or takedown
    #[arg(long = "rows", default_value_t = 200_000, value_parser = value_parser!(u64).range(1..ID_LIMIT / 2))]
    pub row_count: u64,
    /// The kind of data and traffic
    #[arg(long, default_value = "realistic")]
    pub profile: Profile,
    /// The order of the loaded rows [default: shuffled; shoots with --profile baseline]
    #[arg(long, value_name = "ORDER")]
    pub row_order: Option<RowOrder>,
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
    /// The length of each thumbnail, a second blob; 0 omits its column
    #[arg(long, default_value_t = 0)]
    #[serde(default)]
    pub thumbnail_bytes: u32,
    /// The rows in each ingest commit, of which a tenth replace existing rows
    #[arg(long = "ingest-rows", default_value_t = 1000, value_parser = value_parser!(u64).range(1..1 << 24))]
    pub ingest_row_count: u64,
}

/// Determines the values of a row together with its index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RowState {
    /// How often an upsert has replaced the row.
    pub generation: u8,
    /// Whether an update has set `rights_status` to `revoked`.
    pub is_revoked: bool,
}

impl RowState {
    pub const REPLACED: Self = Self { generation: 1, is_revoked: false };
}

/// One version of one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row {
    /// Numbers the rows shoot by shoot. [`Dataset::get_id`] maps it to the row's ID.
    pub index: u64,
    pub state: RowState,
}

impl Row {
    /// Returns the row at `index` as it is first written.
    pub fn new(index: u64) -> Self {
        Self { index, state: RowState::default() }
    }

    fn derive_key(self, key: RandomKey) -> RandomKey {
        key.derive_key(self.index << 8 | u64::from(self.state.generation))
    }
}

/// Generates any row on demand.
pub struct Dataset {
    pub options: DatasetOptions,
    pub dimension: usize,
    /// Chooses the rows of takedowns.
    pub takedown_key: RandomKey,
    /// Chooses the offset that text queries share.
    pub text_key: RandomKey,
    vectors: VectorSource,
    /// Maps a row's index to its ID, unless they are equal.
    id_order: Option<Permutation>,
    /// Maps a position in the load to a row's index, unless they are equal.
    load_order: Option<Permutation>,
    attribute_key: RandomKey,
    blob_key: RandomKey,
}

impl Dataset {
    pub fn open(options: &DatasetOptions) -> Result<Self> {
        let seed_key = RandomKey(0).derive_key(options.seed);
        let [vector_key, attribute_key, blob_key, id_key, load_key, takedown_key, text_key] =
            std::array::from_fn(|index| seed_key.derive_key(index as u64));
        let vectors = VectorSource::open(&options.vectors, options.dimension.into(), vector_key)?;
        let dimension = match &vectors {
            VectorSource::File(file) => file.dimension,
            _ => options.dimension.into(),
        };
        let is_realistic = options.profile == Profile::Realistic;
        let is_shuffled =
            options.row_order.map_or(is_realistic, |order| order == RowOrder::Shuffled);
        Ok(Self {
            options: options.clone(),
            dimension,
            takedown_key,
            text_key,
            vectors,
            id_order: is_realistic.then(|| Permutation::new(id_key, ID_LIMIT)),
            load_order: is_shuffled.then(|| Permutation::new(load_key, options.row_count)),
            attribute_key,
            blob_key,
        })
    }

    pub fn get_id(&self, row_index: u64) -> i64 {
        self.id_order.map_or(row_index, |order| order.map_value(row_index)) as i64
    }

    /// The inverse of [`Self::get_id`].
    pub fn find_row_index(&self, id: i64) -> Option<u64> {
        let id = u64::try_from(id).ok().filter(|&id| id < ID_LIMIT)?;
        Some(self.id_order.map_or(id, |order| order.invert().map_value(id)))
    }

    /// Returns the row that the load writes at `position`.
    pub fn get_loaded_row(&self, position: u64) -> Row {
        Row::new(self.load_order.map_or(position, |order| order.map_value(position)))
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
        Attributes { row, key: row.derive_key(self.attribute_key), profile: self.options.profile }
    }

    /// Lists the name and the length of each blob column.
    pub fn list_blob_columns(&self) -> impl Iterator<Item = (&'static str, usize)> {
        [(BLOB_COLUMN, self.options.blob_bytes), (THUMBNAIL_COLUMN, self.options.thumbnail_bytes)]
            .into_iter()
            .filter_map(|(name, length)| (length > 0).then_some((name, length as usize)))
    }

    /// Returns the total length of a row's blobs.
    pub fn count_blob_bytes(&self) -> usize {
        self.list_blob_columns().map(|(_, length)| length).sum()
    }

    pub fn get_blob(&self, row: Row, column: &str) -> Blob {
        let (key, length) = match column {
            THUMBNAIL_COLUMN => (self.blob_key.derive_key(u64::MAX), self.options.thumbnail_bytes),
            _ => (self.blob_key, self.options.blob_bytes),
        };
        Blob { key: row.derive_key(key), length: length as usize }
    }
}
