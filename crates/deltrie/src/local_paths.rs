//! No command takes a URL for a path. `s3://bucket/monday` would become a folder called `s3:` on this machine.

use std::path::PathBuf;

use clap::builder::{PathBufValueParser, TypedValueParser, ValueParser};
use clap::{Arg, Command};

/// Has every argument that is a path, in `command` and below it, refuse a URL.
pub fn only(command: Command) -> Command {
    let guard = |argument: Arg| match argument.get_value_parser().type_id() == ValueParser::path_buf().type_id() {
        true => argument.value_parser(PathBufValueParser::new().try_map(refuse_url)),
        false => argument,
    };
    command.mut_args(guard).mut_subcommands(only)
}

/// One slash is enough, since programs that tidy paths make one of two.
pub fn refuse_url(path: PathBuf) -> Result<PathBuf, &'static str> {
    let is_scheme = |name: &str| {
        name.starts_with(|first: char| first.is_ascii_alphabetic())
            && name.chars().all(|character| character.is_ascii_alphanumeric() || "+-.:".contains(character))
    };
    if path.to_string_lossy().split_once(":/").is_some_and(|(scheme, _)| is_scheme(scheme)) {
        return Err("it is a URL, and only paths on this machine are supported. If it is one, start it with ./");
    }
    Ok(path)
}
