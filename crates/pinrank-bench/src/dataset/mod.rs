//! A photo archive in which each row is a pure function of the seed, its index and its generation.

mod attributes;
mod blob;
mod columns;
mod npy;
#[cfg(test)]
mod tests;
mod topics;
mod vectors;

use anyhow::Result;
use clap::{Parser, ValueEnum, value_parser};
use pinrank_client::Metric;
use serde::{Deserialize, Serialize};

pub use self::attributes::{
    AGENCY_COUNT, Attributes, CLEARED_PERCENT, DAY_COUNT, FEE_LIMIT, KEYWORDS, SHOOT_ROWS,
};
pub use self::blob::Blob;
pub use self::columns::{
    BLOB_COLUMN, NARROW_COLUMNS, THUMBNAIL_COLUMN, VECTOR_COLUMN, get_column, read_row_states,
};
pub use self::npy::VectorFile;
pub use self::topics::{AGENCY_ROW_SHARE, Topics};
use self::vectors::VectorSource;
use crate::options::parse_fraction;
use crate::random::{Permutation, RandomKey};

/// Scattered IDs are below this value, so JSON clients represent them exactly.
const ID_LIMIT: u64 = 1 << 48;
const DEFAULT_FEED_SHARE: f64 = 0.7;
const DEFAULT_OWNED_TOPIC_SHARE: f64 = 0.8;

/// The kind of data and traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
pub enum Profile {
    /// Scattered IDs, long captions, a rights feed, text queries, new filters and overlapping writes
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
    /// Dates ascend, and similar rows are scattered
    Date,
    /// All shoots of a topic are adjacent
    Topic,
}

/// The request with which a takedown withdraws its rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
pub enum TakedownKind {
    /// A `take_down` of IDs, which also bars them
    TakeDown,
    /// A delete of IDs
    Delete,
    /// An update of IDs that sets `rights_status`
    Update,
    /// A delete with a predicate
    DeleteWhere,
    /// An update with a predicate
    UpdateWhere,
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
    /// The order of the loaded rows [default: date; shoots with --profile baseline]
    #[arg(long, value_name = "ORDER")]
    pub row_order: Option<RowOrder>,
    /// The share of topics whose rows all have one agency, so that filters can correlate with
    /// queries [default: 0.8; 0 with --profile baseline]
    #[arg(long, value_name = "FRACTION", value_parser = parse_fraction)]
    pub owned_topic_share: Option<f64>,
    /// The share of rows whose `rights_status` a feed changes at the end of the load [default: 0.7;
    /// 0 with --profile baseline]
    #[arg(long, value_name = "FRACTION", value_parser = parse_fraction)]
    pub feed_share: Option<f64>,
    /// The kinds that takedowns use in turn [default: a third each of take-down, update, and the
    /// two with a predicate; all but take-down with --profile baseline]
    #[arg(long, value_name = "KIND,...", value_delimiter = ',')]
    pub takedown_kinds: Vec<TakedownKind>,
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
    /// Whether the rights feed has yet to change `rights_status`. No run sees this state.
    pub is_before_feed: bool,
}

impl RowState {
    pub const REPLACED: Self = Self { generation: 1, is_revoked: false, is_before_feed: false };
    pub const REVOKED: Self = Self { generation: 0, is_revoked: true, is_before_feed: false };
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
    /// Chooses the offset of each language's text queries.
    pub text_key: RandomKey,
    pub topics: Topics,
    pub feed_share: f64,
    row_order: RowOrder,
    vectors: VectorSource,
    /// Maps a row's index to its ID, unless they are equal.
    id_order: Option<Permutation>,
    /// Maps a position in the load to a row's index, unless they are equal.
    load_order: Option<Permutation>,
    attribute_key: RandomKey,
    blob_key: RandomKey,
    feed_key: RandomKey,
}

impl Dataset {
    pub fn open(options: &DatasetOptions) -> Result<Self> {
        let seed_key = RandomKey(0).derive_key(options.seed);
        let [
            vector_key,
            attribute_key,
            blob_key,
            id_key,
            load_key,
            takedown_key,
            text_key,
            feed_key,
        ] = std::array::from_fn(|index| seed_key.derive_key(index as u64));
        let vectors = VectorSource::open(&options.vectors, options.dimension.into(), vector_key)?;
        let dimension = match &vectors {
            VectorSource::File(file) => file.dimension,
            _ => options.dimension.into(),
        };
        let is_realistic = options.profile == Profile::Realistic;
        let (default_order, default_owned_share, default_feed_share) = match is_realistic {
            true => (RowOrder::Date, DEFAULT_OWNED_TOPIC_SHARE, DEFAULT_FEED_SHARE),
            false => (RowOrder::Shoots, 0.0, 0.0),
        };
        let row_order = options.row_order.unwrap_or(default_order);
        let is_shuffled = matches!(row_order, RowOrder::Shuffled | RowOrder::Date);
        let topics = Topics::new(
            vector_key.derive_key(0),
            if row_order == RowOrder::Topic { options.row_count } else { 0 },
            options.owned_topic_share.unwrap_or(default_owned_share),
        );
        Ok(Self {
            options: options.clone(),
            dimension,
            takedown_key,
            text_key,
            topics,
            feed_share: options.feed_share.unwrap_or(default_feed_share),
            row_order,
            vectors,
            id_order: is_realistic.then(|| Permutation::new(id_key, ID_LIMIT)),
            load_order: is_shuffled.then(|| Permutation::new(load_key, options.row_count)),
            attribute_key,
            blob_key,
            feed_key,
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

    /// The inverse of [`Self::get_loaded_row`]. Ingested rows have no position.
    fn find_load_position(&self, row_index: u64) -> Option<u64> {
        (row_index < self.options.row_count)
            .then(|| self.load_order.map_or(row_index, |order| order.invert().map_value(row_index)))
    }

    /// Returns whether the rights feed changes the loaded row at `row_index`.
    pub fn is_in_feed(&self, row_index: u64) -> bool {
        self.feed_key.derive_key(row_index).get_fraction(0) < self.feed_share
    }

    pub fn fill_vector(&self, row: Row, vector: &mut [f32]) {
        self.vectors.fill_vector(row, &self.topics, vector);
    }

    pub fn generate_vector(&self, row: Row) -> Vec<f32> {
        let mut vector = vec![0.0; self.dimension];
        self.fill_vector(row, &mut vector);
        vector
    }

    pub fn get_attributes(&self, row: Row) -> Attributes<'_> {
        Attributes { row, key: row.derive_key(self.attribute_key), dataset: self }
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
