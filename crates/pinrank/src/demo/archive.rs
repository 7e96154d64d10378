//! A small generated archive of landscape pictures. A row's ID is its index.

use std::array::from_fn;
use std::sync::Arc;

use anyhow::Result;
use arrow::array::{
    ArrayRef, Date32Array, FixedSizeListArray, Int64Array, LargeBinaryArray, RecordBatch,
    StringArray,
};
use arrow::datatypes::Float32Type;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

use super::picture::{Scene, encode_picture};

pub const VECTOR_COLUMN: &str = "embedding";
pub const BLOB_COLUMN: &str = "image";
pub const CAPTION_COLUMN: &str = "caption";
pub const RIGHTS_COLUMN: &str = "rights_status";
pub const USABLE_RIGHTS: &str = "cleared";
pub const INITIAL_ROW_COUNT: usize = 10_000;
/// The rows that are committed while the batch streams.
pub const INGEST_ROW_COUNT: usize = 500;
/// 2010-01-01 to 2025-12-31, in days since 1970-01-01.
const DATE_RANGE: std::ops::Range<i32> = 14_610..20_454;

#[rustfmt::skip]
const THEMES: [(&str, Scene); 8] = [
    ("Sunset over the sea",    [0.35, 0.20, 0.50, 0.98, 0.55, 0.25, 0.20, 0.10, 0.22, 0.5, 0.8, 0.8, 0.2, 0.3, 0.5, 0.9]),
    ("Alpine lake",            [0.20, 0.45, 0.85, 0.85, 0.93, 0.98, 0.18, 0.28, 0.40, 0.5, 0.2, 0.2, 0.9, 0.9, 0.5, 0.7]),
    ("Dunes at noon",          [0.30, 0.60, 0.90, 0.98, 0.88, 0.68, 0.78, 0.45, 0.18, 0.5, 0.2, 0.5, 0.5, 0.1, 0.5, 0.0]),
    ("Green hills",            [0.40, 0.68, 0.95, 0.88, 0.95, 0.80, 0.15, 0.45, 0.18, 0.5, 0.3, 0.3, 0.6, 0.3, 0.5, 0.1]),
    ("Moonlit bay",            [0.03, 0.04, 0.15, 0.20, 0.30, 0.52, 0.03, 0.05, 0.10, 0.5, 0.3, 0.3, 0.4, 0.5, 0.5, 0.8]),
    ("Canyon at dusk",         [0.50, 0.25, 0.35, 0.98, 0.68, 0.40, 0.40, 0.12, 0.08, 0.5, 0.5, 0.7, 0.8, 0.7, 0.5, 0.0]),
    ("Fjord in the mist",      [0.55, 0.62, 0.68, 0.86, 0.89, 0.90, 0.20, 0.30, 0.32, 0.5, 0.3, 0.1, 0.9, 0.5, 0.5, 0.8]),
    ("Mountain ridge at dawn", [0.45, 0.45, 0.80, 0.99, 0.75, 0.75, 0.25, 0.20, 0.45, 0.5, 0.6, 0.5, 0.8, 0.9, 0.5, 0.1]),
];
/// How far each component of a photo may be from its theme's.
const VARIATION: Scene =
    [0.1, 0.1, 0.1, 0.08, 0.08, 0.08, 0.08, 0.08, 0.08, 0.4, 0.15, 0.2, 0.2, 0.2, 0.3, 0.15];
const REGIONS: [&str; 6] = ["Chile", "Iceland", "Morocco", "New Zealand", "Norway", "Canada"];
const AGENCIES: [&str; 4] = ["Northlight", "Meridian", "Open Shutter", "Halide Press"];

pub struct Photo {
    scene: Scene,
    pub caption: String,
    pub rights_status: &'static str,
    pub agency: &'static str,
    date: i32,
}

impl Photo {
    fn generate(rng: &mut StdRng) -> Self {
        let (title, theme) = choose_item(&THEMES, rng);
        Self {
            scene: from_fn(|index| {
                (theme[index] + VARIATION[index] * rng.random_range(-1.0..1.0)).clamp(0.0, 1.0)
            }),
            caption: format!("{title}, {}", choose_item(&REGIONS, rng)),
            rights_status: if rng.random_bool(0.85) {
                USABLE_RIGHTS
            } else {
                choose_item(&["restricted", "pending"], rng)
            },
            agency: choose_item(&AGENCIES, rng),
            date: rng.random_range(DATE_RANGE),
        }
    }

    /// Returns the scene with its components centered on zero, which suits the cosine metric.
    pub fn get_vector(&self) -> Scene {
        self.scene.map(|component| component - 0.5)
    }
}

fn choose_item<T: Copy>(items: &[T], rng: &mut StdRng) -> T {
    items[rng.random_range(0..items.len())]
}

/// The initial photos, followed by those that are ingested.
pub struct Archive {
    pub photos: Vec<Photo>,
    pub rows: RecordBatch,
}

impl Archive {
    pub fn generate() -> Result<Self> {
        let mut rng = StdRng::seed_from_u64(1);
        let photos: Vec<_> =
            (0..INITIAL_ROW_COUNT + INGEST_ROW_COUNT).map(|_| Photo::generate(&mut rng)).collect();
        let pictures = photos
            .par_iter()
            .map(|photo| encode_picture(&photo.scene))
            .collect::<Result<Vec<_>>>()?;
        let vectors = photos.iter().map(|photo| Some(photo.get_vector().map(Some)));
        let vectors = FixedSizeListArray::from_iter_primitive::<Float32Type, _, _>(
            vectors,
            VARIATION.len() as i32,
        );
        let build_text = |get_text: fn(&Photo) -> &str| -> ArrayRef {
            Arc::new(StringArray::from_iter_values(photos.iter().map(get_text)))
        };
        let rows = RecordBatch::try_from_iter([
            ("id", Arc::new(Int64Array::from_iter_values(0..photos.len() as i64)) as ArrayRef),
            (VECTOR_COLUMN, Arc::new(vectors)),
            (CAPTION_COLUMN, build_text(|photo| &photo.caption)),
            (RIGHTS_COLUMN, build_text(|photo| photo.rights_status)),
            ("agency", build_text(|photo| photo.agency)),
            (
                "taken_on",
                Arc::new(Date32Array::from_iter_values(photos.iter().map(|photo| photo.date))),
            ),
            (BLOB_COLUMN, Arc::new(LargeBinaryArray::from_iter_values(pictures))),
        ])?;
        Ok(Self { photos, rows })
    }
}
