//! A source's or a sink's options, with their secrets looked up.

use std::collections::BTreeMap;

use percent_encoding::percent_decode_str;
use sql::{Catalog, Error, OptionValue, Result, SqlState};

const HIDDEN: &str = "***";

/// It has no `Debug`, so that it can't be logged.
#[derive(Clone, Default, PartialEq)]
pub struct Options {
    values: BTreeMap<String, String>,
    /// What no message may hold, the longest first.
    hidden: Vec<String>,
}

impl Options {
    pub fn resolve(written: &BTreeMap<String, OptionValue>, catalog: &Catalog) -> Result<Self> {
        let mut options = Self::default();
        for (name, value) in written {
            let text = &catalog.option_text(name, value)?;
            if sql::is_sensitive_option(name, text) || matches!(value, OptionValue::Secret(_)) {
                options.hidden.push(text.to_owned());
                options.hidden.extend(pieces_of(name, text));
            }
            if name == "connection" {
                options.hidden.extend(crate::postgres::password_in(text));
            } else if let Ok(url) = url::Url::parse(text) {
                options.hidden.extend(url.password().map(str::to_owned));
            }
            options.values.insert(name.clone(), text.to_owned());
        }
        options.hidden.retain(|text| !text.is_empty());
        options.hidden.sort_by_key(|text| std::cmp::Reverse(text.len()));
        Ok(options)
    }

    /// Those that this node can open, for what must go on without a sink's password.
    pub fn readable(written: &BTreeMap<String, OptionValue>, catalog: &Catalog) -> Result<Self> {
        let mut readable = written.clone();
        readable.retain(|name, value| catalog.option_text(name, value).is_ok());
        Self::resolve(&readable, catalog)
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.values.get(name).map(String::as_str)
    }

    pub fn require(&self, name: &str) -> Result<&str> {
        self.get(name).ok_or_else(|| invalid(format!("the option {name} is needed")))
    }

    pub fn flag(&self, name: &str) -> Result<bool> {
        Ok(self.one_of(name, &["true", "false"])? == Some("true"))
    }

    pub fn number<T: std::str::FromStr>(&self, name: &str) -> Result<Option<T>> {
        let parsed = self.get(name).map(str::parse).transpose();
        parsed.map_err(|_| invalid(format!("the option {name} must be a whole number")))
    }

    pub fn one_of<'a>(&self, name: &str, allowed: &[&'a str]) -> Result<Option<&'a str>> {
        let known = |value: &str| {
            let found = allowed.iter().copied().find(|allowed| allowed.eq_ignore_ascii_case(value));
            found.ok_or_else(|| invalid(format!("the option {name} must be one of: {}", allowed.join(", "))))
        };
        self.get(name).map(known).transpose()
    }

    /// Refuses any other option.
    pub fn allow(&self, known: &[&str]) -> Result<()> {
        let Some(other) = self.values.keys().find(|name| !known.contains(&name.as_str())) else { return Ok(()) };
        Err(invalid(format!("there is no option {other}")).with_hint(format!("The options are: {}.", known.join(", "))))
    }

    /// `error` without anything secret. Other systems and libraries may quote what they were given.
    pub fn scrub(&self, error: Error) -> Error {
        let scrub = |text: String| self.hidden.iter().fold(text, |text, hidden| hide(&text, hidden));
        Error { message: scrub(error.message), detail: error.detail.map(scrub), hint: error.hint.map(scrub), ..error }
    }
}

/// The parts of a secret `text` that an error may quote alone: each item of a list, and all that may be of a URL's password. If
/// that has an `@`, a `/` or the like which is not percent-encoded, its pieces are taken for a host, a port or a path.
fn pieces_of(name: &str, text: &str) -> Vec<String> {
    let items = text.split(',').filter(|_| name != "connection").map(str::trim);
    let address = text.split_once("://").map_or(text, |(_, address)| address);
    let password = address.rsplit_once('@').and_then(|(user, _)| user.split_once(':')).map_or("", |(_, it)| it);
    let spellings = |piece: &str| {
        let decoded = percent_decode_str(piece).decode_utf8_lossy();
        [piece.to_owned(), decoded.to_lowercase(), decoded.into_owned()]
    };
    items.chain(password.split(['@', ':', '/', '\\', '?', '#', '&', '=', ',', '[', ']'])).flat_map(spellings).collect()
}

/// A very short secret is in many words by chance. To hide it there would garble them, and show what it is.
fn hide(text: &str, secret: &str) -> String {
    const MAX_BYTES_BY_CHANCE: usize = 4;
    let (mut shown, mut done) = (String::new(), 0);
    for (start, _) in text.match_indices(secret) {
        let end = start + secret.len();
        let is_in_word = text[..start].ends_with(char::is_alphabetic) || text[end..].starts_with(char::is_alphabetic);
        if secret.len() > MAX_BYTES_BY_CHANCE || !is_in_word {
            shown.extend([&text[done..start], HIDDEN]);
            done = end;
        }
    }
    shown + &text[done..]
}

pub fn invalid(message: impl Into<String>) -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_piece_of_a_password_is_quoted_whatever_it_is_taken_for() {
        for (name, text) in [
            ("connection", "postgresql://ann:x@Hunter2@db/shop"),
            ("connection", "postgresql://ann:x@Hunter2/y@db/shop"),
            ("connection", "postgresql://ann:x@y:1/Hunter%32?options=z@db/shop"),
            ("registry", "https://ann:x@Hunter2#y@registry"),
            ("password", "x, Hunter2"),
        ] {
            let written = [(name.to_owned(), OptionValue::Text(text.to_owned()))].into();
            let options = Options::resolve(&written, &Catalog::default()).unwrap();
            let error = options.scrub(invalid("no Hunter2 or hunter2 for ann at db"));
            assert_eq!(error.message, "no *** or *** for ann at db", "{text}");
        }
    }

    #[test]
    fn a_short_secret_is_hidden_only_where_it_stands_alone_and_a_longer_one_everywhere() {
        assert_eq!(hide("it must be b, as in u:b@db", "b"), "it must be ***, as in u:***@db");
        assert_eq!(hide("opensesame sesames", "sesame"), "open*** ***s");
    }
}
