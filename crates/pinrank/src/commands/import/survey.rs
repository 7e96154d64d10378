//! The first pass over the input, before anything is written.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use arrow::datatypes::Fields;
use futures::{StreamExt, stream};
use itertools::Itertools;
use tokio::task::{block_in_place, spawn_blocking};

use super::duplicates::{Duplicate, DuplicateFinder};
use crate::commands::input::{InputFile, Split, merge_fields};
use crate::commands::output::create_progress_bar;

pub(super) struct CountedSplit {
    pub split: Split,
    /// The split's rows within its file.
    pub rows: Range<u64>,
}

#[derive(Default)]
pub(super) struct Survey {
    pub splits: Vec<CountedSplit>,
    /// The inferred columns of all JSON Lines files together.
    pub json_fields: Fields,
}

impl Survey {
    /// Refuses a repeated ID, because the order of commits would decide which row is kept.
    pub async fn run(splits: Vec<Split>, id_column: &str, job_count: usize) -> Result<Self> {
        let progress_bar = create_progress_bar("Checking input", splits.len() as u64);
        let finder = Arc::new(DuplicateFinder::new());
        let tasks = (0..).zip(splits.clone()).map(|(index, split)| {
            let (finder, id_column) = (finder.clone(), id_column.to_owned());
            let add_ids =
                move |ids: Vec<i64>| finder.add_ids(&ids, index).context("cannot write to TMPDIR");
            async move { spawn_blocking(move || split.inspect_rows(&id_column, add_ids)).await? }
        });
        let mut summaries = stream::iter(tasks).buffered(job_count).zip(stream::iter(splits));
        let mut survey = Self::default();
        while let Some((summary, split)) = summaries.next().await {
            let locate_error = |error| split.file.locate_error(error);
            let summary = summary.map_err(locate_error)?;
            survey.json_fields =
                merge_fields(&survey.json_fields, &summary.json_fields).map_err(locate_error)?;
            let previous = survey
                .splits
                .last()
                .filter(|previous| Arc::ptr_eq(&previous.split.file, &split.file));
            let start = previous.map_or(0, |previous| previous.rows.end);
            survey.splits.push(CountedSplit { split, rows: start..start + summary.row_count });
            progress_bar.inc(1);
        }
        if let Some(Duplicate { id, split_indexes }) = block_in_place(|| finder.find_duplicate())? {
            let paths = split_indexes.map(|index| &survey.splits[index as usize].split.file.path);
            let paths = paths.iter().dedup().map(|path| path.display()).join(" and ");
            bail!("ID {id} is repeated in {paths}; no row was written");
        }
        Ok(survey)
    }

    pub fn count_rows(&self) -> u64 {
        self.splits.iter().map(|split| split.rows.end - split.rows.start).sum()
    }

    pub fn list_files(&self) -> Vec<Arc<InputFile>> {
        self.splits.iter().map(|counted| counted.split.file.clone()).dedup_by(Arc::ptr_eq).collect()
    }

    /// Fails unless the input has all rows of each export that it has a file of.
    pub fn check_exports(&self) -> Result<()> {
        let row_counts = self.splits.iter().filter_map(|CountedSplit { split, rows }| {
            Some((split.file.export.as_ref()?, rows.end - rows.start))
        });
        for (export, row_count) in row_counts.into_grouping_map().sum() {
            ensure!(
                row_count == export.row_count,
                "the export of table '{}' is incomplete: the files have {row_count} of its {} rows; --allow-partial imports them anyway",
                export.table,
                export.row_count
            );
        }
        Ok(())
    }
}
