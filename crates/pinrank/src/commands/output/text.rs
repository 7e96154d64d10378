//! Escaping and alignment of text for a terminal.

use std::borrow::Cow;
use std::iter::repeat_n;

use console::measure_text_width;

const COLUMN_GAP: usize = 2;

/// Control characters run terminal commands, and bidirectional overrides reorder adjacent cells.
fn needs_escape(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

pub(super) fn escape_text(text: &str) -> Cow<'_, str> {
    replace_characters(text, needs_escape, |character| character.escape_default().to_string())
}

/// Escapes what JSON encoders leave as it is, such as the C1 controls, in compact JSON Lines.
pub(super) fn escape_json(lines: &str) -> Cow<'_, str> {
    if lines.is_ascii() && !lines.contains('\x7f') {
        return lines.into();
    }
    let is_selected = |character| character != '\n' && needs_escape(character);
    replace_characters(lines, is_selected, |character| format!("\\u{:04x}", u32::from(character)))
}

fn replace_characters(
    text: &str,
    is_selected: impl Fn(char) -> bool,
    replace: impl Fn(char) -> String,
) -> Cow<'_, str> {
    if !text.contains(&is_selected) {
        return text.into();
    }
    let mut output = String::with_capacity(text.len());
    for character in text.chars() {
        if is_selected(character) {
            output.push_str(&replace(character));
        } else {
            output.push(character);
        }
    }
    output.into()
}

/// Aligns rows that arrive in batches. A column only widens, so no earlier row has to be kept.
#[derive(Default)]
pub(super) struct TextTable {
    widths: Vec<usize>,
}

impl TextTable {
    /// Returns one escaped line for each of `rows`.
    pub fn format_rows(&mut self, mut rows: Vec<Vec<String>>) -> String {
        for row in &mut rows {
            self.widths.resize(self.widths.len().max(row.len()), 0);
            for (cell, width) in row.iter_mut().zip(&mut self.widths) {
                if let Cow::Owned(escaped) = escape_text(cell) {
                    *cell = escaped;
                }
                *width = measure_width(cell).max(*width);
            }
        }
        let mut output = String::new();
        for row in rows {
            let mut padding = 0;
            for (cell, width) in row.iter().zip(&self.widths) {
                output.extend(repeat_n(' ', padding));
                output.push_str(cell);
                padding = width - measure_width(cell) + COLUMN_GAP;
            }
            output.push('\n');
        }
        output
    }
}

fn measure_width(cell: &str) -> usize {
    if cell.is_ascii() { cell.len() } else { measure_text_width(cell) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn columns_align_by_display_width_after_escaping() {
        let rows = [["写真", "1"], ["a\nb\t", "2"]].map(|row| row.map(String::from).to_vec());
        assert_eq!(TextTable::default().format_rows(rows.into()), "写真    1\na\\nb\\t  2\n");
    }
}
