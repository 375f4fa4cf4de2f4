//! What an upstream table is like.
//!
//! The log says nothing of DDL, though much of it changes rows. So each table's shape is kept, and compared with the
//! upstream's catalog before our tables pass any place in the log that is newer than the last comparison.
//!
//! Shapes are stored, and are read by both releases during an upgrade. So a field keeps its meaning, and a new one may be absent.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use session::pg_types;
use sql::{Catalog, QualifiedName, SqlType, quote_identifier};
use tokio_postgres::types::Type;

use super::pgoutput::{Oid, Xid};
use crate::statements::apply;

/// Our stored type for all those whose names we don't know.
pub const OTHER_TYPE: &str = "opaque";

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
    pub storage: Option<Oid>,
    /// It differs once the publication has been altered, a partition attached, or the primary key made again. Just before, rows
    /// may have changed unpublished, or have shared a key.
    pub version: String,
    /// It differs once the table has left the publication, even if it has come back.
    pub membership: String,
    /// The numbers of the columns by which changes name their rows.
    key: Vec<i16>,
    /// Those that are published.
    pub columns: Vec<Column>,
    pub traces: Option<Traces>,
}

/// What else DDL leaves in the catalog, even if it has been undone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Traces {
    /// Digests of the catalog's rows that the table depends on, by what they are about.
    pub facts: BTreeMap<String, i64>,
    /// As the fact about its kind, without its name and its schema.
    #[serde(default)]
    pub nameless_kind: Option<i64>,
    /// How many columns it has ever had.
    pub column_count: i16,
    /// It changes with any `ALTER` of any column, published or not.
    pub column_versions: i64,
    /// The table of its large values, or zero.
    pub toast: Oid,
    /// Whether the publication lists its columns.
    #[serde(default)]
    pub has_column_list: bool,
    /// Whether the publication gives a partition's changes as its root's.
    pub is_via_root: bool,
    /// The table itself, or one of its partitions, if that is unlogged or foreign.
    pub unlogged_partition: Option<String>,
    #[serde(default)]
    pub links: Links,
    /// Those that have rows, in the order of their ids.
    #[serde(default)]
    pub partitions: Vec<Partition>,
    /// For a root, since when the server has written its catalog itself, rather than replayed it from the log. A standby has none.
    pub unbroken_since: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Partition {
    pub oid: Oid,
    /// For each step down from the root, a `/` and the transaction that attached it. All of them are part of the root's version.
    pub links: String,
    /// Whether it was created as a partition, has stayed one, and has its first file. That goes by the numbers of commands, which
    /// the log lacks. So if its creation was replayed, one that its own transaction attached passes for born too.
    pub is_born: bool,
}

impl Partition {
    /// The links down to its parent, and the transaction that made its own.
    pub fn last_link(&self) -> (&str, Xid) {
        let (above, own) = self.links.rsplit_once('/').unwrap_or_default();
        (above, own.parse().unwrap_or_default())
    }
}

