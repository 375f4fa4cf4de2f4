//! What `SET` and `SHOW` reach. A setting that would change what answers mean is refused, never ignored.

use std::collections::BTreeMap;
use std::time::Duration;

use sql::{Error, Result, SqlState};

use super::session_commands::isolation_named;

/// The release whose catalog and protocol are followed.
pub const SERVER_VERSION: &str = "15.0";

const UNDEFINED_OBJECT: SqlState = SqlState::new(b"42704");

#[derive(Clone, Copy)]
enum Rule {
    Free,
    Boolean,
    Milliseconds,
    IsolationLevel,
    /// Only spellings of the initial value are accepted: any list that has one of these.
    Fixed(&'static [&'static str]),
}

struct Setting {
    name: &'static str,
    initial: &'static str,
    rule: Rule,
    /// Whether the protocol announces its value.
    reported: bool,
}

const fn setting(name: &'static str, initial: &'static str, rule: Rule, reported: bool) -> Setting {
    Setting { name, initial, rule, reported }
}

const SETTINGS: &[Setting] = &[
    setting("application_name", "", Rule::Free, true),
    setting("bytea_output", "hex", Rule::Fixed(&[]), false),
    setting("client_encoding", "UTF8", Rule::Fixed(&["utf8", "utf-8", "unicode", "sql_ascii"]), true),
    setting("client_min_messages", "notice", Rule::Free, false),
    setting("DateStyle", "ISO, MDY", Rule::Fixed(&["iso"]), true),
    setting("default_transaction_isolation", "read committed", Rule::IsolationLevel, false),
    setting("default_transaction_read_only", "off", Rule::Boolean, true),
    setting("extra_float_digits", "1", Rule::Free, false),
    setting("idle_in_transaction_session_timeout", "0", Rule::Milliseconds, false),
    setting("in_hot_standby", "off", Rule::Fixed(&[]), true),
    setting("integer_datetimes", "on", Rule::Fixed(&[]), true),
    setting("IntervalStyle", "postgres", Rule::Fixed(&[]), true),
    setting("lc_collate", "C", Rule::Fixed(&[]), false),
    setting("lock_timeout", "0", Rule::Milliseconds, false),
    setting("max_identifier_length", "63", Rule::Fixed(&[]), false),
    setting("max_index_keys", "32", Rule::Fixed(&[]), false),
    setting("search_path", "public", Rule::Fixed(&["public"]), false),
    setting("server_encoding", "UTF8", Rule::Fixed(&[]), true),
    setting("server_version", SERVER_VERSION, Rule::Fixed(&[]), true),
    setting("server_version_num", "150000", Rule::Fixed(&[]), false),
    setting("standard_conforming_strings", "on", Rule::Fixed(&["true"]), true),
    setting("statement_timeout", "0", Rule::Milliseconds, false),
    setting("synchronous_commit", "on", Rule::Free, false),
    setting("TimeZone", "UTC", Rule::Fixed(&[]), true),
];

const NAMES_OF_UTC: [&str; 7] = ["etc/utc", "gmt", "etc/gmt", "z", "0", "+00", "+00:00"];

/// The settings of one connection that differ from their initial values.
#[derive(Default)]
pub struct Settings {
    changed: BTreeMap<&'static str, String>,
    /// What the client asked for on connecting, which is what `RESET` goes back to.
    defaults: BTreeMap<&'static str, String>,
    /// What each that `SET LOCAL` has changed will be again once the transaction ends. `None` is the initial value.
    before_local: BTreeMap<&'static str, Option<String>>,
}

impl Settings {
    pub fn with_these_as_defaults(self) -> Self {
        Self { defaults: self.changed.clone(), ..self }
    }

    pub fn reset_all(&mut self) {
        self.changed = self.defaults.clone();
        self.before_local.clear();
    }

