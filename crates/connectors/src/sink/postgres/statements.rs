//! The SQL with which a PostgreSQL sink changes its table's rows.
//!
//! Changes go to a temporary table, as rows of a kind and the values `c0`, `c1`, .... Those have the types of the user's table,
//! with their lengths and scales, so they compare equal to what was written before.

use std::collections::BTreeSet;

use arrow::datatypes::FieldRef;
use postgres_protocol::escape::escape_identifier;

use super::references::SelfReference;
use super::target::Target;
use crate::sink::Columns;

pub const SETTINGS: &str =
    "SET TimeZone = 'UTC'; SET IntervalStyle = 'postgres'; SET jit = off; SET extra_float_digits = 3;
     SET default_transaction_isolation = 'read committed'; SET idle_in_transaction_session_timeout = '2min'";

/// What a row of the temporary table is. The kinds are applied in this order.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Deleted,
    BeforeUpdate,
    AfterUpdate,
    Inserted,
}

pub const KINDS: [Kind; 4] = [Kind::Deleted, Kind::BeforeUpdate, Kind::AfterUpdate, Kind::Inserted];

/// How a row gets its new values.
#[derive(Clone, Copy)]
pub enum Updating {
    InPlace,
    /// All are deleted, and then inserted again. PostgreSQL checks `UNIQUE` row by row, so only thus can two rows swap a value.
    Afresh,
}

pub struct Statements {
    /// These three are quoted.
    table: String,
    columns: Vec<String>,
    /// The table's other columns, but for the generated ones.
    others: Vec<String>,
    key: Vec<usize>,
    can_group_key: bool,
    /// Of a row of the table, and of one of the changes.
    hashes: [String; 2],
}

impl Statements {
    pub const COPY_CHANGES: &str = "COPY pg_temp.deltrie_changes FROM STDIN";
    /// A transaction may have several times.
    pub const FORGET_CHANGES: &str = "DELETE FROM pg_temp.deltrie_changes";

    pub fn new(target: &Target, columns: &Columns, key: &[usize]) -> Self {
        let others = target.columns.iter().filter(|it| !it.is_generated && columns.schema.index_of(&it.name).is_err());
        let hash = |name: &dyn Fn(usize, &str) -> String| {
            let value = |(index, field): (usize, &FieldRef)| {
                let value = name(index, field.name());
                target.columns.iter().find(|it| it.name == *field.name()).map(|it| it.widest(&value)).unwrap_or(value)
            };
            let values = Vec::from_iter(columns.schema.fields().iter().enumerate().map(value));
            format!("hashtext(ROW({})::text COLLATE \"C\")", values.join(", "))
        };
        Self {
            hashes: [hash(&|_, name| escape_identifier(name)), hash(&|index, _| format!("c{index}"))],
            table: target.table.clone(),
            columns: columns.schema.fields().iter().map(|field| escape_identifier(field.name())).collect(),
            others: others.map(|column| escape_identifier(&column.name)).collect(),
            key: key.to_vec(),
            can_group_key: target
                .columns
                .iter()
                .all(|it| it.can_be_grouped() || key.iter().all(|&at| *columns.schema.field(at).name() != it.name)),
        }
    }

    /// What a connection needs first. The server ends a writer that has hung, in case its successor may not.
    pub fn prepare(&self) -> String {
        format!(
            "{SETTINGS}; CREATE TEMPORARY TABLE deltrie_changes ON COMMIT DELETE ROWS
                AS SELECT NULL::smallint AS kind, {} FROM {} WITH NO DATA",
            self.each(|index, column| format!("{column} AS c{index}")),
            self.table
        )
    }

    /// Readers go on seeing the old rows, which `TRUNCATE` would not allow.
    pub fn clear(&self) -> String {
        format!("DELETE FROM {}", self.table)
    }

    /// Gives the table's number of rows, and the sum of their hashes.
    pub fn measure(&self) -> String {
        format!("SELECT count(*), coalesce(sum({}), 0) FROM {}", self.hashes[0], self.table)
    }

    /// Gives what the changes will add to those.
    pub fn measure_changes(&self) -> String {
        let sign = format!("CASE WHEN kind <= {} THEN -1 ELSE 1 END", Kind::BeforeUpdate as u8);
        format!(
            "SELECT coalesce(sum({sign}), 0), coalesce(sum({sign} * {}::int8), 0)::int8 FROM pg_temp.deltrie_changes",
            self.hashes[1]
        )
    }

