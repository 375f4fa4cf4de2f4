//! Parses text into statements: PostgreSQL's syntax, with `AS OF` and `SUBSCRIBE` added.
//!
//! Parsing needs no catalog. It sorts statements by who runs them, and refuses any that would touch the server's files.

mod clauses;
mod connector;
mod cursor;
mod ddl;
mod declare;
mod depth;
mod dialect;
mod emit;
mod producer;
mod respell;
mod spelling;
mod subscribe;
mod tokens;
mod unparsed;
mod user;

use std::sync::Arc;

pub use connector::{ConnectorAction, ConnectorChange, ConnectorDefinition, ConnectorObject};
pub use cursor::Cursor;
use datafusion::common::ScalarValue;
pub use ddl::function::{CREATE_FUNCTION, DEFINITION, Function, Signature};
pub use ddl::{Action, Alter, ColumnAction, Command, IfExists};
pub use declare::Declare;
pub(crate) use emit::emits_on_close;
pub use producer::DropProducer;
use repr::Time;
pub(crate) use spelling::{
    Calls, names_column, query_in, span_of, spliced, with_column_renamed, with_column_replaced, with_only_options,
    with_option,
};
pub use spelling::{printable, quote_identifier, quote_literal, spelled, with_name};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::{Token, TokenWithSpan};
pub use subscribe::{After, ReadOrigin, ResumePoint, Subscribe, SubscribeOptions};
pub use user::{Objects, Password, UserAction, UserChange};

use crate::budget::{self, Planning};
use crate::{Edition, Error, Result, SqlState, WrittenName, ast};

#[derive(Clone, Debug)]
pub enum Statement {
    /// For [`Session::prepare`](crate::Session::prepare), then [`Prepared::query`](crate::Prepared::query).
    Query(Query),
    /// For [`Session::prepare`](crate::Session::prepare), then [`Prepared::write`](crate::Prepared::write).
    Write(Write),
    /// For [`Session::prepare`](crate::Session::prepare), then [`Prepared::subscription`](crate::Prepared::subscription).
    Subscribe(Subscribe),
    /// For [`Catalog::alter`](crate::Catalog::alter).
    Alter(Alter),
    /// For [`Catalog::explain`](crate::Catalog::explain).
    Explain(Box<Statement>),
    /// Of a query, for [`Prepared::analyze`](crate::Prepared::analyze).
    ExplainAnalyze(Box<Statement>),
    CopyFrom(CopyFrom),
    CopyTo(CopyTo),
    Declare(Declare),
    User(UserChange),
    DropProducer(DropProducer),
    Connector(ConnectorChange),
    /// What concerns a connection and not the data (`BEGIN`, `SET`, `SHOW`), or is not supported at all.
    Other(Box<ast::Statement>),
}

#[derive(Clone, Debug)]
pub struct Query {
    pub query: Box<ast::Query>,
    pub as_of: Option<Moment>,
}

/// An `INSERT`, `UPDATE` or `DELETE`.
#[derive(Clone, Debug)]
pub struct Write {
    pub verb: Verb,
    /// Shared, since an `INSERT` of many rows is large.
    pub(crate) ast: Arc<ast::Statement>,
    /// All the tables that its statement names, if that is a `TRUNCATE ... CASCADE`.
    pub(crate) cascade: Option<Arc<[WrittenName]>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    Insert,
    Update,
    Delete,
    /// A `DELETE` of every row, by another name.
    Truncate,
}

/// The write that follows a `WITH`.
pub(crate) fn write_in(query: &ast::Query) -> Option<&ast::Statement> {
    use ast::SetExpr::{Delete, Insert, Update};
    if let Insert(write) | Update(write) | Delete(write) = &*query.body { Some(write) } else { None }
}

impl Verb {
    fn of(statement: &ast::Statement) -> Option<Self> {
        match statement {
            ast::Statement::Insert(_) => Some(Self::Insert),
            ast::Statement::Update(_) => Some(Self::Update),
            ast::Statement::Delete(_) => Some(Self::Delete),
            ast::Statement::Query(query) => Self::of(write_in(query)?),
            _ => None,
        }
    }

