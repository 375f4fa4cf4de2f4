//! `ALTER` of a relation or a sequence.
//!
//! A change that leaves the stored rows valid as they are rewrites the definition in place. Any other makes a
//! [successor](super::succession), to which whoever runs the statement must carry the rows. Only this module
//! interprets the actions: it gives each column the [`Fill`] that its values then come from.

mod other_default;

use std::collections::BTreeSet;
use std::sync::Arc;

use repr::RelationId;

use super::object::UNDEFINED_OBJECT;
use super::table::Fill;
use super::{
    Altered, Catalog, ColumnId, Constraint, ConstraintKind, Definition, Form, Generator, Input, Kind, Notice, Object,
    QualifiedName, Relation, SEQUENCE, SearchPath, SequenceOptions, Spelling, Table, TableColumn, WrittenName,
    already_exists, wrong_kind,
};
use crate::bind::{Binder, refuse};
use crate::budget::Planning;
use crate::statement::{Action, ColumnAction, names_column, spelled, with_column_renamed};
use crate::{Alter, Error, Result, SqlState, SqlType, ast, identifier, parse_expression};

/// A table as the actions so far leave it.
struct Draft<'a> {
    catalog: Catalog,
    old: &'a Relation,
    table: Table,
    path: &'a SearchPath,
    needs_rewrite: bool,
    /// The sequences of the columns that no longer have them.
    orphans: BTreeSet<RelationId>,
    notices: Vec<Notice>,
}

impl Catalog {
    pub(super) fn alter_named(
        &self,
        noun: &str,
        name: &WrittenName,
        if_exists: bool,
        actions: &[Action],
        statement: &Alter,
    ) -> Result<Altered> {
        let path = &statement.path;
        // As in PostgreSQL, `ALTER TABLE` serves for any relation and for sequences.
        let definition = match (self.definition_on(name, path), self.object_named(SEQUENCE, name, path)) {
            (Ok(found), _) if noun == "table" && found.kind != Kind::Function || noun == found.kind.noun() => found,
            (_, Ok(sequence)) if noun == "table" || noun == SEQUENCE => {
                return self.alter_object(sequence, actions, statement);
            }
            (Ok(found), _) => return Err(wrong_kind(&found.name.to_string(), noun)),
            (Err(missing), _) => return Altered::skipped_if(if_exists, missing),
        };
        if self.only_keeps_owner(definition.lineage(), actions, statement)? {
            return Ok(Altered::nothing());
        }
        let relation = self.planned(definition.id)?;
        self.alter_with_source(relation, actions, &statement.zone, || {
            match self.new_name_of(&definition.name, actions)? {
                Some(name) => self.rename(definition, name).map(Altered::to),
                None if relation.is_table() => self.alter_table(relation, actions, statement),
                None if let (Kind::MaterializedView, [Action::SetOptions(changes)]) = (relation.kind, actions) => {
                    self.set_view_options(relation, changes)
                }
                None => Err(Error::unsupported(format!("this change to a {}", relation.kind.noun()))
                    .with_hint("It can be renamed, moved to another schema, or replaced.")),
            }
        })
    }

    /// Whether `actions` ask nothing but an `OWNER TO` that changes nothing. Fails for any other `OWNER TO`.
    fn only_keeps_owner(&self, id: RelationId, actions: &[Action], statement: &Alter) -> Result<bool> {
        actions.iter().try_fold(true, |so_far, action| match action {
            Action::SetOwner(name) => self.check_keeps_owner(id, name, statement).map(|()| so_far),
            _ => Ok(false),
        })
    }

    /// `None` unless `actions` rename or move what is called `old`.
    fn new_name_of(&self, old: &QualifiedName, actions: &[Action]) -> Result<Option<QualifiedName>> {
        let new = match actions {
            [Action::Rename(name)] => QualifiedName::new(&old.schema, name),
            [Action::SetSchema(schema)] if *schema == old.schema => return Ok(Some(old.clone())),
            [Action::SetSchema(schema)] => {
                self.new_name(&(&QualifiedName::new(schema, &old.name)).into(), &SearchPath::DEFAULT)?
            }
            _ => return Ok(None),
        };
        if self.is_taken(&new) { Err(already_exists(&new)) } else { Ok(Some(new)) }
    }

