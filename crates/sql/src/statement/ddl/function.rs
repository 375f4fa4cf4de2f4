//! `CREATE FUNCTION`, `ALTER FUNCTION` and `DROP FUNCTION`.
//!
//! A function is saved in one form, whose body is an expression after `RETURN`. A body in quotes is rewritten to that.

use std::ops::ControlFlow;

use sqlparser::tokenizer::Token;

use super::{Action, Command, Cursor, IfExists};
use crate::bind::refuse;
use crate::functions::Builtin;
use crate::statement::cursor::Written;
use crate::statement::{is_word, parse_standard, source_text, tokens::tokenize};
use crate::{Error, Form, Result, SqlState, WrittenName, ast, quote_literal};

pub const CREATE_FUNCTION: &str = "CREATE FUNCTION";
/// Marks the expression that stands for a function's definition, in the query of [`stand_in`].
pub const DEFINITION: &str = "FUNCTION";
/// As in PostgreSQL.
const MAX_PARAMETERS: usize = 100;
const INVALID_FUNCTION: SqlState = SqlState::new(b"42P13");
const STRICT: [&str; 2] = ["strict", "returns null on null input"];
/// Hints for PostgreSQL's planner, and its defaults. What a body depends on is seen from the body.
const IDLE: [&str; 11] = [
    "immutable",
    "stable",
    "volatile",
    "leakproof",
    "not leakproof",
    "called on null input",
    "security invoker",
    "external security invoker",
    "parallel safe",
    "parallel restricted",
    "parallel unsafe",
];

pub struct Parameter {
    pub name: Option<String>,
    pub data_type: Written<ast::DataType>,
    pub default: Option<Written<ast::Expr>>,
}

/// A function as it is saved.
pub struct Function {
    pub name: ast::ObjectName,
    pub parameters: Vec<Parameter>,
    pub returns: Written<ast::DataType>,
    /// Whether it gives NULL if any argument is.
    pub is_strict: bool,
    /// PostgreSQL's letter for what it was declared to be: `i`mmutable, `s`table or `v`olatile.
    pub volatility: char,
    pub body: Written<ast::Expr>,
}

/// A function as `DROP` and `ALTER` name it. Without types, it is the only one of that name.
#[derive(Clone, Debug)]
pub struct Signature {
    pub name: WrittenName,
    pub types: Option<Vec<String>>,
}

impl Function {
    pub fn parse(saved: &str) -> Result<Self> {
        Cursor::over(saved, |cursor| {
            cursor.eat_any(&["create function", "create or replace function"]);
            let (name, parameters, returns) = heading(cursor)?;
            let mut words = Vec::new();
            cursor.expect("language sql")?;
            while let Some(found) = cursor.eat_any(&STRICT).or_else(|| cursor.eat_any(&IDLE)) {
                words.push(found);
            }
            cursor.expect("return")?;
            let declared = words.iter().find(|word| IDLE[..3].contains(word));
            Ok(Self {
                name,
                parameters,
                returns,
                is_strict: words.iter().any(|word| STRICT.contains(word)),
                volatility: declared.and_then(|word| word.chars().next()).unwrap_or('v'),
                body: cursor.parsed_expression()?,
            })
        })
    }

    /// Whether a call may have so many arguments.
    pub fn takes(&self, count: usize) -> bool {
        self.parameters.get(count..).is_some_and(|rest| rest.iter().all(|it| it.default.is_some()))
    }
}

/// If `saved` is a function's statement: the plain view that the catalog takes it for.
pub fn stand_in(saved: &str) -> Result<Option<ast::CreateView>> {
    if !saved.starts_with(CREATE_FUNCTION) {
        return Ok(None);
    }
    let view = format!("CREATE VIEW f AS SELECT {} AS value", quote_literal(saved));
    let ast::Statement::CreateView(mut view) = parse_standard(tokenize(&view)?)? else {
        return Err(Error::internal(view));
    };
    view.name = Function::parse(saved)?.name;
    _ = crate::visit::visit_expressions_mut(&mut view.query, |text| {
        *text = ast::Expr::Prefixed { prefix: ast::Ident::new(DEFINITION), value: Box::new(text.clone()) };
        ControlFlow::Break(())
    });
    Ok(Some(view))
}