    /// `None` restores the connection's default. Returns the setting's proper name if the change must be announced.
    pub fn set(&mut self, name: &str, value: Option<&str>) -> Result<Option<&'static str>> {
        let setting = find(name)?;
        match (value, setting.rule) {
            (None, _) => match self.defaults.get(setting.name) {
                Some(default) => drop(self.changed.insert(setting.name, default.clone())),
                None => drop(self.changed.remove(setting.name)),
            },
            (Some(value), Rule::Boolean) => {
                let value = on_or_off(value).ok_or_else(|| setting.invalid_value())?;
                self.changed.insert(setting.name, value.to_owned());
            }
            (Some(value), Rule::Fixed(spellings)) => setting.check_same(&value.to_lowercase(), spellings)?,
            (Some(value), rule) => {
                let too_long = value.len() > 256;
                let is_no_level = matches!(rule, Rule::IsolationLevel) && isolation_named(value).is_none();
                if too_long || is_no_level || matches!(rule, Rule::Milliseconds) && duration(value).is_none() {
                    return Err(setting.invalid_value());
                }
                self.changed.insert(setting.name, value.to_owned());
            }
        }
        self.before_local.remove(setting.name);
        Ok(setting.reported.then_some(setting.name))
    }

    /// As [`Self::set`], until [`Self::end_transaction`].
    pub fn set_local(&mut self, name: &str, value: Option<&str>) -> Result<Option<&'static str>> {
        let name = find(name)?.name;
        let before = self.before_local.get(name).cloned().unwrap_or_else(|| self.changed.get(name).cloned());
        let announced = self.set(name, value)?;
        self.before_local.insert(name, before);
        Ok(announced)
    }

    /// Undoes `SET LOCAL`. Returns the names and values that must be announced.
    pub fn end_transaction(&mut self) -> Vec<(&'static str, &str)> {
        let undone = std::mem::take(&mut self.before_local);
        self.changed.retain(|name, _| !undone.contains_key(name));
        self.changed.extend(undone.iter().filter_map(|(&name, before)| Some((name, before.clone()?))));
        self.reported().filter(|(name, _)| undone.contains_key(name)).collect()
    }

    pub fn get(&self, name: &str) -> Result<&str> {
        find(name).map(|setting| self.value(setting))
    }

    /// `None` unless the connection has set it.
    pub fn chosen(&self, name: &str) -> Option<&str> {
        self.changed.get(name).map(String::as_str)
    }

    /// `None` if the setting is zero, which means no limit.
    pub fn limit(&self, name: &str) -> Option<Duration> {
        duration(self.changed.get(name)?).filter(|limit| !limit.is_zero())
    }

    pub fn all(&self) -> impl Iterator<Item = (&'static str, &str)> {
        SETTINGS.iter().map(|setting| (setting.name, self.value(setting)))
    }

    pub fn reported(&self) -> impl Iterator<Item = (&'static str, &str)> {
        SETTINGS.iter().filter(|setting| setting.reported).map(|setting| (setting.name, self.value(setting)))
    }

    fn value(&self, setting: &Setting) -> &str {
        self.changed.get(setting.name).map_or(setting.initial, String::as_str)
    }
}

impl Setting {
    fn invalid_value(&self) -> Error {
        Error::new(SqlState::INVALID_PARAMETER_VALUE, format!("invalid value for parameter \"{}\"", self.name))
    }

    fn check_same(&self, value: &str, spellings: &[&str]) -> Result<()> {
        let same = value.eq_ignore_ascii_case(self.initial)
            || value.split(',').any(|item| spellings.contains(&item.trim_matches([' ', '"', '\''])))
            || self.initial == "UTC" && NAMES_OF_UTC.contains(&value);
        if same { Ok(()) } else { Err(Error::unsupported(format!("a {} other than {}", self.name, self.initial))) }
    }
}

fn find(name: &str) -> Result<&'static Setting> {
    let found = SETTINGS.iter().find(|setting| setting.name.eq_ignore_ascii_case(name));
    found.ok_or_else(|| Error::new(UNDEFINED_OBJECT, format!("unrecognized configuration parameter \"{name}\"")))
}

/// As in PostgreSQL, any start of one of these words will do, unless it could have either meaning.
fn on_or_off(text: &str) -> Option<&'static str> {
    let text = text.to_lowercase();
    let starts = |words: [&str; 4]| words.iter().any(|word| word.starts_with(&text));
    match (starts(["on", "true", "yes", "1"]), starts(["off", "false", "no", "0"])) {
        (true, false) => Some("on"),
        (false, true) => Some("off"),
        _ => None,
    }
}

fn duration(text: &str) -> Option<Duration> {
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let units = [("", 1), ("ms", 1), ("s", 1_000), ("min", 60_000), ("h", 3_600_000), ("d", 86_400_000)];
    let (_, unit_millis) = units.into_iter().find(|(name, _)| *name == unit)?;
    Some(Duration::from_millis(u64::from(number.trim().parse::<u32>().ok()?) * unit_millis))
}
