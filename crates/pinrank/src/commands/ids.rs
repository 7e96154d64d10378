//! The row IDs that a command is given as text.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use pinrank_client::Client;
use pinrank_client::api::DescribeTable;
use pinrank_core::{IdType, RowIds, RowIdsBuilder};

#[derive(Args)]
#[group(id = "id_list", multiple = false)]
pub(super) struct IdOptions {
    /// Select rows by ID; write an ID that has a comma as a JSON string
    #[arg(long, value_name = "ID,...", allow_hyphen_values = true)]
    pub ids: Option<Vec<String>>,
    /// Select rows by the IDs in a file, one on each line
    #[arg(long, value_name = "FILE")]
    pub ids_file: Option<PathBuf>,
}

impl IdOptions {
    /// Returns the IDs in the type of `table`.
    pub async fn load_ids(self, client: &Client, table: &str) -> Result<Option<RowIds>> {
        if self.ids.is_none() && self.ids_file.is_none() {
            return Ok(None);
        }
        let action = DescribeTable { table: table.to_owned(), version: None };
        self.parse_ids(client.call_action(&action).await?.id_type)
    }

    /// Blank lines of a file are skipped.
    pub fn parse_ids(self, id_type: IdType) -> Result<Option<RowIds>> {
        let mut ids = RowIdsBuilder::default();
        match (self.ids_file, self.ids) {
            (Some(path), _) => {
                let text = std::fs::read_to_string(&path)
                    .with_context(|| format!("cannot read {}", path.display()))?;
                let lines = (1..).zip(text.trim_start_matches('\u{feff}').lines());
                for (number, line) in lines.filter(|(_, line)| !line.trim().is_empty()) {
                    parse_id(line, id_type, &mut ids).with_context(|| {
                        format!("{}: line {number}: '{line:.64}' is not an ID", path.display())
                    })?;
                }
            }
            (None, Some(texts)) => {
                for text in texts.iter().flat_map(|list| split_id_list(list)) {
                    parse_id(text, id_type, &mut ids)?;
                }
            }
            (None, None) => return Ok(None),
        }
        Ok(Some(ids.finish()))
    }
}

/// Splits `list` at each comma, except those in a JSON string that starts an item.
fn split_id_list(mut list: &str) -> Vec<&str> {
    let mut items = Vec::new();
    loop {
        let mut strings = serde_json::Deserializer::from_str(list).into_iter::<String>();
        let is_quoted = list.starts_with('"') && matches!(strings.next(), Some(Ok(_)));
        let start = if is_quoted { strings.byte_offset() } else { 0 };
        let Some(offset) = list[start..].find(',') else { break };
        items.push(&list[..start + offset]);
        list = &list[start + offset + 1..];
    }
    items.push(list);
    items
}

/// Text that starts with a double quote is a JSON string. Without quotes, whitespace around a string
/// ID could be padding or a part of it.
fn parse_id(text: &str, id_type: IdType, ids: &mut RowIdsBuilder) -> Result<()> {
    if text.starts_with('"') {
        let text: String = serde_json::from_str(text)
            .with_context(|| format!("ID {text:.64} starts with a quote, but is no JSON string"))?;
        return Ok(id_type.parse_id(&text, ids)?);
    }
    ensure!(
        id_type != IdType::String || text == text.trim(),
        "ID '{text:.64}' starts or ends with whitespace; remove that, or write the ID as a JSON \
         string"
    );
    Ok(id_type.parse_id(text.trim(), ids)?)
}
