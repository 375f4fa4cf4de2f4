//! Writes names and text into statements, so that parsing gives them back unchanged.
//!
//! The parser's own printer does not: it takes two quotes in a row, or a quote after a backslash, for an escaped one.

use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::tokenizer::{Location, Span, Token, TokenWithSpan, Tokenizer};

use super::{identifier, is_word, source_text};
use crate::ast;

pub fn quote_identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Those that PostgreSQL quotes when they are names.
const KEYWORDS: &str = "\
    all analyse analyze and any array as asc asymmetric authorization between bigint binary bit boolean both case \
    cast char character check coalesce collate collation column concurrently constraint create cross \
    current_catalog current_date current_role current_schema current_time current_timestamp current_user dec \
    decimal default deferrable desc distinct do else end except exists extract false fetch float for foreign freeze \
    from full grant greatest group grouping having ilike in initially inner inout int integer intersect interval \
    into is isnull join lateral leading least left like limit localtime localtimestamp national natural nchar none \
    normalize not notnull null nullif numeric offset on only or order out outer overlaps overlay placing position \
    precision primary real references returning right row select session_user setof similar smallint some substring \
    symmetric table tablesample then time timestamp to trailing treat trim true union unique user using values \
    varchar variadic verbose when where window with xmlattributes xmlconcat xmlelement xmlexists xmlforest \
    xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable";

pub(super) fn is_keyword(word: &str) -> bool {
    KEYWORDS.split(' ').any(|keyword| keyword.eq_ignore_ascii_case(word))
}

/// A name as it would be written in SQL.
pub fn spelled(name: &str) -> String {
    let is_plain =
        |(at, each): (usize, char)| each.is_ascii_lowercase() || each == '_' || at > 0 && each.is_ascii_digit();
    let is_word = !name.is_empty() && name.char_indices().all(is_plain);
    if is_word && !is_keyword(name) { name.to_owned() } else { quote_identifier(name) }
}

/// A name that may have several parts.
pub(super) fn quote_name(name: &ast::ObjectName) -> String {
    let parts = name.0.iter().filter_map(|part| part.as_ident());
    Vec::from_iter(parts.map(|part| quote_identifier(&identifier(part)))).join(".")
}

pub fn quote_literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// The statement that created the relation `name`, saying that name. Only an index's may have left it out.
pub fn with_name(statement: &str, name: &str) -> String {
    let mut tokens = Tokenizer::new(&PostgreSqlDialect {}, statement).tokenize_with_location().unwrap_or_default();
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    let opening = ["create", "unique", "index", "concurrently"];
    let pass = |at: usize, word| at + usize::from(tokens.get(at).is_some_and(|token| is_word(token, word)));
    let length = opening.into_iter().fold(0, pass);
    let length = if ["if", "not", "exists"].into_iter().fold(length, pass) == length + 3 { length + 3 } else { length };
    match tokens.split_at(length) {
        (before @ [_, _, ..], after @ [on, ..]) if is_word(on, "on") => {
            format!("{} {} {}", source_text(statement, before), quote_identifier(name), source_text(statement, after))
        }
        _ => statement.to_owned(),
    }
}

/// A `CREATE` of a table or a view, with one more option in its `WITH`.
pub fn with_option(statement: &str, option: &str) -> String {
    let tokens = super::tokens::tokenize(statement).unwrap_or_default();
    let mut depth = 0;
    let clause = tokens.iter().position(|token| {
        depth += i32::from(token.token == Token::LParen) - i32::from(token.token == Token::RParen);
        depth == 0 && (is_word(token, "with") || is_word(token, "as"))
    });
    let text = |tokens| source_text(statement, tokens);
    match clause.map(|position| tokens.split_at(position)) {
        Some((before, [with, _, after @ ..])) if is_word(with, "with") => {
            format!("{} WITH ({option}, {}", text(before), text(after))
        }
        Some((before, after)) => format!("{} WITH ({option}) {}", text(before), text(after)),
        None => format!("{statement} WITH ({option})"),
    }
}

