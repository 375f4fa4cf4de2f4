//! A companion is created, renamed and dropped with its owner, and no change may leave it unfit for the owner's rows.
//!
//! It is found by its name, so the statements of a dump need say nothing of it. They create it as any table, and the owner adopts it.

use std::sync::Arc;

use arrow::datatypes::Field;
use repr::{RelationId, SqlType};

use super::{APPEND_ONLY, WATERMARK, require_fits};
use crate::bind::{Binder, refuse};
use crate::budget::Planning;
use crate::catalog::table::Fill;
use crate::catalog::{
    Catalog, Definition, Form, Kind, Need, Notice, Privilege, QualifiedName, Relation, Rights, Table, TableColumn,
    User, already_exists, is_temporary, no_relation,
};
use crate::statement::{Action, Command, emits_on_close, parse_view};
use crate::{Alter, Error, Result, SqlState, Statement, identifier, parse, spelled};

pub(super) const LATE: &str = "_late";
pub(super) const CLOSED: &str = "_closed";

fn name_of(owner: &QualifiedName, suffix: &str) -> QualifiedName {
    QualifiedName::new(&owner.schema, &format!("{}{suffix}", owner.name))
}

/// The type of a companion's column. Only a column's declaration pads a `CHAR`, or limits a text.
pub(super) fn stored_type(field: &Field) -> SqlType {
    match SqlType::of_field(field).or_plain_text() {
        SqlType::Char => SqlType::Text,
        other => other,
    }
}

impl Relation {
    fn companion_suffix(&self) -> Option<&'static str> {
        self.watermark.as_ref().map(|_| LATE).or(self.emission.as_ref().map(|_| CLOSED))
    }

    /// Whether the `ALTER` that made this version of a table gives a column other values.
    fn has_converted(&self, column: usize) -> bool {
        matches!(&self.form, Form::Table(form) if matches!(form.columns[column].fill, Some(Fill::Converted(_))))
    }
}

impl Definition {
    pub(super) fn emits_on_close(&self) -> bool {
        self.form == Some(Form::View) && emits_on_close(&self.sql)
    }
}

impl Catalog {
    pub fn companion_of(&self, owner: &Relation) -> Option<&Arc<Relation>> {
        self.required_companion(&owner.qualified, owner.companion_suffix()?).ok()
    }

    pub(super) fn required_companion(&self, owner: &QualifiedName, suffix: &str) -> Result<&Arc<Relation>> {
        let name = name_of(owner, suffix);
        let found = self.holder_of(&name).filter(|found| found.name == name);
        self.planned(found.ok_or_else(|| no_relation(&name))?.id)
    }

    /// The relation whose companion has this `name`. A view keeps its own while it is set aside.
    pub(in crate::catalog) fn owner_of_companion(&self, name: &QualifiedName) -> Option<&Arc<Definition>> {
        let (stem, suffix) = [LATE, CLOSED].into_iter().find_map(|it| Some((name.name.strip_suffix(it)?, it)))?;
        let owner = QualifiedName::new(&name.schema, stem);
        let owner = self.holder_of(&owner).filter(|found| found.name == owner)?;
        let has_it = match self.by_id(owner.id) {
            Some(planned) => planned.companion_suffix() == Some(suffix),
            None => suffix == CLOSED && owner.emits_on_close(),
        };
        has_it.then_some(owner)
    }

