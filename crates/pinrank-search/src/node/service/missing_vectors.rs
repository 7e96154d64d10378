//! Refuses a search that a row without a vector matches, because no result could be exact.

use std::sync::Arc;

use pinrank_core::{Error, Result};
use pinrank_index::RowMask;

use super::SearchService;
use crate::node::admission::PartPermit;
use crate::node::filter::masks::MaskRequest;
use crate::node::filter::parser::ParsedFilter;
use crate::node::segments::part_segments::PartSegments;
use crate::node::segments::shared_targets::SharedTargets;

impl SearchService {
    /// Fails unless `filter` excludes every live row of `loaded` that lacks the vector of `shared`.
    pub async fn check_missing_vectors(
        &self,
        loaded: &PartSegments,
        shared: &SharedTargets,
        filter: Option<&Arc<ParsedFilter>>,
        permit: &PartPermit,
    ) -> Result<()> {
        if shared.missing_rows.is_empty() {
            return Ok(());
        }
        let offsets = Vec::from_iter(shared.missing_rows.iter().map(|(offset, _)| *offset));
        let masks: Vec<Option<Arc<RowMask>>> = match filter {
            None => vec![None; offsets.len()],
            Some(filter) => {
                let predicate = &filter.predicate;
                let request =
                    MaskRequest { filter, predicate, is_cached: true, is_scanned: false, permit };
                let masks = self.filter_masks.get_masks(loaded, &offsets, request).await?;
                masks.into_iter().map(Some).collect()
            }
        };
        for ((offset, missing), mask) in shared.missing_rows.iter().zip(masks) {
            let position = match mask {
                Some(mask) => missing.intersect(&mask).iter_positions().next(),
                None => missing.iter_positions().next(),
            };
            let Some(position) = position else { continue };
            let (schema, id) = (
                &loaded.snapshot.schema,
                loaded.segments[*offset].id_index.ids().get_id(position as usize),
            );
            let name = schema.get_column_name(shared.vector_column.index);
            return Err(Error::invalid_argument(format!(
                "the search matches rows without a vector in column '{name}', such as ID {id}; merge \
                 their vectors, or exclude them in where with \"{}\" IS NOT NULL",
                name.replace('"', "\"\"")
            )));
        }
        Ok(())
    }
}