/// `None` if the statement is about something else.
pub fn command(cursor: &mut Cursor) -> Result<Option<(&'static str, Command)>> {
    let starts = ["create function", "create or replace function", "drop function", "alter function"];
    Ok(Some(match cursor.eat_any(&starts) {
        None => return Ok(None),
        Some("drop function") => {
            let (if_exists, signatures) = (cursor.eat("if exists"), cursor.list(signature)?);
            let cascade = cursor.eat_any(&["cascade", "restrict"]) == Some("cascade");
            let then = Command::Drop { noun: "function", names: Vec::new(), if_exists, cascade };
            ("DROP FUNCTION", Command::OfFunctions { signatures, then: Box::new(then) })
        }
        Some("alter function") => {
            let signature = signature(cursor)?;
            let owner = super::alter::owner(cursor)
                .ok_or_else(|| Error::unsupported("ALTER FUNCTION").with_hint("Use CREATE OR REPLACE FUNCTION."))?;
            let (name, actions) = (signature.name.clone(), vec![Action::SetOwner(owner)]);
            let then = Command::Alter { noun: "function", name, if_exists: false, actions };
            ("ALTER FUNCTION", Command::OfFunctions { signatures: vec![signature], then: Box::new(then) })
        }
        Some(start) => {
            let if_exists = if start.contains("replace") { IfExists::Replace } else { IfExists::Fail };
            let saved = to_save(cursor)?;
            let name = Some(WrittenName::of(&Function::parse(&saved)?.name)?);
            cursor.rewritten = Some(saved);
            (CREATE_FUNCTION, Command::Create { name, form: Form::View, if_exists })
        }
    }))
}

fn to_save(cursor: &mut Cursor) -> Result<String> {
    let heading = cursor.written(heading)?;
    let (mut words, mut body, mut has_language) = (String::new(), None, false);
    while !cursor.is_at_end() {
        if let Some(found) = cursor.eat_any(&STRICT).or_else(|| cursor.eat_any(&IDLE)) {
            words += &format!(" {}", found.to_uppercase());
        } else if cursor.eat("cost") {
            cursor.advance();
        } else if cursor.eat("language") {
            let language = cursor.word()?.to_lowercase();
            refuse(&[(language != "sql", &format!("a function in the language {language}"))])?;
            has_language = true;
        } else if body.is_none() && cursor.eat("as") {
            body = Some(Err(quoted(cursor)?));
        } else if body.is_none() && cursor.eat("return") {
            body = Some(Ok(cursor.expression()?));
        } else {
            let clauses = ["security definer", "external security definer", "set", "begin atomic", "window", "rows"];
            let refusal = |clause: &str| Error::unsupported(format!("{} in a function", clause.to_uppercase()));
            return Err(cursor.eat_any(&clauses).map_or_else(|| cursor.expected("the function's body"), refusal));
        }
    }
    let body = match body.ok_or_else(|| invalid("no function body specified"))? {
        Ok(expression) => expression,
        Err(query) if has_language => first_value_of(&query)?,
        Err(_) => return Err(invalid("no language specified")),
    };
    Ok(format!("{CREATE_FUNCTION} {heading} LANGUAGE sql{words} RETURN {body}"))
}

fn heading(cursor: &mut Cursor) -> Result<(ast::ObjectName, Vec<Parameter>, Written<ast::DataType>)> {
    let (name, parameters) = (cursor.object_name()?, parameters(cursor)?);
    if parameters.windows(2).any(|pair| pair[0].default.is_some() && pair[1].default.is_none()) {
        return Err(invalid("input parameters after one with a default value must also have defaults"));
    }
    let names = Vec::from_iter(parameters.iter().filter_map(|it| it.name.as_ref()));
    if let Some((_, twin)) = names.iter().enumerate().find(|(at, name)| names[..*at].contains(name)) {
        return Err(invalid(&format!("parameter name \"{twin}\" used more than once")));
    }
    cursor.expect("returns")?;
    if let Some(what) = cursor.eat_any(&["setof", "table", "trigger", "event_trigger", "void", "record"]) {
        return Err(Error::unsupported(format!("a function that RETURNS {}", what.to_uppercase())));
    }
    Ok((name, parameters, cursor.parsed_type()?))
}

