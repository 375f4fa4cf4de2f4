//! What a request needs, and whether a user has that.
//!
//! A statement's needs come from what the binder has bound, by id. They are judged against the latest catalog each time,
//! so nothing that a user has made, such as a view or a column's default, keeps a right that was taken away.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use repr::RelationId;

use super::{Catalog, Form, Kind, Privilege, Relation, Rights, User};
use crate::{Error, Result, SqlState};

/// What a user must have been granted.
#[derive(Clone)]
pub enum Need {
    Rights(Rights),
    /// Each of these, or the rights that cover it.
    Each(Vec<(Privilege, Arc<Relation>)>),
    Statement(Arc<StatementNeed>),
    /// To stream into whichever version this table has when the need is judged, since a batch is written to that.
    Stream {
        table: Arc<Relation>,
        is_signed: bool,
    },
    /// Any way to write to each of the tables with these lineages.
    AnyWriteTo(Vec<RelationId>),
    /// Any way to write to any table.
    AnyWrite,
    /// Any way to change the catalog. [`Catalog::alter`] checks the rest.
    AnyCreate,
    /// To call `nextval` of this sequence.
    Nextval(RelationId),
    /// To call `setval` of this sequence.
    Setval(RelationId),
}

#[derive(Clone)]
pub struct StatementNeed {
    /// What the statement's own user needs.
    each: Vec<(Privilege, Arc<Relation>)>,
    /// Each view that it reads, however deep, with what that names. As in PostgreSQL, the view's owner needs `SELECT` on those.
    views: Vec<(Arc<Relation>, Vec<Arc<Relation>>)>,
    /// The lineages of the plain views that its plan has with no barrier, as nobody needed one then.
    unguarded: BTreeSet<RelationId>,
}

impl From<Rights> for Need {
    fn from(rights: Rights) -> Self {
        Self::Rights(rights)
    }
}

impl Need {
    /// That of a `COPY` into `table`, which may give rows their counts.
    pub fn to_copy(table: &Arc<Relation>, is_signed: bool) -> Self {
        Self::on(table, to_insert(table, is_signed))
    }

    /// That of a stream of updates, which always replaces by key.
    pub fn to_stream(table: &Arc<Relation>, is_signed: bool) -> Self {
        Self::Stream { table: table.clone(), is_signed }
    }

    /// To keep other writers out of `relations`. A view is locked by its tables.
    pub fn to_lock(catalog: &Catalog, relations: &[Arc<Relation>]) -> Self {
        Self::Each(to_lock(catalog, relations).collect())
    }

    pub fn on(relation: &Arc<Relation>, privileges: impl IntoIterator<Item = Privilege>) -> Self {
        Self::Each(privileges.into_iter().map(|privilege| (privilege, relation.clone())).collect())
    }

    /// That of a statement which reads `selected`, perhaps `locks` them, and does `writes` to a table.
    pub(crate) fn of_statement(
        catalog: &Catalog,
        selected: &[Arc<Relation>],
        locks: bool,
        writes: impl IntoIterator<Item = (Privilege, Arc<Relation>)>,
    ) -> Self {
        let mut each = Vec::from_iter(selected.iter().map(|relation| (Privilege::Select, relation.clone())));
        each.extend(to_lock(catalog, if locks { selected } else { &[] }).chain(writes));
        let views = catalog.with_all_inputs(selected).into_values().filter(|relation| relation.form == Form::View);
        let views = views.map(|view| (view.clone(), catalog.inputs_of(view))).collect();
        Self::Statement(Arc::new(StatementNeed { each, views, unguarded: BTreeSet::new() }))
    }

    /// The same, for a plan that has no barrier around the plain views with these lineages.
    pub(crate) fn with_unguarded(mut self, views: BTreeSet<RelationId>) -> Self {
        if let Self::Statement(need) = &mut self {
            Arc::make_mut(need).unguarded = views;
        }
        self
    }
}

/// To insert rows that may replace or retract others takes the privileges for that too.
pub(crate) fn to_insert(table: &Relation, is_signed: bool) -> Vec<Privilege> {
    let mut privileges = vec![Privilege::Insert];
    let replaces = table.kind == Kind::UpsertTable && (is_signed || !table.refuses_duplicates);
    privileges.extend(replaces.then_some(Privilege::Update));
    privileges.extend(is_signed.then_some(Privilege::Delete));
    privileges
}