    /// Gives a row if two updates have keys that are spelled apart here, and are equal there.
    pub fn find_rival_updates(&self) -> String {
        let key = |row: &str| Vec::from_iter(self.key.iter().map(|index| format!("{row}.c{index}"))).join(", ");
        let ([a, b], changes, kind) = (["a", "b"].map(key), "pg_temp.deltrie_changes", Kind::AfterUpdate as u8);
        if self.can_group_key {
            return format!("SELECT FROM {changes} a WHERE kind = {kind} GROUP BY {a} HAVING count(*) > 1 LIMIT 1");
        }
        // It tries all pairs, as the updates of such a key do too.
        format!(
            "SELECT FROM {changes} a JOIN {changes} b ON a.ctid < b.ctid AND (ROW({a}) = ROW({b}) OR ROW({a})::text = ROW({b})::text)
                WHERE a.kind = {kind} AND b.kind = {kind} LIMIT 1"
        )
    }

    /// For a temporary table that has counts in place of kinds. Gives the texts of each row that it has more or less often than the
    /// table does, and by how much.
    pub fn differences(&self) -> String {
        let names = self.each(|index, _| format!("c{index}"));
        format!(
            "SELECT {names}, sum(kind)::int8 FROM (SELECT kind, {} FROM pg_temp.deltrie_changes UNION ALL SELECT -1, {} FROM {}) t
                GROUP BY {names} HAVING sum(kind) <> 0",
            self.each(|index, _| format!("c{index}::text COLLATE \"C\" AS c{index}")),
            self.each(|_, column| format!("{column}::text COLLATE \"C\"")),
            self.table
        )
    }

    pub fn copy_rows(&self) -> String {
        format!("COPY {} ({}) FROM STDIN", self.table, self.columns.join(", "))
    }

    /// Applies those changes of a `kind` whose key has a NULL, or those whose key has none. It counts each that found the
    /// table as it should be.
    pub fn apply(&self, kind: Kind, with_nulls: bool, updating: Updating) -> String {
        let table = &self.table;
        let values = self.each(|index, _| format!("c.c{index}"));
        let (is_chosen, has_key) = self.matching(with_nulls);
        let is_chosen = format!("c.kind = {} AND {is_chosen}", kind as u8);
        let changes = "pg_temp.deltrie_changes c";
        let is_same = format!("ROW({})::text = ROW({values})::text", self.each(|_, column| format!("t.{column}")));
        match (kind, updating) {
            (Kind::Deleted, _) => {
                format!("DELETE FROM {table} t USING {changes} WHERE {is_chosen} AND {has_key} AND {is_same}")
            }
            (Kind::BeforeUpdate, _) => {
                format!("DELETE FROM {changes} USING {table} t WHERE {is_chosen} AND {has_key} AND {is_same}")
            }
            (Kind::AfterUpdate, Updating::InPlace) => {
                let assignments = self.each(|index, column| format!("{column} = c.c{index}"));
                format!("UPDATE {table} t SET {assignments} FROM {changes} WHERE {is_chosen} AND {has_key}")
            }
            (Kind::AfterUpdate, Updating::Afresh) => format!("WITH {}", self.update_afresh(with_nulls).join(" ")),
            (Kind::Inserted, _) => self.insert(with_nulls, "true"),
        }
    }

