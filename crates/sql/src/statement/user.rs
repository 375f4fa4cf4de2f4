//! The statements that manage users.
//!
//! They are parsed by hand, so that no error can quote a password.

use std::fmt;

use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::{identifier, is_word};
use crate::{Error, Privilege, Result, Rights, SearchPath, SqlState, WrittenName, ast};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UserChange {
    /// The command's tag in the Postgres protocol.
    pub tag: &'static str,
    pub name: String,
    pub action: UserAction,
    /// That of the session which runs it.
    pub path: SearchPath,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum UserAction {
    Create(Password),
    SetPassword(Password),
    /// Raises the user's rights to at least these.
    Grant(Rights),
    /// Lowers the user's rights to at most these.
    Limit(Rights),
    GrantOn(Vec<Privilege>, Objects),
    RevokeOn(Vec<Privilege>, Objects),
    /// Revokes `USAGE` on some schemas, and these privileges with it.
    RevokeUsage(Vec<Privilege>, Vec<String>),
    /// Revokes `USAGE` on some schemas from `PUBLIC`.
    CloseSchemas(Vec<String>),
    Drop {
        if_exists: bool,
    },
}

/// The relations that a grant is on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Objects {
    Named(Vec<WrittenName>),
    /// The tables and views that a schema has at the time.
    AllIn(String),
    /// The schemas themselves.
    Schema(Vec<String>),
    Sequences(Vec<WrittenName>),
    AllSequencesIn(String),
}

#[derive(Clone, PartialEq, Eq)]
pub struct Password(pub String);

impl Password {
    /// Whether PostgreSQL would take it for a password's hash. Here the hash itself would open the account.
    fn is_hash(&self) -> bool {
        let is_digest =
            |text: &str| text.len() == 32 && text.chars().all(|digit| matches!(digit, '0'..='9' | 'a'..='f'));
        self.0.starts_with("SCRAM-SHA-256$") || self.0.strip_prefix("md5").is_some_and(is_digest)
    }
}

impl fmt::Debug for Password {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Password")
    }
}

pub(super) fn is_user_change(tokens: &[TokenWithSpan]) -> bool {
    let one_of = |index: usize, words: &[&str]| tokens.get(index).is_some_and(|t| words.iter().any(|w| is_word(t, w)));
    one_of(0, &["grant", "revoke"])
        || one_of(0, &["create", "alter", "drop"]) && one_of(1, &["user", "role"])
        || tokens.get(..3).is_some_and(|start| spells(start, "alter default privileges"))
}

/// If this is a `GRANT` or a `REVOKE` of dumps that has nothing to do here: the warning to give, if any.
pub(super) fn why_needless(tokens: &[TokenWithSpan]) -> Option<Option<&'static str>> {
    let has = |words: &str| tokens.windows(words.split(' ').count()).any(|some| spells(some, words));
    let ends_with = |words| tokens.last_chunk::<2>().is_some_and(|end| spells(end, words));
    let is_of_functions = ["execute on", "on all functions"].into_iter().any(has)
        || has("on function") && tokens.iter().any(|token| token.token == Token::LParen);
    if is_of_functions && ["grant", "revoke"].iter().any(|verb| is_word(&tokens[0], verb)) {
        return Some(Some("EXECUTE is not kept: anybody can call a function, and needs the rights on what it reads"));
    }
    if is_word(tokens.first()?, "revoke") {
        // In PostgreSQL, `PUBLIC` starts with `USAGE` on no other schema than `public`.
        let closes_public =
            matches!(grant_on_relations(tokens), Some(Ok(UserChange { action: UserAction::CloseSchemas(_), .. })));
        return (has("on") && ends_with("from public") && !closes_public).then_some(None);
    }
    if !is_word(&tokens[0], "grant") {
        return None;
    }
    let needless = [
        (has("on") && ends_with("to public"), "GRANT ... TO PUBLIC has no effect: grant to each user"),
        (has("grant usage on schema"), "USAGE has no effect: any user can name what is in any schema"),
    ];
    needless.into_iter().find(|(applies, _)| *applies).map(|(_, why)| Some(why))
}

