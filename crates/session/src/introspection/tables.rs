//! The catalog as plain lists, which `views.sql` dresses up as PostgreSQL's tables.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, BooleanArray, Int16Array, Int32Array, Int64Array, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::catalog::TableProvider;
use datafusion::datasource::MemTable;
use pgwire::api::Type;
use sql::{Body, Catalog, Constraint, ConstraintKind, Form, Kind, Object, Relation, Result, Rights, SqlType, budget};

use super::references::{built_in_type, words};
use super::{Context, constraints, library, system};
use crate::access::ADMINISTRATOR;
use crate::pg_types::{modifier, postgres_type, size_bytes};

/// Lower ones belong to what PostgreSQL ships with.
const FIRST_OID: i32 = 16_384;
/// For the tables of `system`, which are not on the search path.
pub const SYSTEM_OIDS: Range<i32> = 15_001..FIRST_OID;
const PG_CATALOG_OID: i32 = 11;
const ADMINISTRATOR_OID: i32 = 10;
/// Tools know these by number. The other tables of the catalog are numbered from [`FIRST_CATALOG_OID`].
const FIXED_OIDS: [(&str, i32); 16] = [
    ("pg_type", 1247),
    ("pg_attribute", 1249),
    ("pg_proc", 1255),
    ("pg_class", 1259),
    ("pg_database", 1262),
    ("pg_am", 2601),
    ("pg_attrdef", 2604),
    ("pg_constraint", 2606),
    ("pg_index", 2610),
    ("pg_namespace", 2615),
    ("pg_operator", 2617),
    ("pg_rewrite", 2618),
    ("pg_extension", 3079),
    ("pg_collation", 3456),
    ("pg_subscription", 6100),
    ("pg_publication", 6104),
];
const FIRST_CATALOG_OID: i32 = 14_000;
/// These have the number of `TEXT`, which all drivers know. Each has a modifier by which `format_type` gives its own name.
pub fn extension_types() -> impl Iterator<Item = (i32, &'static str)> {
    (i32::MIN..=-2).rev().zip(sql::EXTENSION_TYPES)
}
/// Above those of relations.
const FIRST_DEFAULT_OID: i32 = 3 << 29;
const FIRST_LABEL_OID: i32 = 7 << 28;

/// The number, the schema and the name of each table that every cluster has.
pub static BUILT_IN: LazyLock<Vec<(i32, &str, &str)>> = LazyLock::new(|| {
    let names = BTreeSet::from_iter(library::names());
    let of_catalog = (FIRST_CATALOG_OID..).zip(names).map(|(oid, name)| {
        let oid = FIXED_OIDS.iter().find(|(fixed, _)| *fixed == name).map_or(oid, |(_, fixed)| *fixed);
        let (schema, name) = name.split_once('.').unwrap_or(("pg_catalog", name));
        (oid, schema, name)
    });
    let of_system = SYSTEM_OIDS.zip(system::TABLES.iter()).map(|(oid, (name, _))| (oid, system::SCHEMA, *name));
    of_catalog.chain(of_system).collect()
});

/// What PostgreSQL would list as a relation: one of ours, or the index that it makes for a constraint.
pub struct Class<'a> {
    pub oid: i32,
    pub name: String,
    pub relation: &'a Relation,
    /// For an index, what it is on.
    pub on: Option<&'a Relation>,
    /// The primary key, `UNIQUE` or `EXCLUDE` constraint that it is the index of.
    pub constraint: Option<&'a Constraint>,
}

