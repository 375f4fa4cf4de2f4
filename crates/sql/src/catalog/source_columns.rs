//! `ALTER TABLE` of a Kafka source's table. The source follows it in the same change to the catalog.
//!
//! Its options go on naming the same columns, and its tasks start again. A write that they began before is refused from that
//! tick on. So each message is read either by the old definition before the change, or by the new one after it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use repr::TimeZone;
use serde::{Deserialize, Serialize};

use super::{Altered, Catalog, Connector, Kind, OptionValue, Relation, System};
use crate::ast::Expr;
use crate::statement::{Action, ColumnAction};
use crate::{Error, Result, SqlType, Zone, spelled};

const HISTORY_NOTE: &str = "column_history";
/// The option with a list of columns, each with a word.
const ENCODINGS: &str = "encodings";
/// Ends each option that names one column.
const COLUMN_SUFFIX: &str = "_column";

/// Is given the catalog before and after an `ALTER`, and a source's id. Fails if that source could not fill its table any more.
pub type SourceCheck = fn(&Catalog, &Catalog, u64) -> Result<()>;

static SOURCE_CHECK: OnceLock<SourceCheck> = OnceLock::new();

/// What has become of a table's columns since its source was created. Its topic may still have messages from before.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct ColumnHistory {
    /// The present name for each earlier one that no column has now.
    pub former_names: BTreeMap<String, String>,
    pub added: BTreeSet<String>,
    /// Those whose values old messages would not give again: a `USING` or a session's time zone has changed them, or
    /// another column has their key now.
    pub rewritten: BTreeSet<String>,
    /// Whether rows have replaced each other by a primary key that is gone.
    pub had_other_key: bool,
}

impl Connector {
    /// Only the crate that runs sources knows what their options ask of a table.
    pub fn check_tables_with(check: SourceCheck) {
        SOURCE_CHECK.get_or_init(|| check);
    }

    pub fn column_history(&self) -> Result<ColumnHistory> {
        let noted = self.notes.get(HISTORY_NOTE).map(|note| serde_json::from_str(note));
        Ok(noted.transpose().map_err(Error::internal)?.unwrap_or_default())
    }

    /// The entries of the option `encodings`: a column's name, and a word.
    pub fn encodings_in(option: &str) -> impl Iterator<Item = (String, &str)> {
        let mut is_quoted = false;
        let ends_entry = move |each| {
            is_quoted ^= each == '"';
            each == ',' && !is_quoted
        };
        option.split(ends_entry).map(str::trim).filter(|entry| !entry.is_empty()).map(|entry| {
            let (name, word) = entry.rsplit_once(char::is_whitespace).unwrap_or((entry, ""));
            let quoted = name.trim_end().strip_prefix('"').and_then(|it| it.strip_suffix('"'));
            (quoted.map_or(name.trim_end().into(), |it| it.replace("\"\"", "\"")), word)
        })
    }

    fn follow(&mut self, old: &Relation, new: &Relation, actions: &[Action], zone: &Zone) -> Result<()> {
        let name_now = |name: &str| {
            let position = new.position_of(old.column_ids[old.schema.index_of(name).ok()?])?;
            Some(new.schema.field(position).name().clone())
        };
        self.options.retain(|option, value| match value {
            OptionValue::Text(name) if option.ends_with(COLUMN_SUFFIX) => name_now(name).map(|it| *name = it).is_some(),
            OptionValue::Text(list) if option == ENCODINGS => {
                let entry = |(name, word): (String, &str)| Some(format!("{} {word}", spelled(&name_now(&name)?)));
                *list = Vec::from_iter(Self::encodings_in(list).filter_map(entry)).join(", ");
                true
            }
            _ => true,
        });
        let ColumnHistory { former_names, added, rewritten, had_other_key } = self.column_history()?;
        let names = former_names.into_iter().chain(old.columns().into_iter().map(|(_, name)| (name.clone(), name)));
        let names = names.filter_map(|(former, name)| Some((former, name_now(&name)?)));
        let (former_names, taken): (BTreeMap<_, _>, _) = names.partition(|it| new.schema.index_of(&it.0).is_err());
        let displaced = taken.into_iter().filter(|(former, name)| former != name).map(|(_, name)| name);
        let computed = rewritten.iter().chain(actions.iter().filter_map(column_computed_by));
        let has_instants = |table: &Relation, id| {
            let to = SqlType::of_field(table.schema.field(table.position_of(id)?));
            Some(*to.item().unwrap_or(&to) == SqlType::Timestamp(TimeZone::With))
        };
        let is_shifted =
            |id| !zone.is_utc() && has_instants(old, id).is_some_and(|it| has_instants(new, id) != Some(it));
        let shifted = new.columns().into_iter().filter(|(id, _)| is_shifted(*id)).map(|(_, name)| name);
        let key_of = |table: &Relation| {
            let key = table.layout.iter().filter(|_| table.kind == Kind::UpsertTable).flat_map(|it| &it.key);
            BTreeSet::from_iter(key.map(|&position| table.column_ids[position]))
        };
        let new_columns = new.columns().into_iter().filter(|(id, _)| old.position_of(*id).is_none());
        let history = ColumnHistory {
            former_names,
            rewritten: computed.filter_map(|name| name_now(name)).chain(displaced).chain(shifted).collect(),
            had_other_key: had_other_key || old.kind == Kind::UpsertTable && key_of(old) != key_of(new),
            added: added.iter().filter_map(|name| name_now(name)).chain(new_columns.map(|(_, name)| name)).collect(),
        };
        self.notes.insert(HISTORY_NOTE.to_owned(), serde_json::to_string(&history).map_err(Error::internal)?);
        self.reloads += 1;
        Ok(())
    }
}

/// The column that `action` gives other values than a cast would.
fn column_computed_by(action: &Action) -> Option<&String> {
    let Action::AlterColumn(name, ColumnAction::SetType { using: Some(using), data_type }) = action else {
        return None;
    };
    let is_cast = matches!(crate::parse_expression(using), Ok(Expr::Cast { expr, data_type: to, .. })
        if expr.to_string() == spelled(name) && to.to_string().eq_ignore_ascii_case(data_type));
    (!is_cast).then_some(name)
}

impl Catalog {
    /// Makes a `change` to `old`, unless that is a table whose definition is up to its source.
    pub(super) fn alter_with_source(
        &self,
        old: &Relation,
        actions: &[Action],
        zone: &Zone,
        change: impl FnOnce() -> Result<Altered>,
    ) -> Result<Altered> {
        let reads_into_it = |it: &&Arc<Connector>| it.system == System::Kafka && it.tables()[0] == old.lineage;
        let Some(source) = self.source_of(old.lineage).filter(reads_into_it) else {
            return self.check_has_no_source(old).and_then(|()| change());
        };
        let mut altered = change()?;
        if let Some(after) = &mut altered.catalog {
            let mut source = Connector::clone(source);
            source.follow(old, after.current(old.lineage).ok_or_else(|| Error::internal(&old.name))?, actions, zone)?;
            let id = source.id;
            after.connectors.insert(id, Arc::new(source));
            SOURCE_CHECK.get().map_or(Ok(()), |check| check(self, after, id))?;
        }
        Ok(altered)
    }
}

impl Relation {
    /// Whether two rows that were given the same values may differ in the column at `position`.
    pub fn may_differ_in(&self, position: usize) -> bool {
        let mut all = 0..self.schema.fields().len();
        self.default_varies(position) || self.is_generated(position) && all.any(|other| self.default_varies(other))
    }
}
