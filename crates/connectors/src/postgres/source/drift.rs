//! What a change of a table's shape means for our copy.
//!
//! Two shapes may be days apart, and all that was done and undone between them counts. So a difference has the table copied again
//! unless a rule here shows that the log has all that happened to its rows. A fact without a rule is never passed over.

use std::collections::HashSet;

use super::shape::{Column, Enum, Partition, Shape};

const KIND: &str = "its kind or its bounds";

#[derive(Debug, PartialEq)]
pub enum Drift {
    /// The log has all that has happened to its rows.
    Harmless,
    /// The same, but it has other names, more or fewer columns, wider types, or more labels.
    Migrated,
    Lost(Loss),
}

/// Why the log alone does not keep our table right.
#[derive(Clone, Debug, PartialEq)]
pub enum Loss {
    /// A new snapshot mends it.
    Reload(String),
    /// The same, if that first waits for the transactions that are open.
    Republished(String),
    /// No table can follow it.
    Stop(String),
}

impl Shape {
    /// From this shape to a `later` one of the same table, in the same database.
    pub fn drift(&self, later: &Self) -> Drift {
        if let Some(why) = later.flaw() {
            return Drift::Lost(Loss::Stop(why));
        }
        let explained = self.with_routine_changes(later).with_harmless_changes(later);
        if explained != *later {
            let (name, what) = (self.sql_name(), explained.difference(later));
            let why = format!("{name} was altered in a way that the log does not show ({what})");
            return Drift::Lost(if self.is_published_as(later) { Loss::Reload(why) } else { Loss::Republished(why) });
        }
        let has_same_labels = self.columns.iter().zip(&later.columns).all(|(old, new)| old.labels() == new.labels());
        let is_same = has_same_labels && self.columns.len() == later.columns.len() && self.is_read_alike_in(later);
        if is_same { Drift::Harmless } else { Drift::Migrated }
    }

    /// Whether a query that was made for this shape gives the same columns in `later`.
    pub fn is_read_alike_in(&self, later: &Self) -> bool {
        fn key(column: &Column) -> impl PartialEq {
            (column.number, &column.name, column.type_oid, column.modifier)
        }
        (&self.schema, &self.name) == (&later.schema, &later.name)
            && self.columns.iter().map(key).eq(later.columns.iter().take(self.columns.len()).map(key))
    }

    /// This shape with the names and the wider types of `later`, and without the columns that it has dropped. None of that changes
    /// a row, unless the table is rewritten, which is judged apart.
    fn with_routine_changes(&self, later: &Self) -> Self {
        let mut shape = self.clone();
        let (Some(before), Some(now)) = (&mut shape.traces, &later.traces) else { return shape };
        if before.nameless_kind.is_some() && before.nameless_kind == now.nameless_kind {
            (shape.schema, shape.name) = (later.schema.clone(), later.name.clone());
            before.facts.extend(now.facts.get_key_value(KIND).map(|(name, fact)| (name.clone(), *fact)));
        }
        // It follows from the other facts.
        before.nameless_kind = now.nameless_kind;
        // The log gives a column by its place, and the number of places must tell which columns a row has. A filter goes by them too.
        if before.column_count == now.column_count && now.links.schemas.is_empty() {
            shape.columns.retain(|old| later.columns.iter().any(|new| new.number == old.number));
        }
        for (column, new) in shape.columns.iter_mut().zip(&later.columns) {
            // PostgreSQL rewrites the table for any other modifier than a wider one.
            if column.number == new.number && column.core_facts.is_some() && column.core_facts == new.core_facts {
                (column.name, column.facts) = (new.name.clone(), new.facts);
                (column.type_oid, column.modifier) = (new.type_oid, new.modifier);
            }
        }
        shape
    }

    /// This shape, with those of the differences in `later` that are proved harmless.
    fn with_harmless_changes(&self, later: &Self) -> Self {
        let mut shape = self.clone();
        // Each change in the log says which columns of its old row it has.
        shape.sends_whole_rows = later.sends_whole_rows;
        for (column, new) in shape.columns.iter_mut().zip(&later.columns) {
            column.take_harmless_changes(new);
        }
        let Some(now) = later.traces.as_ref().filter(|_| self.columns.len() <= later.columns.len()) else {
            return shape;
        };
        let before = self.traces.as_ref().unwrap_or(now);
        if self.traces.is_some() && now.unbroken_since.is_some() && before.unbroken_since == now.unbroken_since {
            shape.take_born_partitions(later, &now.partitions);
        }
        let traces = shape.traces.insert(before.clone());
        // They follow from its other facts.
        (traces.links, traces.partitions) = (now.links.clone(), now.partitions.clone());
        traces.unbroken_since.clone_from(&now.unbroken_since);

        // Rows are rewritten only into a new file. `TRUNCATE`, which is in the log unless it is of one partition, and
        // `VACUUM FULL` make one too. But they keep the table of large values, which `ALTER` replaces. Without that proof,
        // no column may have been altered, and the table must be one that can't have been unlogged. Either way the older
        // rows' value of a new column is no longer in the catalog.
        let keeps_rows = shape.files == later.files
            || !self.is_partitioned
                && before.column_count == now.column_count
                && self.columns.len() == later.columns.len()
                && self.traces.is_some()
                && (before.toast != 0 && before.toast == now.toast
                    || self.storage.is_none() && before.column_versions == now.column_versions);
        if !keeps_rows {
            return shape;
        }
        (shape.files, shape.storage, traces.toast) = (later.files.clone(), later.storage, now.toast);

        // Becoming a partition, whose changes would have been published as its root's, alters every column.
        if !now.is_via_root || self.columns.iter().zip(&later.columns).any(|(old, new)| old.version == new.version) {
            traces.column_versions = now.column_versions;
        }
        // The log names a column by its place. If none has come and gone, then each new place has meant only one column.
        let added = &later.columns[self.columns.len()..];
        let last_known = if self.traces.is_some() { before.column_count } else { self.columns.len() as i16 };
        let are_all_new = added.iter().map(|column| column.number).eq(last_known + 1..=now.column_count);
        // Nothing says what a new column's type was like when its first values were logged.
        let are_printed_alike = !added.iter().any(|column| column.has_alterable_type);
        if are_all_new && are_printed_alike || now.has_column_list && added.is_empty() {
            shape.columns.extend_from_slice(added);
            traces.column_count = now.column_count;
        }
        shape
    }

