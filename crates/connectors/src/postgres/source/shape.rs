//! What an upstream table is like, and what a change to that means for our copy.
//!
//! The log says nothing of DDL, though much of it changes rows. So each table's shape is kept, and compared with the
//! upstream's catalog before our tables pass any place in the log that is newer than the last comparison.

use serde::{Deserialize, Serialize};
use session::pg_types;
use sql::{Catalog, QualifiedName, SqlType, quote_identifier};
use tokio_postgres::types::Type;

use super::pgoutput::Oid;
use crate::statements::apply;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shape {
    pub oid: Oid,
    pub schema: String,
    pub name: String,
    pub is_partitioned: bool,
    /// Whether an update or a deletion comes with all of the old row.
    pub sends_whole_rows: bool,
    /// The table, or each of its partitions, with the file of its rows. A rewrite makes a new file.
    pub files: Vec<(Oid, Oid)>,
    /// Something that `SET UNLOGGED` replaces: the table of its large values, which `TRUNCATE` and `VACUUM FULL` keep, or else its
    /// own file. It is left out if the publication names this table, since that can't be made unlogged.
    storage: Option<Oid>,
    /// It differs once the publication has been altered, a partition attached, or the primary key made again. Just before, rows
    /// may have changed unpublished, or have shared a key.
    version: String,
    /// It differs once the table has left the publication, even if it has come back.
    membership: String,
    /// The numbers of the columns by which changes name their rows.
    key: Vec<i16>,
    /// Those that are published.
    pub columns: Vec<Column>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Column {
    number: i16,
    pub name: String,
    pub type_oid: Oid,
    pub modifier: i32,
    /// The type itself, or what a domain is over.
    base_oid: Oid,
    /// That type in SQL, if its id does not say all.
    declared: Option<String>,
    pub enum_type: Option<Enum>,
    /// It changes with any `ALTER` of the column.
    version: String,
    /// Its value in the rows that are older than it, until the table is rewritten.
    pub missing: Option<String>,
}

/// The type of a column, or of its items.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Enum {
    /// Ours for it.
    pub name: String,
    is_array: bool,
    /// In their order, with their ids.
    pub labels: Vec<(Oid, String)>,
}

/// How a table's shape has changed.
#[derive(Debug, PartialEq)]
pub enum Drift {
    /// In no way that touches its rows.
    Harmless,
    /// It has more columns, or its enums more labels. The rows that it had may have been `rewritten` too.
    Widened { rewritten: bool },
    /// Its rows may have changed with nothing in the log.
    Rewritten,
    /// So that our table no longer fits it, for this reason.
    Broken(String),
}

impl Shape {
    /// Its name in the upstream's SQL.
    pub fn sql_name(&self) -> String {
        format!("{}.{}", quote_identifier(&self.schema), quote_identifier(&self.name))
    }

    /// Their positions. It is empty if the table has none, or one that is not all published.
    pub fn key(&self) -> Vec<usize> {
        let position = |number: &i16| self.columns.iter().position(|column| column.number == *number);
        self.key.iter().map(position).collect::<Option<_>>().unwrap_or_default()
    }

    /// The list of columns for our `CREATE TABLE`. None is `NOT NULL`, so the upstream is free to drop that.
    pub fn definition(&self, schema: &str) -> String {
        let key = self.key();
        let column = |(position, column): (usize, &Column)| column.definition(schema, key.contains(&position));
        let mut items = Vec::from_iter(self.columns.iter().enumerate().map(column));
        let names = Vec::from_iter(key.iter().map(|&position| quote_identifier(&self.columns[position].name)));
        items.extend((!key.is_empty()).then(|| format!("PRIMARY KEY ({})", names.join(", "))));
        format!("({})", items.join(", "))
    }