    fn alter_object(&self, object: &Object, actions: &[Action], statement: &Alter) -> Result<Altered> {
        let path = &statement.path;
        let catalog = match (self.new_name_of(&object.name, actions)?, actions) {
            (Some(name), _) => Some(self.replace_object(Object { name, ..object.clone() })),
            (_, [Action::Sequence(options)]) => Some(self.alter_sequence(object, options, path)?),
            _ if self.only_keeps_owner(object.id, actions, statement)? => None,
            _ => return Err(wrong_kind(&object.name.to_string(), "table")),
        };
        Ok(Altered { catalog, created: None, notices: Vec::new() })
    }

    /// Its indexes and its sequences move to another schema with it.
    fn rename(&self, old: &Definition, name: QualifiedName) -> Result<Self> {
        let is_moved = name.schema != old.name.schema;
        refuse(&[(is_moved && matches!(old.kind, Kind::Index { .. }), "moving an index without its table")])?;
        let moved = |own: &QualifiedName| match QualifiedName::new(&name.schema, &own.name) {
            new if is_moved && self.is_taken(&new) => Err(already_exists(&new)),
            new => Ok(new),
        };
        let mut catalog = self.clone();
        for sequence in self.objects().filter(|object| is_moved && object.owner == Some(old.lineage())) {
            catalog = catalog.replace_object(Object { name: moved(&sequence.name)?, ..Object::clone(sequence) });
        }
        catalog.redefine(Definition { name: name.clone(), ..catalog.in_full(old) }, &SearchPath::DEFAULT)?;
        for index in self.indexes_on(old.id) {
            catalog.redefine(Definition { name: moved(&index.name)?, ..index.reprinted() }, &SearchPath::DEFAULT)?;
        }
        catalog.save_inputs_of_readers(old.id);
        catalog.follow_rename(self)?;
        Ok(catalog)
    }

    /// A copy of `old` that is about to be changed. A table has its names in full there, and no inputs. So it can be bound on any
    /// path, and a name that is added to it is looked up anew.
    fn in_full(&self, old: &Definition) -> Definition {
        let Some(Form::Table(table)) = &old.form else { return old.reprinted() };
        let form = Some(Form::Table(Arc::new(self.printed_table(old, table, Spelling::InFull))));
        Definition { form, inputs: [].into(), is_new: true, ..old.reprinted() }
    }

    pub(super) fn indexes_on(&self, on: RelationId) -> impl Iterator<Item = &Arc<Definition>> {
        self.definitions.values().filter(move |it| it.kind == Kind::Index { on } && it.is_visible())
    }

    /// The entries of earlier releases find `input` by its name, and so must be written again before that changes.
    pub(super) fn save_inputs_of_readers(&mut self, input: RelationId) {
        for reader in self.definitions.values_mut().filter(|it| it.is_bound_by_name && it.depends_on.contains(&input)) {
            *reader = Arc::new(Definition { is_bound_by_name: false, ..Definition::clone(reader) });
        }
    }