    /// The command's tag in the Postgres protocol.
    pub fn tag(self, rows: u64) -> String {
        match self {
            Self::Insert => format!("INSERT 0 {rows}"),
            Self::Update => format!("UPDATE {rows}"),
            Self::Delete => format!("DELETE {rows}"),
            Self::Truncate => "TRUNCATE TABLE".to_owned(),
        }
    }
}

/// `COPY table (columns) FROM STDIN`.
#[derive(Clone, Debug)]
pub struct CopyFrom {
    pub table: WrittenName,
    /// Empty if the statement names none. It may include `_diff`.
    pub columns: Vec<String>,
    pub options: CopyOptions,
}

/// `COPY ... TO STDOUT`.
#[derive(Clone, Debug)]
pub struct CopyTo {
    /// A [`Statement::Query`] or a [`Statement::Subscribe`].
    pub rows: Box<Statement>,
    pub options: CopyOptions,
}

#[derive(Clone, Debug)]
pub struct CopyOptions {
    pub options: Vec<ast::CopyOption>,
    pub legacy_options: Vec<ast::CopyLegacyOption>,
}

impl Statement {
    /// The parameter that follows `AS OF` or `AFTER`, and its type unless the client declares one.
    pub fn time_parameter(&self) -> Option<(usize, crate::SqlType)> {
        match self {
            Self::Query(Query { as_of: Some(Moment::Parameter(index)), .. }) => Some((*index, crate::SqlType::Int64)),
            Self::Subscribe(Subscribe { after: Some(After::Parameter(index)), options, .. }) => {
                Some((*index, if options.trust_time { crate::SqlType::Int64 } else { crate::SqlType::Text }))
            }
            _ => None,
        }
    }

    /// What follows its `AS OF` or `AFTER`, if that is known given `parameters`.
    pub fn past_point(&self, parameters: &[ScalarValue]) -> Option<ResumePoint> {
        match self {
            Self::Query(query) => Some(ResumePoint { origin: None, time: query.as_of?.time(parameters).ok()? }),
            Self::Subscribe(subscribe) => subscribe.after?.point(parameters).ok(),
            _ => None,
        }
    }
}

/// The time after `AS OF`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    At(Time),
    /// Counting from 0.
    Parameter(usize),
}

impl Moment {
    pub fn time(self, parameters: &[ScalarValue]) -> Result<Time> {
        match self {
            Self::At(time) => Ok(time),
            Self::Parameter(index) => match parameters.get(index).map(|p| p.to_string().parse()) {
                Some(Ok(millis)) => Ok(Time(millis)),
                _ => Err(not_a_time(format!("parameter ${}", index + 1))),
            },
        }
    }

    fn from_token(token: &Token) -> Result<Self> {
        let moment = match token {
            Token::Number(digits, _) | Token::SingleQuotedString(digits) => digits.parse().ok().map(Time).map(Self::At),
            Token::Placeholder(name) => parameter_index(name).map(Self::Parameter),
            _ => None,
        };
        moment.ok_or_else(|| not_a_time(token))
    }
}

/// Whether a `*` stands for the columns that a `COPY` leaves unnamed, which are not the generated ones.
pub(crate) fn is_of_copy(star: &ast::WildcardAdditionalOptions) -> bool {
    is_word(&star.wildcard_token.0, "copy")
}

/// 0 for `$1`. The protocol counts parameters in 16 bits.
pub(crate) fn parameter_index(name: &str) -> Option<usize> {
    usize::from(name.strip_prefix('$')?.parse::<u16>().ok()?).checked_sub(1)
}

fn not_a_time(what: impl std::fmt::Display) -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, format!("{what} is not a time"))
        .with_hint("A time is a count of milliseconds since 1970, as current_tick() gives.")
}

/// Parses statements separated by semicolons. Empty ones are dropped.
pub fn parse(text: &str) -> Result<Vec<Statement>> {
    Planning::Statement.run(|| parse_all(text))
}

