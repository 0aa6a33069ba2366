//! CSV that a spreadsheet reads as text.

use super::text::escape_text;

/// Quotes every cell, and puts an apostrophe before one that a spreadsheet would evaluate as a formula.
pub fn render_csv<const N: usize>(headings: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let lines = rows.into_iter().map(|row| row.map(|cell| render_cell(&cell)).join(","));
    [headings.join(",")].into_iter().chain(lines).collect::<Vec<_>>().join("\n")
}

fn render_cell(cell: &str) -> String {
    let text = escape_text(cell).replace('"', "\"\"");
    // Where the list separator is a semicolon, a spreadsheet starts a new cell after each one, despite the quotes.
    let parts = text.split(';').map(|part| {
        let content = part.trim_start_matches(|character: char| character.is_whitespace() || character == '"');
        let is_formula = content.starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠']);
        format!("{}{part}", if is_formula { "'" } else { "" })
    });
    format!("\"{}\"", parts.collect::<Vec<_>>().join(";"))
}
