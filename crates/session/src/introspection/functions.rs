//! PostgreSQL's functions that describe the catalog and the connection. They run a row at a time, on few rows.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::datatypes::DataType::{self, Boolean, Int32, Int64, Utf8};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, TypeSignature, Volatility,
};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use pgwire::api::Type;
use sql::{Error, Privilege, Rights, SqlState};

use sql::spelled;

use super::Context;
use super::tables::{BUILT_IN, Class, SYSTEM_OIDS, classes, users};
use crate::SERVER_VERSION;

/// Those that need nothing of the cluster.
pub const ABOUT_CONNECTION: [&str; 9] = [
    "current_catalog",
    "current_database",
    "current_schema",
    "current_schemas",
    "current_setting",
    "current_user",
    "pg_backend_pid",
    "session_user",
    "version",
];

/// Takes each argument as text, and gives text that is cast to the function's type.
type Body = fn(&Context, &[Option<String>]) -> Option<String>;

const FUNCTIONS: &[(&[&str], DataType, Body)] = &[
    (&["version"], Utf8, |_, _| Some(format!("PostgreSQL {SERVER_VERSION} (Deltrie {})", env!("CARGO_PKG_VERSION")))),
    (&["current_user", "session_user"], Utf8, |context, _| Some(context.user.to_string())),
    (&["current_catalog", "current_database"], Utf8, |_, _| Some(super::DATABASE.into())),
    (&["current_schema"], Utf8, |context, _| searched(context).next().map(Into::into)),
    (&["pg_backend_pid"], Int32, |context, _| Some(context.pid.to_string())),
    (&["current_setting"], Utf8, setting),
    (&["pg_get_userbyid"], Utf8, |context, arguments| {
        let wanted = text(arguments, 0)?;
        let user = users(&context.catalog).find(|(oid, ..)| wanted.parse() == Ok(*oid));
        Some(user.map_or_else(|| format!("unknown (OID={wanted})"), |(_, name, _)| name.to_owned()))
    }),
    (&["pg_encoding_to_char"], Utf8, |_, _| Some("UTF8".into())),
    (&["pg_table_is_visible"], Boolean, |context, arguments| {
        let wanted = text(arguments, 0)?;
        let oid = wanted.parse().ok().or_else(|| Some(relation(context, wanted)?.0))?;
        Some(
            (!SYSTEM_OIDS.contains(&oid)
                && with_class(context, &[Some(oid.to_string())], |class| {
                    (!is_visible(context, class)).then(String::new)
                })
                .is_none())
            .to_string(),
        )
    }),
    (&["pg_type_is_visible", "pg_function_is_visible"], Boolean, |_, _| Some("true".into())),
    (&["pg_collation_is_visible"], Boolean, |_, _| Some("true".into())),
    (&["pg_is_in_recovery"], Boolean, |_, _| Some("false".into())),
    (&["obj_description", "col_description", "shobj_description"], Utf8, |_, _| None),
    // A default is kept as SQL. The library's tables have PostgreSQL's own trees, which can't be printed here.
    (&["pg_get_expr"], Utf8, |_, arguments| text(arguments, 0).filter(|it| !it.starts_with("({")).map(String::from)),
    (&["quote_ident"], Utf8, |_, arguments| text(arguments, 0).map(spelled)),
    (&["has_table_privilege", "has_any_column_privilege"], Boolean, has_privilege),
    (&["has_schema_privilege", "has_database_privilege"], Boolean, has_privilege),
    (&["pg_relation_size", "pg_total_relation_size", "pg_table_size", "pg_database_size"], Int64, |_, _| None),
    (&["pg_get_serial_sequence", "pg_tablespace_location", "pg_get_partkeydef"], Utf8, |_, _| None),
    (&["pg_size_pretty"], Utf8, |_, arguments| pretty_size(text(arguments, 0)?)),
    (&["pg_get_function_result", "pg_get_function_arguments"], Utf8, |_, _| None),
    (&["pg_advisory_unlock_all"], Utf8, |_, _| None),
    (&["format_type"], Utf8, format_type),
    (&["to_regtype"], Int32, |_, arguments| Some(type_named(text(arguments, 0)?)?.oid().to_string())),
    (&["to_regclass"], Int32, |context, arguments| Some(relation(context, text(arguments, 0)?)?.0.to_string())),
    // These five are not PostgreSQL's. They take a name or a number, and stand for its casts.
    (&["regtype_oid"], Int32, |_, arguments| {
        let wanted = text(arguments, 0)?;
        Some(wanted.parse().ok().or_else(|| Some(type_named(wanted)?.oid()))?.to_string())
    }),
    (&["regclass_oid"], Int32, |context, arguments| {
        let wanted = text(arguments, 0)?;
        Some(wanted.parse().ok().or_else(|| Some(relation(context, wanted)?.0))?.to_string())
    }),
    (&["regclass_name"], Utf8, |context, arguments| {
        let wanted = text(arguments, 0)?;
        relation(context, wanted).map(|(_, name)| name).or_else(|| Some(wanted.parse::<i32>().ok()?.to_string()))
    }),
    (&["regnamespace_oid"], Int32, |context, arguments| {
        let wanted = text(arguments, 0)?;
        Some(wanted.parse().ok().or_else(|| Some(schema(context, wanted)?.0))?.to_string())
    }),
    (&["regnamespace_name"], Utf8, |context, arguments| {
        let wanted = text(arguments, 0)?;
        schema(context, wanted)
            .map(|(_, name)| name.to_owned())
            .or_else(|| Some(wanted.parse::<i32>().ok()?.to_string()))
    }),
    // Nor is this. It takes an array of numbers, which arrives as `[1, 2]`, and shows it as an `int2vector`.
    (&["vector_text"], Utf8, |_, arguments| Some(text(arguments, 0)?.replace(['[', ',', ']'], ""))),
    // Nor is this. It takes the count of a subquery's rows.
    (&["at_most_one_row"], Boolean, |_, arguments| matches!(text(arguments, 0)?, "0" | "1").then(|| "true".into())),
    (&["pg_get_viewdef"], Utf8, |context, arguments| {
        with_class(context, arguments, |class| view_definition(context, class))
    }),
    (&["pg_get_indexdef"], Utf8, |context, arguments| with_class(context, arguments, |class| index(class, arguments))),
    (&["pg_get_constraintdef"], Utf8, |context, arguments| {
        with_class(context, arguments, |class| Some(format!("PRIMARY KEY ({})", key_names(class).join(", "))))
    }),
];

