//! Aligned columns. Every cell is escaped.

use unicode_width::UnicodeWidthStr;

use super::text::escape_text;

/// A wider cell shifts only the rest of its own row, so one long name does not widen every row.
const MAX_COLUMN_WIDTH: usize = 48;

/// Returns `empty_text` if there are no rows.
pub fn render_table<const N: usize>(
    headings: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
    empty_text: &str,
) -> String {
    let mut rows = rows.into_iter().peekable();
    if rows.peek().is_none() {
        return empty_text.to_owned();
    }
    align_rows([headings.map(str::to_owned)].into_iter().chain(rows))
}

/// Renders one label and its value per line.
pub fn render_fields<'a>(fields: impl IntoIterator<Item = (&'a str, String)>) -> String {
    align_rows(fields.into_iter().map(|(label, value)| [format!("{label}:"), value]))
}

fn align_rows<const N: usize>(rows: impl Iterator<Item = [String; N]>) -> String {
    let rows: Vec<[String; N]> = rows.map(|row| row.map(|cell| escape_text(&cell).into_owned())).collect();
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].width()).filter(|&width| width <= MAX_COLUMN_WIDTH).max().unwrap_or(0)
    });
    let render_row = |row: &[String; N]| {
        let mut line = String::new();
        for (cell, width) in row.iter().zip(widths) {
            line.push_str(cell);
            line.extend(std::iter::repeat_n(' ', width.saturating_sub(cell.width()) + 2));
        }
        line.truncate(line.trim_end().len());
        line
    };
    rows.iter().map(render_row).collect::<Vec<_>>().join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn columns_align_by_display_width_after_escaping() {
        let rows = [["字字字", "1"], ["e\u{301}\t", "2"]].map(|row| row.map(str::to_owned));
        assert_eq!(render_table(["NAME", "N"], rows, ""), "NAME    N\n字字字  1\ne\u{301}\\t     2");
    }
}
