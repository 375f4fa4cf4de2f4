//! What `SET` and `SHOW` reach. A setting that would change what answers mean is refused, never ignored.

use std::collections::BTreeMap;
use std::time::Duration;

use session::SERVER_VERSION;
use sql::{Error, Result, SqlState};

use super::session_commands::isolation_named;

const UNDEFINED_OBJECT: SqlState = SqlState::new(b"42704");

#[derive(Clone, Copy)]
enum Rule {
    Free,
    Boolean,
    Milliseconds,
    IsolationLevel,
    /// Only spellings of the initial value are accepted: any list that has one of these.
    Fixed(&'static [&'static str]),
    /// A list of a format and an order of fields, each of which must be the initial one.
    DateStyle,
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
    setting("DateStyle", "ISO, MDY", Rule::DateStyle, true),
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
    setting("standard_conforming_strings", "on", Rule::Fixed(&["true", "t", "yes", "y", "1"]), true),
    setting("statement_timeout", "0", Rule::Milliseconds, false),
    setting("synchronous_commit", "on", Rule::Free, false),
    setting("TimeZone", "UTC", Rule::Fixed(&[]), true),
];

const DATE_STYLE_PARTS: [&str; 7] = ["iso", "mdy", "us", "noneuro", "noneuropean", "default", ""];
const NAMES_OF_UTC: [&str; 8] = ["utc", "uct", "gmt", "greenwich", "universal", "zulu", "z", "<+00>"];

/// The settings that have been chosen. The others have their initial values.
type Chosen = BTreeMap<&'static str, String>;

/// The settings of one connection. A rollback undoes changes to them.
#[derive(Default)]
pub struct Settings {
    current: Values,
    /// What the client asked for on connecting, which is what `RESET` goes back to.
    defaults: Chosen,
    /// As they were when the transaction began.
    committed: Chosen,
    /// As they were at each of the transaction's savepoints.
    savepoints: Vec<Values>,
    /// As the client was last told.
    announced: Chosen,
}

#[derive(Clone, Default)]
struct Values {
    in_force: Chosen,
    /// Without the effects of `SET LOCAL`.
    lasting: Chosen,
}

impl Values {
    fn of(chosen: &Chosen) -> Self {
        Self { in_force: chosen.clone(), lasting: chosen.clone() }
    }
}

impl Settings {
    pub fn with_these_as_defaults(self) -> Self {
        let chosen = self.current.lasting.clone();
        Self { defaults: chosen.clone(), committed: chosen.clone(), announced: chosen, ..self }
    }

    pub fn reset_all(&mut self) {
        self.current = Values::of(&self.defaults);
    }

    /// `None` restores the connection's default.
    pub fn set(&mut self, name: &str, value: Option<&str>) -> Result<()> {
        self.set_local(name, value)?;
        let name = find(name)?.name;
        self.current.lasting.remove(name);
        self.current.lasting.extend(self.current.in_force.get(name).map(|value| (name, value.clone())));
        Ok(())
    }

    /// As [`Self::set`], until the transaction ends.
    pub fn set_local(&mut self, name: &str, value: Option<&str>) -> Result<()> {
        let setting = find(name)?;
        let in_force = &mut self.current.in_force;
        match (value, setting.rule) {
            (None, _) => match self.defaults.get(setting.name) {
                Some(default) => drop(in_force.insert(setting.name, default.clone())),
                None => drop(in_force.remove(setting.name)),
            },
            (Some(value), Rule::Boolean) => {
                let value = on_or_off(value).ok_or_else(|| setting.invalid_value())?;
                in_force.insert(setting.name, value.to_owned());
            }
            (Some(value), Rule::Fixed(spellings)) => setting.check_same(&value.to_lowercase(), spellings)?,
            (Some(value), Rule::DateStyle) => {
                value.to_lowercase().split(',').try_for_each(|part| setting.check_same(part, &DATE_STYLE_PARTS))?;
            }
            (Some(value), rule) => {
                let too_long = value.len() > 256;
                let is_no_level = matches!(rule, Rule::IsolationLevel) && isolation_named(value).is_none();
                if too_long || is_no_level || matches!(rule, Rule::Milliseconds) && duration(value).is_none() {
                    return Err(setting.invalid_value());
                }
                in_force.insert(setting.name, value.to_owned());
            }
        }
        Ok(())
    }