/// Where a row of the catalog that came and went would have changed what the log has of the table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Links {
    /// The tables whose partitions hold its rows.
    pub parents: Vec<Oid>,
    pub publication: Option<Oid>,
    /// Those for which an entry in the publication would matter.
    pub tables: Vec<Oid>,
    pub schemas: Vec<Oid>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Column {
    pub number: i16,
    pub name: String,
    pub type_oid: Oid,
    pub modifier: i32,
    /// The type itself, or what is beneath all its domains.
    pub base: Option<Base>,
    /// The same beneath only one, which is all that a shape of the first release has.
    #[serde(flatten)]
    pub outer_base: Base,
    /// The name of its base, unless that was made in SQL. Only this tells one extension's type from another.
    pub type_name: Option<String>,
    /// 7f0a0307 stored one that is deep within a domain under another name.
    #[serde(alias = "inner_enum")]
    pub enum_type: Option<Enum>,
    /// Whether its values are printed with the names of tables, roles or the like.
    #[serde(default)]
    pub names_objects: bool,
    /// Whether DDL can change how its values are printed, other than through `enum_type`.
    #[serde(default)]
    pub has_alterable_type: bool,
    /// Whether its collation takes different texts for equal, as one that ignores case does.
    #[serde(default)]
    pub has_loose_collation: bool,
    /// It changes with any `ALTER` of the column.
    pub version: String,
    /// Its value in the rows that are older than it, until the table is rewritten.
    pub missing: Option<String>,
    /// A digest of its row in the catalog, and of all within its type that decides how a value is printed, except `enum_type`.
    pub facts: Option<i64>,
    /// The same without its name and its modifier. `text` and `varchar` count as one type.
    #[serde(default)]
    pub core_facts: Option<i64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Base {
    #[serde(rename = "base_oid")]
    oid: Oid,
    /// That type in SQL, if its id does not say all.
    declared: Option<String>,
}

/// The type of a column, or of its items.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Enum {
    /// Ours for it.
    pub name: String,
    pub is_array: bool,
    /// In their order, with their ids.
    pub labels: Vec<(Oid, String)>,
    /// For each, the transaction that gave it its name.
    #[serde(default)]
    pub versions: Vec<Xid>,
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
        let column = |(position, column): (usize, &Column)| {
            format!("{} {}", quote_identifier(&column.name), column.our_type(schema, key.contains(&position)))
        };
        let mut items = Vec::from_iter(self.columns.iter().enumerate().map(column));
        let names = Vec::from_iter(key.iter().map(|&position| quote_identifier(&self.columns[position].name)));
        items.extend((!key.is_empty()).then(|| format!("PRIMARY KEY ({})", names.join(", "))));
        format!("({})", items.join(", "))
    }

    /// Whether two keys that differ upstream can be equal here. How `citext` folds case depends on the upstream's locale.
    pub fn has_loose_key(&self) -> bool {
        self.key().iter().any(|&position| self.columns[position].base().declared.as_deref() == Some("citext"))
    }

    /// Why no table can follow it.
    pub fn flaw(&self) -> Option<String> {
        self.gap_in_log().or_else(|| {
            let name = &self.columns.iter().find(|column| column.names_objects)?.name;
            Some(format!("its column \"{name}\" names objects, whose renaming the log lacks, and must be left out of the publication"))
        })
    }

    pub fn gap_in_log(&self) -> Option<String> {
        let partition = self.traces.as_ref()?.unlogged_partition.as_ref()?;
        Some(format!("the partition \"{partition}\" is unlogged or foreign, so the log lacks its changes"))
    }

    /// Whether its publication is untouched in `later`. Altering one takes no lock that a writer would wait for, so a transaction
    /// that is still open may have made changes that the log lacks.
    pub fn is_published_as(&self, later: &Self) -> bool {
        self.membership == later.membership && self.version.split(' ').next() == later.version.split(' ').next()
    }

    /// A rewrite takes new columns' values in older rows out of the catalog, but the log may still have such rows to come.
    pub fn keep_older_values(&mut self, before: &Self) {
        for (column, known) in self.columns.iter_mut().zip(&before.columns) {
            column.missing.clone_from(&known.missing);
        }
    }

    /// Leaves only names to tell by. No table has the id 0, and no column of a table's own has a negative number.
    pub fn forget_ids(&mut self) {
        self.oid = 0;
        let numbers = self.columns.iter_mut().map(|column| &mut column.number).chain(&mut self.key);
        numbers.for_each(|number| *number = -number.abs());
    }

    /// Whether `later` is of the same table, so that a column is known by its number.
    pub fn shares_ids_with(&self, later: &Self) -> bool {
        self.oid == later.oid && self.columns.iter().all(|column| column.number > 0)
    }

    /// Has its next copy wait for the transactions that are open, as if its publication had been altered.
    pub fn require_slot(&mut self) {
        self.version.clear();
    }

    pub fn needs_slot(&self) -> bool {
        self.version.is_empty()
    }
}

