//! Search requests with uneven popularity.

use clap::ValueEnum;
use pinrank_client::api::ReadRequest;
use serde::{Deserialize, Serialize};

use super::{Filter, Progress, Workload, Writer};
use crate::dataset::{NARROW_COLUMNS, Row, THUMBNAIL_COLUMN};
use crate::random::RandomKey;

/// The noise in a query, relative to the root mean square of its row's components.
const NOISE_AMPLITUDE: f32 = 0.3;
/// The further noise in a text query, and the offset of its language, on the same scale.
/// The cosine of a text query with its row is then about 0.35, as in image-text models.
const TEXT_NOISE_AMPLITUDE: f32 = 1.7;
const TEXT_OFFSET_AMPLITUDE: f32 = 4.0;

/// The columns that a search returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Columns {
    /// IDs and scores
    Ids,
    /// All but the vector and the blob
    Narrow,
    /// Those and the thumbnail, which needs --thumbnail-bytes
    Thumbnails,
    /// Every column
    All,
}

/// Determines one query vector.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuerySeed {
    /// The row that the query resembles.
    pub row_index: u64,
    pub noise_seed: u32,
    /// `None` for an image query.
    pub language: Option<u8>,
}

/// One search request.
#[derive(Clone)]
pub struct Search {
    pub seeds: Vec<QuerySeed>,
    pub vectors: Vec<Vec<f32>>,
    pub k: usize,
    pub filter: Filter,
    pub columns: Columns,
}

impl Search {
    pub fn create_request(&self, table: &str) -> ReadRequest {
        ReadRequest {
            table: table.to_owned(),
            vectors: Some(self.vectors.clone()),
            k: Some(self.k),
            filter: self.filter.format_sql(),
            columns: match self.columns {
                Columns::Ids => Some(Vec::new()),
                Columns::Narrow => None,
                Columns::Thumbnails => Some(
                    NARROW_COLUMNS
                        .into_iter()
                        .chain([THUMBNAIL_COLUMN])
                        .map(str::to_owned)
                        .collect(),
                ),
                Columns::All => Some(vec!["*".to_owned()]),
            },
            ..ReadRequest::default()
        }
    }
}

/// Chooses the index of a loaded row by Zipf's law.
pub(super) fn choose_popular_row(key: RandomKey, row_count: u64) -> u64 {
    RandomKey(0).derive_key(key.get_skewed(2, row_count)).0 % row_count
}

impl Workload {
    /// Chooses a query. One in ten resembles a row that a write near `progress` changes, so that a
    /// stale or mixed snapshot shows in the answers. The others follow Zipf's law over all rows,
    /// and are text queries if there is a `language`.
    pub fn choose_query(
        &self,
        key: RandomKey,
        progress: Progress,
        language: Option<u8>,
    ) -> QuerySeed {
        let choose_step = |writer: Writer, step_count: u64| {
            let first_index = progress[writer as usize].saturating_sub(step_count / 3);
            self.schedule.list_steps(writer, first_index + key.get_word(1) % step_count).next()
        };
        let step = match key.get_word(0) % 100 {
            0..2 => choose_step(Writer::RecentTakedown, 6).or(choose_step(Writer::Takedown, 18)),
            2..8 => choose_step(Writer::Takedown, 18),
            8..10 => choose_step(Writer::Ingest, 3),
            _ => None,
        };
        let row_count = self.dataset.options.row_count;
        let row_index = match step {
            Some(step) => self.schedule.get_first_row(step),
            None => choose_popular_row(key, row_count),
        };
        let language = language.filter(|_| step.is_none());
        QuerySeed { row_index, noise_seed: key.get_word(3) as u32, language }
    }

    pub fn generate_query(&self, seed: QuerySeed) -> Vec<f32> {
        let mut vector = self.dataset.generate_vector(Row::new(seed.row_index));
        if let Some(file) = &self.query_file {
            file.fill_vector(seed.noise_seed.into(), &mut vector);
        } else {
            let mean_square =
                vector.iter().map(|value| value * value).sum::<f32>() / vector.len() as f32;
            let key = RandomKey(seed.row_index).derive_key(seed.noise_seed.into());
            let scale = mean_square.sqrt();
            key.add_noise(&mut vector, NOISE_AMPLITUDE * scale);
            if let Some(language) = seed.language {
                key.derive_key(0).add_noise(&mut vector, TEXT_NOISE_AMPLITUDE * scale);
                let offset_key = self.dataset.text_key.derive_key(language.into());
                offset_key.add_noise(&mut vector, TEXT_OFFSET_AMPLITUDE * scale);
            }
        }
        vector
    }

    pub fn create_search(
        &self,
        seeds: Vec<QuerySeed>,
        k: usize,
        filter: Filter,
        columns: Columns,
    ) -> Search {
        let vectors = seeds.iter().map(|&seed| self.generate_query(seed)).collect();
        Search { seeds, vectors, k, filter, columns }
    }
}
