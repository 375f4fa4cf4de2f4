//! The names and the numbers of relations, types, schemas, functions and roles, as `regclass` and its kin have them.

use pgwire::api::Type;
use repr::{Referent, SqlType};
use sql::{Error, Object, Result, SqlState, WrittenName, spelled};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;

use super::Context;
use super::functions::Fallible;
use super::library::PROCEDURES;
use super::lists::ListedName;
use super::tables::{created_types, oid_of, schemas, users};

/// The types whose name in SQL is not their name in `pg_type`.
const SQL_NAMES: [(Type, &str); 14] = [
    (Type::BOOL, "boolean"),
    (Type::CHAR, "\"char\""),
    (Type::BPCHAR, "character"),
    (Type::INT2, "smallint"),
    (Type::INT4, "integer"),
    (Type::INT8, "bigint"),
    (Type::FLOAT4, "real"),
    (Type::FLOAT8, "double precision"),
    (Type::VARCHAR, "character varying"),
    (Type::VARBIT, "bit varying"),
    (Type::TIME, "time without time zone"),
    (Type::TIMETZ, "time with time zone"),
    (Type::TIMESTAMP, "timestamp without time zone"),
    (Type::TIMESTAMPTZ, "timestamp with time zone"),
];
/// PostgreSQL's own types have lower numbers.
const BUILT_IN_TYPES: u32 = 10_000;

/// The functions that [`sql::Environment`] asks for, and `to_regclass` or its like. Each has a name and a result.
pub fn conversions(referent: Referent) -> Vec<(String, SqlType, Fallible)> {
    type Part = fn((i32, String)) -> String;
    let type_name = referent.type_name();
    let parts: [(_, _, Part); 2] =
        [("name", SqlType::Reference(referent), |(_, name)| name), ("oid", SqlType::Int32, |(oid, _)| oid.to_string())];
    let mut functions = Vec::<(_, _, Fallible)>::new();
    for (suffix, returns, part) in parts {
        let one = move |context: &Context, wanted: Option<&str>| {
            wanted.map(|wanted| resolve(context, referent, wanted).map(part)).transpose()
        };
        let each = move |context: &Context, array: &str| {
            let items = sql::array_items(array)?.into_iter().map(|item| one(context, item.as_deref()));
            items.collect::<Result<Vec<_>>>().map(sql::array_of)
        };
        functions.push((
            format!("{type_name}_{suffix}s"),
            returns.clone().array(),
            Box::new(move |context, arguments| only(arguments).map(|array| each(context, array)).transpose()),
        ));
        functions.push((
            format!("{type_name}_{suffix}"),
            returns,
            Box::new(move |context, arguments| one(context, only(arguments))),
        ));
    }
    let or_null = move |context: &Context, arguments: &[_]| {
        Ok(only(arguments).and_then(|wanted| Some(find(context, referent, wanted)?.1)))
    };
    functions.push((format!("to_{type_name}"), SqlType::Reference(referent), Box::new(or_null)));
    functions
}

fn only(arguments: &[Option<String>]) -> Option<&str> {
    arguments.first()?.as_deref()
}

/// As in PostgreSQL, a number need not be that of anything, and 0 is shown as `-`.
fn resolve(context: &Context, referent: Referent, wanted: &str) -> Result<(i32, String)> {
    let (sqlstate, noun) = match referent {
        Referent::Any if let Ok(oid) = wanted.parse::<i32>() => return Ok((oid, oid.to_string())),
        _ if wanted == "-" || wanted == "0" => return Ok((0, "-".to_owned())),
        _ if let Some(found) = find(context, referent, wanted) => return Ok(found),
        _ if let Ok(oid) = wanted.parse::<i32>() => return Ok((oid, oid.to_string())),
        Referent::Relation => (b"42P01", "relation"),
        Referent::Type => (b"42704", "type"),
        Referent::Schema => (b"3F000", "schema"),
        Referent::Function => (b"42883", "a single function"),
        Referent::Role => (b"42704", "role"),
        Referent::Any => (b"22P02", "the OID"),
    };
    Err(Error::new(SqlState::new(sqlstate), format!("{noun} \"{wanted:.100}\" does not exist")))
}

/// The number and the shortest name of what has `wanted` as its number, or as its name in SQL.
fn find(context: &Context, referent: Referent, wanted: &str) -> Option<(i32, String)> {
    let (number, words) = (wanted.parse().ok(), words(wanted).unwrap_or_default());
    let is_wanted = |&(oid, name): &(i32, &str)| number == Some(oid) || words == [name];
    let shown = |(oid, name)| (oid, spelled(name));
    match referent {
        Referent::Any => None,
        Referent::Relation => relation(context, wanted),
        Referent::Schema => schemas(&context.catalog).into_iter().find(is_wanted).map(shown),
        Referent::Role => users(&context.catalog).map(|(oid, name, _)| (oid, name)).find(is_wanted).map(shown),
        Referent::Type => {
            let oid = number.or_else(|| type_named(context, wanted))?;
            Some((oid, format_type(context, oid, None)?))
        }
        Referent::Function => {
            let name = words.last().filter(|_| words.len() == 1 || words.len() == 2 && words[0] == "pg_catalog");
            let mut found = PROCEDURES.iter().filter(|(oid, own)| number == Some(*oid) || name == Some(own));
            found.next().filter(|_| found.next().is_none()).cloned()
        }
    }
}