impl Column {
    /// Our enums are in `schema`.
    pub fn our_type(&self, schema: &str, is_key: bool) -> String {
        let of_enum = |it: &Enum| QualifiedName::new(schema, &it.name).sql() + if it.is_array { "[]" } else { "" };
        self.enum_type.as_ref().map_or_else(|| self.sql_type(is_key), of_enum)
    }

    fn base(&self) -> &Base {
        self.base.as_ref().unwrap_or(&self.outer_base)
    }

    pub fn labels(&self) -> &[(Oid, String)] {
        self.enum_type.as_ref().map_or(&[], |it| &it.labels)
    }

    /// Whether the column that we made for this one can hold the values of `other`. A shape without facts is of a release that
    /// made text of some domains.
    pub fn can_hold(&self, other: &Self) -> bool {
        if self.has_loose_collation != other.has_loose_collation {
            return false;
        }
        self.portable_type() == other.portable_type() && (self.type_name.is_none() || self.type_name == other.type_name)
            || self.facts.is_none()
                && (self.type_oid, self.modifier) == (other.type_oid, other.modifier)
                && self.enum_type.is_none()
    }

    /// All that decides our type for it. The ids of types that are not built in differ between databases.
    fn portable_type(&self) -> (Option<Type>, Option<&str>, Option<(&str, bool)>) {
        let enum_type = self.enum_type.as_ref().map(|it| (it.name.as_str(), it.is_array));
        (Type::from_oid(self.base().oid), self.base().declared.as_deref(), enum_type)
    }

    /// The closest type that our tables accept, which in the end is one that is only stored. Text would compare wrongly.
    fn sql_type(&self, is_key: bool) -> String {
        if self.has_loose_collation {
            return self.stored_type();
        }
        let ours = Type::from_oid(self.base().oid).and_then(|known| pg_types::sql_type(&known));
        let declared = self.base().declared.clone().filter(|name| ours.is_some() || name == "citext");
        // A plain CHAR has the length 1.
        let plain = ours.map(|ours| match ours.item() {
            None if ours == SqlType::Char => "bpchar".to_owned(),
            Some(SqlType::Char) => "bpchar[]".to_owned(),
            _ => ours.to_string(),
        });
        let is_accepted = |name: &String| {
            let statement = format!("CREATE TABLE t (c {name}{})", if is_key { " PRIMARY KEY" } else { "" });
            apply(&mut Catalog::default(), &statement).is_ok()
        };
        declared.into_iter().chain(plain).find(is_accepted).unwrap_or_else(|| self.stored_type())
    }

    /// The stored type that a new table would have for it, if any. An array's is [`OTHER_TYPE`].
    pub fn stored_type_name(&self, is_key: bool) -> Option<String> {
        let is_candidate = self.enum_type.is_none() && self.base().oid != Type::TEXT.oid();
        let ours = is_candidate.then(|| self.sql_type(is_key)).filter(|ours| *ours == self.stored_type())?;
        let name = ours.strip_prefix("pg_catalog.").filter(|name| SqlType::opaque(name).is_some());
        Some(name.unwrap_or(OTHER_TYPE).to_owned())
    }

    /// It is qualified, since a user's type may have its name.
    fn stored_type(&self) -> String {
        let built_in = Type::from_oid(self.base().oid);
        // The items of an array of boxes are not parted by commas.
        let item = built_in.as_ref().and_then(pg_types::item_type).filter(|item| **item != Type::BOX);
        let name = item.or(built_in.as_ref()).map(Type::name).or(self.type_name.as_deref());
        match name.filter(|name| SqlType::opaque(name).is_some()) {
            Some(name) => format!("pg_catalog.{name}{}", if item.is_some() { "[]" } else { "" }),
            None => format!("pg_catalog.{OTHER_TYPE}"),
        }
    }
}
