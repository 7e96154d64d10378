//! The history of a table.

use chrono::{DateTime, Utc};
use futures::{Stream, stream};
use pinrank_core::api::{HistoryPage, ListHistory};
use pinrank_core::{Result, RowIds};

use super::Table;

impl Table {
    /// Streams the writes that changed one of `ids` from time `since` on, in commit order. Without
    /// `ids`, it has every write. A write with many IDs can span several pages.
    pub fn stream_history(
        &self,
        ids: Option<RowIds>,
        since: Option<DateTime<Utc>>,
    ) -> impl Stream<Item = Result<HistoryPage>> {
        let action = ListHistory { table: self.name().to_owned(), ids, since, page_token: None };
        stream::try_unfold(Some(action), move |action| async move {
            let Some(action) = action else { return Ok(None) };
            let page = self.call_action(&action).await?;
            let page_token = page.next_page_token.clone();
            Ok(Some((page, page_token.is_some().then_some(ListHistory { page_token, ..action }))))
        })
    }
}