    /// Fails if `table` is a companion that takes no writes.
    pub(in crate::catalog) fn check_companion_is_writable(&self, table: &Relation) -> Result<()> {
        let Some(owner) = self.owner_of_companion(&table.qualified) else { return Ok(()) };
        if owner.kind == Kind::MaterializedView {
            let message = format!("only view \"{}\" can change table \"{}\"", owner.name, table.name);
            let hint = "Its option expires_at can remove old windows.";
            return Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message).with_hint(hint));
        }
        // A commit gives rows only to the table that a statement has named.
        refuse(&[(table.lineage.is_provisional(), "writing late rows in the transaction that creates their table")])
    }

    /// Whoever could adopt another's table could fill it, or read it.
    fn may_adopt(&self, statement: &Alter) -> bool {
        let user = statement.user.as_ref().and_then(|name| self.user(name));
        user.is_none_or(|user| user.rights == Rights::Administer)
    }

    fn adopts_companions(&self, statement: &Alter) -> bool {
        statement.is_restored && self.may_adopt(statement)
    }

    /// The tables of closed windows that a restore has brought back without their views.
    pub(super) fn orphaned_windows(&self) -> impl Iterator<Item = &Arc<Relation>> {
        let tables = self.progress.keys().filter_map(|lineage| self.current(*lineage));
        tables.filter(|table| table.watermark.is_none() && self.owner_of_companion(&table.qualified).is_none())
    }

    /// Those of all views that close windows, even if they are set aside.
    pub(super) fn tables_of_windows(&self) -> impl Iterator<Item = &Arc<Relation>> {
        let views = self.definitions.values().filter(|view| view.is_visible() && view.emits_on_close());
        views.filter_map(|view| self.required_companion(&view.name, CLOSED).ok())
    }

    /// Makes ready for a `new` relation. A view's companion must be older than the view, so it is created now.
    pub(in crate::catalog) fn before_creating(&self, new: &mut Definition, statement: &Alter) -> Result<Option<Self>> {
        let is_event_table = matches!(&new.form, Some(Form::Table(table)) if table.option(WATERMARK).is_some());
        let has_companion = is_event_table || new.emits_on_close();
        refuse(&[(has_companion && is_temporary(&new.name.schema), "a watermark on what is temporary")])?;
        let has_orphan = || self.orphaned_windows().any(|table| table.qualified == name_of(&new.name, CLOSED));
        if !new.emits_on_close() || self.adopts_companions(statement) || has_orphan() && self.may_adopt(statement) {
            return Ok(None);
        }
        let view = parse_view(&new.sql)?;
        let mut binder = Binder::new(self, None).in_edition(new.edition).on_path(&statement.path);
        let mut outputs = Planning::Definition.run(|| binder.query(&view.query))?.outputs;
        outputs.iter_mut().zip(&view.columns).for_each(|((name, _), renamed)| *name = identifier(&renamed.name));
        let fields = Vec::from_iter(outputs.iter().map(|(name, column)| column.data_type.field(name)));
        let catalog = self.with_companion(&name_of(&new.name, CLOSED), fields.iter())?;
        new.id = catalog.next_id;
        Ok(Some(catalog))
    }

    /// Gives a table that has just been created its companion, if it needs one.
    pub(in crate::catalog) fn after_creating(self, id: RelationId, statement: &Alter) -> Result<Self> {
        let table = self.planned(id)?;
        if table.watermark.is_none() || self.adopts_companions(statement) {
            return Ok(self);
        }
        self.with_companion(&name_of(&table.qualified, LATE), table.schema.fields().iter().map(Arc::as_ref))
    }

    /// What the creator of `view` should know.
    pub(in crate::catalog) fn notice_of_expiry(&self, view: RelationId) -> Option<Notice> {
        let events = self.by_id(self.by_id(view)?.emission.as_ref()?.events)?;
        let name = &events.name;
        Some(Notice::Info(match self.event_times(events.lineage).whole_from {
            super::EventTimes::FIRST => format!("rows of \"{name}\" expire once their windows have closed"),
            _ => {
                format!("rows of \"{name}\" have expired, so the view starts with the first window that has lost none")
            }
        }))
    }

    fn with_companion<'a>(&self, name: &QualifiedName, fields: impl Iterator<Item = &'a Field>) -> Result<Self> {
        if self.is_taken(name) {
            return Err(already_exists(name).with_hint("That name is needed for late rows, or for closed windows."));
        }
        let mut table = Table::default();
        for field in fields {
            let data_type = self.type_in_full(&stored_type(field));
            table.add_column(TableColumn { name: field.name().clone(), data_type, ..TableColumn::default() });
        }
        Self { staged_table: None, ..self.clone() }.with_change(&table.statement(name))
    }

    fn with_change(&self, sql: &str) -> Result<Self> {
        let Some(Statement::Alter(statement)) = parse(sql)?.pop() else { return Err(Error::internal(sql)) };
        self.run_alone(&statement)?.catalog.ok_or_else(|| Error::internal(sql))
    }

    /// Has the companion of what `statement` has renamed, or whose column, follow it. `before` is the catalog that it ran on.
    pub(in crate::catalog) fn with_companion_renamed(self, before: &Self, statement: &Alter) -> Result<Self> {
        let Command::Alter { name, actions, .. } = &*statement.command else { return Ok(self) };
        let Ok(old) = before.relation_on(name, &statement.path) else { return Ok(self) };
        let Some((companion, suffix)) = before.companion_of(old).zip(old.companion_suffix()) else { return Ok(self) };
        let action = match &actions[..] {
            [Action::Rename(new)] => format!("RENAME TO {}", spelled(&format!("{new}{suffix}"))),
            [Action::SetSchema(schema)] => format!("SET SCHEMA {}", spelled(schema)),
            [Action::RenameColumn { old, new }] => format!("RENAME COLUMN {} TO {}", spelled(old), spelled(new)),
            _ => return Ok(self),
        };
        self.with_change(&format!("ALTER TABLE {} {action}", companion.qualified.sql()))
    }

    /// What must be run before `statement`, so that the table of late rows has the columns that this adds. It does no harm by itself.
    pub fn prelude_of(&self, statement: &Alter) -> Option<Alter> {
        let Command::Alter { noun: "table", name, actions, .. } = &*statement.command else { return None };
        let table = self.relation_on(name, &statement.path).ok().filter(|table| table.watermark.is_some())?;
        let late = self.companion_of(table).filter(|_| actions.iter().any(|it| matches!(it, Action::Add { .. })))?;
        let after = self.run_alone(statement).ok()?.catalog?;
        let fields = after.current(table.lineage)?.schema.fields().iter();
        let addition = |field: &Arc<Field>| {
            format!("ADD COLUMN IF NOT EXISTS {} {}", spelled(field.name()), self.type_in_full(&stored_type(field)))
        };
        let additions = Vec::from_iter(fields.filter(|field| late.position(field.name()).is_err()).map(addition));
        let sql = format!("ALTER TABLE {} {}", late.qualified.sql(), additions.join(", "));
        let Statement::Alter(mut prelude) = parse(&sql).ok()?.pop()? else { return None };
        prelude.user.clone_from(&statement.user);
        Some(prelude)
    }

    /// Fails if the change from `before` has broken a rule of event time.
    pub(in crate::catalog) fn check_event_time(&self, before: &Self, statement: &Alter) -> Result<()> {
        let has_event_time = |it: &&Arc<Relation>| it.is_append_only || it.emission.is_some();
        for owner in self.relations().filter(has_event_time) {
            let old = before.current(owner.lineage);
            let is_added = |has: fn(&Relation) -> bool| old.is_some_and(|old| !has(old) && has(owner));
            refuse(&[
                (is_added(|it| it.watermark.is_some()), "adding a watermark to a table that exists"),
                (is_added(|it| it.is_append_only), &format!("setting {APPEND_ONLY} on a table that exists")),
            ])?;
            match old {
                Some(old) => self.check_keeps_windows(owner, before, old)?,
                None if statement.is_restored => {}
                None => self.check_follows_closed_windows(owner)?,
            }
            // A restore may create the companion later.
            let may_lack = match old {
                Some(old) => before.companion_of(old).is_none(),
                None => self.adopts_companions(statement),
            };
            match (self.companion_of(owner), owner.companion_suffix()) {
                (Some(companion), _) => {
                    require_fits(companion, &owner.schema, &owner.name)?;
                    let mut columns = companion.schema.fields().iter().zip(companion.rules.iter());
                    let is_unfilled = owner.is_table()
                        && columns
                            .any(|(field, rule)| rule.default_sql.is_some() && owner.position(field.name()).is_err());
                    refuse(&[(is_unfilled, "a default for a column that only the table of late rows has")])
                        .map_err(|error| error.with_hint("Late rows have NULL there."))?;
                    refuse(&[(companion.is_append_only, "append_only, for late rows or closed windows,")])?;
                }
                (None, Some(suffix)) if !may_lack => {
                    let message = format!("\"{}\" needs table \"{}\"", owner.name, name_of(&owner.qualified, suffix));
                    return Err(Error::new(SqlState::DEPENDENT_OBJECTS, message)
                        .with_hint("That is renamed and dropped with it."));
                }
                _ => {}
            }
        }
        self.check_keeps_windows_of_set_aside(before)?;
        let time_of = |table: &Relation| {
            let column = table.watermark.as_ref()?.column;
            Some((table.column_ids[column], SqlType::of_field(table.schema.field(column))))
        };
        let is_converted = |table: &Relation| table.watermark.as_ref().is_some_and(|it| table.has_converted(it.column));
        for old in before.relations().filter(|old| old.watermark.is_some()) {
            let new = self.current(old.lineage).filter(|new| !Arc::ptr_eq(new, old));
            let is_changed = new.is_some_and(|new| time_of(new) != time_of(old) || is_converted(new));
            refuse(&[(is_changed, "removing a watermark, or changing its column,")])?;
        }
        Ok(())
    }

    /// Fails unless `view` has the closed windows that it had `before`, as `old`, and its next ones follow on from those.
    fn check_keeps_windows(&self, view: &Relation, before: &Self, old: &Relation) -> Result<()> {
        let windows = |catalog: &Self, view: &Relation| {
            let emission = view.emission.as_ref()?;
            Some((catalog.by_id(emission.events)?.lineage, emission.windows))
        };
        let Some((now, earlier)) = windows(self, view).zip(windows(before, old)) else { return Ok(()) };
        refuse(&[(now != earlier, &format!("giving \"{}\" other windows, or those of another table,", view.name))])
            .map_err(|error| error.with_hint("They would not follow on from its closed ones. Create another view."))?;
        let tables = self.companion_of(view).zip(before.companion_of(old));
        let Some((closed, former)) = tables.filter(|(closed, former)| closed.id != former.id) else { return Ok(()) };
        let is_changed = |field: &Arc<Field>| match (closed.position(field.name()), former.position(field.name())) {
            (Ok(at), Ok(was_at)) => closed.has_converted(at) || closed.column_ids[at] != former.column_ids[was_at],
            _ => false,
        };
        let what = format!("changing the values of the windows that \"{}\" has closed", view.name);
        refuse(&[(view.schema.fields().iter().any(is_changed), &what)])
    }

    /// Nothing says which columns such a view has, so its table keeps them all, and its name.
    fn check_keeps_windows_of_set_aside(&self, before: &Self) -> Result<()> {
        let views = before.set_aside.keys().filter_map(|id| before.definitions.get(id));
        for view in views.filter(|view| view.is_visible() && view.emits_on_close()) {
            let Ok(old) = before.required_companion(&view.name, CLOSED) else { continue };
            let Some(new) = self.current(old.lineage) else { continue };
            let is_converted = new.id != old.id && (0..new.schema.fields().len()).any(|at| new.has_converted(at));
            let is_changed = new.qualified != old.qualified || new.columns() != old.columns() || is_converted;
            refuse(&[(is_changed, &format!("changing \"{}\" while its view is set aside", old.name))]).map_err(
                |error| error.with_hint("Mend the view with CREATE OR REPLACE, and cast its columns there."),
            )?;
        }
        Ok(())
    }

    /// Fails if `view`, which may take the place of one that was set aside or left out, would pass over some events.
    fn check_follows_closed_windows(&self, view: &Relation) -> Result<()> {
        let Some(emission) = &view.emission else { return Ok(()) };
        let closed = self.closed_through(emission);
        let whole_from = self.event_times(self.planned(emission.events)?.lineage).whole_from;
        let follows = emission.windows.last_end(closed) == closed && emission.windows.next_start(closed) >= whole_from;
        refuse(&[(closed > super::EventTimes::FIRST && !follows, &format!("giving \"{}\" other windows", view.name))])
            .map_err(|error| error.with_hint("They would not follow on from its closed ones. Create another view."))
    }

    pub(in crate::catalog) fn check_keeps_emission(old: &Definition, new: &Definition) -> Result<()> {
        refuse(&[(old.emits_on_close() != new.emits_on_close(), "adding or removing EMIT ON WINDOW CLOSE")])
            .map_err(|error| error.with_hint("Drop the view, and create it again."))
    }

    /// A view's closed windows let the events expire, so its owner must be one who may delete them.
    pub(in crate::catalog) fn check_may_close(&self, user: &User, view: &Relation) -> Result<()> {
        let Some(events) = view.emission.as_ref().and_then(|it| self.by_id(it.events)) else { return Ok(()) };
        self.check_need(user, &Need::on(events, [Privilege::Delete]))
    }

    /// Fails if the owner of `view` has lost a right that it needs. The owner can read the companion whatever its rights.
    pub(crate) fn check_owner_may_close(&self, view: &Arc<Relation>) -> Result<()> {
        let Some(owner) = self.users().find(|user| user.owns(view.lineage)) else { return Ok(()) };
        self.check_need(owner, &self.need_to_read(std::slice::from_ref(view)))?;
        self.check_may_close(owner, view)
    }
}
