//! `CREATE TABLE`, `CREATE [MATERIALIZED] VIEW` and `CREATE INDEX`.

mod expressions;

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::{Field, Schema};
use repr::{ArrangementId, RelationId, SqlType};

pub(super) use self::expressions::Part;
use self::expressions::survey;
use super::options::Options;
use super::print::is_on_default_path;
use super::table::free_name;
use super::{
    Catalog, ColumnId, ConstraintKind, Definition, Edition, Form, Index, Input, Kind, Layout, QualifiedName, Relation,
    SearchPath, Table, WrittenName,
};
use crate::bind::stored::misreading;
use crate::bind::{Binder, Bound, refuse};
use crate::lowering::{Maintainer, Offer};
use crate::statement::{CREATE_FUNCTION, emits_on_close, identifier, parse_view};
use crate::{Alter, DIFF, Error, Result, SqlState, budget};

/// Subscriptions add columns with these names.
const RESERVED_NAMES: [&str; 3] = [DIFF, "_time", "_complete"];
const MAX_COLUMNS: usize = 1_600;
const ONLY_FOR_PRIMARY_KEYS: &str = "on_conflict is only for a table with a PRIMARY KEY";

const ALL_PAIRS: &str = "a join of this view tests every pair of rows that its equalities allow, so its work and memory may \
                         grow with the square of its tables. ASOF JOIN, or a range of a fixed width, would avoid that.";

impl Catalog {
    /// The definition that `statement` asks for, with its name settled, and not yet planned.
    pub(super) fn draft(&self, name: Option<&WrittenName>, form: &Form, statement: &Alter) -> Result<Definition> {
        let Alter { path, .. } = statement;
        let mut form = form.clone();
        let mut is_as_written = true;
        let qualified = match (&form, name) {
            (Form::Index(index), _) => {
                let on = self.relation_on(&index.on, path)?;
                is_as_written = is_on_default_path(&index.on, &on.qualified);
                self.index_key(index, on)?;
                self.index_name(name, index, &on.qualified)
            }
            (_, Some(name)) => {
                let qualified = self.new_name(name, path)?;
                is_as_written &= matches!(form, Form::View) || is_on_default_path(name, &qualified);
                qualified
            }
            (_, None) => return Err(Error::internal("a relation has no name")),
        };
        if let Form::Table(table) = &mut form {
            let table = Arc::make_mut(table);
            let mut alone = table.clone();
            alone.name_constraints(&qualified.name, |_| false);
            table.name_constraints(&qualified.name, |name| self.names_another_key(&qualified, name));
            is_as_written &= *table == alone;
            for constraint in &mut table.constraints {
                is_as_written &= !self.qualify_target(&qualified, constraint, path);
            }
        }
        let edition = self.take_edition(&mut form, statement)?;
        let version = self.take_version(&mut form)?;
        is_as_written &= edition.is_none() && version.is_none() || form == Form::View;
        let sql = if is_as_written { statement.text.clone() } else { String::new() };
        let mut definition =
            Definition::new(self.id_for(&form), qualified, sql, form, edition.unwrap_or(statement.edition));
        definition.pin = version.filter(|version| *version < self.version());
        let creator = statement.user.as_ref().and_then(|name| self.user(name));
        definition.has_barriers =
            definition.form == Some(Form::View) && creator.is_some_and(|user| user.rights < super::Rights::Read);
        self.give_zone(&mut definition, statement);
        Ok(definition)
    }

    /// The edition that the `WITH` of `statement` names. It is no part of a table's form.
    fn take_edition(&self, form: &mut Form, statement: &Alter) -> Result<Option<Edition>> {
        let options = match form {
            Form::Table(table) => Arc::make_mut(table).options.extract_if(.., |(name, _)| name == "edition").collect(),
            Form::View if statement.text.to_ascii_lowercase().contains("edition") => {
                Options::given(&parse_view(&statement.text)?.options)?
            }
            _ => Vec::new(),
        };
        Ok(Options::of(&options)?.edition)
    }

    /// Whether a key of another table beside `table` is called `name`. In PostgreSQL, their indexes can't share a name.
    pub(super) fn names_another_key(&self, table: &QualifiedName, name: &str) -> bool {
        let others = self.relations().filter(|it| it.qualified.schema == table.schema && it.qualified != *table);
        let mut constraints = others.flat_map(|other| other.constraints());
        constraints.any(|it| it.name == name && matches!(it.kind, ConstraintKind::PrimaryKey | ConstraintKind::Unique))
    }

