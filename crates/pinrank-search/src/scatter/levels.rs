//! Refuses the requests that a search node of release 0.2.0 cannot serve, while one may be a member.

use pinrank_catalog::FormatLevel;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{Result, find_term_function};

use super::SearchCluster;

impl SearchCluster {
    /// Needs no I/O once the cluster is finalized.
    pub(super) async fn require_new_nodes(&self, feature: &str) -> Result<()> {
        // The future of a catalog read would enlarge that of every search.
        Box::pin(self.state.catalog.require_format_level(FormatLevel::RELEASE_0_3, feature)).await
    }

    /// Does not read `filter` once the cluster is finalized.
    pub(super) async fn check_filter_level(&self, filter: Option<&str>) -> Result<()> {
        let may_have_old_nodes = self.state.catalog.get_format_level() < FormatLevel::RELEASE_0_3;
        let Some(filter) = filter.filter(|_| may_have_old_nodes).map(str::to_owned) else {
            return Ok(());
        };
        match run_blocking(move || Ok(find_term_function(&filter))).await? {
            Some(name) => self.require_new_nodes(&format!("the function {name}")).await,
            None => Ok(()),
        }
    }
}
