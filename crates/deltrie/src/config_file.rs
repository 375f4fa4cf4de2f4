//! Flags from a file. It has the form of systemd's `EnvironmentFile` and Docker's `--env-file`, so one serves all three.
//!
//! A value is taken as it is written, less any quotes around it. Nothing in it is expanded or unescaped.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::{env, fs};

use anyhow::{Context, Result, ensure};

pub const VARIABLE: &str = "DELTRIE_CONFIG";
/// It is read by the logger, and is no flag.
const LOG: &str = "DELTRIE_LOG";
const BYTE_ORDER_MARK: char = '\u{feff}';
const QUOTES: [char; 2] = ['"', '\''];

/// Adds what the file named by `--config` sets to the environment, where that doesn't set it already. It must be called
/// before any thread is started.
pub fn adopt(command: clap::Command) -> Result<()> {
    let flags = command.get_subcommands().flat_map(clap::Command::get_arguments);
    let known = Vec::from_iter(flags.filter_map(|flag| Some(flag.get_env()?.to_owned())));
    // Flags that are required may be in the file.
    let matches = command.ignore_errors(true).try_get_matches().ok();
    let Some(path) = matches.as_ref().and_then(|matches| matches.get_one::<PathBuf>("config")) else { return Ok(()) };
    let adopt = || {
        for (name, value) in parse(&fs::read_to_string(path)?)? {
            let is_known = name == LOG || known.iter().any(|known| *known == *name);
            ensure!(is_known, "no flag is called {name}; `deltrie node --help` gives their names");
            if env::var_os(name).is_none() {
                // SAFETY: the process has no other thread yet.
                unsafe { env::set_var(name, value) };
            }
        }
        Ok(())
    };
    adopt().with_context(|| format!("cannot use {}", path.display()))
}

fn parse(text: &str) -> Result<BTreeMap<&str, &str>> {
    let mut settings = BTreeMap::new();
    let lines =
        (1..).zip(text.trim_start_matches(BYTE_ORDER_MARK).lines().flat_map(|line| line.split('\r')).map(str::trim));
    for (number, line) in lines.filter(|(_, line)| !line.is_empty() && !line.starts_with(['#', ';'])) {
        let (name, written) = line.split_once('=').with_context(|| format!("line {number} is not NAME=value"))?;
        let name = name.trim_start_matches("export ").trim();
        let value = value_of(written).with_context(|| {
            format!("line {number} has a stray quote or a control character. Quotes go around the whole value")
        })?;
        ensure!(settings.insert(name, value).is_none(), "line {number} sets {name} a second time");
    }
    Ok(settings)
}

/// Takes off the quotes, and any comment that follows.
fn value_of(written: &str) -> Option<&str> {
    let quoted = QUOTES.into_iter().find_map(|quote| written.trim_start().strip_prefix(quote)?.split_once(quote));
    let value = match quoted {
        Some((value, rest)) => without_comment(rest).is_empty().then_some(value),
        None => Some(without_comment(written)).filter(|value| !value.contains(QUOTES)),
    };
    value.filter(|value| !value.contains(char::is_control))
}

fn without_comment(text: &str) -> &str {
    let comment = text.match_indices('#').find(|(at, _)| text[..*at].ends_with(char::is_whitespace));
    comment.map_or(text, |(at, _)| &text[..at]).trim()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_is_taken_as_it_is_written() {
        for (text, value) in [
            ("A=/data$blue", "/data$blue"),
            ("A=\"${HOME}/it's\"", "${HOME}/it's"),
            ("A='a # b' # why", "a # b"),
            ("export A = a\\n#1\t# why", "a\\n#1"),
            ("\u{feff}# first\r\n\r\n; second\r\nA=my data=é\r\n", "my data=é"),
            ("# first\rA=1\r", "1"),
            ("A=", ""),
        ] {
            assert_eq!(parse(text).unwrap(), [("A", value)].into(), "{text}");
        }
    }

    #[test]
    fn a_line_that_is_unclear_is_refused_by_its_number() {
        for line in ["B", "B=\"open", "B='a'b", "B=it's", "B=a\0", "A=2"] {
            assert!(parse(&format!("A=1\n{line}")).unwrap_err().to_string().starts_with("line 2 "), "{line}");
        }
    }
}