fn parse_all(text: &str) -> Result<Vec<Statement>> {
    let mut statements = Vec::new();
    for tokens in tokens::tokenize(text)?.split(|token| token.token == Token::SemiColon).filter(|it| !it.is_empty()) {
        depth::check_tokens(tokens)?;
        match tokens {
            [first, second, ..] if is_word(first, "create") && is_word(second, "schema") => {
                statements.extend(parse_schema(text, tokens)?);
            }
            _ => statements.push(parse_one(text, tokens)?),
        }
    }
    Ok(statements)
}

/// `CREATE SCHEMA`, and as statements of their own the `CREATE`s that it may go on with.
fn parse_schema(text: &str, tokens: &[TokenWithSpan]) -> Result<Vec<Statement>> {
    let mut home = None;
    let mut parse_part = |tokens| match parse_one(text, tokens)? {
        Statement::Alter(mut part) => {
            if let Command::CreateSchema { name, .. } = &*part.command {
                home = Some(name.clone());
            } else {
                part.home.clone_from(&home);
            }
            Ok(Statement::Alter(part))
        }
        _ => Err(Error::unsupported("this statement, within CREATE SCHEMA,")),
    };
    tokens.chunk_by(|_, next| !is_word(next, "create")).map(&mut parse_part).collect()
}

fn parse_one(text: &str, tokens: &[TokenWithSpan]) -> Result<Statement> {
    budget::step();
    match tokens {
        _ if let Some(change) = connector::parse(text, tokens) => change.map(Statement::Connector),
        _ if let Some(warning) = user::why_needless(tokens) => {
            let tag = if is_word(&tokens[0], "revoke") { "REVOKE" } else { "GRANT" };
            let nothing = Alter::new(tag, Command::Nothing, source_text(text, tokens));
            Ok(Statement::Alter(Alter { warnings: Vec::from_iter(warning.map(str::to_owned)), ..nothing }))
        }
        _ if user::is_user_change(tokens) => user::parse(tokens).map(Statement::User),
        [first, second, rest @ ..] if is_word(first, "drop") && is_word(second, "producer") => {
            producer::parse(rest).map(Statement::DropProducer)
        }
        [first, second, ..] if is_word(first, "ungranted") && is_word(second, "edition") => {
            parse_one(text, &tokens[1..]).map(|statement| match statement {
                Statement::Alter(create) => Statement::Alter(Alter { is_ungranted: true, ..create }),
                other => other,
            })
        }
        [first, number, second, ..] if is_word(first, "edition") && is_word(second, "create") => {
            let edition = Edition::numbered(&number.token.to_string())?;
            match parse_one(text, &tokens[2..])? {
                Statement::Alter(create) => Ok(Statement::Alter(Alter { edition, is_restored: true, ..create })),
                _ => Err(Error::new(SqlState::SYNTAX_ERROR, "only a table, a view or an index has an EDITION")),
            }
        }
        _ if let Some(lasting) = respell::without_temporary(text, tokens) => match parse_all(&lasting)?.pop() {
            Some(Statement::Alter(create)) => {
                let create = Alter { home: Some(crate::TEMPORARY.to_owned()), ..create };
                let message = "cannot create temporary relation in non-temporary schema";
                if !create.is_temporary() {
                    return Err(Error::new(SqlState::INVALID_DEFINITION, message));
                }
                Ok(Statement::Alter(create))
            }
            _ => Err(Error::internal("a CREATE is no change to the catalog")),
        },
        [first, ..] if let Some(definition) = parse_definition(text, first, tokens)? => {
            Ok(Statement::Alter(definition))
        }
        [first, rest @ ..] if is_word(first, "subscribe") => subscribe::parse(text, rest),
        [first, ..] if is_word(first, "declare") => declare::parse(text, tokens),
        [first, rest @ ..] if is_word(first, "explain") => parse_explain(text, rest),
        [first, open, rest @ ..] if is_word(first, "copy") && open.token == Token::LParen => parse_copy_to(text, rest),
        // A materialized view always has its data.
        [view @ .., with, no, data] if is_word(with, "with") && is_word(no, "no") && is_word(data, "data") => {
            match parse_one(text, view)? {
                _ if emit::without_clause(view).len() < view.len() => {
                    Err(Error::unsupported("WITH NO DATA after EMIT ON WINDOW CLOSE")
                        .with_hint("pg_dump does not keep watermarks. deltrie dump and deltrie backup do."))
                }
                Statement::Alter(mut created @ Alter { tag: "CREATE MATERIALIZED VIEW", .. }) => {
                    created.warnings.push("WITH NO DATA has no effect: the view is built now".to_owned());
                    Ok(Statement::Alter(created))
                }
                _ => Err(Error::new(SqlState::SYNTAX_ERROR, "WITH NO DATA can only end CREATE MATERIALIZED VIEW")),
            }
        }
        [view @ .., with, data] if is_word(with, "with") && is_word(data, "data") => {
            match Statement::classify(parse_standard(view.to_vec())?, || source_text(text, view))? {
                created @ Statement::Alter(Alter { tag: "CREATE MATERIALIZED VIEW", .. }) => Ok(created),
                _ => Err(Error::new(SqlState::SYNTAX_ERROR, "WITH DATA can only end CREATE MATERIALIZED VIEW")),
            }
        }
        // The standard parser lacks these words. It has no other use for the flag that they are passed on in.
        [first, ..]
            if is_word(first, "insert")
                && let Some(at) = tokens.windows(3).position(is_overriding) =>
        {
            let mut insert = parse_standard([&tokens[..at], &tokens[at + 3..]].concat())?;
            if let ast::Statement::Insert(insert) = &mut insert {
                insert.has_table_keyword = true;
            }
            Statement::classify(insert, String::new)
        }
        [first, cursor] if is_word(first, "fetch") => {
            let word = |word| TokenWithSpan::new(Token::make_keyword(word), first.span);
            parse_one(text, &[first.clone(), word("NEXT"), word("FROM"), cursor.clone()])
        }
        [first, name @ ..] if is_word(first, "table") => {
            Ok(Statement::Query(Query { query: select_all(text, name)?, as_of: None }))
        }
        [query @ .., r#as, of, time] if is_word(r#as, "as") && is_word(of, "of") => {
            let as_of = Some(Moment::from_token(&time.token)?);
            match parse_one(text, query)? {
                Statement::Query(Query { query, as_of: None }) => Ok(Statement::Query(Query { query, as_of })),
                _ => Err(Error::new(SqlState::SYNTAX_ERROR, "AS OF can only end a SELECT")),
            }
        }
        _ => Statement::classify(parse_standard(tokens.to_vec())?, || source_text(text, tokens)),
    }
}