impl Class<'_> {
    pub fn is_primary_key(&self) -> bool {
        self.constraint.is_some_and(|constraint| constraint.kind == ConstraintKind::PrimaryKey)
    }

    pub fn is_of_key(&self) -> bool {
        self.constraint.is_some_and(|constraint| !matches!(constraint.kind, ConstraintKind::Exclude(_)))
    }

    /// The position of each of an index's columns, or else its expression.
    pub fn elements(&self) -> Vec<Result<usize, &str>> {
        let position = |name: &str| self.on?.schema.index_of(name).ok();
        let column = |element: &str| match sql::parse_expression(element) {
            Ok(sql::ast::Expr::Identifier(name)) => position(&sql::identifier(&name)),
            _ => None,
        };
        match (self.constraint, &self.relation.form) {
            (Some(own), _) => own.columns.iter().filter_map(|name| position(name)).map(Ok).collect(),
            (None, Form::Index(index)) => index.elements.iter().map(|it| column(it).ok_or(&**it)).collect(),
            _ => Vec::new(),
        }
    }

    fn key(&self) -> Vec<usize> {
        self.elements().into_iter().flatten().collect()
    }

    /// An index has only its key's.
    pub fn fields(&self) -> Vec<&FieldRef> {
        // An index's expressions are never bound, so their types are not known.
        static EXPRESSION: LazyLock<FieldRef> = LazyLock::new(|| Field::new("expr", DataType::Utf8, true).into());
        match self.on {
            Some(on) => {
                self.elements().iter().map(|it| it.map_or(&*EXPRESSION, |at| &on.schema.fields()[at])).collect()
            }
            None => self.relation.schema.fields().iter().collect(),
        }
    }

    fn kind(&self) -> &'static str {
        if self.on.is_some() { "i" } else { kind_of(self.relation) }
    }

    fn options(&self, context: &Context) -> Option<String> {
        let mut options = context.catalog.options_of(self.relation, context.spelling());
        // A dump adds the primary key last, and only then can the table have this option.
        options.retain(|(name, _)| if name == "on_conflict" { self.is_primary_key() } else { self.on.is_none() });
        (!options.is_empty())
            .then(|| sql::array_of(options.iter().map(|(name, value)| Some(format!("{name}={value}")))))
    }
}

pub fn classes(catalog: &Catalog) -> Vec<Class<'_>> {
    let mut classes = Vec::new();
    for relation in catalog.relations().filter(|it| it.kind != Kind::Function) {
        let on = if let Kind::Index { on } = relation.kind { catalog.by_id(on).map(Arc::as_ref) } else { None };
        classes.push(Class {
            oid: oid(relation),
            name: relation.qualified.name.clone(),
            relation,
            on,
            constraint: None,
        });
    }
    for (oid, relation, constraint) in constraints::of_tables(catalog) {
        if let ConstraintKind::PrimaryKey | ConstraintKind::Unique | ConstraintKind::Exclude(_) = constraint.kind {
            let name = constraint.name.clone();
            classes.push(Class { oid, name, relation, on: Some(relation), constraint: Some(constraint) });
        }
    }
    classes
}

pub fn oid(relation: &Relation) -> i32 {
    oid_of(relation.lineage)
}

pub fn oid_of(id: repr::RelationId) -> i32 {
    // The low bits of a provisional id count from zero, and must not meet those of a real one.
    let first = if id.is_provisional() { 1 << 30 } else { FIRST_OID };
    first + 2 * id.0 as i32
}

/// The rows of `pg_namespace`.
pub fn schemas(catalog: &Catalog) -> Vec<(i32, &str)> {
    let built_in = [(PG_CATALOG_OID, "pg_catalog"), (2200, "public"), (13000, "information_schema"), (15000, "system")];
    built_in.into_iter().chain(catalog.schemas().map(|(id, name)| (oid_of(id), name))).collect()
}

pub fn schema_numbers(catalog: &Catalog) -> impl Fn(&str) -> Option<i32> {
    let numbers = BTreeMap::from_iter(schemas(catalog).into_iter().map(|(oid, name)| (name, oid)));
    move |name| numbers.get(name).copied()
}

