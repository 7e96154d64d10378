//! `pinrank table set-display`.

use anyhow::Result;
use clap::{ArgGroup, Args};
use pinrank_client::Table;
use pinrank_core::api::SetDisplay;
use pinrank_core::parse_json_value;

use super::connection::CommonOptions;
use super::output::print_result;

#[derive(Args)]
#[command(group = ArgGroup::new("display").required(true).multiple(true))]
pub struct SetDisplayCommand {
    table: String,
    /// The text column that a card shows, and in which the page searches for words
    #[arg(long, group = "display", value_name = "NAME")]
    caption_column: Option<String>,
    /// The blob column that a card shows
    #[arg(long, group = "display", value_name = "NAME")]
    thumbnail_column: Option<String>,
    /// The blob column that an open photo shows
    #[arg(long, group = "display", value_name = "NAME")]
    image_column: Option<String>,
    /// The text, Boolean or integer column that decides whether a photo is usable
    #[arg(long, group = "display", value_name = "NAME", requires = "usable_values")]
    rights_column: Option<String>,
    /// A value of --rights-column with which a photo is usable; may be repeated
    #[arg(
        long = "usable-value",
        group = "display",
        value_name = "VALUE",
        allow_negative_numbers = true
    )]
    usable_values: Vec<String>,
    /// Remove the declaration
    #[arg(
        long,
        group = "display",
        conflicts_with_all = ["caption_column", "thumbnail_column", "image_column", "rights_column", "usable_values"]
    )]
    clear: bool,
}

impl SetDisplayCommand {
    pub async fn run(self, options: &CommonOptions) -> Result<()> {
        let client = options.connect().await?;
        let schema = Table::new(client.clone(), &self.table).get_schema().await?;
        let rights_field =
            self.rights_column.as_ref().and_then(|name| schema.field_with_name(name).ok());
        let is_text = rights_field.is_none_or(|field| field.data_type().is_string());
        // The server refuses a string for a column of another type, and names the expected form.
        let parse_value = |text: String| match parse_json_value(&text) {
            Ok(value) if !is_text => value,
            _ => text.into(),
        };
        let action = SetDisplay {
            table: self.table,
            caption_column: self.caption_column,
            thumbnail_column: self.thumbnail_column,
            image_column: self.image_column,
            rights_column: self.rights_column,
            usable_values: self.usable_values.into_iter().map(parse_value).collect(),
        };
        print_result(&client.call_action(&action).await?, options.is_json)
    }
}