/// `ALTER DEFAULT PRIVILEGES IN SCHEMA s {GRANT | REVOKE} ... ON TABLES ...`, whoever creates the tables.
fn default_privileges(tokens: &[TokenWithSpan]) -> Result<UserChange> {
    let parsed = || {
        let (start, [schema, rest @ ..]) = tokens.split_at_checked(5)? else { return None };
        let (tables, schema) =
            (rest.get(rest.len().checked_sub(3)?)?, identifier(&only_name(std::slice::from_ref(schema))?));
        let is_right = spells(start, "alter default privileges in schema") && is_word(tables, "tables");
        let mut change = grant_on_relations(rest)?.ok().filter(|_| is_right)?;
        if let UserAction::GrantOn(_, objects) | UserAction::RevokeOn(_, objects) = &mut change.action {
            *objects = Objects::Schema(vec![schema]);
        }
        Some(UserChange { tag: "ALTER DEFAULT PRIVILEGES", ..change })
    };
    parsed().ok_or_else(|| {
        Error::unsupported("this form of ALTER DEFAULT PRIVILEGES")
            .with_hint("Write ALTER DEFAULT PRIVILEGES IN SCHEMA s GRANT ... ON TABLES TO name.")
    })
}

pub(super) fn parse(tokens: &[TokenWithSpan]) -> Result<UserChange> {
    if tokens.get(1).is_some_and(|second| is_word(second, "default")) {
        return default_privileges(tokens);
    }
    if let Some(change) = grant_on_relations(tokens) {
        return change;
    }
    let has_option = |option| tokens.iter().skip(3).any(|token| is_word(token, option));
    let starts = |first, second| matches!(tokens, [one, two, ..] if is_word(one, first) && is_word(two, second));
    let takes_options = tokens.first().is_some_and(|first| is_word(first, "create") || is_word(first, "alter"));
    // As in PostgreSQL, a role is NOLOGIN unless it says otherwise.
    if takes_options && has_option("nologin") || starts("create", "role") && !has_option("login") {
        return Err(Error::unsupported("a role that can't sign in")
            .with_hint("Write CREATE USER, or add LOGIN. To shut a user out, drop it or change its password."));
    }
    let word = |token: &TokenWithSpan| match &token.token {
        Token::Word(word) => Some(identifier(&word.to_ident(token.span))),
        Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => Some(text.clone()),
        _ => None,
    };
    let words = tokens.iter().filter(|token| !is_word(token, "with") && !is_word(token, "login")).map(word);
    let words = words.collect::<Option<Vec<_>>>().unwrap_or_default();
    // `PASSWORD NULL` must not set a password of four letters.
    let is_quoted =
        tokens.iter().rfind(|token| !is_word(token, "login")).is_some_and(|last| !matches!(last.token, Token::Word(_)));
    let password = |text: &str| Password(text.to_owned());
    let (tag, name, action) = match words.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["create", _, name, "password", text] if is_quoted && !text.is_empty() => {
            ("CREATE ROLE", name, UserAction::Create(password(text)))
        }
        ["alter", _, name, "password", text] if is_quoted && !text.is_empty() => {
            ("ALTER ROLE", name, UserAction::SetPassword(password(text)))
        }
        ["drop", _, name] => ("DROP ROLE", name, UserAction::Drop { if_exists: false }),
        ["drop", _, "if", "exists", name] => ("DROP ROLE", name, UserAction::Drop { if_exists: true }),
        ["grant", "read", "to", name] => ("GRANT", name, UserAction::Grant(Rights::Read)),
        ["grant", "write", "to", name] => ("GRANT", name, UserAction::Grant(Rights::Write)),
        ["grant", "administer", "to", name] => ("GRANT", name, UserAction::Grant(Rights::Administer)),
        ["revoke", "read", "from", name] => ("REVOKE", name, UserAction::Limit(Rights::None)),
        ["revoke", "write", "from", name] => ("REVOKE", name, UserAction::Limit(Rights::Read)),
        ["revoke", "administer", "from", name] => ("REVOKE", name, UserAction::Limit(Rights::Write)),
        _ => {
            return Err(Error::new(SqlState::SYNTAX_ERROR, "syntax error in a statement about users").with_hint(
                "Write CREATE USER name PASSWORD '...', ALTER USER name PASSWORD '...', DROP USER name, \
                 GRANT {READ | WRITE | ADMINISTER} TO name, \
                 GRANT {SELECT | INSERT | UPDATE | DELETE | ALL} ON relation TO name, or REVOKE any of these FROM name.",
            ));
        }
    };
    if name.is_empty() || name.len() > 63 || name.contains(|character: char| character == ':' || character.is_control())
    {
        let message = "a user's name has from 1 to 63 bytes, and no colon or control character";
        return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message));
    }
    if name == "public" && matches!(action, UserAction::Create(_)) {
        return Err(Error::new(SqlState::new(b"42939"), "the name \"public\" is reserved"));
    }
    if matches!(&action, UserAction::Create(password) | UserAction::SetPassword(password) if password.is_hash()) {
        return Err(Error::unsupported("a password that is already hashed").with_hint("Give the password itself."));
    }
    Ok(UserChange { tag, name: name.to_owned(), action, path: SearchPath::DEFAULT })
}