fn is_overriding(tokens: &[TokenWithSpan]) -> bool {
    tokens.iter().zip(["overriding", "system", "value"]).all(|(token, word)| is_word(token, word))
}

/// `None` if the statement is left to the standard parser.
fn parse_definition(text: &str, first: &TokenWithSpan, tokens: &[TokenWithSpan]) -> Result<Option<Alter>> {
    if !["create", "drop", "alter", "cluster", "comment", "lock", "refresh"].iter().any(|verb| is_word(first, verb)) {
        return Ok(None);
    }
    ddl::parse(&source_text(text, tokens)).map_err(|error| match error.sqlstate {
        SqlState::SYNTAX_ERROR if error.message.starts_with("syntax") && parse_standard(tokens.to_vec()).is_ok() => {
            Error::unsupported("a clause of this statement").with_detail(error.message)
        }
        _ => error,
    })
}

/// Parses the statement of a stored view, or of a function.
pub(crate) fn parse_view(text: &str) -> Result<ast::CreateView> {
    if let Some(view) = Planning::Statement.run(|| ddl::function::stand_in(text))? {
        return Ok(view);
    }
    match Planning::Statement.run(|| parse_standard(tokens::tokenize(text)?))? {
        ast::Statement::CreateView(view) => Ok(view),
        _ => Err(Error::internal(text)),
    }
}

/// Parses a type that has been parsed before.
pub(crate) fn parse_type(text: &str) -> Result<ast::DataType> {
    let dialect = dialect::Bounded::for_tokens(text.len());
    Ok(Parser::new(&dialect).with_tokens_with_locations(tokens::tokenize(text)?).parse_data_type()?)
}

