//! `CREATE TABLE`, `CREATE [MATERIALIZED] VIEW` and `CREATE INDEX`.
//!
//! A constraint that would not be enforced is refused.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::{Field, Schema};
use repr::SqlType;
use repr::{ArrangementId, RelationId};

use super::expiry::Expiry;
use super::options::Options;
use super::{Catalog, Edition, Kind, Layout, Relation, Rule};
use crate::bind::{Binder, refuse};
use crate::kernel::Kernel;
use crate::lowering::{Maintainer, Offer};
use crate::scalar::{Op, Scalar, build};
use crate::statement::{identifier, printable, relation_name};
use crate::types::{self, Declared, INTERVAL};
use crate::{DIFF, Error, Result, SqlState, Statement, Zone, ast, budget, parse};

/// Subscriptions add columns with these names.
const RESERVED_NAMES: [&str; 3] = [DIFF, "_time", "_complete"];
const MAX_COLUMNS: usize = 1_600;
const ONLY_FOR_PRIMARY_KEYS: &str = "on_conflict is only for a table with a PRIMARY KEY";

impl Catalog {
    /// The name that `statement` creates, and whether it says `IF NOT EXISTS`.
    pub fn name_to_create(&self, statement: &ast::Statement) -> Result<(String, bool)> {
        match statement {
            ast::Statement::CreateTable(table) => Ok((relation_name(&table.name)?, table.if_not_exists)),
            ast::Statement::CreateView(view) => Ok((relation_name(&view.name)?, view.if_not_exists)),
            ast::Statement::CreateIndex(ast::CreateIndex { name: Some(name), if_not_exists, .. }) => {
                Ok((relation_name(name)?, *if_not_exists))
            }
            ast::Statement::CreateIndex(index) => {
                let stem =
                    format!("{}_{}_idx", relation_name(&index.table_name)?, column_names(&index.columns)?.join("_"));
                let names =
                    [stem.clone()].into_iter().chain((1..=self.definitions.len()).map(|n| format!("{stem}{n}")));
                Ok((names.into_iter().find(|name| self.definition(name).is_err()).unwrap_or(stem), false))
            }
            other => Err(Error::unsupported(other)),
        }
    }

    /// Adds the arrangements of the relation that `sql` creates to the plan. Gives it, and the offers that it uses.
    pub(super) fn plan_relation(
        &mut self,
        id: RelationId,
        name: &str,
        sql: &str,
        offers: &[Offer],
    ) -> Result<(Relation, Vec<Offer>)> {
        let Some(Statement::Alter(statement)) = parse(sql)?.pop() else { return Err(Error::internal(sql)) };
        let mut relation = Relation {
            id,
            name: name.to_owned(),
            kind: Kind::Table,
            schema: Arc::new(Schema::empty()),
            for_arrow: None,
            layout: None,
            retain: None,
            refuses_duplicates: false,
            expiry: None,
            sql: sql.to_owned(),
            zone: Zone::default(),
            depends_on: Vec::new(),
            rules: Vec::new(),
            offers: Vec::new(),
        };
        let mut accepted = Vec::new();
        match &*statement.ast {
            ast::Statement::CreateTable(table) => self.define_table(&mut relation, table)?,
            ast::Statement::CreateView(view) => accepted = self.define_view(&mut relation, view, offers)?,
            ast::Statement::CreateIndex(index) => self.define_index(&mut relation, index)?,
            other => return Err(Error::unsupported(other)),
        }
        Ok((relation, accepted))
    }