    fn alter_table(&self, old: &Relation, actions: &[Action], statement: &Alter) -> Result<Altered> {
        let path = &statement.path;
        let definition = self.in_full(&self.definitions[&old.id]);
        let Some(Form::Table(before)) = &definition.form else { return Err(Error::internal(&old.name)) };
        let mut draft = Draft {
            catalog: self.clone(),
            old,
            table: Table::clone(before),
            path,
            needs_rewrite: false,
            orphans: BTreeSet::new(),
            notices: Vec::new(),
        };
        draft.table.columns.iter_mut().for_each(|column| column.fill = Some(Fill::Kept));
        let mut ordered = Vec::from_iter(actions);
        ordered.sort_by_key(|action| draft.pass_of(action, actions));
        ordered.iter().try_for_each(|action| draft.apply(action).and_then(|()| draft.settle_columns()))?;
        let Draft { catalog, table, notices, .. } = &mut draft;
        table.name_constraints(&old.qualified.name, |name| self.names_another_key(&old.qualified, name));
        let is_new = |constraint: &&Constraint| old.constraints().iter().all(|other| other.name != constraint.name);
        notices.extend(table.constraints.iter().filter(is_new).filter_map(Constraint::warning).map(Notice::Warning));
        // A definition that is rewritten in place is planned as a stored one, in which a bad default is excused.
        let is_as_before =
            |new: &TableColumn| before.columns.iter().any(|it| it.id == new.id && it.default == new.default);
        for column in table.columns.iter().filter(|column| !is_as_before(column)) {
            let mut binder = Binder::new(catalog, None).in_edition(definition.edition).on_path(path);
            Planning::Definition.run(|| catalog.define_column(&mut binder, column))?;
        }
        let renames_column = actions.iter().any(|action| matches!(action, Action::RenameColumn { .. }));
        let mut pin = definition.pin;
        if !renames_column {
            catalog.settle_zone(old, before, table, statement)?;
            pin = catalog.pin_after(old, before, table, path)?;
            draft.note_new_zone(&statement.zone)?;
        }
        let Draft { mut catalog, table, needs_rewrite, orphans, mut notices, .. } = draft;
        let definition = Definition { form: Some(Form::Table(Arc::new(table))), pin, ..definition };
        let mut created = None;
        if needs_rewrite {
            let successor = catalog.succeed(definition, path, false)?;
            (catalog, created) = (successor.0, Some(successor.1));
        } else {
            catalog.redefine(definition, path)?;
            for index in Vec::from_iter(catalog.indexes_on(old.id).cloned()) {
                catalog.redefine(index.reprinted(), path)?;
            }
            catalog.save_inputs_of_readers(old.id);
        }
        if renames_column {
            catalog.follow_rename(self)?;
        }
        catalog.prune_plan();
        let warnings = catalog.current(old.lineage).into_iter().flat_map(|new| &new.warnings);
        notices.extend(warnings.filter(|it| !old.warnings.contains(it)).cloned().map(Notice::Warning));
        // A former version may still name them.
        for &orphan in &orphans {
            let is_used = |it: &&Arc<Definition>| it.is_visible() && it.depends_on.contains(&orphan);
            let domain = catalog.objects().find(|it| it.depends_on.contains(&orphan)).map(|it| &it.name);
            if let Some(user) = catalog.definitions.values().find(is_used).map(|it| &it.name).or(domain) {
                let message =
                    format!("cannot drop sequence {} because {} depends on it", catalog.objects[&orphan].name, user);
                return Err(Error::new(SqlState::DEPENDENT_OBJECTS, message));
            }
            catalog.remove(orphan);
        }
        Ok(Altered { catalog: Some(catalog), created, notices })
    }
}