fn parse_standard(mut tokens: Vec<TokenWithSpan>) -> Result<ast::Statement> {
    emit::take_clause(&mut tokens)?;
    clauses::refuse_frame_exclusion(&tokens)?;
    clauses::refuse_other_recursion(&tokens)?;
    let tokens = respell::for_standard_parser(tokens)?;
    let has_ties = tokens.iter().any(|token| is_word(token, "ties"));
    let dialect = dialect::Bounded::for_tokens(tokens.len());
    let mut parser = Parser::new(&dialect).with_recursion_limit(depth::MAX_NESTING).with_tokens_with_locations(tokens);
    let statement = parser.parse_statement().and_then(|whole| parser.expect_token(&Token::EOF).map(|_| whole));
    let mut statement = statement.map_err(|error| unparsed::error(error, &parser.into_tokens()))?;
    depth::check_tree(&statement);
    if has_ties {
        _ = crate::visit::visit_mut(&mut statement, &mut respell::TiedCounts);
    }
    Ok(statement)
}

/// Parses one expression, within the same bounds as a statement.
pub fn parse_expression(text: &str) -> Result<ast::Expr> {
    let dialect = dialect::Bounded::for_tokens(text.len());
    Planning::Statement.run(|| {
        let tokens = tokens::tokenize(text)?;
        depth::check_tokens(&tokens)?;
        let mut parser = Parser::new(&dialect).with_tokens_with_locations(tokens);
        let expression = parser.parse_expr()?;
        parser.expect_token(&Token::EOF)?;
        depth::check_tree(&expression);
        Ok(expression)
    })
}

/// Parses a query that this crate wrote.
pub(crate) fn parse_query(text: &str) -> Result<Box<ast::Query>> {
    Ok(Parser::new(&PostgreSqlDialect {}).try_with_sql(text)?.parse_query()?)
}

fn select_all(text: &str, name: &[TokenWithSpan]) -> Result<Box<ast::Query>> {
    let mut parser = Parser::new(&PostgreSqlDialect {}).with_tokens_with_locations(name.to_vec());
    parser.parse_object_name(false)?;
    parser.expect_token(&Token::EOF)?;
    parse_query(&format!("SELECT * FROM {}", source_text(text, name)))
}

/// `EXPLAIN [MATERIALIZED] VIEW v` asks what `EXPLAIN SUBSCRIBE v` does: how `v` is kept up to date.
fn parse_explain(text: &str, tokens: &[TokenWithSpan]) -> Result<Statement> {
    const NOUN_WORDS: [&str; 3] = ["materialized", "view", "index"];
    let starts_with = |words: &[&str]| tokens.first().is_some_and(|first| words.iter().any(|w| is_word(first, w)));
    if starts_with(&["explain"]) {
        return Err(Error::unsupported("EXPLAIN EXPLAIN"));
    }
    if let Some(rest) = after_analyze(tokens) {
        let rest = &rest[rest.iter().take_while(|token| is_word(token, "verbose")).count()..];
        let noun_words = rest.iter().take_while(|token| NOUN_WORDS.iter().any(|word| is_word(token, word))).count();
        if noun_words > 0 {
            return Ok(Statement::ExplainAnalyze(Box::new(subscribe::parse(text, &rest[noun_words..])?)));
        }
        return match rest
            .first()
            .filter(|first| !is_word(first, "explain"))
            .map(|_| parse_one(text, rest))
            .transpose()?
        {
            Some(query @ Statement::Query(_)) => Ok(Statement::ExplainAnalyze(Box::new(query))),
            _ => Err(Error::unsupported("EXPLAIN ANALYZE of anything but a query or a view")),
        };
    }
    let is_noise = |token: &&TokenWithSpan| NOUN_WORDS.iter().chain(&["verbose"]).any(|word| is_word(token, word));
    let tokens = &tokens[tokens.iter().take_while(is_noise).count()..];
    let subject = match tokens {
        [_] => subscribe::parse(text, tokens),
        [first, ..] if is_word(first, "explain") => Err(Error::unsupported("EXPLAIN EXPLAIN")),
        _ => parse_one(text, tokens),
    };
    Ok(Statement::Explain(Box::new(subject?)))
}

