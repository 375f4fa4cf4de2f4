//! Gives a source's tables the names, columns and keys that the upstream's have now, whatever system that is.
//!
//! Any change but of a name gives a table a successor, which nobody sees while the source writes to it. Successors take their
//! places in the tick that publishes those writes, and only then do tables and columns get their new names. So a name never shows
//! with values that it did not have upstream.

use std::sync::Arc;

use repr::RelationId;
use session::rewrite::{Filling, Successors};
use sql::{
    Alter, Altered, Catalog, Connector, ConstraintKind, Error, Relation, Result, SearchPath, SqlState, SqlType,
    Unsettled, Zone, quote_identifier, quote_literal,
};

use crate::statements::parse_change;
use crate::task::Task;

/// How an unsettled table's reason begins once a copy has failed.
pub const COPY_FAILED: &str = "the copy of a table has failed, and is tried again";

/// What one of our tables is to be like.
pub struct Target {
    /// Its lineage.
    pub table: RelationId,
    pub columns: Vec<TargetColumn>,
    /// Positions among those.
    pub key: Vec<usize>,
    /// Unless its rows are to expire as they have.
    pub expiry: Option<NewExpiry>,
    /// Labels that the upstream no longer has, each after the name of our enum.
    pub lost_labels: Vec<(String, String)>,
}

pub struct NewExpiry {
    /// `None` if no row is to expire.
    pub sql: Option<String>,
    pub zone: Zone,
}

pub struct TargetColumn {
    /// What it is called until it is published: as in our table, or by a name that this lacks.
    pub name: String,
    /// Its position in our table, unless it is new.
    pub was: Option<usize>,
    /// In SQL. `None` if it keeps the one that it has.
    pub new_type: Option<String>,
    /// A new column's value in the older rows.
    pub older_value: Option<String>,
}

impl Target {
    /// Lengthens the columns that stay, and fails if the rest could not be done.
    pub fn begin(&self, catalog: &mut Catalog) -> Result<()> {
        for column in &self.columns {
            self.in_place(catalog, column)?.into_iter().for_each(|changed| *catalog = changed);
        }
        self.statement(catalog)?.map_or(Ok(()), |statement| catalog.follow(&statement).map(drop))
    }

    /// Whether our table as it is can go on taking the upstream's rows, without their last columns.
    pub fn only_adds_to(&self, table: &Relation) -> bool {
        let is_kept = |at: usize| self.columns.get(at).is_some_and(|it| it.was == Some(at) && it.new_type.is_none());
        (0..table.schema.fields().len()).all(is_kept)
    }

    /// `catalog` with the new type of `column`, if that needs no successor.
    fn in_place(&self, catalog: &Catalog, column: &TargetColumn) -> Result<Option<Catalog>> {
        let table = current(catalog, self.table)?;
        let is_varchar = |was: &usize| SqlType::of_field(table.schema.field(*was)) == SqlType::Varchar;
        let (Some(_), Some(new_type)) = (column.was.filter(is_varchar), &column.new_type) else { return Ok(None) };
        let text =
            format!("ALTER TABLE {} ALTER {} TYPE {new_type}", table.qualified.sql(), quote_identifier(&column.name));
        Ok(catalog.follow(&parse_change(&text)?).ok().filter(|it| it.created.is_none()).and_then(|it| it.catalog))
    }

    /// What is left to do after [`Self::begin`].
    pub fn statement(&self, catalog: &Catalog) -> Result<Option<Alter>> {
        let table = current(catalog, self.table)?;
        // A new column can only come last.
        if !self.columns.iter().map(|column| column.was.unwrap_or(usize::MAX)).is_sorted() {
            return Err(Error::new(SqlState::INVALID_DEFINITION, "its columns are in another order now"));
        }
        let name = |position: usize| quote_identifier(table.schema.field(position).name());
        let stays = |position: &usize| self.columns.iter().any(|column| column.was == Some(*position));
        let mut actions = Vec::new();
        actions.extend((self.expiry.is_some() && table.expiry.is_some()).then(|| "RESET (expires_at)".to_owned()));
        let primary = table.constraints().iter().find(|it| it.kind == ConstraintKind::PrimaryKey);
        let old_key = primary.and(table.layout.as_ref()).map_or(&[][..], |layout| &layout.key);
        let has_other_key = !self.key.iter().map(|&at| self.columns[at].was).eq(old_key.iter().copied().map(Some));
        if let Some(primary) = primary.filter(|_| has_other_key) {
            actions.push(format!("DROP CONSTRAINT {}", quote_identifier(&primary.name)));
            actions.extend(old_key.iter().copied().filter(stays).map(|at| format!("ALTER {} DROP NOT NULL", name(at))));
        }
        for column in &self.columns {
            let (name, Some(new_type)) = (quote_identifier(&column.name), &column.new_type) else { continue };
            if self.in_place(catalog, column)?.is_some() {
                continue;
            }
            let older_value = column.older_value.as_deref().map_or_else(|| "NULL".to_owned(), quote_literal);
            actions.push(match column.was {
                Some(_) => format!("ALTER COLUMN {name} DROP DEFAULT, ALTER COLUMN {name} TYPE {new_type}"),
                None => format!("ADD COLUMN {name} {new_type} DEFAULT {older_value}"),
            });
        }
        // Not sooner, since none of the old ones may stay.
        let dropped = (0..table.schema.fields().len()).filter(|position| !stays(position));
        actions.extend(dropped.map(|position| format!("DROP COLUMN {}", name(position))));
        if has_other_key && !self.key.is_empty() {
            let names = Vec::from_iter(self.key.iter().map(|&at| quote_identifier(&self.columns[at].name)));
            actions.push(format!("ADD PRIMARY KEY ({})", names.join(", ")));
        }
        let expiry = self.expiry.as_ref().and_then(|it| it.sql.as_deref());
        actions.extend(expiry.map(|sql| format!("SET (expires_at = {})", quote_literal(sql))));
        let text = format!("ALTER TABLE {} {}", table.qualified.sql(), actions.join(", "));
        let statement = (!actions.is_empty()).then(|| parse_change(&text)).transpose()?;
        Ok(match &self.expiry {
            Some(NewExpiry { zone, .. }) => statement.map(|it| it.within(zone, &SearchPath::DEFAULT)),
            None => statement,
        })
    }
}