pub fn named(context: &Context, name: &str) -> Result<Option<Arc<dyn TableProvider>>> {
    let catalog = &context.catalog;
    let columns = match name {
        "relations" => relations(&classes(catalog), context),
        "definitions" => definitions(catalog, budget::collect(catalog.listed())?),
        "schemas" => schema_list(catalog),
        "system_relations" => system_relations(),
        "columns" => columns(&classes(catalog), context)?,
        "types" => types(context),
        "labels" => labels(catalog),
        "constraints" => constraint_list(&constraints::all(context)?, catalog),
        "sequences" => sequence_list(catalog),
        "indexes" => indexes(&classes(catalog)),
        "dependencies" => dependencies(&classes(catalog), catalog),
        "functions" => super::routines::table(context)?,
        "users" => roles(catalog),
        "settings" => vec![
            column::<StringArray, _, _>("name", &context.settings.at_start, |(name, _)| *name),
            column::<StringArray, _, _>("setting", &context.settings.at_start, |(_, value)| value.clone()),
        ],
        "backends" => super::backends::table(context),
        _ => return Ok(None),
    };
    let batch = RecordBatch::try_from_iter_with_nullable(Result::<Vec<_>>::from_iter(columns)?)?;
    Ok(Some(Arc::new(MemTable::try_new(batch.schema(), vec![vec![batch]])?)))
}

/// An error says that the query must stop.
pub type Column = Result<(&'static str, ArrayRef, bool)>;

pub fn column<A, R, V>(name: &'static str, rows: &[R], value: impl Fn(&R) -> V) -> Column
where
    A: From<Vec<V>> + arrow::array::Array + 'static,
{
    Ok((name, Arc::new(A::from(budget::collect(rows.iter().map(value))?)), true))
}

fn relations(classes: &[Class], context: &Context) -> Vec<Column> {
    let schema_oid = schema_numbers(&context.catalog);
    let indexed = BTreeSet::from_iter(classes.iter().filter_map(|index| index.on.map(oid)));
    let has_index = |class: &Class| indexed.contains(&class.oid);
    vec![
        column::<Int32Array, _, _>("oid", classes, |class| class.oid),
        column::<StringArray, _, _>("name", classes, |class| class.name.clone()),
        column::<StringArray, _, _>("kind", classes, Class::kind),
        column::<Int16Array, _, _>("column_count", classes, |class| class.fields().len() as i16),
        column::<BooleanArray, _, _>("has_index", classes, has_index),
        column::<StringArray, _, _>("options", classes, |class| class.options(context)),
        column::<StringArray, _, _>("schema_name", classes, |class| class.relation.qualified.schema.clone()),
        column::<Int32Array, _, _>("schema_oid", classes, |class| schema_oid(&class.relation.qualified.schema)),
    ]
}

fn schema_list(catalog: &Catalog) -> Vec<Column> {
    let rows = schemas(catalog);
    vec![column::<Int32Array, _, _>("oid", &rows, |row| row.0), column::<StringArray, _, _>("name", &rows, |row| row.1)]
}

/// What creates each object and relation, in an order in which that can be done.
fn definitions(catalog: &Catalog, listed: Vec<sql::Listed>) -> Vec<Column> {
    let rows = Vec::from_iter((1..).zip(listed));
    let kind = |id, noun: Option<&'static str>| match catalog.by_id(id) {
        Some(relation) if let Kind::Index { .. } = relation.kind => "i",
        Some(relation) => kind_of(relation),
        None => noun.unwrap_or("set aside"),
    };
    let number = |id| catalog.by_id(id).map_or(oid_of(id), |relation| oid(relation));
    vec![
        column::<Int32Array, _, _>("position", &rows, |(position, _)| *position),
        column::<Int32Array, _, _>("oid", &rows, |(_, it)| number(it.id)),
        column::<StringArray, _, _>("name", &rows, |(_, it)| it.name.clone()),
        column::<StringArray, _, _>("kind", &rows, |(_, it)| kind(it.id, it.noun)),
        column::<StringArray, _, _>("sql", &rows, |(_, it)| it.sql.clone()),
        column::<Int16Array, _, _>("edition", &rows, |(_, it)| it.edition.number()),
    ]
}

fn kind_of(relation: &Relation) -> &'static str {
    match relation.kind {
        Kind::MaterializedView => "m",
        Kind::View => "v",
        Kind::Function => "f",
        _ => "r",
    }
}

