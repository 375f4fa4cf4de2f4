//! Reads a connection string as libpq does. What it says about TLS is obeyed or refused, and never passed over.

use std::collections::HashMap;
use std::path::PathBuf;

use percent_encoding::percent_decode_str;
use sql::{Error, Result};
use tokio_postgres::Config;

use super::tls::{Mode, Tls};
use crate::options::invalid;

pub struct ConnectionString {
    /// All but TLS, of which the library knows only a part.
    pub config: Config,
    pub tls: Tls,
}

struct Parameter<'a> {
    written: &'a str,
    name: String,
    value: String,
}

pub fn not_understood(why: &str) -> Error {
    invalid(format!("the connection string {why}"))
        .with_hint("Write 'postgresql://user:password@host:5432/database', and percent-encode any @ : / ? or #.")
}

pub fn parse(text: &str) -> Result<ConnectionString> {
    // The library's own message may quote a part of the password.
    let unreadable = || not_understood("can't be read");
    let (start, parameters, separator) = match split_url(text.trim_ascii()) {
        Some((start, query)) => (start, url_parameters(query), "&"),
        None => ("", pairs(text), " "),
    };
    let (tls, others): (Vec<_>, Vec<_>) =
        parameters.ok_or_else(unreadable)?.into_iter().partition(|it| it.name.starts_with("ssl"));
    let rest = start.to_owned() + &Vec::from_iter(others.iter().map(|it| it.written)).join(separator);
    let config: Config = rest.parse().map_err(|_| unreadable())?;
    if config.get_ssl_mode() != Config::new().get_ssl_mode() {
        return Err(unreadable());
    }

    let mut given = HashMap::<_, _>::from_iter(tls.iter().map(|it| (it.name.as_str(), it.value.as_str())));
    let [mode, root, certificate, key] = ["sslmode", "sslrootcert", "sslcert", "sslkey"].map(|it| given.remove(it));
    if !given.is_empty() {
        return Err(invalid("the connection string has a parameter for TLS that is not known")
            .with_hint("Those that are known are sslmode, sslrootcert, sslcert and sslkey."));
    }
    let path = |text: Option<&str>| text.filter(|text| !text.is_empty()).map(PathBuf::from);
    let roots = path(root.filter(|root| *root != "system"));
    let mode = match mode {
        None if path(root).is_none() => None,
        None | Some("verify-full") => Some(Mode::VerifyFull),
        _ if root == Some("system") => return Err(invalid("sslrootcert=system needs sslmode=verify-full")),
        Some("disable") => Some(Mode::Disable),
        Some("allow" | "prefer") => Some(Mode::Prefer),
        Some("require" | "verify-ca") if roots.is_some() => Some(Mode::VerifyCa),
        Some("require") => Some(Mode::Require),
        // The system's authorities sign for anyone, so without the name they would prove nothing.
        Some("verify-ca") => Some(Mode::VerifyFull),
        Some(_) => {
            return Err(invalid("the connection string has an sslmode that is not known")
                .with_hint("It may be disable, allow, prefer, require, verify-ca or verify-full."));
        }
    };
    if path(certificate).is_some() != path(key).is_some() {
        return Err(invalid("the connection string must have both sslcert and sslkey, or neither"));
    }
    Ok(ConnectionString { config, tls: Tls { mode, roots, identity: path(certificate).zip(path(key)) } })
}

/// A URL up to and with its `?`, and the rest. A password may have one too.
fn split_url(text: &str) -> Option<(&str, &str)> {
    let rest = text.strip_prefix("postgresql://").or_else(|| text.strip_prefix("postgres://"))?;
    let rest = rest.split_once('@').filter(|(user, _)| !user.contains('/')).map_or(rest, |(_, rest)| rest);
    let query = rest.split_once('?').map_or("", |(_, query)| query);
    Some(text.split_at(text.len() - query.len()))
}

fn url_parameters<'a>(query: &'a str) -> Option<Vec<Parameter<'a>>> {
    let decoded = |text| Some(percent_decode_str(text).decode_utf8().ok()?.into_owned());
    let parameter = |written: &'a str| {
        let (name, value) = written.split_once('=')?;
        Some(Parameter { written, name: decoded(name)?, value: decoded(value)? })
    };
    query.split_terminator('&').map(parameter).collect()
}

/// Blanks may surround a `=`. A value may be in single quotes, and a backslash escapes any character of it.
fn pairs(text: &str) -> Option<Vec<Parameter<'_>>> {
    let mut parameters = Vec::new();
    let mut rest = text.trim_start();
    while !rest.is_empty() {
        let (name, after) = rest.split_once('=').filter(|(name, _)| !name.is_empty())?;
        let quoted = after.trim_start().strip_prefix('\'');
        let mut characters = quoted.unwrap_or(after.trim_start()).chars();
        let mut value = String::new();
        loop {
            match (characters.next(), quoted) {
                (None, Some(_)) => return None,
                (None, None) | (Some('\''), Some(_)) => break,
                (Some(blank), None) if blank.is_whitespace() => break,
                (Some('\\'), _) => value.push(characters.next()?),
                (Some(other), _) => value.push(other),
            }
        }
        let written = &rest[..rest.len() - characters.as_str().len()];
        parameters.push(Parameter { written, name: name.trim_end().to_owned(), value });
        rest = characters.as_str().trim_start();
    }
    Some(parameters)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mode_is_obeyed_however_it_is_written() {
        for text in [
            "host=h\nsslmode=verify-full",
            "host=h\tsslmode=verify-full\r\n",
            "sslmode = 'verify-full'host=h",
            "password='a://b?' sslmode=verify-full",
            "sslmode=verify-full password='x sslmode=disable'",
            r"sslmode=verify-full password=x\ sslmode=disable",
            "sslmode=disable sslmode=verify-full",
            "sslrootcert=system",
            "sslrootcert=root.crt",
            "sslmode=verify-ca",
            "postgresql://u:a?b@h/d?sslmode=verify-full",
            "postgres://u@h?%73slmode=verify%2Dfull&port=1\n",
        ] {
            let parsed = parse(text).unwrap();
            assert_eq!(parsed.tls.mode, Some(Mode::VerifyFull), "{text}");
        }
    }

    #[test]
    fn what_is_not_understood_is_refused() {
        for text in [
            "sslmode=",
            "sslmode=''",
            "sslmode=required",
            "SSLMODE=require",
            "sslcrl=x",
            "sslcert=x",
            "host=h =x sslmode=require",
            "password='x sslmode=require",
            "sslrootcert=system sslmode=prefer",
            "postgresql://u@h?sslmode=",
            "postgresql://u:a/b?c@h?sslmode=require",
        ] {
            assert!(parse(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_password_keeps_its_blanks_and_quotes() {
        let parsed = parse(r"password='a  \' sslkey=b' sslmode=disable user=u").unwrap();
        assert_eq!(parsed.config.get_password(), Some(&b"a  ' sslkey=b"[..]));
    }
}
