//! What `SET` and `SHOW` reach. Each value that a client asks for is honoured or refused, and never ignored.

use std::collections::BTreeMap;
use std::time::Duration;

use session::SERVER_VERSION;
use sql::{Error, Result, SqlState, Unenforced, Zone};

use super::session_commands::isolation_named;

pub const TIME_ZONE: &str = "TimeZone";

const UNDEFINED_OBJECT: SqlState = SqlState::new(b"42704");

#[derive(Clone, Copy)]
enum Rule {
    Free,
    Boolean,
    Milliseconds,
    IsolationLevel,
    /// Only spellings of the initial value are accepted, such as these.
    Fixed(&'static [&'static str]),
    /// A list of a format and an order of fields, each of which must be the initial one.
    DateStyle,
    OneOf(&'static [&'static str]),
    /// A list of schemas. As in PostgreSQL, those that don't exist are passed over.
    SearchPath,
    TimeZone,
    /// The release of the time zone data, which can only be shown.
    ZoneData,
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
    // There are no functions for it to check.
    setting("check_function_bodies", "on", Rule::Boolean, false),
    setting("client_encoding", "UTF8", Rule::Fixed(&["utf8", "utf-8", "unicode", "sql_ascii"]), true),
    setting("client_min_messages", "notice", Rule::OneOf(&MESSAGE_LEVELS), false),
    setting("DateStyle", "ISO, MDY", Rule::DateStyle, true),
    setting("default_table_access_method", "heap", Rule::Fixed(&[]), false),
    setting("default_tablespace", "", Rule::Fixed(&["pg_default"]), false),
    setting("default_transaction_isolation", "read committed", Rule::IsolationLevel, false),
    setting("default_transaction_read_only", "off", Rule::Boolean, true),
    setting("default_with_oids", "off", Rule::Fixed(&[]), false),
    // Each of these asks for the shortest text that is exact.
    setting("extra_float_digits", "1", Rule::OneOf(&["1", "2", "3"]), false),
    setting("idle_in_transaction_session_timeout", "0", Rule::Milliseconds, false),
    setting("idle_session_timeout", "0", Rule::Milliseconds, false),
    setting("in_hot_standby", "off", Rule::Fixed(&[]), true),
    setting("integer_datetimes", "on", Rule::Fixed(&[]), true),
    setting("IntervalStyle", "postgres", Rule::Fixed(&[]), true),
    setting("jit", "off", Rule::Fixed(&[]), false),
    setting("lc_collate", "C", Rule::Fixed(&[]), false),
    setting("lock_timeout", "0", Rule::Milliseconds, false),
    setting("max_identifier_length", "63", Rule::Fixed(&[]), false),
    setting("max_index_keys", "32", Rule::Fixed(&[]), false),
    // There are no policies for it to apply.
    setting("row_security", "on", Rule::Boolean, false),
    setting("search_path", "public", Rule::SearchPath, false),
    setting("server_encoding", "UTF8", Rule::Fixed(&[]), true),
    setting("server_version", SERVER_VERSION, Rule::Fixed(&[]), true),
    setting("server_version_num", "150000", Rule::Fixed(&[]), false),
    setting("standard_conforming_strings", "on", Rule::Fixed(&[]), true),
    setting("statement_timeout", "0", Rule::Milliseconds, false),
    // It only allows scans to start anywhere, and never makes them.
    setting("synchronize_seqscans", "on", Rule::Boolean, false),
    // Each value allows a commit to wait for every copy, as all do.
    setting("synchronous_commit", "on", Rule::Free, false),
    setting(TIME_ZONE, "UTC", Rule::TimeZone, true),
    setting("timezone_data", "", Rule::ZoneData, false),
    setting("transaction_timeout", "0", Rule::Fixed(&[]), false),
    setting("unenforced_constraints", "refuse", Rule::OneOf(&["refuse", "accept", "ignore"]), false),
    setting("xmloption", "content", Rule::Fixed(&[]), false),
];