struct Function {
    name: &'static str,
    returns: &'static DataType,
    body: Body,
    signature: Signature,
    context: Arc<Context>,
}

pub fn of(context: Arc<Context>) -> impl Iterator<Item = Arc<ScalarUDF>> {
    let named =
        FUNCTIONS.iter().flat_map(|(names, returns, body)| names.iter().map(move |name| (*name, returns, *body)));
    super::backends::functions(context.clone()).chain(named.map(move |(name, returns, body)| {
        let signature = Signature::one_of(vec![TypeSignature::Nullary, TypeSignature::VariadicAny], Volatility::Stable);
        Arc::new(Function { name, returns, body, signature, context: context.clone() }.into())
    }))
}

impl ScalarUDFImpl for Function {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.returns.clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let columns =
            call.args.iter().map(|argument| argument.to_array(call.number_rows)).collect::<Result<Vec<_>>>()?;
        let answer = |row| {
            sql::budget::check()?;
            let text = |column: &arrow::array::ArrayRef| {
                ScalarValue::try_from_array(column, row).map(|v| (!v.is_null()).then(|| v.to_string()))
            };
            let arguments = columns.iter().map(text).collect::<Result<Vec<_>>>()?;
            match ((self.body)(&self.context, &arguments), &arguments[..]) {
                (None, [Some(only)]) if let Some(error) = failure(self.name, only) => Err(error.into()),
                (answer, _) => Ok(answer),
            }
        };
        let answers = (0..call.number_rows).map(answer).collect::<Result<arrow::array::StringArray>>()?;
        Ok(ColumnarValue::Array(arrow::compute::cast(&answers, self.returns)?))
    }
}

/// What it means that `function` has no answer for an `argument`, if that is not simply NULL.
fn failure(function: &str, argument: &str) -> Option<Error> {
    let missing = |sqlstate, noun| Error::new(sqlstate, format!("{noun} \"{argument:.100}\" does not exist"));
    Some(match function {
        "regclass_oid" | "regclass_name" => missing(SqlState::UNDEFINED_TABLE, "relation"),
        "regnamespace_oid" | "regnamespace_name" => missing(SqlState::new(b"3F000"), "schema"),
        "regtype_oid" => missing(SqlState::new(b"42704"), "type"),
        "at_most_one_row" => {
            Error::new(SqlState::new(b"21000"), "more than one row returned by a subquery used as an expression")
        }
        _ => return None,
    })
}

/// Within one query a name stands for one function.
impl PartialEq for Function {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Eq for Function {}

impl Hash for Function {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.name.hash(hasher);
    }
}