    /// From this shape to a `later` one of the same table, in the same database.
    pub fn drift(&self, later: &Self) -> Drift {
        let renumbered = self.columns.iter().zip(&later.columns).find(|(old, new)| old.number != new.number);
        if (&self.schema, &self.name) != (&later.schema, &later.name) {
            return Drift::Broken(format!("it was renamed to {}", later.sql_name()));
        } else if self.membership != later.membership {
            return Drift::Broken("it was taken out of the publication, or is published in another way".to_owned());
        } else if let Some((old, _)) = renumbered {
            return Drift::Broken(format!("its column \"{}\" was dropped", old.name));
        } else if let Some(misfit) = self.misfit(later) {
            return Drift::Broken(misfit);
        }
        let pairs = || self.columns.iter().zip(&later.columns);
        if let Some((old, _)) = pairs().find(|(old, new)| (old.type_oid, old.modifier) != (new.type_oid, new.modifier))
        {
            return Drift::Broken(format!("the type of its column \"{}\" was changed", old.name));
        }
        let is_altered =
            later.columns.len() > self.columns.len() || pairs().any(|(old, new)| old.version != new.version);
        // A TRUNCATE also makes a new file, and is in the log, unless it is of one partition.
        let rewritten = self.files != later.files && (is_altered || self.is_partitioned)
            || self.version != later.version
            || self.storage.is_some() && self.storage != later.storage
            || pairs().any(|(old, new)| old.labels().any(|label| !new.labels().any(|it| it == label)));
        match rewritten {
            _ if later.columns.len() > self.columns.len()
                || pairs().any(|(old, new)| old.enum_type != new.enum_type) =>
            {
                Drift::Widened { rewritten }
            }
            true => Drift::Rewritten,
            false => Drift::Harmless,
        }
    }

    /// Why a table that was made for this shape can't hold the rows of `other`, even with more columns.
    pub fn misfit(&self, other: &Self) -> Option<String> {
        for (position, old) in self.columns.iter().enumerate() {
            match other.columns.get(position).filter(|new| new.name == old.name) {
                None => return Some(format!("its column \"{}\" was dropped or renamed", old.name)),
                Some(new) if new.portable_type() != old.portable_type() => {
                    return Some(format!("the type of its column \"{}\" was changed", old.name));
                }
                Some(_) => {}
            }
        }
        (self.key() != other.key()).then(|| "its primary key or its replica identity was changed".to_owned())
    }
}

impl Column {
    /// Its name and our type for it. Our enums are in `schema`.
    pub fn definition(&self, schema: &str, is_key: bool) -> String {
        let of_enum = |it: &Enum| QualifiedName::new(schema, &it.name).sql() + if it.is_array { "[]" } else { "" };
        format!(
            "{} {}",
            quote_identifier(&self.name),
            self.enum_type.as_ref().map_or_else(|| self.sql_type(is_key), of_enum)
        )
    }

    fn labels(&self) -> impl Iterator<Item = &(Oid, String)> {
        self.enum_type.iter().flat_map(|it| &it.labels)
    }

    /// All that decides our type for it. The ids of types that are not built in differ between databases.
    fn portable_type(&self) -> (Option<Type>, Option<&str>, Option<(&str, bool)>) {
        let enum_type = self.enum_type.as_ref().map(|it| (it.name.as_str(), it.is_array));
        (Type::from_oid(self.base_oid), self.declared.as_deref(), enum_type)
    }

    /// The closest type that our tables accept, which in the end is text.
    fn sql_type(&self, is_key: bool) -> String {
        let ours = Type::from_oid(self.base_oid).and_then(|known| pg_types::sql_type(&known));
        let declared = self.declared.clone().filter(|name| ours.is_some() || name == "citext");
        // A plain CHAR has the length 1.
        let plain = ours.filter(|ours| *ours.item().unwrap_or(ours) != SqlType::Char).map(|ours| ours.to_string());
        let is_accepted = |name: &String| {
            let statement = format!("CREATE TABLE t (c {name}{})", if is_key { " PRIMARY KEY" } else { "" });
            apply(&mut Catalog::default(), &statement).is_ok()
        };
        declared.into_iter().chain(plain).find(is_accepted).unwrap_or_else(|| SqlType::Text.to_string())
    }
}