const DATE_STYLE_PARTS: [&str; 7] = ["iso", "mdy", "us", "noneuro", "noneuropean", "default", ""];
const MESSAGE_LEVELS: [&str; 11] =
    ["debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "info", "notice", "warning", "error"];
/// The schemas whose tables must be named in full.
const UNSEARCHED_SCHEMAS: [&str; 2] = ["information_schema", "system"];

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

/// The settings that say what a statement's names and times mean. Each is `None` unless the connection has set it.
#[derive(Clone, Copy, PartialEq)]
pub struct Meaning<Text> {
    pub zone: Option<Text>,
    pub path: Option<Text>,
}

impl Meaning<&str> {
    pub fn zone(&self) -> Zone {
        self.zone.map_or_else(Zone::default, |name| Zone::parse(name).expect("a zone's name is valid"))
    }

    pub fn kept(&self) -> Meaning<String> {
        Meaning { zone: self.zone.map(String::from), path: self.path.map(String::from) }
    }
}

impl Meaning<String> {
    pub fn borrowed(&self) -> Meaning<&str> {
        Meaning { zone: self.zone.as_deref(), path: self.path.as_deref() }
    }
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
            (Some(value), _) if value.len() > 256 => return Err(setting.invalid_value()),
            (Some(value), Rule::TimeZone) => drop(in_force.insert(setting.name, Zone::parse(value)?.name().to_owned())),
            (Some(_), Rule::ZoneData) => return Err(Error::unsupported("changing timezone_data")),
            (Some(value), Rule::OneOf(values)) => {
                let refusal = || Error::unsupported(format!("a {} other than {}", setting.name, values.join(", ")));
                let known = values.iter().find(|known| known.eq_ignore_ascii_case(value)).ok_or_else(refusal)?;
                in_force.insert(setting.name, (*known).to_owned());
            }
            (Some(value), Rule::SearchPath) if let Some(schema) = unsearched_schema(value) => {
                return Err(
                    Error::unsupported(format!("{schema} in search_path")).with_hint("Name its tables in full.")
                );
            }
            (Some(value), rule) => {
                let is_no_level = matches!(rule, Rule::IsolationLevel) && isolation_named(value).is_none();
                if is_no_level || matches!(rule, Rule::Milliseconds) && duration(value).is_none() {
                    return Err(setting.invalid_value());
                }
                in_force.insert(setting.name, value.to_owned());
            }
        }
        Ok(())
    }

    /// A function that gives what a setting would show if it were changed. It changes nothing.
    pub fn rehearsal(&self) -> impl Fn(&str, Option<&str>) -> Result<String> + use<> {
        let defaults = self.defaults.clone();
        move |name, value| {
            let mut settings = Self { defaults: defaults.clone(), ..Self::default() };
            let is_of_transaction = name.eq_ignore_ascii_case("transaction_isolation");
            let name = if is_of_transaction { "default_transaction_isolation" } else { name };
            settings.set(name, value)?;
            settings.get(name).map(str::to_owned)
        }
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
        if self.committed != self.current.lasting {
            self.committed.clone_from(&self.current.lasting);
        }
        self.roll_back();
    }

    pub fn roll_back(&mut self) {
        if self.current.in_force != self.committed || self.current.lasting != self.committed {
            self.current = Values::of(&self.committed);
        }
        self.savepoints.clear();
    }

    /// The names and values that must be announced, since they have changed after the last call.
    pub fn take_news(&mut self) -> Vec<(&'static str, &str)> {
        if self.announced == self.current.in_force {
            return Vec::new();
        }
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

    pub fn meaning(&self) -> Meaning<&str> {
        Meaning { zone: self.chosen(TIME_ZONE), path: self.chosen("search_path") }
    }

    pub fn unenforced(&self) -> Unenforced {
        match self.chosen("unenforced_constraints") {
            Some("accept") => Unenforced::Accept,
            Some("ignore") => Unenforced::Ignore,
            _ => Unenforced::Refuse,
        }
    }

    /// Those of the notices that the client does not want.
    pub fn muted_severities(&self) -> &'static [&'static str] {
        match self.chosen("client_min_messages") {
            Some("error") => &["NOTICE", "WARNING"],
            Some("warning") => &["NOTICE"],
            _ => &[],
        }
    }

    pub fn all(&self) -> impl Iterator<Item = (&'static str, &str)> {
        SETTINGS.iter().map(|setting| (setting.name, self.value(setting)))
    }

    pub fn reported(&self) -> impl Iterator<Item = (&'static str, &str)> {
        SETTINGS.iter().filter(|setting| setting.reported).map(|setting| (setting.name, self.value(setting)))
    }

    fn value(&self, setting: &Setting) -> &str {
        if let Rule::ZoneData = setting.rule {
            return sql::zone_data_version();
        }
        self.current.in_force.get(setting.name).map_or(setting.initial, String::as_str)
    }
}

impl Setting {
    fn invalid_value(&self) -> Error {
        Error::new(SqlState::INVALID_PARAMETER_VALUE, format!("invalid value for parameter \"{}\"", self.name))
    }

    fn check_same(&self, value: &str, spellings: &[&str]) -> Result<()> {
        let same = value.eq_ignore_ascii_case(self.initial)
            || spellings.contains(&value.trim_matches([' ', '"', '\'']))
            || on_or_off(value) == Some(self.initial);
        if same { Ok(()) } else { Err(Error::unsupported(format!("a {} other than {}", self.name, self.initial))) }
    }
}

fn find(name: &str) -> Result<&'static Setting> {
    let found = SETTINGS.iter().find(|setting| setting.name.eq_ignore_ascii_case(name));
    found.ok_or_else(|| Error::new(UNDEFINED_OBJECT, format!("unrecognized configuration parameter \"{name}\"")))
}

fn unsearched_schema(path: &str) -> Option<&'static str> {
    let path = sql::SearchPath::parse(path, "");
    UNSEARCHED_SCHEMAS.into_iter().find(|unsearched| path.schemas().any(|schema| schema == *unsearched))
}

/// There is one database, which tools also know as `postgres`.
pub fn check_database(name: &str) -> Result<()> {
    if ["deltrie", "postgres"].contains(&name) {
        return Ok(());
    }
    Err(Error::new(SqlState::new(b"3D000"), format!("database \"{name}\" does not exist"))
        .with_hint("A cluster has one database, called deltrie."))
}

/// For a header of a call that has no session. If it names a database, a schema or a setting, it must ask for what holds.
pub fn check_header(name: &str, value: &str) -> Result<()> {
    let name = match &*name.replace('-', "_") {
        "database" | "dbname" | "catalog" => return check_database(value),
        "schema" => "search_path".to_owned(),
        "time_zone" => TIME_ZONE.to_owned(),
        other => other.to_owned(),
    };
    let Ok(setting) = find(&name) else { return Ok(()) };
    let mut asked = Settings::default();
    asked.set(&name, Some(value))?;
    let holds = match setting.rule {
        Rule::Free => true,
        Rule::SearchPath => sql::SearchPath::parse(value, "public").schemas().all(|schema| schema == sql::PUBLIC),
        Rule::TimeZone => asked.meaning().zone().is_utc(),
        _ => asked.value(setting) == setting.initial,
    };
    let refusal = Error::unsupported(format!("on this port, a {name} other than {}", setting.initial));
    if holds { Ok(()) } else { Err(refusal.with_hint("Use the Postgres port, which has sessions.")) }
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
