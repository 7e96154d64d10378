//! `pinrank history`.

use std::pin::pin;

use anyhow::Result;
use chrono::{DateTime, Utc};
use clap::Args;
use futures::TryStreamExt;
use pinrank_client::Table;
use pinrank_core::api::parse_time;
use serde_json::json;

use super::connection::CommonOptions;
use super::output::{print_message, print_result};
use super::write::IdOptions;

#[derive(Args)]
pub struct HistoryCommand {
    /// The table's name
    table: String,
    #[command(flatten)]
    id_options: IdOptions,
    /// List only the writes from this time on, such as 2027-01-10T08:00:00Z
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<DateTime<Utc>>,
}

impl HistoryCommand {
    pub async fn run(self, options: &CommonOptions) -> Result<()> {
        let ids = self.id_options.load_ids()?;
        let table = Table::new(options.connect().await?, &self.table);
        let (mut pages, mut first_version) = (pin!(table.stream_history(ids, self.since)), 1);
        while let Some(page) = pages.try_next().await? {
            first_version = page.first_version;
            if !options.is_json {
                print_result(&json!({"writes": page.writes}), false)?;
                continue;
            }
            page.writes.iter().try_for_each(|write| print_result(write, true))?;
        }
        if first_version > 1 {
            print_message(format_args!(
                "an earlier release recorded no writes before version {first_version}"
            ));
        }
        Ok(())
    }
}