fn to_lock<'a>(
    catalog: &'a Catalog,
    relations: &'a [Arc<Relation>],
) -> impl Iterator<Item = (Privilege, Arc<Relation>)> {
    let tables = catalog.with_all_inputs(relations).into_values().filter(|relation| relation.is_table());
    tables.map(|table| (Privilege::Update, table.clone()))
}

impl Catalog {
    /// `relations`, and all that they are made from.
    pub fn with_all_inputs<'a>(
        &'a self,
        relations: impl IntoIterator<Item = &'a Arc<Relation>>,
    ) -> BTreeMap<RelationId, &'a Arc<Relation>> {
        let (mut seen, mut unvisited) = (BTreeMap::new(), Vec::from_iter(relations));
        while let Some(relation) = unvisited.pop() {
            if seen.insert(relation.id, relation).is_none() && !relation.is_table() {
                unvisited.extend(relation.depends_on.iter().filter_map(|&id| self.by_id(id)));
            }
        }
        seen
    }

    /// Fails unless `user` has been granted what is needed.
    pub fn check_need(&self, user: &User, need: &Need) -> Result<()> {
        let writes = |id: &RelationId| {
            let is_table = || self.object(*id).is_none_or(|object| object.sequence().is_none());
            user.privileges.get(id).is_some_and(|held| held.last() > Some(&Privilege::Select)) && is_table()
        };
        // Only the transaction that creates a relation knows its provisional id, and its commit checks that it may.
        let is_lasting = |(_, on): &&(Privilege, Arc<Relation>)| !on.lineage.is_provisional();
        let on_sequence =
            |privilege, id| self.object(id).map(|it| format!("{privilege} ON SEQUENCE {}", it.name.sql()));
        let lacked = match need {
            Need::Rights(rights) => (user.rights < *rights).then(|| format!("{rights:?}").to_uppercase()),
            Need::AnyCreate => {
                let creates = user.privileges.values().any(|held| held.last() >= Some(&Privilege::Create));
                (user.rights < Rights::Administer && !creates).then(|| "ADMINISTER".to_owned())
            }
            _ if user.rights >= Rights::Write => None,
            Need::Each(needs) => return user.check_each(needs.iter().filter(is_lasting)),
            Need::Stream { table, is_signed } => {
                let table = self.current(table.lineage).unwrap_or(table);
                let replacing = (table.kind == Kind::UpsertTable).then_some(Privilege::Update);
                return self
                    .check_need(user, &Need::on(table, to_insert(table, *is_signed).into_iter().chain(replacing)));
            }
            Need::Statement(need) => {
                user.check_each(need.each.iter().filter(is_lasting))?;
                need.each.iter().try_for_each(|(_, relation)| user.check_version(relation))?;
                if need.unguarded.iter().any(|view| user.reads_only_by_grant(*view)) {
                    let message = "could not serialize access, since the rights on a view have changed meanwhile";
                    return Err(
                        Error::new(SqlState::SERIALIZATION_FAILURE, message).with_hint("Run the transaction again.")
                    );
                }
                let views = if user.rights < Rights::Read { &need.views[..] } else { &[] };
                return views.iter().try_for_each(|(view, inputs)| {
                    self.check_owner_reads(user, view, inputs)?;
                    self.check_barriers(view)
                });
            }
            Need::AnyWriteTo(tables) if tables.iter().all(|id| id.is_provisional() || writes(id)) => None,
            Need::AnyWrite if user.privileges.keys().any(writes) => None,
            Need::AnyWriteTo(_) | Need::AnyWrite => Some("WRITE".to_owned()),
            Need::Nextval(sequence) if self.may_draw(user, *sequence) => None,
            Need::Nextval(sequence) => on_sequence("USAGE", *sequence),
            Need::Setval(sequence) if user.has(Privilege::Update, *sequence) => None,
            Need::Setval(sequence) => on_sequence("UPDATE", *sequence),
        };
        user.refuse(lacked)
    }

    /// What an administrator has made has none.
    fn owner_of(&self, lineage: RelationId) -> Option<&User> {
        self.users().find(|user| user.owns(lineage))
    }

    /// Whether `definition` is of a materialized view whose owner must not see past the plain views that it names.
    pub(super) fn needs_barriers(&self, definition: &super::Definition) -> bool {
        definition.kind == super::Kind::MaterializedView
            && self.owner_of(definition.lineage()).is_some_and(|owner| owner.rights < Rights::Read)
    }

    /// The materialized views that need barriers and were planned without: by a restore, by an earlier release, or while
    /// their owners had `READ`. Any successor has them.
    pub fn lacking_barriers(&self) -> impl Iterator<Item = &Arc<Relation>> {
        let lacking = self.definitions.values().filter(|view| view.is_visible() && self.lacks_barriers(view));
        lacking.filter_map(|view| self.by_id(view.id))
    }

    fn lacks_barriers(&self, view: &super::Definition) -> bool {
        !view.has_barriers && self.needs_barriers(view) && self.expands_a_view(view.depends_on.iter().copied())
    }

    /// Whether one of `named` is a plain view, or a function that leads to one.
    fn expands_a_view(&self, named: impl IntoIterator<Item = RelationId>) -> bool {
        let (mut pending, mut seen) = (Vec::from_iter(named), BTreeSet::new());
        while let Some(id) = pending.pop() {
            match self.by_id(id).filter(|_| seen.insert(id)) {
                Some(input) if input.kind == Kind::View => return true,
                Some(input) if input.kind == Kind::Function => pending.extend(input.depends_on.iter()),
                _ => {}
            }
        }
        false
    }

    /// Whether such a view fails may depend on hidden rows.
    fn check_barriers(&self, view: &Relation) -> Result<()> {
        if !self.definitions.get(&view.id).is_some_and(|definition| self.lacks_barriers(definition)) {
            return Ok(());
        }
        let message = format!("\"{}\" is being built again for the rights that its owner has now", view.name);
        Err(Error::new(SqlState::new(b"55000"), message).with_hint("Try again when it has been built."))
    }

    /// A view with no owner may read anything. So a user can't go while one of its views reads what it may not.
    pub(super) fn check_leaves_nothing_closed(&self, user: &User) -> Result<()> {
        for view in self.relations().filter(|relation| relation.form == Form::View && user.owns(relation.lineage)) {
            self.check_owner_reads(user, view, &self.inputs_of(view)).map_err(|closed| {
                Error::new(SqlState::DEPENDENT_OBJECTS, format!("user \"{}\" can't be dropped", user.name))
                    .with_detail(closed.message)
                    .with_hint("First drop that view, or grant what it needs.")
            })?;
        }
        Ok(())
    }

    fn inputs_of(&self, view: &Relation) -> Vec<Arc<Relation>> {
        view.depends_on.iter().filter_map(|id| self.by_id(*id)).cloned().collect()
    }

    fn check_owner_reads(&self, reader: &User, view: &Relation, inputs: &[Arc<Relation>]) -> Result<()> {
        let Some(owner) = self.owner_of(view.lineage).or(view.lineage.is_provisional().then_some(reader)) else {
            return Ok(());
        };
        let is_closed = |it: &&Arc<Relation>| {
            it.kind != Kind::Function && !it.lineage.is_provisional() && !owner.has(Privilege::Select, it.lineage)
        };
        inputs.iter().try_for_each(|input| owner.check_version(input))?;
        let Some(input) = inputs.iter().find(is_closed) else { return Ok(()) };
        let message = format!(
            "permission denied: \"{}\" reads \"{}\", on which its owner \"{}\" lacks SELECT",
            view.name, input.name, owner.name
        );
        Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message))
    }

    /// Whoever may insert into a table or update it may use its own sequences, and those of its defaults that its owner may.
    pub(super) fn may_draw(&self, user: &User, sequence: RelationId) -> bool {
        let writes = |user: &User, id| user.has(Privilege::Insert, id) || user.has(Privilege::Update, id);
        let lends = |table: &Arc<Relation>| {
            table.is_table()
                && self.draws_from(table, sequence)
                && writes(user, table.lineage)
                && !user.owns(table.lineage)
                && self.owner_of(table.lineage).is_none_or(|owner| writes(owner, sequence))
        };
        let owning_table = self.object(sequence).and_then(|object| object.owner);
        writes(user, sequence) || owning_table.is_some_and(|table| writes(user, table)) || self.relations().any(lends)
    }

    /// The tables whose writes may draw from `sequence`.
    pub fn tables_drawing_from(&self, sequence: RelationId) -> impl Iterator<Item = &Arc<Relation>> {
        let owner = self.object(sequence).and_then(|object| object.owner).and_then(|lineage| self.current(lineage));
        self.relations().filter(move |it| it.is_table() && self.draws_from(it, sequence)).chain(owner)
    }

    /// Itself, or through a domain's default.
    fn draws_from(&self, table: &Relation, sequence: RelationId) -> bool {
        let leads_to_it = |id| id == sequence || self.object(id).is_some_and(|it| it.depends_on.contains(&sequence));
        table.depends_on.iter().copied().any(leads_to_it)
    }
}