    /// An index is in the schema of what it is `on`.
    fn index_name(&self, given: Option<&WrittenName>, index: &Index, on: &QualifiedName) -> QualifiedName {
        let qualified = |name: &str| QualifiedName::new(&on.schema, name);
        let stem = || format!("{}_{}_idx", on.name, index.key().map_or_else(|| "expr".into(), |key| key.join("_")));
        let chosen = || free_name(&stem(), |name| self.holder_of(&qualified(name)).is_some());
        qualified(&given.map_or_else(chosen, |given| given.name.clone()))
    }

    /// Adds the arrangements of `definition` to the plan. Gives its relation, and the offers that it uses.
    pub(super) fn plan_relation(
        &mut self,
        definition: &Definition,
        path: &SearchPath,
        offers: &[Offer],
    ) -> Result<(Relation, Vec<Offer>)> {
        let mut relation = Relation::unplanned(definition)?;
        self.edition = definition.edition;
        self.pin = definition.pin;
        let path = definition.is_new.then_some(path);
        let accepted = match relation.form.clone() {
            Form::Table(table) => self.define_table(&mut relation, &table, path).map(|()| Vec::new()),
            Form::Index(index) => self.define_index(&mut relation, &index, path).map(|()| Vec::new()),
            Form::View => self.define_view(&mut relation, definition, path, offers),
        };
        self.edition = Edition::CURRENT;
        self.pin = None;
        relation.depends_on.extend(relation.inputs.iter().map(|input| input.id));
        relation.depends_on.sort();
        relation.depends_on.dedup();
        Ok((relation, accepted?))
    }

    fn define_table(&mut self, table: &mut Relation, form: &Table, path: Option<&SearchPath>) -> Result<()> {
        let mut form = form.clone();
        form.name_constraints(&table.qualified.name, |_| false);
        check_constraints(&form)?;
        let (options, primary) = (Options::of(&form.options)?, form.primary_key().map(|key| key.columns.clone()));
        options.check_has_no_pace()?;
        table.zone = options.zone.clone().unwrap_or_default();
        let mut binder = Binder::for_planning(self, table, path);
        if options.edition.is_some() {
            return Err(invalid("a table's edition can't be changed"));
        }
        self.bind_table(&mut binder, table, &mut form)?;
        table.retain = options.retain;
        table.is_append_only = options.is_append_only.unwrap_or(table.watermark.is_some());
        if table.watermark.is_some() && !table.is_append_only {
            return Err(invalid("a table with a watermark must be append-only"));
        } else if table.is_append_only && primary.is_some() {
            return Err(invalid("an append-only table can have no PRIMARY KEY, by which a row replaces another")
                .with_hint("WITH (key = '...') gives it a key for lookups."));
        }
        table.form = Form::Table(Arc::new(form));
        if primary.is_some() && options.key.is_some() && primary != options.key {
            return Err(invalid("a table with a PRIMARY KEY can have no other key"));
        }
        table.inputs = binder.inputs_to_save().into();
        table.alike_in = binder.gate.alike;
        table.objection = binder.objection.take().or(binder.spellings.objection.take());
        if options.replaces.is_some() && primary.is_none() {
            return Err(invalid(ONLY_FOR_PRIMARY_KEYS));
        }
        table.refuses_duplicates = primary.is_some() && !options.replaces.unwrap_or(self.edition() == Edition::First);
        let width = table.schema.fields().len();
        let key = primary
            .as_ref()
            .or(options.key.as_ref())
            .map_or_else(|| Ok((0..width).collect()), |key| positions(table, key))?;
        let is_named = primary.is_some() || options.key.is_some();
        let sort_keyed = if is_named { Layout::needing_sort_keys(&table.schema, &key) } else { Vec::new() };
        let order = Layout::order(&key, &sort_keyed, width);
        let stored = |&column: &usize| {
            trace::Column::new(table.schema.field(column).data_type().clone(), table.schema.field(column).is_nullable())
        };
        let in_key = |column: &usize| match sort_keyed.contains(column) {
            true => trace::Column { data_type: SqlType::Bytea.arrow(), ..stored(column) },
            false => stored(column),
        };
        let stored =
            trace::Schema::new(key.iter().map(in_key).collect(), order[key.len()..].iter().map(stored).collect());
        let (stored, id) = (stored.map_err(Error::unsupported)?, ArrangementId(table.id.0));
        let plan = Arc::make_mut(&mut self.plan);
        table.kind = if primary.is_some() { Kind::UpsertTable } else { Kind::Table };
        match plan.arrangement(id) {
            Some(existing) if existing.schema == stored => {}
            _ if primary.is_some() => plan.add_upsert_table(id, stored)?,
            _ => plan.add_table(id, stored)?,
        }
        plan.set_only_grows(id, table.only_grows());
        table.layout = Some(Layout::keyed(plan, id, key, sort_keyed, width));
        Ok(())
    }