/// The parts of a name in SQL.
pub fn words(name: &str) -> Option<Vec<String>> {
    let words =
        Parser::new(&PostgreSqlDialect {}).try_with_sql(name).and_then(|mut it| it.parse_multipart_identifier());
    Some(words.ok()?.iter().map(sql::identifier).collect())
}

/// The number and the shortest name of the relation that has `wanted` as its number, or as its name in SQL.
pub fn relation(context: &Context, wanted: &str) -> Option<(i32, String)> {
    let (oid, ListedName { schema, name, is_visible }) = match wanted.parse::<i32>() {
        Ok(number) => context.relation_names().get_key_value(&number)?,
        Err(_) => {
            let words = words(wanted)?;
            context.relation_names().iter().rfind(|(_, ListedName { schema, name, is_visible })| match &words[..] {
                [only] => only == name && *is_visible,
                [first, second] => first == schema && second == name,
                [database, first, second] => database == super::DATABASE && first == schema && second == name,
                _ => false,
            })?
        }
    };
    Some((*oid, if *is_visible { spelled(name) } else { format!("{}.{}", spelled(schema), spelled(name)) }))
}

/// The enum or domain that has this number, or whose array has.
pub fn created_type(context: &Context, oid: i32) -> Option<&Object> {
    created_types(&context.catalog).find(|object| oid_of(object.id) == oid & !1)
}

/// Whether its name alone leads to it.
pub fn is_object_visible(context: &Context, object: &Object) -> bool {
    let name = WrittenName::bare(&object.name.name);
    let found = context.catalog.object_named(object.body.noun(), &name, context.session.path());
    found.is_ok_and(|found| found.id == object.id)
}

pub fn built_in_type(name: &str) -> Option<Type> {
    (0..BUILT_IN_TYPES)
        .filter_map(Type::from_oid)
        .find(|postgres| postgres.name() == name || sql_name(postgres) == name)
}

fn sql_name(postgres: &Type) -> &str {
    SQL_NAMES.iter().find(|(named, _)| named == postgres).map_or(postgres.name(), |(_, name)| name)
}

fn type_named(context: &Context, name: &str) -> Option<i32> {
    let item = name.trim_end_matches("[]");
    let built_in = built_in_type(match item.to_lowercase().trim_start_matches("pg_catalog.") {
        "int" => "int4",
        "decimal" => "numeric",
        "char" => "bpchar",
        other => other,
    });
    if let Some(own) = built_in {
        return Some(if item == name { own } else { built_in_type(&format!("_{}", own.name()))? }.oid() as i32);
    }
    let words = words(item)?;
    let is_named = |object: &&Object| match &words[..] {
        [only] => *only == object.name.name && is_object_visible(context, object),
        [schema, own] => *schema == object.name.schema && *own == object.name.name,
        _ => false,
    };
    Some(oid_of(created_types(&context.catalog).find(is_named)?.id) + i32::from(item != name))
}

pub fn format_type(context: &Context, oid: i32, modifier: Option<i32>) -> Option<String> {
    let Some(postgres) = Type::from_oid(oid as u32) else {
        let object = created_type(context, oid)?;
        let is_visible = is_object_visible(context, object);
        let name = if is_visible { spelled(&object.name.name) } else { sql::Spelling::InFull.of_type(&object.name) };
        return Some(name + if oid == oid_of(object.id) { "" } else { "[]" });
    };
    let (postgres, brackets) = match postgres.kind() {
        postgres_types::Kind::Array(item) if postgres.name().starts_with('_') => (item, "[]"),
        _ => (&postgres, ""),
    };
    let name = sql_name(postgres);
    // A scale is a signed number of 11 bits.
    let scale = |packed: i32| packed << 21 >> 21;
    let name = match (modifier, postgres) {
        (Some(places @ 0..), _) if name.ends_with("time zone") => name.replacen(' ', &format!("({places}) "), 1),
        (Some(places @ 0..=6), &Type::INTERVAL) => format!("{name}({places})"),
        (Some(size @ 4..), &Type::NUMERIC) => format!("{name}({},{})", (size - 4) >> 16, scale(size - 4)),
        (Some(size @ 4..), &Type::VARCHAR | &Type::BPCHAR) => format!("{name}({})", size - 4),
        (Some(mark), &Type::TEXT) if let Some((_, own)) = super::tables::extension_types().find(|it| it.0 == mark) => {
            match context.spelling() {
                _ if created_types(&context.catalog).any(|it| it.name.name == *own) => format!("pg_catalog.{own}"),
                sql::Spelling::OnDefaultPath => own.to_owned(),
                // That is where PostgreSQL's extensions put them.
                sql::Spelling::InFull => format!("public.{own}"),
            }
        }
        // Without the quotes it would be `bit(1)`.
        (Some(..0), &Type::BIT) => "\"bit\"".to_owned(),
        (Some(_), &Type::BPCHAR) => postgres.name().to_owned(),
        _ => name.to_owned(),
    };
    Some(name + brackets)
}
