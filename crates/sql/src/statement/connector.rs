//! The statements about sources, sinks and secrets.
//!
//! They are parsed by hand, so that no error can quote a secret.

use std::collections::BTreeMap;

use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::{identifier, is_word, source_text};
use crate::{Error, OptionValue, Password, Result, SqlState, System, ast};

const MAX_NAME_BYTES: usize = 63;
/// Enough for a chain of certificates.
const MAX_VALUE_BYTES: usize = 64 << 10;
const MAX_OPTIONS: usize = 64;

#[derive(Clone, Debug)]
pub struct ConnectorChange {
    pub object: ConnectorObject,
    pub name: String,
    pub action: ConnectorAction,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConnectorObject {
    Source,
    Sink,
    Secret,
}

#[derive(Clone, Debug)]
pub enum ConnectorAction {
    Create {
        if_not_exists: bool,
        definition: ConnectorDefinition,
    },
    CreateSecret {
        if_not_exists: bool,
        value: Password,
    },
    SetSecret(Password),
    SetOptions(BTreeMap<String, OptionValue>),
    Pause,
    Resume,
    /// Has a source take a new snapshot.
    Reload,
    /// Has a source copy the table with this name upstream.
    AddTable(ast::ObjectName),
    /// Compares it with its other end.
    Check {
        repairs: bool,
    },
    Drop {
        if_exists: bool,
        cascade: bool,
    },
}

#[derive(Clone, Debug)]
pub struct ConnectorDefinition {
    pub system: System,
    /// A source's list of columns, with its brackets, as it was written.
    pub columns: Option<String>,
    /// What a sink reads.
    pub from: Option<ast::ObjectName>,
    pub options: BTreeMap<String, OptionValue>,
}

impl ConnectorObject {
    pub fn noun(self) -> &'static str {
        match self {
            Self::Source => "source",
            Self::Sink => "sink",
            Self::Secret => "secret",
        }
    }
}

impl ConnectorChange {
    /// The command's tag in the Postgres protocol.
    pub fn tag(&self) -> String {
        let verb = match self.action {
            ConnectorAction::Create { .. } | ConnectorAction::CreateSecret { .. } => "CREATE",
            ConnectorAction::Drop { .. } => "DROP",
            ConnectorAction::Check { .. } => "CHECK",
            _ => "ALTER",
        };
        format!("{verb} {}", self.object.noun().to_uppercase())
    }
}

/// `None` if `tokens` are some other statement.
pub(super) fn parse(text: &str, tokens: &[TokenWithSpan]) -> Option<Result<ConnectorChange>> {
    let mut rest = Rest(tokens);
    let verb = ["create", "alter", "drop", "check"].into_iter().find(|verb| rest.takes(verb))?;
    let objects = [ConnectorObject::Source, ConnectorObject::Sink, ConnectorObject::Secret];
    let object = objects.into_iter().find(|object| rest.takes(object.noun()))?;
    let parsed = rest.change(text, verb, object).filter(|_| rest.0.is_empty());
    Some(parsed.ok_or_else(|| syntax_error(object)).and_then(within_limits))
}

fn syntax_error(object: ConnectorObject) -> Error {
    let forms = match object {
        ConnectorObject::Source => {
            "Write CREATE SOURCE name FROM POSTGRES (option = 'value', ...), CREATE SOURCE name (columns) FROM KAFKA (...), \
             ALTER SOURCE name {PAUSE | RESUME | RELOAD | SET (...)}, CHECK SOURCE name [REPAIR], or DROP SOURCE name [CASCADE]. \
             A value may be SECRET name. Give each option once."
        }
        ConnectorObject::Sink => {
            "Write CREATE SINK name FROM view INTO {POSTGRES | KAFKA} (option = 'value', ...), \
             ALTER SINK name {PAUSE | RESUME | SET (...)}, CHECK SINK name [REPAIR], or DROP SINK name. \
             A value may be SECRET name. Give each option once."
        }
        ConnectorObject::Secret => "Write {CREATE | ALTER} SECRET name AS 'text', or DROP SECRET name [CASCADE].",
    };
    Error::new(SqlState::SYNTAX_ERROR, format!("syntax error in a statement about a {}", object.noun()))
        .with_hint(forms)
}

fn within_limits(change: ConnectorChange) -> Result<ConnectorChange> {
    let options_fit = |options: &BTreeMap<String, OptionValue>| {
        let fits = |(OptionValue::Text(text) | OptionValue::Secret(text) | OptionValue::Sealed(text)): &OptionValue| {
            text.len() <= MAX_VALUE_BYTES
        };
        options.len() <= MAX_OPTIONS && options.values().all(fits)
    };
    let fits = match &change.action {
        ConnectorAction::Create { definition, .. } => options_fit(&definition.options),
        ConnectorAction::SetOptions(options) => options_fit(options),
        ConnectorAction::CreateSecret { value, .. } | ConnectorAction::SetSecret(value) => {
            value.0.len() <= MAX_VALUE_BYTES
        }
        _ => true,
    };
    let rule = match change.name.len() {
        1..=MAX_NAME_BYTES if fits => return Ok(change),
        1..=MAX_NAME_BYTES => format!("there may be {MAX_OPTIONS} options, each of {} KiB", MAX_VALUE_BYTES >> 10),
        _ => format!("the name of a {} has from 1 to {MAX_NAME_BYTES} bytes", change.object.noun()),
    };
    Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, rule))
}

