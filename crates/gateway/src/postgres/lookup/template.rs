//! Takes the values out of a query's text, so that queries which differ only in those can share a plan.
//!
//! Only integers and plain quoted literals are taken, where they seem to be compared with something. Whether they are is for
//! the parser to confirm. A text that could be cut into tokens in any but the obvious way is left alone.

use datafusion::common::ScalarValue;
use pgwire::api::Type;

const MAX_TEXT_BYTES: usize = 4 << 10;

/// A statement's text, and the types that are declared for its parameters.
pub type Signature = (String, Vec<u32>);

#[derive(Debug, PartialEq)]
pub struct Template {
    pub signature: Signature,
    pub values: Vec<ScalarValue>,
}

impl Template {
    pub fn of(text: &str) -> Option<Self> {
        let is_select = text.trim_start().get(..6).is_some_and(|verb| verb.eq_ignore_ascii_case("select"));
        if !is_select || text.len() > MAX_TEXT_BYTES || text.contains('\\') {
            return None;
        }
        let mut masked = String::with_capacity(text.len() + 8);
        let mut oids = Vec::new();
        let mut values = Vec::new();
        let mut previous = "";
        let mut is_in_list = false;
        let mut rest = text;
        while !rest.is_empty() {
            if ["$", "--", "/*"].iter().any(|start| rest.starts_with(start)) {
                return None;
            }
            let token;
            (token, rest) = rest.split_at(token_bytes(rest.as_bytes())?);
            let is_operand = matches!(previous, "=" | "<" | ">") || is_in_list && matches!(previous, "(" | ",");
            if let Some((value, oid)) = (is_operand && ends_operand(rest)).then(|| literal(token)).flatten() {
                values.push(value);
                oids.push(oid);
                masked.push('$');
                masked.push_str(&values.len().to_string());
            } else {
                masked.push_str(token);
            }
            if matches!(token, "(" | ")") {
                is_in_list = token == "(" && previous.eq_ignore_ascii_case("in");
            }
            if !token.trim_ascii().is_empty() {
                previous = token;
            }
        }
        Some(Self { signature: (masked, oids), values })
    }
}

/// The length of the quoted text, word, integer or single sign that `text` starts with.
fn token_bytes(text: &[u8]) -> Option<usize> {
    let is_in_word = |byte: &&u8| byte.is_ascii_alphanumeric() || **byte == b'_' || !byte.is_ascii();
    match text {
        [quote @ (b'\'' | b'"'), ..] => {
            let mut end = 0;
            while text.get(end) == Some(quote) {
                end += 2 + text[end + 1..].iter().position(|byte| byte == quote)?;
            }
            Some(end)
        }
        [b'-', b'0'..=b'9', ..] => Some(1 + text[1..].iter().take_while(is_in_word).count()),
        _ => Some(text.iter().take_while(is_in_word).count().max(1)),
    }
}

/// Whether a literal that `rest` follows has no more digits or parts, and no cast or arithmetic.
fn ends_operand(rest: &str) -> bool {
    let next = rest.trim_ascii_start();
    let is_keyword = next.len() < rest.len() && next.starts_with(|first: char| first.is_ascii_alphabetic());
    next.is_empty() || next.starts_with([';', ')', ',']) || is_keyword
}

/// A number has the type that the binder would give it. A quoted literal's is open, as that of an undeclared parameter is.
fn literal(token: &str) -> Option<(ScalarValue, u32)> {
    if let Some(quoted) = token.strip_prefix('\'') {
        return Some((quoted.strip_suffix('\'')?.replace("''", "'").into(), Type::UNKNOWN.oid()));
    }
    let number: i64 = token.parse().ok()?;
    Some(i32::try_from(number).map_or((number.into(), Type::INT8.oid()), |narrow| (narrow.into(), Type::INT4.oid())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compared_integers_and_quoted_literals_become_parameters() {
        let text = "select \"a=1 \", 'b=2 ' FROM t2 WHERE k>=-7 AND é IN ('it''s', 5000000000) ORDER BY 1 LIMIT 3;";
        let masked = "select \"a=1 \", 'b=2 ' FROM t2 WHERE k>=$1 AND é IN ($2, $3) ORDER BY 1 LIMIT 3;";
        let values = vec![(-7).into(), "it's".into(), 5_000_000_000_i64.into()];
        assert_eq!(Template::of(text), Some(Template { signature: (masked.into(), vec![23, 705, 20]), values }));
    }

    #[test]
    fn no_part_of_another_literal_is_taken() {
        let others =
            ["1.5", "1e3", "1_000", "1e-3", "99999999999999999999", "'a'\n'b'", "'1'::int", "E'a'", "x'1f'", "1 + 1"];
        let unsure = ["'open", "$$ = 1 $$", "1 -- = 2", "/* = 2 */ 1", "E'\\' = 1 '"];
        for value in others.into_iter().chain(unsure) {
            let template = Template::of(&format!("SELECT * FROM t WHERE k = {value}"));
            assert!(template.is_none_or(|template| template.values.is_empty()), "{value}");
        }
    }
}
