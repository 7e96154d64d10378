//! Refuses a read of an older version whose result could depend on a row that has been taken down.
//!
//! Omitting the row would be a silently wrong answer. The decision uses only the row's ID: a refusal
//! that depended on its values would reveal them. See journal/barred-reads.md.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::Int64Array;
use pinrank_core::api::ReadRequest;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, Predicate, Result};
use pinrank_rpc::{Caller, Role};
use pinrank_table::{LoadedBars, Pin, RowSource, Snapshot};

use crate::scatter::SearchCluster;

/// The bars that bind one read, and the last version whose takedowns do. The default has none.
#[derive(Default)]
pub(super) struct BarredRows(Option<(LoadedBars, u64)>);

impl BarredRows {
    /// It costs no I/O for an admin, for the latest version, or for a lease taken on the latest.
    pub async fn load(caller: &Caller, pin: &Pin) -> Result<Self> {
        if caller.role >= Role::Admin {
            return Ok(Self::default());
        }
        Ok(Self(pin.load_later_bars().await?))
    }

    /// Fails with `PERMISSION_DENIED` if `snapshot` has a barred row that `request` does not
    /// exclude by its ID.
    pub async fn check_request(
        self,
        search: &SearchCluster,
        snapshot: &Snapshot,
        request: &ReadRequest,
    ) -> Result<()> {
        let Some((bars, last_version)) = self.0 else { return Ok(()) };
        // `describe_table` gives the schema and the row count too.
        if request.scan && request.filter.is_none() && request.limit == Some(0) {
            return Ok(());
        }
        // The snapshot has no row of an earlier takedown.
        let versions = snapshot.id.version + 1..=last_version;
        let (schema, filter) = (snapshot.schema.clone(), request.filter.clone());
        let (ids, vector_ids) = (request.ids.clone(), request.vector_ids.clone());
        let ids = run_blocking(move || {
            let mut ids = list_barred_ids(&bars, &versions, ids);
            if let Some(filter) = filter {
                let predicate = Predicate::parse(&filter, &schema)?;
                ids = filter_ids(ids, &predicate.restrict_to_columns(&[schema.id_column()]))?;
            }
            ids.extend(list_barred_ids(&bars, &versions, Some(vector_ids.unwrap_or_default())));
            ids.sort_unstable();
            ids.dedup();
            Ok(ids)
        })
        .await?;
        if ids.is_empty() {
            return Ok(());
        }
        match search.find_ids(snapshot, &[], &ids).await?.iter().map(|&(id, _)| id).min() {
            None => Ok(()),
            Some(id) => Err(Error::permission_denied(format!(
                "the read depends on the row with ID {id}, which was taken down after version {}; \
                 exclude the barred IDs in where, or use role admin or a lease from before the takedown",
                snapshot.id.version
            ))),
        }
    }
}

/// Returns those of `candidates`, or of all IDs, that one of `versions` barred.
fn list_barred_ids(
    bars: &LoadedBars,
    versions: &RangeInclusive<u64>,
    candidates: Option<Vec<i64>>,
) -> Vec<i64> {
    let bars = match candidates {
        Some(ids) => ids.into_iter().filter_map(|id| Some((id, bars.find_bar(id)?))).collect(),
        None => bars.list_bars(),
    };
    bars.into_iter().filter(|(_, bar)| versions.contains(&bar.version)).map(|(id, _)| id).collect()
}

/// Returns the `ids` for which `predicate`, which reads no other column, is true.
fn filter_ids(ids: Vec<i64>, predicate: &Predicate) -> Result<Vec<i64>> {
    let ids = Int64Array::from(ids);
    let matches =
        predicate.evaluate(&predicate.create_batch(&[Arc::new(ids.clone())], ids.len())?)?;
    Ok(matches.set_indices().map(|index| ids.value(index)).collect())
}