fn system_relations() -> Vec<Column> {
    let rows = Vec::from_iter(SYSTEM_OIDS.zip(system::TABLES.iter()));
    vec![
        column::<Int32Array, _, _>("oid", &rows, |(oid, _)| *oid),
        column::<StringArray, _, _>("name", &rows, |(_, (name, _))| *name),
        column::<Int16Array, _, _>("column_count", &rows, |(_, (_, schema))| schema.fields().len() as i16),
    ]
}

fn columns(classes: &[Class], context: &Context) -> Result<Vec<Column>> {
    let catalog = &context.catalog;
    let of_system = SYSTEM_OIDS.zip(system::TABLES.iter().map(|(_, schema)| Vec::from_iter(schema.fields())));
    let all = classes.iter().map(|class| (class.oid, class.fields())).chain(of_system);
    let rows = all.flat_map(|(oid, fields)| (1..).zip(fields).map(move |(number, field)| (oid, number, field)));
    let rows: Vec<(i32, i16, &FieldRef)> = budget::collect(rows)?;
    let owners = BTreeMap::from_iter(classes.iter().map(|class| (class.oid, class.on.unwrap_or(class.relation))));
    let declared = |row: &(i32, i16, &FieldRef)| declared_type(owners.get(&row.0).copied(), row.2, catalog);
    // As in PostgreSQL, NOT NULL is a table's constraint, and not what is known of a view's or an index's values.
    let derived = BTreeSet::from_iter(classes.iter().filter(|class| class.kind() != "r").map(|class| class.oid));
    let tables = classes.iter().filter(|class| class.on.is_none());
    let declarations = tables.filter_map(|class| match &class.relation.form {
        Form::Table(table) => Some((1..).zip(&table.columns).map(|(number, column)| ((class.oid, number), column))),
        _ => None,
    });
    let declarations = BTreeMap::<(i32, i16), _>::from_iter(budget::collect(declarations.flatten())?);
    let declaration = |row: &(i32, i16, &FieldRef)| declarations.get(&(row.0, row.1));
    let of_tables = classes.iter().filter(|class| class.on.is_none());
    let defaults = of_tables.flat_map(|it| it.relation.defaults().map(|(at, sql)| ((it.oid, at as i16 + 1), sql)));
    let mut defaults = BTreeMap::from_iter(budget::collect(defaults)?);
    // As in PostgreSQL, an identity column has no default, and a generated one has its expression there.
    for (at, column) in &declarations {
        budget::check()?;
        defaults.extend(column.generated.as_deref().map(|sql| (*at, sql)));
        let table = owners[&at.0];
        let has_default = |oid| {
            created_types(catalog).any(|it| oid_of(it.id) == oid && it.domain().is_some_and(|it| it.default.is_some()))
        };
        let is_null = column.default.as_ref().is_some_and(|it| it.eq_ignore_ascii_case("null"));
        defaults.extend(is_null.then_some((*at, "NULL")));
        let is_needless = is_null && !domain_named(table, &column.data_type, catalog).is_some_and(has_default);
        // One that can't be computed holds what writers give it, so a dump must have its values.
        let is_never_computed = column.generated.is_some() && !table.is_generated(at.1 as usize - 1);
        if column.identity.is_some() || is_needless || is_never_computed {
            defaults.remove(at);
        }
    }
    let defaults = BTreeMap::from_iter((FIRST_DEFAULT_OID..).zip(defaults).map(|(oid, (at, sql))| (at, (oid, sql))));
    let default = |row: &(i32, i16, &FieldRef)| defaults.get(&(row.0, row.1));
    let domain = |row: &(i32, i16, &FieldRef)| domain_named(owners.get(&row.0)?, &declaration(row)?.data_type, catalog);
    let layout = |row: &(i32, i16, &FieldRef)| {
        library::LAYOUTS.get(&domain(row).unwrap_or_else(|| declared(row).0.oid() as i32)).unwrap_or(&["i", "x"])
    };
    Ok(vec![
        column::<BooleanArray, _, _>("is_always", &rows, |row| declaration(row).and_then(|column| column.identity)),
        column::<BooleanArray, _, _>("is_generated", &rows, |row| {
            declaration(row).is_some() && owners[&row.0].is_generated(row.1 as usize - 1)
        }),
        column::<Int32Array, _, _>("default_oid", &rows, |row| default(row).map(|(oid, _)| *oid)),
        column::<StringArray, _, _>("default_value", &rows, |row| {
            let shown = |_| catalog.default_of(owners[&row.0], row.1 as usize - 1, context.spelling());
            default(row).map(shown).map(|sql| sql.unwrap_or_else(|| "NULL".to_owned()))
        }),
        column::<StringArray, _, _>("default_sequences", &rows, |row| {
            let sequences = catalog.sequences_of_default(owners.get(&row.0)?, row.1 as usize - 1);
            Some(sql::array_of(Vec::from_iter(sequences.into_iter().map(|id| Some(oid_of(id).to_string())))))
        }),
        column::<Int32Array, _, _>("domain_oid", &rows, domain),
        column::<StringArray, _, _>("alignment", &rows, |row| layout(row)[0]),
        column::<StringArray, _, _>("storage", &rows, |row| layout(row)[1]),
        column::<Int32Array, _, _>("relation", &rows, |row| row.0),
        column::<Int16Array, _, _>("number", &rows, |row| row.1),
        column::<StringArray, _, _>("name", &rows, |row| row.2.name().clone()),
        column::<BooleanArray, _, _>("nullable", &rows, |row| row.2.is_nullable() || derived.contains(&row.0)),
        column::<Int32Array, _, _>("type_oid", &rows, |row| declared(row).0.oid() as i32),
        column::<StringArray, _, _>("type_name", &rows, |row| declared(row).0.name().to_owned()),
        column::<StringArray, _, _>("type_schema", &rows, |row| declared(row).0.schema().to_owned()),
        column::<Int16Array, _, _>("type_size", &rows, |row| size_bytes(&declared(row).0)),
        column::<Int32Array, _, _>("type_modifier", &rows, |row| declared(row).1),
    ])
}