    fn define_table(&mut self, table: &mut Relation, statement: &ast::CreateTable) -> Result<()> {
        let (options, primary) = (Options::parse(&statement.table_options)?, primary_key(statement)?);
        table.zone = options.zone.clone().unwrap_or_default();
        let mut fields = Vec::new();
        for column in &statement.columns {
            let (field, rule) = self.define_column(column, &table.zone)?;
            let in_primary = primary.as_ref().is_some_and(|key| key.contains(field.name()));
            if in_primary && SqlType::of_field(&field) == INTERVAL {
                return Err(Error::unsupported("an INTERVAL in a PRIMARY KEY")
                    .with_hint("'1 month' equals '30 days', but is another value. Use a number, such as of seconds."));
            }
            fields.push(if in_primary { field.with_nullable(false) } else { field });
            table.rules.push(rule);
        }
        (table.schema, table.retain) = (schema(fields)?, options.retain);
        if primary.is_some() && options.key.is_some() && primary != options.key {
            return Err(invalid("a table with a PRIMARY KEY can have no other key"));
        }
        if let Some(expires_at) = &options.expires_at {
            let columns = table.schema.fields().iter().map(|field| (field.name().clone(), SqlType::of_field(field)));
            table.expiry =
                Some(Expiry::bind(&mut Binder::new(self, None).in_zone(&table.zone), expires_at, columns.collect())?);
        }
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
        if primary.is_some() {
            table.kind = Kind::UpsertTable;
            plan.add_upsert_table(id, stored)?;
        } else {
            plan.add_table(id, stored)?;
        }
        table.layout = Some(Layout::keyed(plan, id, key, sort_keyed, width));
        Ok(())
    }

    fn define_column(&self, column: &ast::ColumnDef, zone: &Zone) -> Result<(Field, Rule)> {
        let (name, declared) = (identifier(&column.name), Declared::of(&column.data_type, self.edition)?);
        let max_characters = declared.max_characters();
        let (mut nullable, mut default, mut default_sql, mut default_error) = (true, None, None, None);
        for option in &column.options {
            match &option.option {
                ast::ColumnOption::Null | ast::ColumnOption::PrimaryKey(_) => {}
                ast::ColumnOption::NotNull => nullable = false,
                ast::ColumnOption::Collation(collation) if collation.to_string() == "\"C\"" => {}
                ast::ColumnOption::Default(value) => match self.bind_default(value, &name, &declared, zone) {
                    Ok(bound) => {
                        (default_sql, default, default_error) = (shown_default(value, &bound), Some(bound), None)
                    }
                    // A table can't be set aside, so this would stop the node.
                    Err(error) if budget::is_replaying() => {
                        let message =
                            format!("the DEFAULT of column \"{name}\" is no longer accepted: {}", error.message);
                        default_error = Some(Error::new(error.sqlstate, message).with_hint("Give the column a value."));
                        (default_sql, default) = (Some(printable(value).to_string()), None);
                    }
                    Err(error) => return Err(error),
                },
                other => return Err(Error::unsupported(format!("the constraint {other}"))),
            }
        }
        let rule = Rule { default, default_sql, default_error, max_characters, precision: declared.precision() };
        Ok((declared.data_type().field(name).with_nullable(nullable), rule))
    }

    fn bind_default(&self, value: &ast::Expr, column: &str, declared: &Declared, zone: &Zone) -> Result<Scalar> {
        let bound = Binder::new(self, None).in_zone(zone).column_default(value, column, &declared.data_type())?;
        let is_uuid = |value: &Scalar| matches!(value.as_call(), Some((Op::Kernel(Kernel::RandomUuid), _)));
        let is_its_text = matches!(bound.as_call(), Some((Op::Kernel(Kernel::Cast), [value])) if is_uuid(value));
        refuse(&[(
            bound.is_volatile() && !is_uuid(&bound) && !is_its_text,
            "a DEFAULT that is random, but for a plain gen_random_uuid(),",
        )])?;
        Ok(match declared.precision() {
            Some(precision) => build::kernel(Kernel::Round(precision), vec![bound], declared.data_type()),
            None => bound,
        })
    }

