//! `pinrank table list-lost`.

use anyhow::Result;
use pinrank_core::api::ListLostRows;

use super::connection::CommonOptions;
use super::output::print_result;

/// Prints all pages as one list.
pub(super) async fn list_lost_rows(table: String, options: &CommonOptions) -> Result<()> {
    let client = options.connect().await?;
    let mut request = ListLostRows { table, page_token: None };
    let mut list = client.call_action(&request).await?;
    while let Some(page_token) = list.next_page_token.take() {
        request.page_token = Some(page_token);
        let page = client.call_action(&request).await?;
        (list.version, list.next_page_token) = (page.version, page.next_page_token);
        list.row_count += page.row_count;
        list.segments.extend(page.segments);
    }
    print_result(&list, options.is_json)
}