/// The number of the domain that a column of `table` is declared with, if `written` names one.
fn domain_named(table: &Relation, written: &str, catalog: &Catalog) -> Option<i32> {
    let is_domain = |id| catalog.object(id).is_some_and(|object| matches!(object.body, Body::Domain(_)));
    let mut domains = table.inputs.iter().filter(|input| is_domain(input.id));
    let is_named = |name: &sql::WrittenName| words(written).is_some_and(|words| words.join(".") == name.to_string());
    domains.find(|domain| is_named(&domain.written)).map(|domain| oid_of(domain.id))
}

/// The type of a column of `owner`, and its modifier.
pub fn declared_type(owner: Option<&Relation>, field: &FieldRef, catalog: &Catalog) -> (Type, i32) {
    let data_type = SqlType::of_field(field);
    let declared = owner.and_then(|owner| owner.type_modifier(field.name()));
    let prefix = if data_type.item().is_some() { "_" } else { "" };
    // In answers these are told as text.
    let own = match data_type.item().unwrap_or(&data_type) {
        SqlType::Opaque(name) => built_in_type(&format!("{prefix}{name}")),
        SqlType::Enum(own) => created_types(catalog).find(|object| object.name.sql() == own.name).map(|object| {
            let (name, oid) = (format!("{prefix}{}", object.name.name), oid_of(object.id) + prefix.len() as i32);
            Type::new(name, oid as u32, postgres_types::Kind::Simple, object.name.schema.clone())
        }),
        _ => None,
    };
    (own.unwrap_or_else(|| postgres_type(&data_type)), declared.unwrap_or_else(|| listed_modifier(&data_type)))
}

fn listed_modifier(data_type: &SqlType) -> i32 {
    let name = match data_type.item().unwrap_or(data_type) {
        SqlType::Citext => "citext",
        SqlType::Opaque(name) => name,
        _ => return modifier(data_type),
    };
    extension_types().find(|(_, own)| *own == name).map_or(-1, |(modifier, _)| modifier)
}

/// The enums and domains. The type of an array of one is numbered after it.
pub fn created_types(catalog: &Catalog) -> impl Iterator<Item = &Object> {
    catalog.objects().map(Arc::as_ref).filter(|object| matches!(object.body, Body::Enum(_) | Body::Domain(_)))
}