impl fmt::Debug for Function {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.name)
    }
}

fn text(arguments: &[Option<String>], index: usize) -> Option<&str> {
    arguments.get(index)?.as_deref()
}

fn setting(context: &Context, arguments: &[Option<String>]) -> Option<String> {
    let wanted = text(arguments, 0)?;
    context.settings.iter().find(|(name, _)| name.eq_ignore_ascii_case(wanted)).map(|(_, value)| value.clone())
}

/// In the first unit of which there are fewer than 10,240.
fn pretty_size(bytes: &str) -> Option<String> {
    let count: f64 = bytes.parse().ok()?;
    if count.abs() < 10_240.0 {
        return Some(format!("{bytes} bytes"));
    }
    let units = (1..).zip(["kB", "MB", "GB", "TB", "PB"]);
    let mut sizes = units.map(|(power, unit)| ((count / 1024_f64.powi(power)).round(), unit));
    sizes.find(|(size, unit)| size.abs() < 10_240.0 || *unit == "PB").map(|(size, unit)| format!("{size} {unit}"))
}

/// The arguments are perhaps a user, then an object, then privileges.
fn has_privilege(context: &Context, arguments: &[Option<String>]) -> Option<String> {
    let (user, object, wanted) = match arguments {
        [Some(object), Some(wanted)] => (&*context.user, object, wanted),
        [Some(user), Some(object), Some(wanted)] => (user.as_str(), object, wanted),
        _ => return None,
    };
    let (_, user, rights) = users(&context.catalog).find(|(oid, name, _)| *name == user || user.parse() == Ok(*oid))?;
    let oid = relation(context, object).map(|(oid, _)| oid);
    let grantee = || context.catalog.user(user).zip(context.catalog.relations().find(|it| Some(super::oid(it)) == oid));
    let has = |privilege| grantee().is_some_and(|(user, relation)| user.has(privilege, relation.lineage));
    let is_held = |privilege: &str| match &*privilege.trim().to_lowercase() {
        "usage" | "connect" => true,
        "select" => rights >= Rights::Read || has(Privilege::Select),
        "insert" => rights >= Rights::Write || has(Privilege::Insert),
        "update" => rights >= Rights::Write || has(Privilege::Update),
        "delete" | "truncate" => rights >= Rights::Write || has(Privilege::Delete),
        _ => rights == Rights::Administer,
    };
    Some(wanted.split(',').any(is_held).to_string())
}

/// The types whose name in SQL is not their name in `pg_type`.
const SQL_NAMES: [(Type, &str); 11] = [
    (Type::BOOL, "boolean"),
    (Type::CHAR, "\"char\""),
    (Type::INT2, "smallint"),
    (Type::INT4, "integer"),
    (Type::INT8, "bigint"),
    (Type::FLOAT4, "real"),
    (Type::FLOAT8, "double precision"),
    (Type::VARCHAR, "character varying"),
    (Type::TIME, "time without time zone"),
    (Type::TIMESTAMP, "timestamp without time zone"),
    (Type::TIMESTAMPTZ, "timestamp with time zone"),
];

fn sql_name(postgres: &Type) -> &str {
    SQL_NAMES.iter().find(|(named, _)| named == postgres).map_or(postgres.name(), |(_, name)| name)
}

fn type_named(name: &str) -> Option<Type> {
    let name = name.to_lowercase();
    if let Some(item) = name.strip_suffix("[]") {
        return type_named(&format!("_{}", type_named(item.trim_end_matches("[]"))?.name()));
    }
    let name = match name.trim_start_matches("pg_catalog.") {
        "int" => "int4",
        "decimal" => "numeric",
        "char" | "character" => "bpchar",
        other => other,
    };
    (0..10_000).filter_map(Type::from_oid).find(|postgres| postgres.name() == name || sql_name(postgres) == name)
}

fn format_type(_: &Context, arguments: &[Option<String>]) -> Option<String> {
    let postgres = Type::from_oid(text(arguments, 0)?.parse().ok()?)?;
    let (postgres, brackets) = match postgres.kind() {
        postgres_types::Kind::Array(item) if postgres.name().starts_with('_') => (item, "[]"),
        _ => (&postgres, ""),
    };
    let name = sql_name(postgres);
    let modifier = text(arguments, 1).and_then(|modifier| modifier.parse::<u32>().ok());
    if let Some(places) = modifier.filter(|_| name.ends_with("time zone")) {
        return Some(name.replacen(' ', &format!("({places}) "), 1) + brackets);
    }
    // A scale is a signed number of 11 bits.
    let scale = |packed: u32| packed.cast_signed() << 21 >> 21;
    Some(match modifier.and_then(|modifier| modifier.checked_sub(4)) {
        Some(packed) if *postgres == Type::NUMERIC => format!("{name}({},{}){brackets}", packed >> 16, scale(packed)),
        Some(length) if *postgres == Type::VARCHAR => format!("{name}({length}){brackets}"),
        Some(length) if *postgres == Type::BPCHAR => format!("character({length}){brackets}"),
        None if *postgres == Type::BPCHAR && text(arguments, 1).is_none() => format!("character{brackets}"),
        _ => format!("{name}{brackets}"),
    })
}