    /// Gives the offers that the view uses. It was saved as one that `depends_on` these, unless it is new.
    fn define_view(
        &mut self,
        view: &mut Relation,
        definition: &Definition,
        path: Option<&SearchPath>,
        offers: &[Offer],
    ) -> Result<Vec<Offer>> {
        let statement = parse_view(&view.sql)?;
        let options = Options::parse(&statement.options)?;
        if options.replaces.is_some() {
            return Err(invalid(ONLY_FOR_PRIMARY_KEYS));
        }
        if options.expires_at.is_some() {
            return Err(invalid("expires_at is only for a table").with_hint("A view can compare with now()."));
        }
        if options.watermark.is_some() || options.is_append_only.is_some() {
            return Err(invalid("watermark and append_only are only for a table"));
        }
        view.zone = options.zone.clone().unwrap_or_default();
        let mut binder = Binder::for_planning(self, view, path);
        binder.has_barriers = definition.has_barriers;
        let is_unnamed = |id: &RelationId| view.inputs.iter().all(|input| input.id != *id);
        binder.names.unnamed =
            definition.depends_on.iter().copied().filter(is_unnamed).filter(|id| self.by_id(*id).is_some()).collect();
        let bound = binder.plan(&statement.query)?;
        let inherited = binder.named.iter().find_map(|id| self.by_id(*id)?.misreading.clone());
        view.misreading = binder.objection.as_ref().map(|refusal| misreading(view, refusal)).or(inherited.clone());
        let named = Vec::from_iter(binder.named.iter().filter_map(|id| self.by_id(*id)));
        view.may_group_by_text = binder.spellings.by_text.is_some() || named.iter().any(|it| it.may_group_by_text);
        let inherited =
            inherited.or_else(|| path.and_then(|_| named.iter().find_map(|it| self.check_spellings(it).err())));
        let own = binder.objection.take().or(inherited).or(binder.spellings.objection.take());
        let objection = |path| own.or_else(|| self.objection_to_text(view, path, &statement.query, &bound));
        view.objection = path.and_then(objection);
        let bound = if statement.materialized { binder.with_fields_before_unnests(bound) } else { bound };
        view.asks_for_zone = binder.asked_for_zone;
        view.grouped_by_key = binder.grouped_by_key.iter().copied().collect();
        view.inputs = binder.inputs_to_save().into();
        view.alike_in = binder.gate.alike;
        view.depends_on = binder.named.into_iter().collect();
        if statement.columns.len() > bound.outputs.len() {
            return Err(invalid("the view names more columns than its query has"));
        }
        let field = |(index, (name, column)): (usize, &(String, crate::scalar::Column))| {
            let name = statement.columns.get(index).map_or_else(|| name.clone(), |renamed| identifier(&renamed.name));
            column.data_type.field(name)
        };
        view.schema = schema(bound.outputs.iter().enumerate().map(field).collect())?;
        view.column_ids = (0..).map(ColumnId).take(bound.outputs.len()).collect();
        if !statement.materialized {
            view.kind = if view.sql.starts_with(CREATE_FUNCTION) { Kind::Function } else { Kind::View };
            refuse(&[(options.key.is_some() || options.retain.is_some(), "WITH on a plain view")])?;
            options.check_has_no_pace()?;
            return Ok(Vec::new());
        }
        refuse(&[(bound.outputs.is_empty(), "a view with no columns")])?;
        let key = options.key.map(|key| positions(view, &key)).transpose()?;
        let bound = match emits_on_close(&view.sql) {
            true => self.bind_emission(view, definition, &statement.query)?,
            false => bound,
        };
        let (layout, accepted) = self.lower_view(view, &bound, key, offers)?;
        let stored = self.plan.get(layout.arrangement)?;
        let tightened = view.schema.fields().iter().zip(&layout.columns).map(|(field, &position)| {
            field.as_ref().clone().with_nullable(stored.columns().field(position).is_nullable())
        });
        view.schema = schema(tightened.collect())?;
        view.for_arrow =
            Some(Binder::of_definition(self, view, &view.inputs).schema_for_arrow(&statement.query, &view.schema)?);
        view.is_paused = options.is_paused == Some(true);
        view.has_backpressure = options.has_backpressure == Some(true);
        (view.kind, view.layout, view.retain) = (Kind::MaterializedView, Some(layout), options.retain);
        Ok(accepted)
    }