fn types(context: &Context) -> Vec<Column> {
    let catalog = &*context.catalog;
    let schema_oid = schema_numbers(catalog);
    let rows = Vec::from_iter(created_types(catalog).map(|object| match &object.body {
        Body::Domain(domain) => (object, Some(domain), catalog.base_of(object, domain).ok()),
        _ => (object, None, None),
    }));
    let base = |data_type: &SqlType| declared_type(None, &Arc::new(data_type.field("")), catalog).0.oid() as i32;
    vec![
        column::<Int32Array, _, _>("oid", &rows, |row| oid_of(row.0.id)),
        column::<StringArray, _, _>("name", &rows, |row| row.0.name.name.clone()),
        column::<Int32Array, _, _>("schema_oid", &rows, |row| schema_oid(&row.0.name.schema)),
        column::<Int32Array, _, _>("base_oid", &rows, |row| row.2.as_ref().map(|(data_type, _)| base(data_type))),
        column::<Int32Array, _, _>("modifier", &rows, |row| {
            row.2.as_ref().map_or(-1, |(data_type, own)| own.unwrap_or_else(|| listed_modifier(data_type)))
        }),
        column::<BooleanArray, _, _>("not_null", &rows, |row| row.1.is_some_and(|domain| domain.not_null)),
        column::<StringArray, _, _>("default_value", &rows, |row| {
            catalog.printed_domain(row.0, row.1?, context.spelling()).default
        }),
    ]
}

fn labels(catalog: &Catalog) -> Vec<Column> {
    let mut rows = Vec::new();
    for object in catalog.objects() {
        let Body::Enum(labels) = &object.body else { continue };
        rows.extend((1..).zip(labels).map(|(position, label)| (oid_of(object.id), position, label.as_str())));
    }
    let rows = Vec::from_iter((FIRST_LABEL_OID..).zip(rows));
    vec![
        column::<Int32Array, _, _>("oid", &rows, |(oid, _)| *oid),
        column::<Int32Array, _, _>("type_oid", &rows, |(_, row)| row.0),
        column::<Int32Array, _, _>("position", &rows, |(_, row)| row.1),
        column::<StringArray, _, _>("label", &rows, |(_, row)| row.2),
    ]
}

fn constraint_list(rows: &[constraints::Listed], catalog: &Catalog) -> Vec<Column> {
    let schema_oid = schema_numbers(catalog);
    let array = |numbers: &[usize]| sql::array_of(numbers.iter().map(|number| Some(number.to_string())));
    vec![
        column::<Int32Array, _, _>("oid", rows, |row| row.oid),
        column::<StringArray, _, _>("name", rows, |row| row.name),
        column::<StringArray, _, _>("schema_name", rows, |row| row.schema),
        column::<Int32Array, _, _>("schema_oid", rows, |row| schema_oid(row.schema)),
        column::<StringArray, _, _>("kind", rows, |row| row.kind),
        column::<Int32Array, _, _>("relation", rows, |row| row.table),
        column::<Int32Array, _, _>("type_oid", rows, |row| row.domain),
        column::<StringArray, _, _>("key", rows, |row| (!row.columns.is_empty()).then(|| array(&row.columns))),
        column::<BooleanArray, _, _>("is_enforced", rows, |row| row.is_enforced),
        column::<Int32Array, _, _>("target", rows, |row| row.target.as_ref().map_or(0, |target| target.table)),
        column::<StringArray, _, _>("target_key", rows, |row| row.target.as_ref().map(|target| array(&target.columns))),
        column::<StringArray, _, _>("on_update", rows, |row| {
            row.target.as_ref().map_or(" ", |target| target.on_update)
        }),
        column::<StringArray, _, _>("on_delete", rows, |row| {
            row.target.as_ref().map_or(" ", |target| target.on_delete)
        }),
    ]
}

pub fn sequences(catalog: &Catalog) -> impl Iterator<Item = &Object> {
    catalog.objects().map(Arc::as_ref).filter(|object| object.sequence().is_some())
}