    /// Gives the offers that the view uses.
    fn define_view(
        &mut self,
        view: &mut Relation,
        statement: &ast::CreateView,
        offers: &[Offer],
    ) -> Result<Vec<Offer>> {
        let options = Options::parse(&statement.options)?;
        if options.replaces.is_some() {
            return Err(invalid(ONLY_FOR_PRIMARY_KEYS));
        }
        if options.expires_at.is_some() {
            return Err(invalid("expires_at is only for a table").with_hint("A view can compare with now()."));
        }
        view.zone = options.zone.clone().unwrap_or_default();
        let mut binder = Binder::new(self, None).in_zone(&view.zone);
        let bound = binder.plan(&statement.query)?;
        view.depends_on = binder.named.into_iter().collect();
        if statement.columns.len() > bound.outputs.len() {
            return Err(invalid("the view names more columns than its query has"));
        }
        let field = |(index, (name, column)): (usize, &(String, crate::scalar::Column))| {
            let name = statement.columns.get(index).map_or_else(|| name.clone(), |renamed| identifier(&renamed.name));
            column.data_type.field(name)
        };
        view.schema = schema(bound.outputs.iter().enumerate().map(field).collect())?;
        if !statement.materialized {
            view.kind = Kind::View;
            refuse(&[(options.key.is_some() || options.retain.is_some(), "WITH on a plain view")])?;
            return Ok(Vec::new());
        }
        refuse(&[(bound.outputs.is_empty(), "a view with no columns")])?;
        let key = options.key.map(|key| positions(view, &key)).transpose()?;
        let mut maintainer = Maintainer::new(Arc::make_mut(&mut self.plan), offers);
        let layout = maintainer.view(&bound, key)?;
        let accepted = BTreeSet::from_iter(maintainer.accepted);
        view.offers = maintainer.made;
        let stored = self.plan.get(layout.arrangement)?;
        let tightened = view.schema.fields().iter().zip(&layout.columns).map(|(field, &position)| {
            field.as_ref().clone().with_nullable(stored.columns().field(position).is_nullable())
        });
        view.schema = schema(tightened.collect())?;
        view.for_arrow = Some(Binder::new(self, None).schema_for_arrow(&statement.query, &view.schema)?);
        (view.kind, view.layout, view.retain) = (Kind::MaterializedView, Some(layout), options.retain);
        Ok(accepted.into_iter().map(|index| offers[index].clone()).collect())
    }

    /// The relation that `statement` indexes, and the positions of its key.
    pub(super) fn indexed(&self, statement: &ast::CreateIndex) -> Result<(Arc<Relation>, Vec<usize>)> {
        let on = self.relation(&relation_name(&statement.table_name)?)?.clone();
        refuse(&[(matches!(on.kind, Kind::Index { .. }), "an index on an index")])?;
        statement.include.iter().try_for_each(|name| on.position(&identifier(name)).map(drop))?;
        on.stored()?;
        let key = positions(&on, &column_names(&statement.columns)?)?;
        Ok((on, key))
    }

    fn define_index(&mut self, index: &mut Relation, statement: &ast::CreateIndex) -> Result<()> {
        let (on, key) = self.indexed(statement)?;
        let source = on.stored()?;
        (index.kind, index.schema) = (Kind::Index { on: on.id }, on.schema.clone());
        (index.depends_on, index.retain) = (vec![on.id], on.retain);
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
        other => other.or_plain_text().to_string().to_lowercase(),
    };
    Some(format!("{}::{type_name}", printable(written)))
}

fn primary_key(table: &ast::CreateTable) -> Result<Option<Vec<String>>> {
    let mut keys = Vec::new();
    for column in &table.columns {
        let marks = column.options.iter().filter(|option| matches!(option.option, ast::ColumnOption::PrimaryKey(_)));
        keys.extend(marks.map(|_| vec![identifier(&column.name)]));
    }
    for constraint in &table.constraints {
        match constraint {
            ast::TableConstraint::PrimaryKey(key) => keys.push(column_names(&key.columns)?),
            other => return Err(Error::unsupported(format!("the constraint {other}"))),
        }
    }
    if keys.len() > 1 { Err(invalid("a table can have only one PRIMARY KEY")) } else { Ok(keys.pop()) }
}

fn column_names(columns: &[ast::IndexColumn]) -> Result<Vec<String>> {
    let name = |column: &ast::IndexColumn| match &column.column.expr {
        ast::Expr::Identifier(name) => Ok(identifier(name)),
        other => Err(Error::unsupported(format!("a key that is an expression, such as {other},"))),
    };
    columns.iter().map(name).collect()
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