impl Draft<'_> {
    /// As in PostgreSQL, one of a statement's `actions` that takes a rule away comes first, then a change of type, then the rest.
    fn pass_of(&self, action: &Action, actions: &[Action]) -> u8 {
        use ColumnAction::{DropIdentity, SetDefault, SetNotNull, SetType};
        let is_dropped =
            |column| actions.iter().any(|it| matches!(it, Action::DropColumn { name, .. } if name == column));
        match action {
            Action::DropConstraint { .. } => 0,
            Action::AlterColumn(column, action) if self.column(column).is_ok() && !is_dropped(column) => match action {
                SetDefault(None) | SetNotNull(false) | DropIdentity { .. } => 0,
                SetType { .. } => 1,
                _ => 2,
            },
            _ => 2,
        }
    }

    /// The default of `column`, such that no other type would read it as another value.
    fn typed_default(&self, column: &TableColumn) -> Option<String> {
        let default = column.default.as_ref()?;
        let own = match SqlType::of_field(self.old.schema.field(self.old.position_of(column.id)?)) {
            SqlType::Decimal(..) | SqlType::WideDecimal(..) => SqlType::Numeric,
            own => own,
        };
        let mut value = crate::parse_expression(default).ok();
        while let Some(crate::ast::Expr::Nested(inner)) = value {
            value = Some(*inner);
        }
        let is_text = matches!(own.item().unwrap_or(&own), SqlType::Text | SqlType::Enum(_));
        let needs_type =
            !is_text && matches!(value, Some(crate::ast::Expr::Value(it)) if it.clone().into_string().is_some());
        Some(if needs_type {
            format!("CAST({default} AS {})", self.catalog.type_in_full(&own))
        } else {
            default.clone()
        })
    }

    fn apply(&mut self, action: &Action) -> Result<()> {
        match action {
            Action::Add { what, if_not_exists } => self.add(what, *if_not_exists),
            Action::DropColumn { name, if_exists, cascade } => match self.column(name) {
                Ok(position) => self.drop_column(position, *cascade),
                Err(missing) => self.skip(*if_exists, missing),
            },
            Action::RenameColumn { old, new } => self.rename_column(old, new),
            Action::AlterColumn(name, action) => self.alter_column(self.column(name)?, action),
            Action::DropConstraint { name, if_exists } => match self.constraint(name) {
                Ok(position) => {
                    let dropped = self.table.constraints.remove(position);
                    if dropped.kind == ConstraintKind::PrimaryKey {
                        let key = self.table.columns.iter_mut().filter(|it| dropped.columns.contains(&it.name));
                        key.for_each(|column| column.not_null = true);
                        self.table.options.retain(|(name, _)| name != "on_conflict");
                        self.needs_rewrite = true;
                    }
                    Ok(())
                }
                Err(missing) => self.skip(*if_exists, missing),
            },
            Action::RenameConstraint { old, new } => {
                self.constraint(old).map(|position| self.table.constraints[position].name.clone_from(new))
            }
            Action::ValidateConstraint(name) => {
                let position = self.constraint(name)?;
                match &mut self.table.constraints[position].kind {
                    ConstraintKind::Check { is_valid, .. } => self.needs_rewrite |= !std::mem::replace(is_valid, true),
                    _ => self.notices.extend(self.table.constraints[position].warning().map(Notice::Warning)),
                }
                Ok(())
            }
            Action::SetOptions(options) => {
                for (name, value) in options {
                    self.needs_rewrite |= ["key", "expires_at", "timezone", "append_only"].contains(&name.as_str());
                    self.table.options.retain(|(other, _)| other != name);
                    self.table.options.extend(value.clone().map(|value| (name.clone(), value)));
                }
                Ok(())
            }
            Action::SetOwner(_) => Ok(()),
            Action::Rename(_) | Action::SetSchema(_) | Action::Sequence(_) => Err(Error::internal("it stands alone")),
        }
    }

    /// Ends an action. What it has added is filled by the default that it has now, whatever later actions do.
    fn settle_columns(&mut self) -> Result<()> {
        self.catalog.settle_generators(&mut self.table, &self.old.qualified, self.old.lineage, self.path)?;
        for column in &mut self.table.columns {
            column.fill.get_or_insert_with(|| Fill::Added(column.default.clone()));
        }
        Ok(())
    }

    fn skip(&mut self, is_allowed: bool, error: Error) -> Result<()> {
        Altered::skipped_if(is_allowed, error).map(|skipped| self.notices.extend(skipped.notices))
    }

    fn column(&self, name: &str) -> Result<usize> {
        let message = || format!("column \"{name}\" of relation \"{}\" does not exist", self.old.name);
        let position = self.table.columns.iter().position(|column| column.name == name);
        position.ok_or_else(|| Error::new(SqlState::UNDEFINED_COLUMN, message()))
    }

    fn constraint(&self, name: &str) -> Result<usize> {
        let message = || format!("constraint \"{name}\" of relation \"{}\" does not exist", self.old.name);
        let position = self.table.constraints.iter().position(|constraint| constraint.name == name);
        position.ok_or_else(|| Error::new(UNDEFINED_OBJECT, message()))
    }

    fn taken(&self, column: &str) -> Error {
        let message = format!("column \"{column}\" of relation \"{}\" already exists", self.old.name);
        Error::new(SqlState::DUPLICATE_COLUMN, message)
    }

    fn add(&mut self, what: &Table, if_not_exists: bool) -> Result<()> {
        for column in &what.columns {
            if self.column(&column.name).is_ok() {
                return self.skip(if_not_exists, self.taken(&column.name));
            }
            self.check_new_type(&column.data_type)?;
            let mut column = TableColumn { is_added: true, ..column.clone() };
            // A producer may leave out a column that has a constant default.
            if column.generated.is_none() && !self.has_default_of_its_type(&column) {
                column.default.get_or_insert_with(|| "NULL".to_owned());
            }
            self.notices.extend(column.warning().map(Notice::Warning));
            self.table.add_column(column);
            self.needs_rewrite = true;
        }
        self.table.options.extend_from_slice(&what.options);
        for constraint in &what.constraints {
            if constraint.kind == ConstraintKind::PrimaryKey {
                self.table.options.retain(|(name, _)| name != "key");
            }
            self.needs_rewrite |= constraint.warning().is_none();
            let mut constraint = constraint.clone();
            self.catalog.qualify_target(&self.old.qualified, &mut constraint, self.path);
            self.table.constraints.push(constraint);
        }
        Ok(())
    }

    /// A table's edition says what all its types mean, and the first rounds a `NUMERIC`.
    fn check_new_type(&self, data_type: &str) -> Result<()> {
        let edition = self.catalog.definitions[&self.old.id].edition;
        let mut binder = Binder::new(&self.catalog, None).on_path(self.path).in_edition(edition);
        let (declared, _) = binder.declared_for_column(&crate::statement::parse_type(data_type)?)?;
        let rounds = matches!(declared, crate::types::Declared::AnyDecimal);
        refuse(&[(rounds, "a NUMERIC with no precision, in a table of edition 1,")])
            .map_err(|error| error.with_hint("Write NUMERIC(precision, scale), or copy the rows to a new table."))
    }

    fn has_default_of_its_type(&self, column: &TableColumn) -> bool {
        let mut binder = Binder::new(&self.catalog, None).on_path(self.path);
        let bare = TableColumn { default: None, ..column.clone() };
        self.catalog
            .define_column(&mut binder, &bare)
            .is_ok_and(|(_, rule)| rule.default.is_some() || rule.default_error.is_some())
    }

    /// Whether its `DEFAULT NULL` would be a default in PostgreSQL, which keeps one only over a domain.
    fn has_written_null(&self, column: &TableColumn) -> bool {
        let mut binder = Binder::new(&self.catalog, None).on_path(self.path);
        let declared = crate::statement::parse_type(&column.data_type).and_then(|it| binder.declared_for_column(&it));
        self.has_default_of_its_type(column) || !column.is_added && matches!(declared, Ok((_, Some(_))))
    }

    fn drop_column(&mut self, position: usize, cascade: bool) -> Result<()> {
        let column = self.table.columns.remove(position);
        let name = &column.name;
        let key = self.table.primary_key().map(|key| key.columns.clone()).or_else(|| self.table.named_key());
        let expressions = self.table.columns.iter().filter_map(|it| it.generated.as_deref());
        let mut expressions =
            expressions.chain(["expires_at", super::WATERMARK].into_iter().filter_map(|it| self.table.option(it)));
        refuse(&[
            (self.table.columns.is_empty(), "a table with no columns"),
            (key.is_some_and(|key| key.contains(name)), "dropping a column of a table's key"),
            (
                expressions.any(|it| names_column(it, name)),
                "dropping a column that expires_at, a watermark or a generated column uses",
            ),
        ])?;
        self.table.constraints.retain(|constraint| !constraint.uses(name));
        let is_on_it = |index: &&Arc<Definition>| {
            let Some(Form::Index(index)) = &index.form else { return false };
            index.elements.iter().chain(&index.predicate).any(|element| names_column(element, name))
        };
        let mut doomed = BTreeSet::from_iter(self.catalog.indexes_on(self.old.id).filter(is_on_it).map(|it| it.id));
        for view in self.views_of(column.id)? {
            let (noun, view_name) = (view.kind.noun(), &view.name);
            if let Some(lacks) = &mut self.catalog.following {
                let mut known = view.inputs.iter().filter(|it| it.id == self.old.id).flat_map(|it| &it.columns);
                let name = known.find(|(id, _)| *id == column.id).map_or(name, |(_, name)| name);
                let why = format!("needs column \"{name}\" of \"{}\", which was dropped upstream", self.old.name);
                lacks.entry(view.id).or_insert(why);
                continue;
            } else if !cascade {
                let message = format!(
                    "cannot drop column {name} of table {} because {noun} {view_name} depends on it",
                    self.old.name
                );
                return Err(Error::new(SqlState::DEPENDENT_OBJECTS, message)
                    .with_hint("Use DROP ... CASCADE to drop that too."));
            }
            self.notices.push(Notice::Info(format!("drop cascades to {noun} {view_name}")));
            doomed.insert(view.id);
        }
        let dropped = self.catalog.drop_ids(doomed, true)?;
        self.notices.extend(dropped.notices);
        self.catalog = dropped.catalog.unwrap_or_else(|| self.catalog.clone());
        self.orphans.extend(self.catalog.owned_sequences(self.old.lineage, column.id).map(|it| it.id));
        self.needs_rewrite = true;
        Ok(())
    }

    /// The views that would mean something else without `column`.
    fn views_of(&self, column: ColumnId) -> Result<Vec<Arc<Relation>>> {
        let without = |input: &Input| {
            let kept = input.columns.iter().filter(|(id, _)| input.id != self.old.id || *id != column);
            Input { columns: kept.cloned().collect(), ..input.clone() }
        };
        let mut views = Vec::new();
        for view in self.catalog.relations().filter(|it| it.form == Form::View && it.depends_on.contains(&self.old.id))
        {
            let meaning = |inputs| Planning::Replay.run(|| self.catalog.meaning(view, inputs)).map(|(text, _)| text);
            let fewer = view.inputs.iter().map(without).collect();
            if meaning(&fewer).ok() != Some(meaning(&view.inputs)?) {
                views.push(view.clone());
            }
        }
        Ok(views)
    }

    fn rename_column(&mut self, old: &str, new: &str) -> Result<()> {
        let position = self.column(old)?;
        if self.column(new).is_ok() {
            return Err(self.taken(new));
        }
        let rename = |name: &mut String| *name = if name == old { new.to_owned() } else { std::mem::take(name) };
        let respell = |expression: &mut String| *expression = with_column_renamed(expression, old, new);
        rename(&mut self.table.columns[position].name);
        self.table.rewrite_row_expressions(|expression| with_column_renamed(expression, old, new));
        self.table.constraints.iter_mut().flat_map(|constraint| &mut constraint.columns).for_each(rename);
        let mut key = self.table.named_key().unwrap_or_default();
        key.iter_mut().for_each(rename);
        for (_, value) in self.table.options.iter_mut().filter(|(name, _)| name == "key") {
            *value = Vec::from_iter(key.iter().map(|column| spelled(column))).join(", ");
        }
        for definition in self.catalog.definitions.values_mut().filter(|it| it.kind == Kind::Index { on: self.old.id })
        {
            if let Some(Form::Index(index)) = &mut Arc::make_mut(definition).form {
                let index = Arc::make_mut(index);
                index.included.clear();
                index.elements.iter_mut().chain(&mut index.predicate).for_each(respell);
            }
        }
        Ok(())
    }

    fn alter_column(&mut self, position: usize, action: &ColumnAction) -> Result<()> {
        let column = self.table.columns[position].clone();
        let name = &column.name;
        let wrong = |why: &str| Err(Error::new(SqlState::new(b"55000"), format!("column \"{name}\" {why}")));
        let sequence =
            self.catalog.owned_sequence(self.old.lineage, column.id).filter(|_| column.identity.is_some()).cloned();
        let is_in_key = self.table.primary_key().is_some_and(|key| key.columns.contains(name));
        let is_used = matches!(action, ColumnAction::SetType { .. })
            && self.catalog.following.is_none()
            && !self.views_of(column.id)?.is_empty();
        let type_has_default = self.has_default_of_its_type(&column);
        // A `NULL` that only stands for having no default must not hide that of a new domain.
        let gains_default = matches!(action, ColumnAction::SetType { data_type, .. }
            if self.has_default_of_its_type(&TableColumn { data_type: data_type.clone(), ..column.clone() }));
        let typed_default =
            self.typed_default(&column).filter(|it| it != "NULL" || !gains_default || self.has_written_null(&column));
        let only_lengthens = matches!(action, ColumnAction::SetType { data_type, using: None }
            if self.catalog.only_lengthens(self.old, &column, data_type));
        let gives_other_values = matches!(action, ColumnAction::SetType { data_type, using }
            if self.catalog.following.is_none() && !self.catalog.keeps_values(&column, data_type, using.as_deref(), self.path));
        let former = column.clone();
        let new = &mut self.table.columns[position];
        match (action, sequence) {
            (
                ColumnAction::SetDefault(_) | ColumnAction::SetNotNull(false) | ColumnAction::AddIdentity { .. },
                Some(_),
            ) => {
                return wrong("is an identity column");
            }
            (ColumnAction::SetDefault(_), _) if column.generated.is_some() => return wrong("is a generated column"),
            (ColumnAction::SetDefault(None), _) if type_has_default => new.default = None,
            // A producer that could leave it out still can.
            (ColumnAction::SetDefault(None), _) => new.default = column.default.and(Some("NULL".to_owned())),
            (ColumnAction::SetDefault(default), _) => new.default.clone_from(default),
            (ColumnAction::HadNoOtherDefault, _) => (new.had_other_default, new.has_doubtful_default) = (false, false),
            (ColumnAction::SetNotNull(false), _) if is_in_key => {
                return Err(Error::new(SqlState::INVALID_DEFINITION, format!("column \"{name}\" is in a primary key")));
            }
            (ColumnAction::SetNotNull(not_null), _) => {
                self.needs_rewrite |= column.not_null != *not_null && !is_in_key;
                new.not_null = *not_null;
            }
            (ColumnAction::SetType { data_type, .. }, _) if only_lengthens => new.data_type.clone_from(data_type),
            (ColumnAction::SetType { data_type, using }, sequence) => {
                refuse(&[
                    (is_used, "changing the type of a column that a view uses"),
                    (column.fill != Some(Fill::Kept), "giving a column a type twice in one statement"),
                ])?;
                new.data_type.clone_from(data_type);
                new.default = typed_default;
                new.fill = Some(Fill::Converted(using.clone().unwrap_or_else(|| crate::quote_identifier(name))));
                if gives_other_values {
                    new.recomputations = Some(column.recomputations.unwrap_or(0).wrapping_add(1));
                }
                self.needs_rewrite = true;
                self.check_new_type(data_type)?;
                if let Some(sequence) = sequence {
                    let options = SequenceOptions { data_type: Some(data_type.clone()), ..SequenceOptions::default() };
                    self.catalog = self.catalog.alter_sequence(&sequence, &options, self.path)?;
                }
            }
            (ColumnAction::AddIdentity { .. }, _) if !(column.not_null || is_in_key) => {
                return wrong("must first be NOT NULL");
            }
            (ColumnAction::AddIdentity { .. }, _) if column.default.is_some_and(|it| it != "NULL") => {
                return wrong("has a default");
            }
            (ColumnAction::AddIdentity { is_always, options }, _) => {
                (new.identity, new.generator) = (Some(*is_always), Some(Generator::New(options.clone().into())));
            }
            (ColumnAction::SetIdentity { is_always, options }, Some(sequence)) => {
                new.identity = is_always.or(column.identity);
                self.catalog = self.catalog.alter_sequence(&sequence, options, self.path)?;
            }
            (ColumnAction::DropIdentity { .. }, Some(sequence)) => {
                (new.identity, new.default) = (None, None);
                self.orphans.insert(sequence.id);
            }
            (ColumnAction::DropIdentity { if_exists: true }, None) => {}
            (_, None) => return wrong("is not an identity column"),
        }
        if self.gives_other_default(&former, &self.table.columns[position], action) {
            self.table.columns[position].had_other_default = true;
        }
        Ok(())
    }
}

