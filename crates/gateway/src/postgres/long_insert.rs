//! Cuts a very long `INSERT ... VALUES` into short ones, which together mean the same.
//!
//! A syntax tree takes hundreds of times the memory of its text, so a statement of a million rows can't be parsed
//! whole. Only rows of plain constants are cut. Anything else, down to a comment, is left to the parser. One that has an
//! `ON CONFLICT` is not cut, since no key may come twice in all of it, but its rows are found here too.

mod columns;

use std::ops::Range;

const PIECE_BYTES: usize = 16 << 10;
/// Any of these before `VALUES` means that the rows are only part of a query, whose rest each piece would repeat.
const QUERY_WORDS: [&str; 4] = ["select", "union", "intersect", "except"];

/// Some of the rows, and all that comes before the first.
#[derive(Clone, Copy)]
pub struct Piece<'a> {
    head: &'a str,
    rows: &'a str,
}

impl Piece<'_> {
    pub fn statement(self) -> String {
        format!("{} {}", self.head, self.rows)
    }
}

/// The text of an `INSERT ... VALUES` of several such rows, which goes on with `ON`.
pub struct LongUpsert {
    pub text: Box<str>,
    rows: Range<usize>,
    row_count: usize,
}

impl LongUpsert {
    pub fn of(text: &str) -> Option<Self> {
        let (head, rest) = split_at_rows(text)?;
        let Listed { rows, end, .. } = listed(rest.as_bytes())?;
        let has_clause = rest[end..].get(..2).is_some_and(|word| word.eq_ignore_ascii_case("on"));
        (has_clause && rows > 1).then(|| Self {
            text: text.into(),
            rows: head.len()..head.len() + end,
            row_count: rows,
        })
    }

    /// About the memory that it takes to run by columns.
    pub fn working_bytes(&self) -> usize {
        // The text is copied, and becomes columns of text, rows and keys. Each key is also in a hash table.
        const COPIES_OF_TEXT: usize = 6;
        const BYTES_A_ROW: usize = 128;
        COPIES_OF_TEXT * self.text.len() + BYTES_A_ROW * self.row_count
    }

    pub fn rows(&self) -> Piece<'_> {
        Piece { head: &self.text[..self.rows.start], rows: &self.text[self.rows.clone()] }
    }

    /// The same text without the other rows.
    pub fn with_first_row(&self) -> String {
        format!("{} {}", self.rows().first_row().statement(), &self.text[self.rows.end..])
    }
}

/// `None` if `text` is short, or is not one such statement.
pub fn pieces(text: &str) -> Option<impl Iterator<Item = Piece<'_>>> {
    let (head, rows) = split_at_rows(Some(text).filter(|text| text.len() > PIECE_BYTES)?)?;
    let rows = rows.trim_end().trim_end_matches(';');
    let cuts = listed(rows.as_bytes()).filter(|listed| listed.end == rows.len())?.cuts;
    let starts = std::iter::once(0).chain(cuts.clone().into_iter().map(|comma| comma + 1));
    Some(
        starts
            .zip(cuts.into_iter().chain([rows.len()]))
            .map(move |(start, end)| Piece { head, rows: &rows[start..end] }),
    )
}

/// An `INSERT` up to the end of the word `VALUES`, and the rest.
fn split_at_rows(text: &str) -> Option<(&str, &str)> {
    text.trim_start().get(..6).filter(|verb| verb.eq_ignore_ascii_case("insert"))?;
    let words = text[..text.floor_char_boundary(PIECE_BYTES)].to_ascii_lowercase();
    let stands_alone = |&(at, word): &(usize, &str)| {
        words[..at].ends_with([' ', '\n', '\t', ')']) && words[at + word.len()..].trim_start().starts_with('(')
    };
    let (at, word) = words.match_indices("values").find(stands_alone)?;
    let (head, rows) = text.split_at(at + word.len());
    let is_plain =
        |character: char| character.is_alphanumeric() || character.is_whitespace() || "_.,()\"".contains(character);
    let mut head_words = words[..at].split(|character: char| !character.is_alphanumeric() && character != '_');
    let has_query = head_words.any(|word| QUERY_WORDS.contains(&word));
    (head.chars().all(is_plain) && head.matches('"').count() % 2 == 0 && !has_query).then_some((head, rows))
}

