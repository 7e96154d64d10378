//! Tables of text with aligned columns.

use itertools::Itertools;

/// The heading and the value of one column in one row.
pub type Cell = (String, String);

pub fn create_cell(heading: &str, value: f64, precision: usize) -> Cell {
    let text = if value.is_finite() { format!("{value:.precision$}") } else { "-".to_owned() };
    (heading.to_owned(), text)
}

/// Returns `title`, a line of headings, and one line for each of `rows`, which have the same columns.
pub fn format_table(title: &str, rows: impl Iterator<Item = Vec<Cell>>) -> Vec<String> {
    let rows = rows.collect_vec();
    let Some(first_row) = rows.first() else { return Vec::new() };
    let headings = first_row.iter().map(|(heading, _)| heading).collect_vec();
    let values = rows.iter().map(|row| row.iter().map(|(_, value)| value).collect_vec());
    let lines = std::iter::once(headings).chain(values).collect_vec();
    let widths = (0..lines[0].len())
        .map(|index| lines.iter().map(|line| line[index].len()).max().unwrap_or(0))
        .collect_vec();
    let format_line = |line: &Vec<&String>| {
        line.iter().zip(&widths).map(|(text, &width)| format!("{text:>width$}")).join(" ")
    };
    std::iter::once(title.to_owned()).chain(lines.iter().map(format_line)).collect()
}