/// A `CREATE` of a view, with `options` in place of those that it has. They may be none.
pub fn with_only_options(statement: &str, options: &str) -> String {
    let tokens = super::tokens::tokenize(statement).unwrap_or_default();
    let position_of = |words: &[&str]| {
        let mut depth = 0;
        tokens.iter().position(|token| {
            depth += i32::from(token.token == Token::LParen) - i32::from(token.token == Token::RParen);
            depth == 0 && words.iter().any(|word| is_word(token, word))
        })
    };
    let Some((start, end)) = position_of(&["with", "as"]).zip(position_of(&["as"])) else { return statement.into() };
    let clause = if options.is_empty() { String::new() } else { format!(" WITH ({options})") };
    format!("{}{clause} {}", source_text(statement, &tokens[..start]), source_text(statement, &tokens[end..]))
}

/// The query in a `CREATE` of a view.
pub fn query_in(statement: &str) -> Option<String> {
    let tokens = super::tokens::tokenize(statement).ok()?;
    let mut depth = 0;
    let before = tokens.iter().position(|token| {
        depth += i32::from(token.token == Token::LParen) - i32::from(token.token == Token::RParen);
        depth == 0 && is_word(token, "as")
    })?;
    Some(source_text(statement, super::emit::without_clause(&tokens[before + 1..])).to_string())
}

/// A copy of `part` that is only good for printing. The parser's own printer does not escape all quotes in texts.
pub fn printable<T: Clone + crate::visit::Syntax>(part: &T) -> T {
    let mut copy = part.clone();
    _ = crate::visit::visit_expressions_mut(&mut copy, |expression| {
        if let ast::Expr::Value(literal) = expression
            && let ast::Value::SingleQuotedString(text) = &literal.value
        {
            literal.value = ast::Value::Placeholder(quote_literal(text));
        }
        std::ops::ControlFlow::<()>::Continue(())
    });
    copy
}

/// Finds the tokenizer's locations in a text.
pub(super) struct Offsets(Vec<Vec<u32>>);

impl Offsets {
    pub fn of(text: &str) -> Self {
        let mut lines = vec![Vec::new()];
        for (offset, character) in text.char_indices().chain([(text.len(), ' ')]) {
            lines.last_mut().expect("there is a line").push(offset as u32);
            lines.extend((character == '\n').then(Vec::new));
        }
        Self(lines)
    }

    /// In bytes.
    pub fn at(&self, location: Location) -> usize {
        self.0[location.line as usize - 1][location.column as usize - 1] as usize
    }
}

pub fn span_of(name: &ast::ObjectName) -> Span {
    Span::union_iter(name.0.iter().filter_map(|part| part.as_ident()).map(|part| part.span))
}

/// `text` with others in place of some of its stretches. One that lies within another, or repeats it, is left out.
pub fn spliced(text: &str, mut edits: Vec<(Span, String)>) -> String {
    edits.retain(|(span, _)| *span != Span::empty());
    edits.sort_by_key(|(span, _)| (span.start, std::cmp::Reverse(span.end)));
    edits.dedup_by_key(|(span, _)| *span);
    let offsets = Offsets::of(if edits.is_empty() { "" } else { text });
    let (mut spliced, mut done) = (String::new(), 0);
    let mut append = |piece: &str| {
        // What is replaced may have needed no blank beside it, as in `FROM"t"`.
        let is_of_word = |character: char| character.is_alphanumeric() || "_$'\"".contains(character);
        spliced.extend((spliced.ends_with(is_of_word) && piece.starts_with(is_of_word)).then_some(' '));
        spliced.push_str(piece);
    };
    for (span, replacement) in edits {
        let Some(kept) = text.get(done..offsets.at(span.start)) else { continue };
        append(kept);
        append(&replacement);
        done = offsets.at(span.end);
    }
    append(&text[done..]);
    spliced
}

/// Finds the parentheses of the calls in a text, whose places the parser does not keep.
pub struct Calls<'a> {
    text: &'a str,
    tokens: std::cell::OnceCell<Vec<TokenWithSpan>>,
}