/// What follows `ANALYZE` or `(ANALYZE)`, if `tokens` start so.
fn after_analyze(tokens: &[TokenWithSpan]) -> Option<&[TokenWithSpan]> {
    let is_analyze = |token| is_word(token, "analyze") || is_word(token, "analyse");
    match tokens {
        [first, rest @ ..] if is_analyze(first) => Some(rest),
        [open, only, close, rest @ ..]
            if open.token == Token::LParen && is_analyze(only) && close.token == Token::RParen =>
        {
            Some(rest)
        }
        _ => None,
    }
}

/// Parses what follows `COPY (`. The standard parser is given a stand-in for the query, whose syntax may be ours.
fn parse_copy_to(text: &str, tokens: &[TokenWithSpan]) -> Result<Statement> {
    let mut depth = 1;
    let close = tokens.iter().position(|token| {
        depth += i32::from(token.token == Token::LParen) - i32::from(token.token == Token::RParen);
        depth == 0
    });
    let close = close.ok_or_else(|| Error::new(SqlState::SYNTAX_ERROR, "syntax error: COPY ( is never closed"))?;
    let not_rows = || Error::new(SqlState::SYNTAX_ERROR, "COPY (...) takes a SELECT or a SUBSCRIBE, then TO STDOUT");
    if tokens.first().is_some_and(|first| is_word(first, "copy") || is_word(first, "explain")) {
        return Err(not_rows());
    }
    let rows = parse_one(text, &tokens[..close])?;
    let stand_in = [Token::make_keyword("COPY"), Token::make_word("t", None)].map(TokenWithSpan::wrap);
    let copy = parse_standard(stand_in.into_iter().chain(tokens[close + 1..].iter().cloned()).collect())?;
    match (Statement::classify(copy, String::new)?, &rows) {
        (Statement::CopyTo(copy), Statement::Query(_) | Statement::Subscribe(_)) => {
            Ok(Statement::CopyTo(CopyTo { rows: Box::new(rows), ..copy }))
        }
        _ => Err(not_rows()),
    }
}

impl Statement {
    /// What follows the `AS` of a `PREPARE`.
    pub fn to_prepare(body: &ast::Statement) -> Result<Self> {
        match Planning::Statement.run(|| Self::classify(body.clone(), String::new))? {
            statement @ (Self::Query(_) | Self::Write(_)) => Ok(statement),
            _ => Err(Error::new(SqlState::SYNTAX_ERROR, "PREPARE takes a SELECT, an INSERT, an UPDATE or a DELETE")),
        }
    }

    fn classify(statement: ast::Statement, text: impl FnOnce() -> String) -> Result<Self> {
        use ast::Statement as Ast;

        clauses::check(&statement)?;
        let view = match statement {
            _ if let Some(verb) = Verb::of(&statement) => {
                return Ok(Self::Write(Write { verb, ast: Arc::new(statement), cascade: None }));
            }
            Ast::Query(query) => return Ok(Self::Query(Query { query, as_of: None })),
            Ast::Truncate(ast::Truncate { table_names, identity, cascade, .. }) => {
                let names: Result<Arc<[_]>> = table_names.iter().map(|table| WrittenName::of(&table.name)).collect();
                let cascade = (cascade == Some(ast::CascadeOption::Cascade)).then_some(names?);
                let mut deletions = Vec::new();
                for table in table_names {
                    let delete = format!("DELETE FROM {}", spelling::quote_name(&table.name));
                    let delete = Parser::new(&PostgreSqlDialect {}).try_with_sql(&delete)?.parse_statement()?;
                    let delete =
                        Self::Write(Write { verb: Verb::Truncate, ast: Arc::new(delete), cascade: cascade.clone() });
                    deletions.push((WrittenName::of(&table.name)?, delete));
                }
                return Ok(match (identity == Some(ast::TruncateIdentityOption::Restart), deletions.len()) {
                    (false, 1) => deletions.remove(0).1,
                    (restarts, _) => {
                        Self::Alter(Alter::new("TRUNCATE TABLE", Command::Truncate { deletions, restarts }, text()))
                    }
                });
            }
            Ast::Copy { source, to, target, options, legacy_options, values } => {
                crate::bind::refuse(&[(!values.is_empty(), "data in the text of COPY")])?;
                return Self::copy(source, to, &target, CopyOptions { options, legacy_options });
            }
            Ast::CreateTable(_) => return Err(Error::unsupported("an external or replaced table")),
            Ast::CreateView(view) => view,
            _ => return Ok(Self::Other(Box::new(statement))),
        };
        let if_exists = match (view.if_not_exists, view.or_replace) {
            (true, _) => IfExists::Skip,
            (_, true) => IfExists::Replace,
            _ => IfExists::Fail,
        };
        let command = Command::Create { name: Some(WrittenName::of(&view.name)?), form: crate::Form::View, if_exists };
        let tag = if view.materialized { "CREATE MATERIALIZED VIEW" } else { "CREATE VIEW" };
        let mut alter = Alter::new(tag, command, text());
        if let ast::CreateTableOptions::With(options) = &view.options {
            let is_ignored = |option: &&ast::SqlOption| matches!(option, ast::SqlOption::KeyValue { key, .. } if crate::catalog::is_storage_parameter(&identifier(key)));
            alter.warnings.extend(options.iter().filter(is_ignored).map(|it| format!("the option {it} has no effect")));
        }
        Ok(Self::Alter(alter))
    }