    pub fn savepoint(&mut self) {
        self.savepoints.push(self.current.clone());
    }

    /// Forgets all but the first `count` savepoints.
    pub fn keep_savepoints(&mut self, count: usize) {
        self.savepoints.truncate(count);
    }

    pub fn roll_back_to_last_savepoint(&mut self) {
        self.current = self.savepoints.last().expect("the transaction has this savepoint too").clone();
    }

    pub fn undo_local(&mut self) {
        self.current.in_force.clone_from(&self.current.lasting);
    }

    pub fn commit(&mut self) {
        self.committed.clone_from(&self.current.lasting);
        self.roll_back();
    }

    pub fn roll_back(&mut self) {
        self.current = Values::of(&self.committed);
        self.savepoints.clear();
    }

    /// The names and values that must be announced, since they have changed after the last call.
    pub fn take_news(&mut self) -> Vec<(&'static str, &str)> {
        let before = std::mem::replace(&mut self.announced, self.current.in_force.clone());
        self.reported().filter(|(name, _)| before.get(name) != self.announced.get(name)).collect()
    }

    pub fn get(&self, name: &str) -> Result<&str> {
        find(name).map(|setting| self.value(setting))
    }

    /// `None` unless the connection has set it.
    pub fn chosen(&self, name: &str) -> Option<&str> {
        self.current.in_force.get(name).map(String::as_str)
    }

    /// `None` if the setting is zero, which means no limit.
    pub fn limit(&self, name: &str) -> Option<Duration> {
        duration(self.current.in_force.get(name)?).filter(|limit| !limit.is_zero())
    }

    pub fn all(&self) -> impl Iterator<Item = (&'static str, &str)> {
        SETTINGS.iter().map(|setting| (setting.name, self.value(setting)))
    }

    pub fn reported(&self) -> impl Iterator<Item = (&'static str, &str)> {
        SETTINGS.iter().filter(|setting| setting.reported).map(|setting| (setting.name, self.value(setting)))
    }

    fn value(&self, setting: &Setting) -> &str {
        self.current.in_force.get(setting.name).map_or(setting.initial, String::as_str)
    }
}

impl Setting {
    fn invalid_value(&self) -> Error {
        Error::new(SqlState::INVALID_PARAMETER_VALUE, format!("invalid value for parameter \"{}\"", self.name))
    }

    fn check_same(&self, value: &str, spellings: &[&str]) -> Result<()> {
        let same = value.eq_ignore_ascii_case(self.initial)
            || value.split(',').any(|item| spellings.contains(&item.trim_matches([' ', '"', '\''])))
            || self.initial == "UTC" && is_utc(value);
        if same { Ok(()) } else { Err(Error::unsupported(format!("a {} other than {}", self.name, self.initial))) }
    }
}

fn find(name: &str) -> Result<&'static Setting> {
    let found = SETTINGS.iter().find(|setting| setting.name.eq_ignore_ascii_case(name));
    found.ok_or_else(|| Error::new(UNDEFINED_OBJECT, format!("unrecognized configuration parameter \"{name}\"")))
}

/// Whether `zone`, in lower case, is a name of UTC, an offset of zero, or the one and then the other.
fn is_utc(zone: &str) -> bool {
    let zone = [":", "posix/", "etc/"].iter().fold(zone, |zone, prefix| zone.strip_prefix(prefix).unwrap_or(zone));
    let offset = NAMES_OF_UTC.iter().find_map(|name| zone.strip_prefix(name)).unwrap_or(zone);
    let digits = offset.strip_prefix(['+', '-']).unwrap_or(offset);
    NAMES_OF_UTC.contains(&zone) || digits.starts_with('0') && digits.trim_matches(['0', ':', '.']).is_empty()
}

/// As in PostgreSQL, any start of one of these words will do, unless it could have either meaning.
pub fn on_or_off(text: &str) -> Option<&'static str> {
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