impl Catalog {
    /// Whether a value that a producer has written to `column` is still what it would write, once that has the type `to`.
    /// Tools write a `USING` always, which only casts the column to that type.
    fn keeps_values(&self, column: &TableColumn, to: &str, using: Option<&str>, path: &SearchPath) -> bool {
        fn bare(expression: &ast::Expr) -> &ast::Expr {
            if let ast::Expr::Nested(inner) = expression { bare(inner) } else { expression }
        }
        let declared = |data_type: &str| {
            let column =
                TableColumn { name: column.name.clone(), data_type: data_type.to_owned(), ..TableColumn::default() };
            let (field, rule) = self.define_column(&mut Binder::new(self, None).on_path(path), &column).ok()?;
            Some((SqlType::of_field(&field), rule.max_characters))
        };
        let is_itself =
            |it: &ast::Expr| matches!(bare(it), ast::Expr::Identifier(name) if identifier(name) == column.name);
        let only_casts = |whole: ast::Expr| match bare(&whole) {
            ast::Expr::Cast { expr, data_type, .. } => {
                is_itself(expr) && declared(&data_type.to_string()) == declared(to)
            }
            other => is_itself(other),
        };
        let is_alike = match (declared(&column.data_type), declared(to)) {
            (Some((from @ SqlType::Timestamp(_), _)), Some((to @ SqlType::Timestamp(_), _))) => from == to,
            (Some((SqlType::Jsonb, _)), Some((to, _))) => to == SqlType::Jsonb,
            (Some((from, _)), Some((to, _))) => !to.is_integer() || !from.is_numeric() || from.is_integer(),
            _ => true,
        };
        is_alike && using.is_none_or(|using| parse_expression(using).is_ok_and(only_casts))
    }
}
