//! `CREATE TABLE`, `CREATE [MATERIALIZED] VIEW` and `CREATE INDEX`.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::{Field, Schema};
use repr::ArrangementId;
use repr::SqlType;

use super::check::Check;
use super::expiry::Expiry;
use super::options::Options;
use super::print::is_on_default_path;
use super::table::free_name;
use super::{
    Catalog, ColumnId, ConstraintKind, Definition, Edition, Form, Index, Input, Kind, Layout, QualifiedName, Relation,
    Rule, SearchPath, Table, TableColumn, WrittenName,
};
use crate::bind::{Binder, Bound, refuse};
use crate::kernel::Kernel;
use crate::lowering::{Maintainer, Offer};
use crate::scalar::{Scalar, build};
use crate::statement::{identifier, parse_type, parse_view, printable};
use crate::types::{self, Declared, INTERVAL};
use crate::{Alter, DIFF, Error, Result, SqlState, Zone, ast, budget, parse_expression};

/// Subscriptions add columns with these names.
const RESERVED_NAMES: [&str; 3] = [DIFF, "_time", "_complete"];
const MAX_COLUMNS: usize = 1_600;
const ONLY_FOR_PRIMARY_KEYS: &str = "on_conflict is only for a table with a PRIMARY KEY";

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
            table.name_constraints(&qualified.name, |name| self.names_another_key(&qualified, name));
            for constraint in &mut table.constraints {
                is_as_written &= !self.qualify_target(&qualified, constraint, path);
            }
        }
        let sql = self.text_with_zone(&mut form, statement);
        let sql = if is_as_written { sql } else { String::new() };
        Ok(Definition::new(self.id_for(&form), qualified, sql, form, statement.edition))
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
        let mut relation = Relation {
            id: definition.id,
            lineage: definition.lineage(),
            name: definition.name.to_string(),
            qualified: definition.name.clone(),
            kind: Kind::Table,
            form: definition.form()?,
            inputs: definition.inputs.clone(),
            schema: Arc::new(Schema::empty()),
            column_ids: Vec::new(),
            for_arrow: None,
            layout: None,
            retain: None,
            refuses_duplicates: false,
            expiry: None,
            checks: Vec::new(),
            warnings: Vec::new(),
            sql: definition.sql.clone(),
            zone: Zone::default(),
            depends_on: Vec::new(),
            rules: Vec::new(),
            offers: Vec::new(),
            alike_in: repr::Versions::ALL,
        };
        self.edition = definition.edition;
        self.pin = definition.pin;
        let accepted = match relation.form.clone() {
            Form::Table(table) => self.define_table(&mut relation, &table, path).map(|()| Vec::new()),
            Form::Index(index) => self.define_index(&mut relation, &index, path).map(|()| Vec::new()),
            Form::View => self.define_view(&mut relation, path, offers),
        };
        self.edition = Edition::CURRENT;
        self.pin = None;
        relation.depends_on.extend(relation.inputs.iter().map(|input| input.id));
        relation.depends_on.sort();
        relation.depends_on.dedup();
        Ok((relation, accepted?))
    }

    fn define_table(&mut self, table: &mut Relation, form: &Table, path: &SearchPath) -> Result<()> {
        let mut form = form.clone();
        form.name_constraints(&table.qualified.name, |_| false);
        check_constraints(&form)?;
        let (options, primary) = (Options::of(&form.options)?, form.primary_key().map(|key| key.columns.clone()));
        table.zone = options.zone.clone().unwrap_or_default();
        let mut binder = Binder::of_definition(self, table, &table.inputs).on_path(path);
        let mut fields = Vec::new();
        for column in &form.columns {
            let (field, rule) = self.define_column(&mut binder, column)?;
            let in_primary = primary.as_ref().is_some_and(|key| key.contains(field.name()));
            if in_primary && SqlType::of_field(&field) == INTERVAL {
                return Err(Error::unsupported("an INTERVAL in a PRIMARY KEY")
                    .with_hint("'1 month' equals '30 days', but is another value. Use a number, such as of seconds."));
            }
            fields.push(if in_primary { field.with_nullable(false) } else { field });
            table
                .warnings
                .extend(rule.default_error.iter().map(|why| format!("{why}, so each write must give a value")));
            table.rules.push(rule);
        }
        (table.schema, table.retain) = (schema(fields)?, options.retain);
        table.column_ids = form.columns.iter().map(|column| column.id).collect();
        for (position, column) in form.columns.iter().enumerate() {
            let checks = Check::of_domain(&mut binder, table, position, &column.data_type)?;
            table.checks.extend(checks);
            let Some(written) = &column.generated else { continue };
            let value = match binder.of_row(&parse_expression(written)?, table, table, position) {
                Err(why) if lacks_function(&why) => {
                    let message = format!("generated column \"{}\" can't be computed: {}", column.name, why.message);
                    table.warnings.push(format!("{message}, so it holds what each write gives it"));
                    let rule = &mut table.rules[position];
                    rule.default_error = Some(Error::new(why.sqlstate, message).with_hint("Give the column a value."));
                    rule.refuses_values = false;
                    continue;
                }
                value => value?,
            };
            refuse(&[(
                value.columns().iter().any(|it| form.columns[it.id].generated.is_some()),
                "a generated column that uses another",
            )])?;
            table.rules[position].generated = Some(value);
        }
        for constraint in &mut form.constraints {
            positions(table, &constraint.columns)?;
            if let ConstraintKind::Check { condition, is_valid: is_valid @ true } = &mut constraint.kind {
                let check = match Check::bind(&mut binder, table, &constraint.name, condition) {
                    Err(why) if lacks_function(&why) || why.message.contains("such as now()") => {
                        table.warnings.push(format!("CHECK constraint \"{}\" is not enforced: {why}", constraint.name));
                        *is_valid = false;
                        continue;
                    }
                    check => check?,
                };
                constraint.columns = check.columns().iter().map(|&at| table.schema.field(at).name().clone()).collect();
                table.checks.push(check);
            }
        }
        table.form = Form::Table(Arc::new(form));
        if primary.is_some() && options.key.is_some() && primary != options.key {
            return Err(invalid("a table with a PRIMARY KEY can have no other key"));
        }
        if let Some(expires_at) = &options.expires_at {
            let columns = table.schema.fields().iter().map(|field| (field.name().clone(), SqlType::of_field(field)));
            table.expiry = Some(Expiry::bind(&mut binder, expires_at, columns.collect())?);
        }
        table.inputs = binder.names.found().into();
        table.alike_in = binder.gate.alike;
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
        table.layout = Some(Layout::keyed(plan, id, key, sort_keyed, width));
        Ok(())
    }

    pub(super) fn define_column(&self, binder: &mut Binder, column: &TableColumn) -> Result<(Field, Rule)> {
        let name = &column.name;
        let (declared, domain) = binder.declared_for_column(&parse_type(&column.data_type)?)?;
        let not_null = column.not_null || domain.is_some_and(|domain| domain.not_null);
        let written_default = column.default.as_ref().or_else(|| domain?.default.as_ref());
        let max_characters = declared.max_characters();
        let (mut default, mut default_sql, mut default_error) = (None, None, None);
        if let Some(value) = written_default.map(|default| parse_expression(default)).transpose()? {
            match Self::bind_default(binder, &value, name, &declared) {
                Ok(bound) => (default_sql, default) = (shown_default(&value, &bound), Some(bound)),
                // A table can't be set aside, so this would stop the node.
                Err(error) if budget::is_replaying() && !lacks_function(&error) => {
                    let message = format!("the DEFAULT of column \"{name}\" is no longer accepted: {}", error.message);
                    default_error = Some(Error::new(error.sqlstate, message).with_hint("Give the column a value."));
                    default_sql = column.default.clone();
                }
                Err(error) if lacks_function(&error) => {
                    let message = format!("the DEFAULT of column \"{name}\" can't be computed: {}", error.message);
                    default_error = Some(Error::new(error.sqlstate, message).with_hint("Give the column a value."));
                    default_sql = column.default.clone();
                }
                Err(error) => return Err(error),
            }
        }
        let rule = Rule {
            default,
            default_sql,
            default_error,
            generated: None,
            refuses_values: column.identity == Some(true) || column.generated.is_some(),
            max_characters,
            precision: declared.precision(),
        };
        Ok((declared.data_type().field(name).with_nullable(!not_null), rule))
    }

    fn bind_default(binder: &mut Binder, value: &ast::Expr, column: &str, declared: &Declared) -> Result<Scalar> {
        let bound = binder.column_default(value, column, &declared.data_type())?;
        Ok(match declared.precision() {
            Some(precision) => build::kernel(Kernel::Round(precision), vec![bound], declared.data_type()),
            None => bound,
        })
    }

    /// Gives the offers that the view uses.
    fn define_view(&mut self, view: &mut Relation, path: &SearchPath, offers: &[Offer]) -> Result<Vec<Offer>> {
        let statement = parse_view(&view.sql)?;
        let options = Options::parse(&statement.options)?;
        if options.replaces.is_some() {
            return Err(invalid(ONLY_FOR_PRIMARY_KEYS));
        }
        if options.expires_at.is_some() {
            return Err(invalid("expires_at is only for a table").with_hint("A view can compare with now()."));
        }
        view.zone = options.zone.clone().unwrap_or_default();
        let mut binder = Binder::of_definition(self, view, &view.inputs).on_path(path);
        let bound = binder.plan(&statement.query)?;
        view.inputs = binder.names.found().into();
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
            view.kind = Kind::View;
            refuse(&[(options.key.is_some() || options.retain.is_some(), "WITH on a plain view")])?;
            return Ok(Vec::new());
        }
        refuse(&[(bound.outputs.is_empty(), "a view with no columns")])?;
        let key = options.key.map(|key| positions(view, &key)).transpose()?;
        let (layout, accepted) = self.lower_view(view, &bound, key, offers)?;
        let stored = self.plan.get(layout.arrangement)?;
        let tightened = view.schema.fields().iter().zip(&layout.columns).map(|(field, &position)| {
            field.as_ref().clone().with_nullable(stored.columns().field(position).is_nullable())
        });
        view.schema = schema(tightened.collect())?;
        view.for_arrow =
            Some(Binder::of_definition(self, view, &view.inputs).schema_for_arrow(&statement.query, &view.schema)?);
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

    fn define_index(&mut self, index: &mut Relation, form: &Index, path: &SearchPath) -> Result<()> {
        let on = index.inputs.first().map_or_else(|| self.relation_on(&form.on, path), |input| self.planned(input.id));
        let on = on?.clone();
        let key = self.index_key(form, &on)?;
        let source = on.stored()?;
        (index.kind, index.schema, index.retain) = (Kind::Index { on: on.id }, on.schema.clone(), on.retain);
        index.column_ids.clone_from(&on.column_ids);
        index.inputs = [Input { written: form.on.clone(), id: on.id, columns: Vec::new() }].into();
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

/// A quoted constant is shown with its type, as in PostgreSQL. Any other default is shown as it was written.
fn shown_default(written: &ast::Expr, bound: &Scalar) -> Option<String> {
    let ast::Expr::Value(literal) = written else { return Some(printable(written).to_string()) };
    let type_name = match bound.data_type() {
        _ if literal.value == ast::Value::Null => return None,
        _ if literal.value.clone().into_string().is_none() => return Some(written.to_string()),
        SqlType::Time => "time without time zone".to_owned(),
        types::TIMESTAMP => "timestamp without time zone".to_owned(),
        SqlType::Timestamp(..) => "timestamp with time zone".to_owned(),
        SqlType::Decimal(..) | SqlType::Numeric => "numeric".to_owned(),
        SqlType::Boolean | SqlType::Int32 => return Some(bound.to_string()),
        other if !other.labels().is_empty() => other.to_string(),
        other => other.or_plain_text().to_string().to_lowercase(),
    };
    Some(format!("{}::{type_name}", printable(written)))
}

/// Real schemas call functions of their own, and of extensions. That must not keep a table out.
fn lacks_function(error: &Error) -> bool {
    [SqlState::FEATURE_NOT_SUPPORTED, SqlState::UNDEFINED_FUNCTION].contains(&error.sqlstate)
        && error.message.trim_start_matches("the ").starts_with("function ")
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