    /// Gives the offers that were used too. Planning again with just those leads to the same arrangements.
    fn lower_view(
        &mut self,
        view: &mut Relation,
        bound: &Bound,
        key: Option<Vec<usize>>,
        offers: &[Offer],
    ) -> Result<(Layout, Vec<Offer>)> {
        let before = (!budget::is_replaying()).then(|| self.plan.clone());
        let mut lower = |plan: &mut Arc<_>, offers: &[Offer]| -> Result<_> {
            let mut maintainer = Maintainer::new(Arc::make_mut(plan), offers);
            let layout = maintainer.view(bound, key.clone())?;
            let (accepted, wider) = (maintainer.accepted(), maintainer.wider_offers());
            view.offers = maintainer.made;
            view.warnings = Vec::from_iter(maintainer.meets_all_pairs.then(|| ALL_PAIRS.to_owned()));
            Ok(((layout, accepted), wider))
        };
        let (lowered, wider) = lower(&mut self.plan, offers)?;
        let Some((before, wider)) = before.zip(wider) else { return Ok(lowered) };
        self.plan = before;
        Ok(lower(&mut self.plan, &wider)?.0)
    }

    /// The positions of the key of `index`, if it stores anything.
    fn index_key(&self, index: &Index, on: &Relation) -> Result<Option<Vec<usize>>> {
        refuse(&[(matches!(on.kind, Kind::Index { .. }), "an index on an index")])?;
        index.included.iter().try_for_each(|name| on.position(name).map(drop))?;
        on.stored()?;
        index.key().map(|key| positions(on, &key)).transpose()
    }

    fn define_index(&mut self, index: &mut Relation, form: &Index, path: Option<&SearchPath>) -> Result<()> {
        let by_name = || self.relation_on(&form.on, path.unwrap_or(&SearchPath::DEFAULT));
        let on = index.inputs.first().map_or_else(by_name, |input| self.planned(input.id))?.clone();
        let key = self.index_key(form, &on)?;
        let source = on.stored()?;
        (index.kind, index.schema, index.retain) = (Kind::Index { on: on.id }, on.schema.clone(), on.retain);
        index.column_ids.clone_from(&on.column_ids);
        let mut binder = Binder::for_planning(self, index, path);
        form.elements.iter().chain(&form.predicate).for_each(|sql| survey(&mut binder, sql));
        let table = Input { written: form.on.clone(), id: on.id, columns: Vec::new() };
        index.inputs = [table].into_iter().chain(binder.inputs_to_save()).collect();
        let Some(key) = key else { return Ok(()) };
        if !Layout::needing_sort_keys(&on.schema, &key).is_empty() {
            let rows = Binder::new(self, None).relation(&on)?;
            let layout = Maintainer::new(Arc::make_mut(&mut self.plan), &[]).view(&rows, Some(key))?;
            index.layout = Some(Layout { fallible: source.fallible.clone(), ..layout });
            return Ok(());
        }
        let offer = Offer::whole(source.arrangement, key.iter().map(|&column| source.columns[column]).collect());
        let plan = Arc::make_mut(&mut self.plan);
        let (id, order) = offer.derive_unfiltered(plan)?;
        let columns = source.columns.iter().filter_map(|column| order.iter().position(|each| each == column));
        index.layout = Some(Layout {
            arrangement: id,
            columns: columns.collect(),
            width: order.len(),
            key,
            sort_keyed: Vec::new(),
            fallible: source.fallible.clone(),
        });
        index.offers.push(offer);
        Ok(())
    }
}

fn check_constraints(table: &Table) -> Result<()> {
    if table.constraints.iter().filter(|constraint| constraint.kind == ConstraintKind::PrimaryKey).count() > 1 {
        return Err(invalid("a table can have only one PRIMARY KEY"));
    }
    let mut names = BTreeSet::new();
    match table.constraints.iter().find(|constraint| !names.insert(&constraint.name)) {
        Some(twin) => {
            Err(Error::new(super::object::DUPLICATE_OBJECT, format!("constraint \"{}\" already exists", twin.name)))
        }
        None => Ok(()),
    }
}

fn positions(relation: &Relation, key: &[String]) -> Result<Vec<usize>> {
    check_distinct(key.iter())?;
    key.iter().map(|name| relation.position(name)).collect()
}

fn schema(fields: Vec<Field>) -> Result<Arc<Schema>> {
    check_distinct(fields.iter().map(Field::name))?;
    if let Some(reserved) = fields.iter().find(|field| RESERVED_NAMES.contains(&field.name().as_str())) {
        return Err(invalid(&format!("the column name \"{}\" is reserved", reserved.name())));
    }
    refuse(&[(fields.len() > MAX_COLUMNS, &format!("a relation of more than {MAX_COLUMNS} columns"))])?;
    Ok(Arc::new(Schema::new(fields)))
}

fn check_distinct<'a>(mut names: impl Iterator<Item = &'a String>) -> Result<()> {
    let mut seen = BTreeSet::new();
    match names.find(|&name| !seen.insert(name)) {
        Some(name) => Err(Error::new(SqlState::DUPLICATE_COLUMN, format!("column \"{name}\" is named more than once"))),
        None => Ok(()),
    }
}

fn invalid(message: &str) -> Error {
    Error::new(SqlState::INVALID_DEFINITION, message)
}