    /// As in PostgreSQL, `STDIN` and `STDOUT` both mean the client, and only `TO` or `FROM` says which way rows go.
    fn copy(source: ast::CopySource, to: bool, target: &ast::CopyTarget, options: CopyOptions) -> Result<Self> {
        if !matches!(target, ast::CopyTarget::Stdin | ast::CopyTarget::Stdout) {
            return Err(Error::unsupported("COPY with a file or a program on the server")
                .with_hint("Use FROM STDIN or TO STDOUT, as psql's \\copy does."));
        }
        let query = match (source, to) {
            (ast::CopySource::Table { table_name, columns }, false) => {
                let columns = columns.iter().map(identifier).collect();
                return Ok(Self::CopyFrom(CopyFrom { table: WrittenName::of(&table_name)?, columns, options }));
            }
            (ast::CopySource::Table { table_name, columns }, true) => {
                let columns: Vec<_> = columns.iter().map(|column| quote_identifier(&identifier(column))).collect();
                let columns = if columns.is_empty() { "*".to_owned() } else { columns.join(", ") };
                let mut query = parse_query(&format!("SELECT {columns} FROM {}", spelling::quote_name(&table_name)))?;
                if let ast::SetExpr::Select(select) = &mut *query.body
                    && let [ast::SelectItem::Wildcard(star)] = &mut select.projection[..]
                {
                    star.wildcard_token.0.token = Token::make_keyword("COPY");
                }
                query
            }
            (ast::CopySource::Query(query), true) => query,
            (ast::CopySource::Query(_), false) => {
                return Err(Error::new(SqlState::SYNTAX_ERROR, "can't COPY into a query"));
            }
        };
        Ok(Self::CopyTo(CopyTo { rows: Box::new(Self::Query(Query { query, as_of: None })), options }))
    }
}

fn is_word(token: &TokenWithSpan, word: &str) -> bool {
    matches!(&token.token, Token::Word(found) if found.quote_style.is_none() && found.value.eq_ignore_ascii_case(word))
}

/// The stretch of `text` that `tokens` came from.
fn source_text(text: &str, tokens: &[TokenWithSpan]) -> String {
    let (Some(first), Some(last)) = (tokens.first(), tokens.last()) else { return String::new() };
    let (start, end) = (first.span.start, last.span.end);
    let mut position = (1, 1);
    let within = |character: &char| {
        let here = position;
        position = if *character == '\n' { (here.0 + 1, 1) } else { (here.0, here.1 + 1) };
        ((start.line, start.column)..(end.line, end.column)).contains(&here)
    };
    text.chars().filter(within).collect()
}

/// The name that `ident` stands for: in lower case, unless it is quoted.
pub fn identifier(ident: &ast::Ident) -> String {
    if ident.quote_style.is_some() { ident.value.clone() } else { ident.value.to_ascii_lowercase() }
}
