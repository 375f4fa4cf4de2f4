//! Says what the standard parser lacks in words that it has.

use std::ops::ControlFlow;

use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::spelling::is_keyword;
use super::tokens::tokenize;
use super::{is_word, source_text};
use crate::{Error, Result, ast};

/// The same statement, or one with the same effect and tag.
pub fn for_standard_parser(mut tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>> {
    global_for_as_of(&mut tokens)?;
    match &mut tokens[..] {
        // These do nothing, whatever their options and tables.
        [first, ..] if is_word(first, "vacuum") => return tokenize("VACUUM"),
        [first, ..] if is_any(first, &["analyze", "analyse"]) => return tokenize("ANALYZE"),
        // No constraint that is enforced can be deferred.
        [first, second, _, .., last]
            if is_word(first, "set") && is_word(second, "constraints") && is_any(last, &["deferred", "immediate"]) =>
        {
            return tokenize("SET TRANSACTION");
        }
        [first, rest @ ..] if is_word(first, "copy") => {
            for token in rest.iter_mut().skip_while(|token| !is_any(token, &["stdin", "stdout"])) {
                if is_any(token, &["on", "off"]) {
                    token.token = Token::make_keyword(if is_word(token, "on") { "TRUE" } else { "FALSE" });
                }
            }
        }
        [first, ..] if is_word(first, "create") => limit_for_fetch(&mut tokens),
        _ => {
            leave_out_only(&mut tokens);
            limit_for_fetch(&mut tokens);
        }
    }
    Ok(tokens)
}

/// The parser knows `ASOF JOIN` only in another form, but has a mark for a join that is `GLOBAL`, which we refuse.
fn global_for_as_of(tokens: &mut [TokenWithSpan]) -> Result<()> {
    for at in 1..tokens.len() {
        let mut kind = tokens[at + 1..]
            .iter()
            .take(3)
            .skip_while(|it| is_any(it, &["inner", "left", "right", "full", "outer", "cross"]));
        if !is_any(&tokens[at], &["asof", "global"])
            || !kind.next().is_some_and(|it| is_word(it, "join"))
            || !may_end_operand(&tokens[at - 1])
        {
            continue;
        }
        if is_word(&tokens[at], "global") {
            return Err(Error::unsupported("GLOBAL JOIN"));
        }
        tokens[at].token = Token::make_keyword("GLOBAL");
    }
    Ok(())
}

/// Whether a table or an expression can end with `token`. If not, a word after it is a name.
fn may_end_operand(token: &TokenWithSpan) -> bool {
    const BEFORE_NAMES: [&str; 13] =
        ["as", "from", "join", "using", "only", "on", "and", "or", "not", "like", "ilike", "to", "escape"];
    match &token.token {
        Token::Word(_) => !is_any(token, &BEFORE_NAMES),
        Token::Number(..) | Token::Placeholder(_) | Token::DollarQuotedString(_) => true,
        other => other.to_string().ends_with([')', ']', '\'']),
    }
}

/// No table inherits from another, so `ONLY` before one means nothing.
fn leave_out_only(tokens: &mut Vec<TokenWithSpan>) {
    let is_name = |token: &TokenWithSpan| match &token.token {
        Token::Word(word) => word.quote_style.is_some() || !is_keyword(&word.value) && !is_word(token, "set"),
        _ => false,
    };
    let is_needless = |near: &[TokenWithSpan]| {
        is_word(&near[1], "only") && is_any(&near[0], &["from", "join", "update", "using"]) && is_name(&near[2])
    };
    let mut needless = Vec::from_iter([false].into_iter().chain(tokens.windows(3).map(is_needless))).into_iter();
    tokens.retain(|_| needless.next() != Some(true));
}

/// The parser takes only a literal or a parameter in `FETCH FIRST (count) ROWS ONLY`, but anything after `LIMIT`.
/// With ties it becomes `LIMIT (count) FETCH ROWS WITH TIES`, which [`TiedCounts`] turns back.
fn limit_for_fetch(tokens: &mut Vec<TokenWithSpan>) {
    // For each open parenthesis, its position.
    let (mut open, mut needless) = (Vec::new(), Vec::new());
    for at in 0..tokens.len() {
        match tokens[at].token {
            Token::LParen => open.push(at),
            Token::RParen
                if let Some(start) = open.pop()
                    && let ([.., fetch, first], [_, rows, end, ..]) = (&tokens[..start], &tokens[at..])
                    && is_word(fetch, "fetch")
                    && is_any(first, &["first", "next"])
                    && is_any(rows, &["row", "rows"])
                    && is_any(end, &["only", "with"]) =>
            {
                if is_word(end, "only") {
                    needless.extend([start - 1, at + 1, at + 2]);
                } else {
                    tokens[start - 1..=at].rotate_left(1);
                    tokens[at].token = Token::make_keyword("FETCH");
                    needless.iter_mut().filter(|it| **it > start).for_each(|it| *it -= 1);
                }
                tokens[start - 2].token = Token::make_keyword("LIMIT");
            }
            _ => {}
        }
    }
    needless.sort_unstable();
    let mut positions = 0..;
    tokens.retain(|_| positions.next().is_some_and(|at| needless.binary_search(&at).is_err()));
}

/// Gives each `FETCH ... WITH TIES` the count that [`limit_for_fetch`] has taken from it.
pub struct TiedCounts;

impl ast::VisitorMut for TiedCounts {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<()> {
        if let Some(ast::Fetch { with_ties: true, quantity: quantity @ None, .. }) = &mut query.fetch
            && let Some(ast::LimitClause::LimitOffset { limit, .. }) = &mut query.limit_clause
        {
            *quantity = limit.take_if(|count| matches!(count, ast::Expr::Nested(_)));
            query
                .limit_clause
                .take_if(|it| matches!(it, ast::LimitClause::LimitOffset { limit: None, offset: None, .. }));
        }
        ControlFlow::Continue(())
    }
}

/// The text of a `CREATE TEMPORARY` without that word. `None` for any other statement.
pub fn without_temporary(text: &str, tokens: &[TokenWithSpan]) -> Option<String> {
    let (_, rest) = tokens.split_first().filter(|(first, _)| is_word(first, "create"))?;
    let rest = &rest[usize::from(is_any(rest.first()?, &["global", "local"]))..];
    let (_, rest) = rest.split_first().filter(|(first, _)| is_any(first, &["temp", "temporary"]))?;
    is_any(rest.first()?, &["table", "view", "sequence"]).then(|| format!("CREATE {}", source_text(text, rest)))
}

fn is_any(token: &TokenWithSpan, words: &[&str]) -> bool {
    words.iter().any(|word| is_word(token, word))
}