impl<'a> Calls<'a> {
    pub fn of(text: &'a str) -> Self {
        Self { text, tokens: std::cell::OnceCell::new() }
    }

    /// From the name of the `function` there to its closing parenthesis.
    pub fn whole(&self, function: Span) -> Option<Span> {
        self.until(function, &[Token::RParen]).map(|(_, end)| function.union(&end.span))
    }

    pub fn first_argument(&self, function: Span) -> Option<Span> {
        let (argument, _) = self.until(function, &[Token::RParen, Token::Comma])?;
        Some(argument.first()?.span.union(&argument.last()?.span))
    }

    /// The edits that cast each argument of the `function` there to its type among `types`, if it has one.
    pub fn casts(&self, function: Span, types: &[Option<String>]) -> Vec<(Span, String)> {
        let Some((within, end)) = self.until(function, &[Token::RParen]) else { return Vec::new() };
        let tokens = self.tokens();
        let start = &tokens[tokens.partition_point(|token| token.span.start < function.end)];
        let mut depth = 0;
        let commas = within.iter().filter(|it| {
            depth += nesting(&it.token);
            depth == 0 && it.token == Token::Comma
        });
        let type_of = |position: Option<usize>| types.get(position?)?.as_ref();
        let edit = |(position, sign): (usize, &TokenWithSpan)| {
            let closed = type_of(position.checked_sub(1)).map(|name| format!(" AS {name})")).unwrap_or_default();
            (sign.span, format!("{closed}{}{}", sign.token, type_of(Some(position)).map_or("", |_| "CAST(")))
        };
        [start].into_iter().chain(commas).chain([end]).enumerate().map(edit).collect()
    }

    /// Whether the text has a name of three parts, such as `shop.orders.id`.
    pub fn has_long_name(&self) -> bool {
        self.tokens().windows(3).any(|three| three[0].token == Token::Period && three[2].token == Token::Period)
    }

    fn tokens(&self) -> &[TokenWithSpan] {
        self.tokens.get_or_init(|| super::tokens::tokenize(self.text).unwrap_or_default())
    }

    /// The tokens within the call up to the first of `ends` that is not nested, and that.
    fn until(&self, function: Span, ends: &[Token]) -> Option<(&[TokenWithSpan], &TokenWithSpan)> {
        let tokens = self.tokens();
        let within = tokens.get(tokens.partition_point(|token| token.span.start < function.end) + 1..)?;
        let mut depth = 0;
        let end = within.iter().position(|TokenWithSpan { token, .. }| {
            let is_end = depth == 0 && ends.contains(token);
            depth += nesting(token);
            is_end
        })?;
        Some((&within[..end], &within[end]))
    }
}

fn nesting(token: &Token) -> i32 {
    i32::from(matches!(token, Token::LParen | Token::LBracket))
        - i32::from(matches!(token, Token::RParen | Token::RBracket))
}

/// Where `expression` names `column`.
fn uses_of(expression: &str, column: &str) -> Vec<Span> {
    let mut spans = Vec::new();
    for parsed in super::parse_expression(expression).iter() {
        _ = crate::visit::visit_expressions(parsed, |part| {
            let name = match part {
                ast::Expr::Identifier(name) => Some(name),
                ast::Expr::CompoundIdentifier(parts) => parts.last(),
                _ => None,
            };
            spans.extend(name.filter(|name| identifier(name) == column).map(|name| name.span));
            std::ops::ControlFlow::<()>::Continue(())
        });
    }
    spans
}

pub fn names_column(expression: &str, column: &str) -> bool {
    !uses_of(expression, column).is_empty()
}

pub fn with_column_renamed(expression: &str, old: &str, new: &str) -> String {
    with_column_replaced(expression, old, &spelled(new))
}

/// `value` is in SQL.
pub fn with_column_replaced(expression: &str, column: &str, value: &str) -> String {
    spliced(expression, uses_of(expression, column).into_iter().map(|span| (span, value.to_owned())).collect())
}