/// Finds what the first argument names, by its number or as it would be written in SQL.
fn with_class(
    context: &Context,
    arguments: &[Option<String>],
    then: impl Fn(&Class) -> Option<String>,
) -> Option<String> {
    let (oid, _) = relation(context, text(arguments, 0)?)?;
    classes(&context.catalog).iter().find(|class| class.oid == oid).and_then(then)
}

/// The number and the shortest name of the relation that has `wanted` as its number, or as its name in SQL.
fn relation(context: &Context, wanted: &str) -> Option<(i32, String)> {
    let words =
        Parser::new(&PostgreSqlDialect {}).try_with_sql(wanted).and_then(|mut it| it.parse_multipart_identifier());
    let words = Vec::from_iter(words.unwrap_or_default().iter().map(sql::identifier));
    let classes = classes(&context.catalog);
    let own =
        classes.iter().map(|it| (it.oid, &*it.relation.qualified.schema, it.name.as_str(), is_visible(context, it)));
    let built_in = BUILT_IN.iter().map(|&(oid, schema, name)| (oid, schema, name, schema == "pg_catalog"));
    let (oid, schema, name, is_visible) =
        own.chain(built_in).find(|&(oid, schema, name, is_visible)| match &words[..] {
            [only] => only == name && is_visible,
            [first, second] => first == schema && second == name,
            [database, first, second] => database == super::DATABASE && first == schema && second == name,
            _ => wanted.parse() == Ok(oid),
        })?;
    Some((oid, if is_visible { spelled(name) } else { format!("{}.{}", spelled(schema), spelled(name)) }))
}

/// The schemas of the search path that exist.
pub fn searched(context: &Context) -> impl Iterator<Item = &str> {
    context.session.path().schemas().filter(|schema| context.catalog.has_schema(schema))
}

/// Whether its name alone leads to it.
fn is_visible(context: &Context, class: &Class) -> bool {
    let name = sql::WrittenName::bare(&class.relation.qualified.name);
    context.catalog.relation_on(&name, context.session.path()).is_ok_and(|found| found.id == class.relation.id)
}

/// The row of `pg_namespace` that has this number or name.
fn schema<'a>(context: &'a Context, wanted: &str) -> Option<(i32, &'a str)> {
    let unquoted = wanted.strip_prefix('"').and_then(|rest| rest.strip_suffix('"'));
    let is_named = |name: &str| unquoted.map_or_else(|| wanted.eq_ignore_ascii_case(name), |exact| exact == name);
    let all = super::tables::schemas(&context.catalog);
    all.into_iter().find(|(oid, name)| wanted.parse() == Ok(*oid) || is_named(name))
}

fn view_definition(context: &Context, class: &Class) -> Option<String> {
    Some(format!("{:#};", sql::printable(&context.catalog.query_of(class.relation)?)))
}

fn key_names(class: &Class) -> Vec<String> {
    class.fields().iter().map(|field| spelled(field.name())).collect()
}

/// The whole definition, or one column's if the second argument numbers one.
fn index(class: &Class, arguments: &[Option<String>]) -> Option<String> {
    let (unique, on) = (if class.is_primary_key() { "UNIQUE " } else { "" }, &class.on?.qualified);
    let on = if text(arguments, 2) == Some("true") {
        on.sql()
    } else {
        format!("{}.{}", spelled(&on.schema), spelled(&on.name))
    };
    if let sql::Form::Index(index) = &class.relation.form
        && text(arguments, 1).is_none_or(|column| column == "0")
    {
        return Some(index.statement(&class.name, &on));
    }
    match text(arguments, 1).and_then(|number| number.parse::<usize>().ok()?.checked_sub(1)) {
        Some(column) => Some(key_names(class).get(column).cloned().unwrap_or_default()),
        None => Some(format!(
            "CREATE {unique}INDEX {} ON {on} USING btree ({})",
            spelled(&class.name),
            key_names(class).join(", ")
        )),
    }
}