fn parameters(cursor: &mut Cursor) -> Result<Vec<Parameter>> {
    let all =
        cursor.in_parentheses(|cursor| if cursor.is_at(")") { Ok(Vec::new()) } else { cursor.list(parameter) })?;
    if all.len() > MAX_PARAMETERS {
        return Err(Error::new(SqlState::new(b"54023"), format!("a function has at most {MAX_PARAMETERS} parameters")));
    }
    Ok(all)
}

fn parameter(cursor: &mut Cursor) -> Result<Parameter> {
    if let Some(mode) = cursor.eat_any(&["out", "inout", "in out", "variadic"]) {
        return Err(Error::unsupported(format!("a parameter that is {}", mode.to_uppercase())));
    }
    cursor.eat("in");
    // Only what follows tells `date` from `date date`.
    let ends = |cursor: &Cursor| [",", ")", "=", "default"].iter().any(|end| cursor.is_at(end));
    let is_only_a_type = cursor.would(|cursor| cursor.parsed_type().is_ok() && ends(cursor));
    let name = (!is_only_a_type).then(|| cursor.word()).transpose()?;
    let data_type = cursor.parsed_type()?;
    let default = cursor.eat_any(&["default", "="]).map(|_| cursor.parsed_expression()).transpose()?;
    Ok(Parameter { name, data_type, default })
}

fn signature(cursor: &mut Cursor) -> Result<Signature> {
    let name = cursor.name()?;
    let parameters = cursor.is_at("(").then(|| parameters(cursor)).transpose()?;
    Ok(Signature { name, types: parameters.map(|all| all.into_iter().map(|it| it.data_type.text).collect()) })
}

fn quoted(cursor: &mut Cursor) -> Result<String> {
    let Token::DollarQuotedString(body) = cursor.peek(0).token.clone() else { return cursor.literal() };
    cursor.advance();
    Ok(body.value)
}

/// An expression for the value in the first row of `body`, or NULL if it has none.
fn first_value_of(body: &str) -> Result<String> {
    let tokens = tokenize(body)?;
    let mut statements = tokens.split(|token| token.token == Token::SemiColon).filter(|it| !it.is_empty());
    let unfit = || Error::unsupported("a function whose body is anything but one SELECT");
    let (Some(tokens), None) = (statements.next(), statements.next()) else { return Err(unfit()) };
    let (text, statements) = (source_text(body, tokens), crate::parse(body)?);
    let [crate::Statement::Query(crate::statement::Query { query, as_of: None })] = &statements[..] else {
        return Err(unfit());
    };
    // An expression alone needs no subquery, and so no join.
    let alone = Cursor::over(&text, |cursor| {
        cursor.expect("select")?;
        refuse(&[(cursor.is_at("distinct") || cursor.is_at("all"), "")])?;
        let value = cursor.expression()?;
        cursor.eat("as").then(|| cursor.word()).transpose().map(|_| value)
    });
    // The parser keeps no trace of `LIMIT ALL`.
    let has_limit = query.limit_clause.is_some() || tokens.last().is_some_and(|last| is_word(last, "all"));
    Ok(match alone {
        Ok(value) if !calls_for_rows(query) => value,
        _ if !has_limit && query.fetch.is_none() => format!("({text} LIMIT 1)"),
        _ if has_limit_of_one(query) => format!("({text})"),
        _ => format!("(SELECT * FROM ({text}) AS result LIMIT 1)"),
    })
}

/// Whether it calls a function that returns rows.
fn calls_for_rows(query: &ast::Query) -> bool {
    let returns_rows = |name: &ast::ObjectName| {
        WrittenName::of(name).is_ok_and(|it| Builtin::named(&it.name).iter().any(|it| it.returns_rows()))
    };
    let found = crate::visit::visit_expressions(query, |part| match part {
        ast::Expr::Function(call) if returns_rows(&call.name) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    found.is_break()
}

fn has_limit_of_one(query: &ast::Query) -> bool {
    matches!(&query.limit_clause, Some(ast::LimitClause::LimitOffset { limit: Some(limit), .. }) if limit.to_string() == "1")
}

fn invalid(message: &str) -> Error {
    Error::new(INVALID_FUNCTION, message)
}
