//! Everything that client commands print. No control character in stored text gets through.

mod rows;
mod text;

use std::fmt::Display;
use std::io::{ErrorKind, Write};

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use itertools::Itertools;
use serde::Serialize;
use serde_json::Value;

pub use self::rows::{print_batches, print_rows};
use self::text::{TextTable, escape_json, escape_text};

/// The error of a write to a pipe whose reader has exited. It ends the command successfully.
#[derive(Debug)]
pub struct OutputClosed;

impl Display for OutputClosed {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("standard output is closed")
    }
}

/// Writes `text`, which is already escaped, to standard output.
pub fn write_output(text: &str) -> Result<()> {
    match std::io::stdout().write_all(text.as_bytes()) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Err(error).context(OutputClosed),
        outcome => outcome.context("cannot write to standard output"),
    }
}

/// Prints one line to standard error, unless that is closed.
pub fn print_message(message: impl Display) {
    let _ = writeln!(std::io::stderr(), "{}", escape_text(&message.to_string()));
}

/// Creates a bar that is drawn only if standard error is a terminal, and cleared when dropped.
pub fn create_progress_bar(label: &'static str, length: u64) -> ProgressBar {
    let style =
        ProgressStyle::with_template("{msg} {wide_bar} {human_pos}/{human_len}, {eta} left");
    ProgressBar::new(length)
        .with_style(style.expect("the template is valid"))
        .with_message(label)
        .with_finish(ProgressFinish::AndClear)
}

/// Prints a struct as JSON, or else as one line for each scalar and one table for each list.
pub fn print_result(result: &impl Serialize, is_json: bool) -> Result<()> {
    let result = serde_json::to_value(result)?;
    if is_json {
        return write_output(&escape_json(&format!("{result}\n")));
    }
    let fields = result.as_object().context("the result is not a JSON object")?;
    let (mut scalars, mut sections) = (Vec::new(), Vec::new());
    for (name, value) in fields {
        match value.as_array() {
            Some(items) if fields.len() == 1 || items.iter().any(Value::is_object) => {
                sections.push(format_list(items))
            }
            _ => scalars.push(vec![name.clone(), format_value(value)]),
        }
    }
    sections.insert(0, TextTable::default().format_rows(scalars));
    write_output(&sections.iter().filter(|section| !section.is_empty()).join("\n"))
}

fn format_list(items: &[Value]) -> String {
    let header =
        items.first().and_then(Value::as_object).map(|item| item.keys().cloned().collect());
    let rows = items.iter().map(|item| match item {
        Value::Object(fields) => fields.values().map(format_value).collect(),
        item => vec![format_value(item)],
    });
    TextTable::default().format_rows(header.into_iter().chain(rows).collect())
}

fn format_value(value: &Value) -> String {
    match value {
        Value::String(text) => text.clone(),
        Value::Array(items) if !items.is_empty() => items.iter().map(format_value).join(", "),
        Value::Null | Value::Array(_) => "-".to_owned(),
        value => value.to_string(),
    }
}
