//! Refuses the clauses of definitions and of session commands that nothing acts on.
//!
//! The parser knows the SQL of many systems. Each of its nodes is taken apart here field by field, without `..`, so that
//! the compiler shows a field that is not accounted for. A field that is `_` is either acted on by whoever runs the
//! statement, or only says how it was spelled. Queries and writes are taken apart by the binder.

use sqlparser::tokenizer::Token;

use super::{TokenWithSpan, is_word};
use crate::bind::{refuse, refuse_foreign};
use crate::{Error, Result, ast};

pub fn check(statement: &ast::Statement) -> Result<()> {
    use ast::Statement as Ast;
    match statement {
        Ast::CreateView(view) => create_view(view),
        // There are no tables that inherit, and nothing cascades along foreign keys.
        Ast::Truncate(ast::Truncate {
            table_names: _,
            partitions,
            table: _,
            if_exists,
            identity: _,
            cascade: _,
            on_cluster,
        }) => refuse_foreign(&[partitions.is_some(), *if_exists, on_cluster.is_some()]),
        Ast::StartTransaction {
            modes: _,
            begin: _,
            transaction: _,
            modifier,
            statements,
            exception,
            has_end_keyword,
        } => refuse_foreign(&[modifier.is_some(), !statements.is_empty(), exception.is_some(), *has_end_keyword]),
        Ast::Commit { chain, end: _, modifier } => {
            refuse(&[(*chain, "AND CHAIN")])?;
            refuse_foreign(&[modifier.is_some()])
        }
        Ast::Rollback { chain, savepoint: _ } => refuse(&[(*chain, "AND CHAIN")]),
        Ast::Set(set) => self::set(set),
        Ast::Fetch { name: _, direction: _, position: _, into } => refuse_foreign(&[into.is_some()]),
        // Any other has no clause but those that it is run by, does nothing, or is refused as a whole.
        _ => Ok(()),
    }
}

/// The parser does not know this clause, which ends a window.
pub fn refuse_frame_exclusion(tokens: &[TokenWithSpan]) -> Result<()> {
    let is_any = |token, words: &[&str]| words.iter().any(|word| is_word(token, word));
    let has_one = tokens.array_windows().any(|[bound, exclude, rows]| {
        is_word(exclude, "exclude")
            && is_any(bound, &["preceding", "following", "row"])
            && is_any(rows, &["current", "group", "ties", "no"])
    });
    refuse(&[(has_one, "a frame's EXCLUDE")])
}

fn create_view(view: &ast::CreateView) -> Result<()> {
    let ast::CreateView {
        or_alter,
        or_replace: _,
        materialized: _,
        secure,
        name: _,
        name_before_not_exists: _,
        columns,
        query: _,
        options: _,
        cluster_by,
        comment,
        with_no_schema_binding,
        if_not_exists: _,
        temporary,
        copy_grants,
        to,
        params,
    } = view;
    refuse(&[(*temporary, "a temporary view that is materialized or replaced")])?;
    refuse_foreign(&[
        *or_alter || *secure || *with_no_schema_binding || *copy_grants,
        !cluster_by.is_empty() || comment.is_some() || to.is_some() || params.is_some(),
        columns
            .iter()
            .any(|ast::ViewColumnDef { name: _, data_type, options }| data_type.is_some() || options.is_some()),
    ])
}

fn set(set: &ast::Set) -> Result<()> {
    match set {
        ast::Set::SingleAssignment { scope, hivevar, variable: _, values: _ } => {
            refuse_foreign(&[*scope == Some(ast::ContextModifier::Global), *hivevar])
        }
        ast::Set::SetNames { charset_name: _, collation_name } => refuse_foreign(&[collation_name.is_some()]),
        _ => Ok(()),
    }
}

/// Refuses by name the forms of recursion that the standard parser lacks.
pub fn refuse_other_recursion(tokens: &[TokenWithSpan]) -> Result<()> {
    let Some(start) = tokens.iter().position(|token| is_word(token, "recursive")) else { return Ok(()) };
    let has_words = |at: usize, words: &[&str]| {
        words.iter().zip(at..).all(|(word, at)| tokens.get(at).is_some_and(|token| is_word(token, word)))
    };
    if has_words(0, &["create"]) && has_words(start, &["recursive", "view"]) {
        return Err(Error::unsupported("CREATE RECURSIVE VIEW").with_hint("Write WITH RECURSIVE in the view's query."));
    }
    for at in (start + 1..tokens.len()).filter(|&at| tokens[at - 1].token == Token::RParen) {
        let is_search = ["depth", "breadth"].iter().any(|order| has_words(at, &["search", order, "first"]));
        let mut after_columns = (at + 2..tokens.len()).step_by(2).filter(|&at| tokens[at].token != Token::Comma);
        if is_search || has_words(at, &["cycle"]) && after_columns.next().is_some_and(|at| has_words(at, &["set"])) {
            return Err(Error::unsupported("SEARCH or CYCLE").with_hint("Carry the path in a column, as an array."));
        }
    }
    Ok(())
}