/// The rows that a text starts with.
struct Listed {
    /// Some of the commas between them, a piece apart.
    cuts: Vec<usize>,
    rows: usize,
    /// Where a word follows them, or else the text's end.
    end: usize,
}

fn listed(text: &[u8]) -> Option<Listed> {
    let (mut cuts, mut rows, mut in_row, mut in_text, mut previous) = (Vec::new(), 0, false, false, b' ');
    for (position, &byte) in text.iter().enumerate() {
        match byte {
            // After E, a backslash could hide a quote.
            b'\'' if !in_text && (!in_row || previous.eq_ignore_ascii_case(&b'e')) => return None,
            b'\'' => in_text = !in_text,
            _ if in_text || byte.is_ascii_whitespace() => {}
            b'(' if !in_row => in_row = true,
            b')' if in_row => (in_row, rows) = (false, rows + 1),
            b',' if !in_row && position - cuts.last().unwrap_or(&0) >= PIECE_BYTES => cuts.push(position),
            b',' => {}
            b'-' if previous == b'-' => return None,
            _ if in_row && (byte.is_ascii_alphanumeric() || b"+-.:".contains(&byte)) => {}
            _ if !in_row && byte.is_ascii_alphabetic() => return Some(Listed { cuts, rows, end: position }),
            _ => return None,
        }
        previous = byte;
    }
    Some(Listed { cuts, rows, end: text.len() })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn statement(row: &str, ending: &str) -> String {
        format!("INSERT INTO t (a, \"values\") VALUES {}{ending}", vec![row; 20_000].join(","))
    }

    #[test]
    fn the_pieces_hold_every_row_once() {
        let row = "(-1.5e3, 'it''s ),( --', NULL, DATE '2027-01-04')";
        let pieces: Vec<_> = pieces(&statement(row, ";\n")).unwrap().map(Piece::statement).collect();
        assert!(pieces.len() > 10 && pieces.iter().all(|piece| sql::parse(piece).is_ok()));
        assert_eq!(pieces.iter().map(|piece| piece.matches(row).count()).sum::<usize>(), 20_000);
    }

    #[test]
    fn an_upsert_keeps_its_clause_when_it_loses_its_other_rows() {
        let upsert = LongUpsert::of(&statement("(1, ') on (')", " on conflict do nothing returning a;")).unwrap();
        let expected = "INSERT INTO t (a, \"values\") VALUES  (1, ') on (') on conflict do nothing returning a;";
        assert_eq!(upsert.with_first_row(), expected);
        assert!(LongUpsert::of(&statement("(1, 2)", " LIMIT 1 ON CONFLICT DO NOTHING")).is_none());
    }

    #[test]
    fn rows_that_are_one_side_of_a_set_operation_are_left_whole() {
        for operator in ["UNION ALL", "INTERSECT", "EXCEPT"] {
            let text = format!("INSERT INTO t (a) (VALUES (0)) {operator} VALUES {}", vec!["(1)"; 20_000].join(","));
            assert!(pieces(&text).is_none(), "{operator}");
        }
    }

    #[test]
    fn what_might_mean_something_else_in_pieces_is_left_whole() {
        let cases = [
            ("((SELECT max(a) FROM t))", ""),
            ("(now())", ""),
            ("(E'\\'),(')", ""),
            ("($$),($$)", ""),
            ("(1 -- ),(\n)", ""),
            ("(1)", " LIMIT 5"),
            ("(1)", "; SELECT 1"),
        ];
        for (row, ending) in cases {
            assert!(pieces(&statement(row, ending)).is_none(), "{row}{ending}");
        }
    }
}