/// The tokens that are yet to be read.
struct Rest<'a>(&'a [TokenWithSpan]);

impl Rest<'_> {
    fn change(&mut self, text: &str, verb: &str, object: ConnectorObject) -> Option<ConnectorChange> {
        use ConnectorObject::{Secret, Source};
        let if_not_exists = verb == "create" && self.takes("if not exists");
        let if_exists = verb == "drop" && self.takes("if exists");
        let name = identifier(&self.ident()?);
        let action = match (verb, object) {
            ("drop", _) => {
                ConnectorAction::Drop { if_exists, cascade: !self.takes("restrict") && self.takes("cascade") }
            }
            ("check", Secret) => return None,
            ("check", _) => ConnectorAction::Check { repairs: self.takes("repair") },
            ("create", Secret) => ConnectorAction::CreateSecret { if_not_exists, value: self.secret_value()? },
            ("create", _) => ConnectorAction::Create { if_not_exists, definition: self.definition(text, object)? },
            (_, Secret) => ConnectorAction::SetSecret(self.secret_value()?),
            _ if self.takes("pause") => ConnectorAction::Pause,
            _ if self.takes("resume") => ConnectorAction::Resume,
            (_, Source) if self.takes("reload") => ConnectorAction::Reload,
            (_, Source) if self.takes("add") => {
                self.takes("table").then_some(())?;
                ConnectorAction::AddTable(self.dotted_name()?)
            }
            _ if self.takes("set") => ConnectorAction::SetOptions(self.options()?),
            _ => return None,
        };
        Some(ConnectorChange { object, name, action })
    }

    fn definition(&mut self, text: &str, object: ConnectorObject) -> Option<ConnectorDefinition> {
        let (mut columns, mut from) = (None, None);
        if object == ConnectorObject::Source {
            columns = self.bracketed().map(|tokens| source_text(text, tokens));
            self.takes("from").then_some(())?;
        } else {
            self.takes("from").then_some(())?;
            from = Some(self.dotted_name()?);
            self.takes("into").then_some(())?;
        }
        let systems = [("postgres", System::Postgres), ("postgresql", System::Postgres), ("kafka", System::Kafka)];
        let (_, system) = systems.into_iter().find(|(word, _)| self.takes(word))?;
        let mut options = self.options()?;
        // A table's own options may stand apart, as they do in `CREATE TABLE`.
        if self.takes("with") {
            self.options()?
                .into_iter()
                .try_for_each(|(name, value)| options.insert(name, value).is_none().then_some(()))?;
        }
        Some(ConnectorDefinition { system, columns, from, options })
    }

    fn options(&mut self) -> Option<BTreeMap<String, OptionValue>> {
        let mut options = BTreeMap::new();
        self.takes_token(&Token::LParen).then_some(())?;
        loop {
            let name = identifier(&self.ident()?);
            self.takes_token(&Token::Eq).then_some(())?;
            options.insert(name, self.option_value()?).is_none().then_some(())?;
            if !self.takes_token(&Token::Comma) {
                return self.takes_token(&Token::RParen).then_some(options);
            }
        }
    }

    fn option_value(&mut self) -> Option<OptionValue> {
        if self.takes("secret") {
            return Some(OptionValue::Secret(identifier(&self.ident()?)));
        }
        let flag = ["true", "false"].into_iter().find(|word| self.takes(word));
        flag.map(str::to_owned).or_else(|| self.literal()).map(OptionValue::Text)
    }

    fn secret_value(&mut self) -> Option<Password> {
        self.takes("as").then(|| self.literal())?.map(Password)
    }

    fn literal(&mut self) -> Option<String> {
        match &self.0.split_off_first()?.token {
            Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) | Token::Number(text, _) => {
                Some(text.clone())
            }
            Token::DollarQuotedString(text) => Some(text.value.clone()),
            _ => None,
        }
    }

    fn dotted_name(&mut self) -> Option<ast::ObjectName> {
        let mut parts = vec![self.ident()?];
        while self.takes_token(&Token::Period) {
            parts.push(self.ident()?);
        }
        Some(parts.into())
    }

    fn ident(&mut self) -> Option<ast::Ident> {
        let TokenWithSpan { token: Token::Word(word), span } = self.0.split_off_first()? else { return None };
        Some(word.to_ident(*span))
    }

    /// An opening bracket, and all up to its closing one.
    fn bracketed(&mut self) -> Option<&[TokenWithSpan]> {
        self.0.first().filter(|first| first.token == Token::LParen)?;
        let mut depth = 0;
        let close = self.0.iter().position(|token| {
            depth += i32::from(token.token == Token::LParen) - i32::from(token.token == Token::RParen);
            depth == 0
        })?;
        self.0.split_off(..=close)
    }

    fn takes(&mut self, words: &str) -> bool {
        let count = words.split(' ').count();
        let spelled = self.0.iter().zip(words.split(' ')).filter(|(token, word)| is_word(token, word)).count();
        spelled == count && self.0.split_off(..count).is_some()
    }

    fn takes_token(&mut self, token: &Token) -> bool {
        self.0.first().is_some_and(|first| first.token == *token) && self.0.split_off_first().is_some()
    }
}