    /// A partition that was created beneath a published root has had no row that the log lacks. `all` are those of `later`.
    fn take_born_partitions(&mut self, later: &Self, all: &[Partition]) {
        let known = HashSet::<_>::from_iter(self.files.iter().map(|(partition, _)| *partition));
        let (old, new): (Vec<_>, Vec<_>) = all.iter().partition(|it| known.contains(&it.oid));
        let parents = HashSet::<_>::from_iter(old.iter().map(|it| it.last_link().0).chain([""]));
        if new.is_empty() || !new.iter().all(|it| it.is_born && parents.contains(it.last_link().0)) {
            return;
        }
        let links = |partitions: Vec<&Partition>| Vec::from_iter(partitions.iter().map(|it| &*it.links)).join(",");
        let Some((start, end)) = later.version.rsplit_once(&links(Vec::from_iter(all))) else { return };
        // With no partition, the version lacks that part and its blank.
        let start = if old.is_empty() { start.strip_suffix(' ').unwrap_or(start) } else { start };
        if self.version == [start, &links(old), end].concat() {
            self.version.clone_from(&later.version);
            self.files.extend(later.files.iter().filter(|(partition, _)| !known.contains(partition)));
            self.files.sort_unstable();
        }
    }

    /// Names what differs in `other`.
    fn difference<'a>(&self, other: &'a Self) -> &'a str {
        let (Some(ours), Some(theirs)) = (&self.traces, &other.traces) else { return "its definition" };
        match theirs.facts.iter().find(|(name, fact)| ours.facts.get(*name) != Some(fact)) {
            Some((name, _)) => name,
            None if self.files != other.files => "its rows may have been rewritten",
            None if self.version != other.version => "its publication, its partitions or its primary key",
            None => "its columns or their types",
        }
    }
}

impl Column {
    fn take_harmless_changes(&mut self, later: &Self) {
        // The first matters only beside a new file. The others follow from the column's type and its facts.
        (self.version, self.missing) = (later.version.clone(), later.missing.clone());
        (self.base, self.outer_base) = (later.base.clone(), later.outer_base.clone());
        (self.type_name, self.has_alterable_type) = (later.type_name.clone(), later.has_alterable_type);
        if self.facts.is_none() && self.enum_type.is_none() {
            self.enum_type.clone_from(&later.enum_type);
        }
        (self.facts, self.core_facts) = (self.facts.or(later.facts), later.core_facts);
        if let (Some(known), Some(later)) = (&mut self.enum_type, &later.enum_type)
            && known.is_untouched_in(later)
        {
            known.clone_from(later);
        }
    }
}

impl Enum {
    /// Whether `later` has at most gained labels.
    pub fn is_untouched_in(&self, later: &Self) -> bool {
        let mut rest = later.labels.iter().zip(&later.versions);
        self.labels.iter().enumerate().all(|(position, label)| {
            rest.any(|(same, version)| same == label && self.versions.get(position).is_none_or(|it| it == version))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_domain_over_an_array_of_enums_is_the_same_type_as_earlier_releases_stored() {
        let shape = |more: &str| -> Shape {
            let table = r#""oid": 1, "schema": "s", "name": "t", "is_partitioned": false, "sends_whole_rows": false,
                "files": [], "version": "", "membership": "", "key": []"#;
            let column =
                r#""number": 1, "name": "v", "type_oid": 20002, "modifier": -1, "base_oid": 20001, "version": """#;
            serde_json::from_str(&format!(r#"{{{table}, "columns": [{{{column}{more}}}]}}"#)).unwrap()
        };
        let enum_type = r#"{"name": "role", "is_array": true, "labels": [[1, "a"]]}"#;
        let [now, stored] =
            ["enum_type", "inner_enum"].map(|name| shape(&format!(r#", "facts": 1, "{name}": {enum_type}"#)));
        assert_eq!(shape("").drift(&now), Drift::Migrated);
        assert_eq!(stored, now);
    }
}