/// pg_dump puts a sequence after its owner. It finds no order if that table has a domain which needs the sequence.
fn listed_owner(catalog: &Catalog, sequence: &Object) -> Option<repr::RelationId> {
    let (mut seen, mut pending) = (BTreeSet::new(), catalog.current(sequence.owner?)?.depends_on.clone());
    while let Some(id) = pending.pop() {
        let needed = catalog.object(id).filter(|_| seen.insert(id)).map_or(&[][..], |object| &object.depends_on);
        if needed.contains(&sequence.id) {
            return None;
        }
        pending.extend(needed);
    }
    sequence.owner
}

fn sequence_list(catalog: &Catalog) -> Vec<Column> {
    let rows = Vec::from_iter(catalog.objects().filter_map(|object| Some((object, object.sequence()?))));
    let schema_oid = schema_numbers(catalog);
    let number =
        |object: &Object| Some(catalog.current(object.owner?)?.position_of(object.sequence()?.column?)? as i32 + 1);
    vec![
        column::<Int32Array, _, _>("oid", &rows, |row| oid_of(row.0.id)),
        column::<StringArray, _, _>("name", &rows, |row| row.0.name.name.clone()),
        column::<StringArray, _, _>("schema_name", &rows, |row| row.0.name.schema.clone()),
        column::<Int32Array, _, _>("schema_oid", &rows, |row| schema_oid(&row.0.name.schema)),
        column::<Int32Array, _, _>("owner", &rows, |row| listed_owner(catalog, row.0).map(oid_of)),
        column::<Int32Array, _, _>("column_number", &rows, |row| number(row.0)),
        column::<StringArray, _, _>("type_name", &rows, |row| row.1.type_name()),
        column::<Int64Array, _, _>("start", &rows, |row| row.1.start),
        column::<Int64Array, _, _>("step", &rows, |row| row.1.increment),
        column::<Int64Array, _, _>("lowest", &rows, |row| row.1.min),
        column::<Int64Array, _, _>("highest", &rows, |row| row.1.max),
        column::<BooleanArray, _, _>("cycles", &rows, |row| row.1.cycles),
    ]
}

fn indexes(classes: &[Class]) -> Vec<Column> {
    let rows: Vec<_> = classes.iter().filter(|class| class.on.is_some()).collect();
    let numbers =
        |index: &&Class| Vec::from_iter(index.elements().iter().map(|it| it.map_or(0, |at| at + 1).to_string()));
    vec![
        column::<Int32Array, _, _>("oid", &rows, |index| index.oid),
        column::<StringArray, _, _>("name", &rows, |index| index.name.clone()),
        column::<Int32Array, _, _>("relation", &rows, |index| index.on.map(oid)),
        column::<BooleanArray, _, _>("is_primary", &rows, |index| index.is_primary_key()),
        column::<BooleanArray, _, _>("is_unique", &rows, |index| match &index.relation.form {
            Form::Index(declared) => declared.is_unique,
            _ => index.is_of_key(),
        }),
        column::<BooleanArray, _, _>("is_exclusion", &rows, |index| index.constraint.is_some() && !index.is_of_key()),
        column::<StringArray, _, _>("key", &rows, |index| numbers(index).join(" ")),
        column::<Int16Array, _, _>("key_count", &rows, |index| index.elements().len() as i16),
        column::<StringArray, _, _>("expressions", &rows, |index| {
            let expressions = Vec::from_iter(index.elements().into_iter().filter_map(Result::err));
            (!expressions.is_empty()).then(|| expressions.join(", "))
        }),
        column::<StringArray, _, _>("predicate", &rows, |index| match &index.relation.form {
            Form::Index(declared) => declared.predicate.clone(),
            _ => None,
        }),
    ]
}

