//! A connection's settings as a query sees them, and what it asks for with `set_config`.

use parking_lot::Mutex;
use sql::{Error, Result, SqlState};

/// Gives what a setting would show if it were set to a value, or reset.
type Rehearsal = dyn Fn(&str, Option<&str>) -> Result<String> + Send + Sync;

pub struct Settings {
    pub(super) at_start: Vec<(&'static str, String)>,
    rehearse: Box<Rehearsal>,
    pub(super) changes: Mutex<Vec<SettingChange>>,
}

/// For the connection to make, once the query has succeeded.
pub struct SettingChange {
    pub name: String,
    /// `None` resets it.
    pub value: Option<String>,
    pub is_local: bool,
    shown: String,
}

impl Settings {
    pub fn new(
        at_start: Vec<(&'static str, String)>,
        rehearse: impl Fn(&str, Option<&str>) -> Result<String> + Send + Sync + 'static,
    ) -> Self {
        Self { at_start, rehearse: Box::new(rehearse), changes: Mutex::default() }
    }

    pub(super) fn get(&self, wanted: &str) -> Option<String> {
        let changes = self.changes.lock();
        let changed = changes.iter().rev().map(|change| (change.name.as_str(), &change.shown));
        let mut all = changed.chain(self.at_start.iter().map(|(name, value)| (*name, value)));
        all.find(|(name, _)| name.eq_ignore_ascii_case(wanted)).map(|(_, value)| value.clone())
    }

    pub(super) fn set_config(&self, arguments: &[Option<String>]) -> Result<String> {
        let [Some(name), value, is_local] = arguments else {
            return Err(Error::new(SqlState::UNDEFINED_FUNCTION, "set_config() takes a name, a value and a boolean"));
        };
        let shown = (self.rehearse)(name, value.as_deref())?;
        let is_local = is_local.as_deref().is_some_and(|flag| ["true", "t", "on", "yes", "1"].contains(&flag));
        self.changes.lock().push(SettingChange {
            name: name.clone(),
            value: value.clone(),
            is_local,
            shown: shown.clone(),
        });
        Ok(shown)
    }
}