    /// A part of a `WITH` that deletes the rows, and the insertion. Its count makes every deletion come first.
    fn update_afresh(&self, with_nulls: bool) -> [String; 2] {
        let (table, columns, kind) = (&self.table, self.columns.join(", "), Kind::AfterUpdate as u8);
        let ((is_chosen, has_key), values) = (self.matching(with_nulls), self.each(|index, _| format!("c.c{index}")));
        let [others, kept] =
            [", ", ", t."].map(|start| String::from_iter(self.others.iter().flat_map(|it| [start, it])));
        [
            format!(
                "gone_{with_nulls} AS (DELETE FROM {table} t USING pg_temp.deltrie_changes c
                    WHERE c.kind = {kind} AND {is_chosen} AND {has_key} RETURNING {values}{kept})"
            ),
            format!(
                "INSERT INTO {table} AS t ({columns}{others}) OVERRIDING SYSTEM VALUE
                    SELECT * FROM gone_{with_nulls} WHERE (SELECT count(*) FROM gone_{with_nulls}) > 0"
            ),
        ]
    }

    /// A row `t` of the table is in the way only if it `stays`.
    fn insert(&self, with_nulls: bool, stays: &str) -> String {
        let (table, columns, kind) = (&self.table, self.columns.join(", "), Kind::Inserted as u8);
        let (is_chosen, has_key) = self.matching(with_nulls);
        format!(
            "INSERT INTO {table} AS t ({columns}) SELECT {} FROM pg_temp.deltrie_changes c
                WHERE c.kind = {kind} AND {is_chosen} AND NOT EXISTS (SELECT FROM {table} t WHERE {has_key} AND {stays})",
            self.each(|index, _| format!("c.c{index}"))
        )
    }

    /// Applies all changes in one statement, since PostgreSQL checks the table's `references` at the end of each. It gives a count
    /// for each kind, and then whether a reference is about to act on a row that is to stay as it is.
    pub fn apply_at_once(&self, passes: &[bool], references: &[SelfReference], updating: Updating) -> String {
        let key = Vec::from_iter(self.key.iter().map(|&index| self.columns[index].clone()));
        let of =
            |row: &str, columns: &[String]| Vec::from_iter(columns.iter().map(|it| format!("{row}.{it}"))).join(", ");
        let needed = references.iter().flat_map(|it| it.from.iter().chain(&it.to)).chain(&key).cloned();
        let needed = of("t", &Vec::from_iter(BTreeSet::from_iter(needed)));
        // All its parts see the table as it was before. With `c` in it, this is asked only of rows that have a change's key.
        let is_undeleted = "(t.tableoid, t.ctid, c.kind IS NULL) NOT IN (SELECT tableoid, ctid, false FROM deleted)";
        let (mut parts, mut counts) = (Vec::new(), Vec::new());
        for (kind, name) in KINDS.into_iter().zip(["deleted", "replaced", "updated", "inserted"]) {
            for &with_nulls in passes {
                let change = match kind {
                    Kind::Inserted => self.insert(with_nulls, is_undeleted),
                    Kind::AfterUpdate if matches!(updating, Updating::Afresh) => {
                        let [deletion, insertion] = self.update_afresh(with_nulls);
                        parts.push(deletion);
                        insertion
                    }
                    _ => self.apply(kind, with_nulls, updating),
                };
                parts.push(format!("{name}_{with_nulls} AS ({change} RETURNING t.tableoid, t.ctid, {needed})"));
            }
            let all = Vec::from_iter(passes.iter().map(|with_nulls| format!("TABLE {name}_{with_nulls}")));
            parts.push(format!("{name} AS ({})", all.join(" UNION ALL ")));
            counts.push(format!("(SELECT count(*) FROM {name})"));
        }
        let would_act = |SelfReference { from, to, acts_on_delete, acts_on_update }: &SelfReference| {
            let named = of("t", &Vec::from_iter(BTreeSet::from_iter(key.iter().chain(to).cloned())));
            // PostgreSQL acts even on a value that is only spelled anew.
            let spelled = format!("ROW({})::text AS deltrie_text", of("t", to));
            let (table, from, to) = (&self.table, of("t", from), of("gone", to));
            // It can't foresee the parts' sizes, and might join two of them in a nested loop. A set operation never has one.
            format!(
                " OR EXISTS (WITH gone AS (SELECT {named} FROM deleted t WHERE {acts_on_delete} UNION ALL SELECT {named} FROM
                        (SELECT {named}, {spelled} FROM replaced t EXCEPT SELECT {named}, {spelled} FROM updated t) t
                        WHERE {acts_on_update})
                    SELECT WHERE EXISTS (SELECT t.tableoid, t.ctid FROM gone JOIN {table} t ON ({from}) = ({to})
                        EXCEPT SELECT tableoid, ctid FROM deleted EXCEPT SELECT tableoid, ctid FROM replaced)
                    OR EXISTS (SELECT {from} FROM (TABLE updated UNION ALL TABLE inserted) t WHERE ROW({from}) IS NOT NULL
                        INTERSECT SELECT {to} FROM gone))"
            )
        };
        let acting = references.iter().filter(|it| it.acts_on_delete || it.acts_on_update);
        let would_act = String::from_iter(acting.map(would_act));
        format!("WITH {} SELECT {}, false{would_act}", parts.join(", "), counts.join(", "))
    }

    /// Conditions that a change's key has a NULL, or has none, and that a row of the table has that key.
    /// `IS NOT DISTINCT FROM` would do for both, but can use neither an index nor a hash.
    fn matching(&self, with_nulls: bool) -> (String, String) {
        let own = Vec::from_iter(self.key.iter().map(|&index| format!("t.{}", self.columns[index])));
        let changed = Vec::from_iter(self.key.iter().map(|index| format!("c.c{index}")));
        let [own_row, changed_row] = [&own, &changed].map(|columns| format!("ROW({})", columns.join(", ")));
        if !with_nulls {
            return (format!("{changed_row} IS NOT NULL"), format!("{own_row} = {changed_row}"));
        }
        let has_null = own.join(" IS NULL OR ") + " IS NULL";
        (format!("NOT {changed_row} IS NOT NULL"), format!("({has_null}) AND {own_row}::text = {changed_row}::text"))
    }

    fn each(&self, of_column: impl Fn(usize, &str) -> String) -> String {
        Vec::from_iter(self.columns.iter().enumerate().map(|(index, column)| of_column(index, column))).join(", ")
    }
}