/// `GRANT privileges ON objects TO user`, or its `REVOKE`. `None` for anything else.
fn grant_on_relations(tokens: &[TokenWithSpan]) -> Option<Result<UserChange>> {
    use Privilege::{Delete, Insert, Select, Update};
    let [verb, middle @ .., direction, user] = tokens else { return None };
    let grants = is_word(verb, "grant") && is_word(direction, "to");
    let revokes = is_word(verb, "revoke") && is_word(direction, "from");
    let on = middle.iter().position(|token| is_word(token, "on")).filter(|_| grants || revokes)?;
    let name = identifier(&only_name(std::slice::from_ref(user))?);
    let objects = match objects(&middle[on + 1..])? {
        Ok(objects) => objects,
        Err(error) => return Some(Err(error)),
    };
    // `USAGE` on a schema is not kept.
    let all: &[_] = match objects {
        Objects::Schema(_) => &[("create", Some(Privilege::Create)), ("usage", None)],
        Objects::Sequences(_) | Objects::AllSequencesIn(_) => {
            &[("select", Some(Select)), ("usage", Some(Insert)), ("update", Some(Update))]
        }
        Objects::Named(_) | Objects::AllIn(_) => {
            &[("select", Some(Select)), ("insert", Some(Insert)), ("update", Some(Update)), ("delete", Some(Delete))]
        }
    };
    let listed = match &middle[..on] {
        list if spells(list, "all") || spells(list, "all privileges") => all.iter().map(|(_, it)| *it).collect(),
        list => {
            let named = |item| all.iter().find(|(word, _)| spells(item, word)).map(|(_, privilege)| *privilege);
            split(list, Token::Comma).map(named).collect::<Option<Vec<_>>>()?
        }
    };
    let privileges = Vec::from_iter(listed.iter().flatten().copied());
    let action = match objects {
        _ if grants => UserAction::GrantOn(privileges, objects),
        Objects::Schema(schemas) if listed.contains(&None) && name != "public" => {
            UserAction::RevokeUsage(privileges, schemas)
        }
        Objects::Schema(schemas) if listed.contains(&None) && schemas.iter().any(|it| it == crate::PUBLIC) => {
            UserAction::CloseSchemas(vec![crate::PUBLIC.to_owned()])
        }
        _ => UserAction::RevokeOn(privileges, objects),
    };
    Some(Ok(UserChange { tag: if grants { "GRANT" } else { "REVOKE" }, name, action, path: SearchPath::DEFAULT }))
}

fn objects(tokens: &[TokenWithSpan]) -> Option<Result<Objects>> {
    let (list, named): (_, fn(_) -> _) = match tokens {
        [words @ .., schema] if spells(words, "all tables in schema") => {
            let schema = identifier(&only_name(std::slice::from_ref(schema))?);
            return Some(Ok(Objects::AllIn(schema)));
        }
        [words @ .., schema] if spells(words, "all sequences in schema") => {
            let schema = identifier(&only_name(std::slice::from_ref(schema))?);
            return Some(Ok(Objects::AllSequencesIn(schema)));
        }
        [noun, list @ ..] if is_word(noun, "schema") && !list.is_empty() => {
            let names = split(list, Token::Comma).map(|name| Some(identifier(&only_name(name)?)));
            return Some(Ok(Objects::Schema(names.collect::<Option<_>>()?)));
        }
        [noun, list @ ..] if is_word(noun, "sequence") && !list.is_empty() => (list, Objects::Sequences),
        [noun, list @ ..] if is_word(noun, "table") => (list, Objects::Named),
        list => (list, Objects::Named),
    };
    let name = |item| {
        let parts = split(item, Token::Period).map(only_name).collect::<Option<Vec<_>>>()?;
        Some(WrittenName::of(&parts.into()))
    };
    Some(split(list, Token::Comma).map(name).collect::<Option<Result<_>>>()?.map(named))
}

fn spells(tokens: &[TokenWithSpan], words: &str) -> bool {
    tokens.len() == words.split(' ').count()
        && tokens.iter().zip(words.split(' ')).all(|(token, word)| is_word(token, word))
}

fn split(tokens: &[TokenWithSpan], separator: Token) -> impl Iterator<Item = &[TokenWithSpan]> {
    tokens.split(move |token| token.token == separator)
}

fn only_name(tokens: &[TokenWithSpan]) -> Option<ast::Ident> {
    let [TokenWithSpan { token: Token::Word(word), span }] = tokens else { return None };
    Some(word.to_ident(*span))
}