/// Gives the columns of `table` these `names`, in their order.
pub fn rename_columns(catalog: &mut Catalog, table: RelationId, names: &[&str]) -> Result<()> {
    for (position, wanted) in names.iter().enumerate() {
        let table = current(catalog, table)?;
        let Some(name) = table.schema.fields().get(position).map(|it| it.name()).filter(|it| it != wanted) else {
            continue;
        };
        let mut rename = |old: &str, new: &str| {
            alter(catalog, &table, &format!("RENAME COLUMN {} TO {}", quote_identifier(old), quote_identifier(new)))
        };
        let is_taken = |name: &str| table.schema.index_of(name).is_ok();
        if is_taken(wanted) {
            rename(wanted, &aside(wanted, |name| is_taken(name) || names.contains(&name)))?;
        }
        rename(name, wanted)?;
    }
    Ok(())
}

/// For what must give up `name`.
pub fn aside(name: &str, is_taken: impl Fn(&str) -> bool) -> String {
    // A name has at most 63 bytes.
    let stem = &name[..name.floor_char_boundary(48)];
    (1..).map(|number| format!("{stem}_former_{number}")).find(|name| !is_taken(name)).unwrap_or_default()
}

pub fn alter(catalog: &mut Catalog, table: &Relation, action: &str) -> Result<()> {
    let altered = catalog.follow(&parse_change(&format!("ALTER TABLE {} {action}", table.qualified.sql()))?)?;
    altered.catalog.into_iter().for_each(|changed| *catalog = changed);
    Ok(())
}

pub fn current(catalog: &Catalog, table: RelationId) -> Result<Arc<Relation>> {
    catalog.current(table).cloned().ok_or_else(|| Error::new(SqlState::UNDEFINED_TABLE, "a source's table is gone"))
}

/// Notes that `table` must be copied, unless the work on it that is under way is published.
pub fn unsettle<'a>(source: &'a mut Connector, table: RelationId, why: &str) -> &'a mut Unsettled {
    source.unsettled.entry(table).or_insert_with(|| Unsettled { why: why.to_owned(), is_behind: false })
}

/// The next versions of some tables, and of all that is made from them. Dropping it gives them up.
#[derive(Default)]
pub struct Migration {
    successors: Option<Successors>,
    /// The tables that its statements are about, under the names that those use.
    named: Vec<Arc<Relation>>,
    /// Those of all its targets.
    lost_labels: Vec<(String, String)>,
}

impl Migration {
    /// Stages, fills and builds them. Each of the `targets` has [begun](Target::begin).
    pub async fn prepare(task: &Task, targets: Vec<(Target, Filling)>) -> Result<Self> {
        let (catalog, mut statements) = (task.node.known_catalog(), Vec::new());
        let mut migration = Self::default();
        for (target, filling) in targets {
            let Some(statement) = target.statement(&catalog)? else { continue };
            statements.push((statement, filling));
            migration.named.push(current(&catalog, target.table)?);
            migration.lost_labels.extend(target.lost_labels);
        }
        migration.lost_labels.sort_unstable();
        migration.lost_labels.dedup();
        if !statements.is_empty() {
            let run = |catalog: &Catalog, statement: &Alter| migration.run(catalog, statement);
            migration.successors = Some(task.frontend.prepare_successors(statements, run, task.permission()).await?);
        }
        Ok(migration)
    }

    fn run(&self, catalog: &Catalog, statement: &Alter) -> Result<Altered> {
        for table in &self.named {
            if current(catalog, table.lineage)?.qualified != table.qualified {
                let message = format!("table \"{}\" has given its name to another during its migration", table.name);
                return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message));
            }
        }
        catalog.follow_without(statement, &self.lost_labels)
    }

    /// The version of `table` to write to.
    pub fn version(&self, catalog: &Catalog, table: RelationId) -> Result<Arc<Relation>> {
        let successor = self.successors.iter().flat_map(Successors::tables).find(|it| it.lineage == table);
        successor.cloned().map_or_else(|| current(catalog, table), Ok)
    }

    /// `catalog` with each in the place of the present version.
    pub fn switch(&self, catalog: Catalog) -> Result<Catalog> {
        let Some(successors) = &self.successors else { return Ok(catalog) };
        successors.switch(catalog, |catalog, statement| self.run(catalog, statement))
    }
}