/// As in PostgreSQL, what depends on a relation is not a view but its rule, which is numbered after it.
fn dependencies(classes: &[Class], catalog: &Catalog) -> Vec<Column> {
    // Each end of a dependency is the table that lists it, and its number there.
    let of_object =
        |object: &Object| (if object.sequence().is_some() { "pg_class" } else { "pg_type" }, oid_of(object.id));
    let end = |id: &repr::RelationId| match catalog.by_id(*id) {
        Some(relation) if relation.kind == Kind::Function => Some(("pg_proc", oid(relation))),
        Some(relation) => Some(("pg_class", oid(relation))),
        None => catalog.object(*id).map(|object| of_object(object)),
    };
    let schema_oid = schema_numbers(catalog);
    let mut rows = BTreeSet::new();
    for class in classes {
        if let Some(on) = class.on {
            let own = (if class.constraint.is_some() { "pg_constraint" } else { "pg_class" }, class.oid);
            rows.extend(class.key().iter().map(|&at| (own, ("pg_class", oid(on)), at as i32 + 1, "a")));
            continue;
        }
        let mut own = ("pg_class", class.oid);
        rows.extend(schema_oid(&class.relation.qualified.schema).map(|schema| (own, ("pg_namespace", schema), 0, "n")));
        if !class.relation.is_table() {
            own = ("pg_rewrite", class.oid + 1);
            rows.insert((own, ("pg_class", class.oid), 0, "i"));
            let keyed = class.relation.grouped_by_key.iter().filter_map(|id| catalog.by_id(*id));
            rows.extend(keyed.map(|table| (own, ("pg_constraint", oid(table) + 1), 0, "n")));
            // Until the keys exist, pg_dump makes such views as stubs, through which no key can be seen.
            let inputs = class.relation.depends_on.iter().filter_map(|id| catalog.by_id(*id));
            let stubs = inputs.filter(|input| input.kind == Kind::View && !input.grouped_by_key.is_empty());
            rows.extend(stubs.map(|view| (own, ("pg_rewrite", oid(view) + 1), 0, "n")));
        }
        // It is not a table that depends on a sequence, but a default, which `views.sql` adds.
        let inputs = class.relation.depends_on.iter().filter_map(end);
        let inputs = inputs.filter(|input| !class.relation.is_table() || input.0 == "pg_type");
        rows.extend(inputs.map(|input| (own, input, 0, "n")));
    }
    for function in catalog.relations().filter(|it| it.kind == Kind::Function) {
        let inputs = function.depends_on.iter().filter_map(end);
        rows.extend(inputs.map(|input| (("pg_proc", oid(function)), input, 0, "n")));
    }
    for object in created_types(catalog) {
        rows.extend(object.depends_on.iter().filter_map(end).map(|input| (of_object(object), input, 0, "n")));
    }
    let rows = Vec::from_iter(rows);
    let numbers = BTreeMap::from_iter(BUILT_IN.iter().map(|&(oid, _, name)| (name, oid)));
    vec![
        column::<Int32Array, _, _>("listed_in", &rows, |row| numbers[row.0.0]),
        column::<Int32Array, _, _>("oid", &rows, |row| row.0.1),
        column::<Int32Array, _, _>("input_listed_in", &rows, |row| numbers[row.1.0]),
        column::<Int32Array, _, _>("input_oid", &rows, |row| row.1.1),
        column::<Int32Array, _, _>("column_number", &rows, |row| row.2),
        column::<StringArray, _, _>("kind", &rows, |row| row.3),
    ]
}

/// The number, the name and the rights of each.
pub fn users(catalog: &Catalog) -> impl Iterator<Item = (i32, &str, Rights)> {
    let others = (FIRST_OID..).zip(catalog.users()).map(|(oid, user)| (oid, user.name.as_str(), user.rights));
    [(ADMINISTRATOR_OID, ADMINISTRATOR, Rights::Administer)].into_iter().chain(others)
}

fn roles(catalog: &Catalog) -> Vec<Column> {
    let rows = Vec::from_iter(users(catalog));
    vec![
        column::<Int32Array, _, _>("oid", &rows, |row| row.0),
        column::<StringArray, _, _>("name", &rows, |row| row.1),
        column::<BooleanArray, _, _>("administers", &rows, |row| row.2 == Rights::Administer),
        column::<StringArray, _, _>("rights", &rows, |row| format!("{:?}", row.2).to_uppercase()),
    ]
}
