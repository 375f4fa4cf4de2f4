//! PostgreSQL's functions that describe the catalog and the connection. They run a row at a time, on few rows.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::datatypes::DataType::{self, Boolean, Int32, Int64, Utf8};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, TypeSignature, Volatility,
};
use repr::{Referent, SqlType};
use sql::{Privilege, Rights, Spelling, spelled};

use super::Context;
use super::backends::SIGNALS;
use super::references::{self, relation};
use super::routines::Routine;
use super::tables::{Class, classes, users};
use crate::SERVER_VERSION;

/// Those that need nothing of the cluster.
pub const ABOUT_CONNECTION: [&str; 12] = [
    "current_catalog",
    "current_database",
    "current_schema",
    "current_schemas",
    "current_setting",
    "current_user",
    "parse_ident",
    "pg_backend_pid",
    "session_user",
    "set_config",
    "user",
    "version",
];
/// Those that need the catalog, though their names don't say so.
pub const ABOUT_CATALOG: [&str; 4] = ["col_description", "format_type", "obj_description", "shobj_description"];

/// Takes each argument as text, and gives text that is cast to the function's type.
type Body = fn(&Context, &[Option<String>]) -> Option<String>;

const FUNCTIONS: &[(&[&str], DataType, Body)] = &[
    (&["version"], Utf8, |_, _| Some(format!("PostgreSQL {SERVER_VERSION} (Deltrie {})", env!("CARGO_PKG_VERSION")))),
    (&["current_user", "session_user", "user"], Utf8, |context, _| Some(context.user.to_string())),
    (&["current_catalog", "current_database"], Utf8, |_, _| Some(super::DATABASE.into())),
    (&["current_schema"], Utf8, |context, _| searched(context).next().map(Into::into)),
    (&["current_setting"], Utf8, |context, arguments| context.settings.get(text(arguments, 0)?)),
    (&["pg_my_temp_schema"], Int32, |context, _| {
        Some(context.session.path().temporary.as_ref().map_or(0, |(id, _)| super::oid_of(*id)).to_string())
    }),
    // Those of other sessions are not listed.
    (&["pg_is_other_temp_schema"], Boolean, |_, _| Some("false".into())),
    (&["pg_get_userbyid"], Utf8, |context, arguments| {
        let wanted = text(arguments, 0)?;
        let user = users(&context.catalog).find(|(oid, ..)| wanted.parse() == Ok(*oid));
        Some(user.map_or_else(|| format!("unknown (OID={wanted})"), |(_, name, _)| name.to_owned()))
    }),
    (&["pg_encoding_to_char", "getdatabaseencoding"], Utf8, |_, _| Some("UTF8".into())),
    (&["pg_table_is_visible"], Boolean, |context, arguments| {
        let (_, shortest) = relation(context, text(arguments, 0)?)?;
        Some((references::words(&shortest)?.len() == 1).to_string())
    }),
    (&["pg_type_is_visible"], Boolean, |context, arguments| {
        let created = references::created_type(context, text(arguments, 0)?.parse().ok()?);
        Some(created.is_none_or(|object| references::is_object_visible(context, object)).to_string())
    }),
    (&["pg_function_is_visible", "pg_collation_is_visible", "pg_operator_is_visible"], Boolean, |_, _| {
        Some("true".into())
    }),
    (&["pg_opclass_is_visible", "pg_opfamily_is_visible", "pg_conversion_is_visible"], Boolean, |_, _| {
        Some("true".into())
    }),
    (&["pg_ts_config_is_visible", "pg_ts_dict_is_visible", "pg_ts_parser_is_visible"], Boolean, |_, _| {
        Some("true".into())
    }),
    (&["pg_ts_template_is_visible", "pg_statistics_obj_is_visible"], Boolean, |_, _| Some("true".into())),
    (&["pg_char_to_encoding"], Int32, |_, arguments| {
        Some(if text(arguments, 0)? == "UTF8" { "6" } else { "-1" }.into())
    }),
    (&["pg_is_in_recovery"], Boolean, |_, _| Some("false".into())),
    (&["obj_description", "col_description", "shobj_description"], Utf8, |_, _| None),
    // A default is kept as SQL. The library's tables have PostgreSQL's own trees, which can't be printed here.
    (&["pg_get_expr"], Utf8, |_, arguments| text(arguments, 0).filter(|it| !it.starts_with("({")).map(String::from)),
    (&["has_table_privilege", "has_any_column_privilege"], Boolean, has_privilege),
    (&["has_schema_privilege", "has_database_privilege"], Boolean, has_privilege),
    (&["pg_relation_size", "pg_total_relation_size", "pg_table_size", "pg_database_size"], Int64, |_, _| None),
    (&["pg_tablespace_location", "pg_get_partkeydef"], Utf8, |_, _| None),
    (&["pg_size_pretty"], Utf8, |_, arguments| pretty_size(text(arguments, 0)?)),
    (&["pg_get_function_result"], Utf8, |context, it| Some(Routine::numbered(context, it)?.result())),
    (&["pg_get_function_sqlbody"], Utf8, |context, it| Some(Routine::numbered(context, it)?.body())),
    (&["pg_get_function_arguments"], Utf8, |context, it| Some(Routine::numbered(context, it)?.parameters(true))),
    (&["pg_get_function_identity_arguments"], Utf8, |context, it| {
        Some(Routine::numbered(context, it)?.parameters(false))
    }),
    (&["pg_get_functiondef"], Utf8, |context, it| Some(Routine::numbered(context, it)?.definition(context))),
    (&["pg_advisory_unlock_all"], Utf8, |_, _| None),
    (&["pg_get_triggerdef", "pg_get_ruledef"], Utf8, |_, _| None),
    (
        &["pg_get_statisticsobjdef", "pg_get_statisticsobjdef_columns", "pg_get_partition_constraintdef"],
        Utf8,
        |_, _| None,
    ),
    (&["pg_indexes_size", "pg_tablespace_size", "pg_stat_get_numscans"], Int64, |_, _| None),
    (&["pg_relation_is_publishable"], Boolean, |_, _| Some("false".into())),
    (&["pg_backend_pid"], Int32, |context, _| Some(context.process_id.to_string())),
    (&["format_type"], Utf8, |context, arguments| {
        let modifier = text(arguments, 1).and_then(|modifier| modifier.parse().ok());
        references::format_type(context, text(arguments, 0)?.parse().ok()?, modifier)
    }),
    (&["pg_get_viewdef"], Utf8, |context, arguments| {
        with_class(context, arguments, |class| view_definition(context, class))
    }),
    (&["pg_get_indexdef"], Utf8, |context, arguments| {
        with_class(context, arguments, |class| index(context, class, arguments))
    }),
    (&["pg_get_serial_sequence"], Utf8, |context, arguments| {
        with_class(context, arguments, |class| {
            let name = &context.catalog.sequence_of(class.relation, text(arguments, 1)?).ok()??.name;
            Some(format!("{}.{}", spelled(&name.schema), spelled(&name.name)))
        })
    }),
];

/// Those that give an array of texts.
const LISTS: [(&str, Body); 3] = [
    // Rights are not kept as such lists.
    ("acldefault", |_, _| Some("{}".into())),
    ("current_schemas", |context, arguments| {
        let is_implicit = text(arguments, 0)? == "true" && !searched(context).any(|schema| schema == "pg_catalog");
        let temporary = context.session.path().temporary_schema().filter(|_| text(arguments, 0) == Some("true"));
        let implicit = temporary.into_iter().chain(is_implicit.then_some("pg_catalog"));
        Some(sql::array_of(implicit.chain(searched(context)).map(Some)))
    }),
    ("parse_ident", |_, arguments| Some(sql::array_of(references::words(text(arguments, 0)?)?.into_iter().map(Some)))),
];

/// As a [`Body`], but it may fail.
pub type Fallible = Box<dyn Fn(&Context, &[Option<String>]) -> sql::Result<Option<String>> + Send + Sync>;

struct Function {
    name: String,
    returns: DataType,
    body: Fallible,
    signature: Signature,
    context: Arc<Context>,
}

pub fn of(context: &Arc<Context>) -> BTreeMap<String, (Arc<ScalarUDF>, SqlType)> {
    let plain = FUNCTIONS
        .iter()
        .flat_map(|(names, returns, body)| names.iter().map(|name| (*name, SqlType::of(returns), *body)));
    let all =
        plain.chain(LISTS.map(|(name, body)| (name, SqlType::Text.array(), body))).map(|(name, returns, body)| {
            (
                name.to_owned(),
                returns,
                Box::new(move |context: &Context, arguments: &[_]| Ok(body(context, arguments))) as Fallible,
            )
        });
    let entry = |volatility| {
        move |(name, returns, body): (String, SqlType, Fallible)| {
            let signature = Signature::one_of(vec![TypeSignature::Nullary, TypeSignature::VariadicAny], volatility);
            let context = context.clone();
            let function = Function { name: name.clone(), returns: returns.arrow(), body, signature, context };
            (name, (Arc::new(function.into()), returns))
        }
    };
    let of_constraint = ("pg_get_constraintdef".into(), SqlType::Text, Box::new(constraint_definition) as Fallible);
    let stable = all.chain([of_constraint]).chain(Referent::ALL.into_iter().flat_map(references::conversions));
    stable.map(entry(Volatility::Stable)).chain(with_effects().into_iter().map(entry(Volatility::Volatile))).collect()
}

/// These are called only when the query runs, and only for the rows that reach them.
fn with_effects() -> Vec<(String, SqlType, Fallible)> {
    let set_config: Fallible = Box::new(|context, arguments| context.settings.set_config(arguments).map(Some));
    let mut functions = vec![("set_config".into(), SqlType::Text, set_config)];
    for (name, signal) in SIGNALS {
        let send: Fallible =
            Box::new(move |context, arguments| Ok(context.signal(arguments, signal)?.map(|found| found.to_string())));
        functions.push((name.into(), SqlType::Boolean, send));
    }
    functions
}

impl ScalarUDFImpl for Function {
    fn name(&self) -> &str {
        &self.name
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
            Ok((self.body)(&self.context, &columns.iter().map(text).collect::<Result<Vec<_>>>()?)?)
        };
        let answers = (0..call.number_rows).map(answer).collect::<Result<arrow::array::StringArray>>()?;
        Ok(ColumnarValue::Array(arrow::compute::cast(&answers, &self.returns)?))
    }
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
        formatter.write_str(&self.name)
    }
}

fn text(arguments: &[Option<String>], index: usize) -> Option<&str> {
    arguments.get(index)?.as_deref()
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

/// Finds what the first argument names, by its number or as it would be written in SQL.
fn with_class(
    context: &Context,
    arguments: &[Option<String>],
    then: impl Fn(&Class) -> Option<String>,
) -> Option<String> {
    let (oid, _) = relation(context, text(arguments, 0)?)?;
    classes(&context.catalog).iter().find(|class| class.oid == oid).and_then(then)
}

/// The schemas of the search path that exist.
pub fn searched(context: &Context) -> impl Iterator<Item = &str> {
    context.session.path().schemas().filter(|schema| context.catalog.has_schema(schema))
}

/// Whether its name alone leads to it.
pub fn is_visible(context: &Context, class: &Class) -> bool {
    let name = sql::WrittenName::bare(&class.relation.qualified.name);
    context.catalog.relation_on(&name, context.session.path()).is_ok_and(|found| found.id == class.relation.id)
}

fn constraint_definition(context: &Context, arguments: &[Option<String>]) -> sql::Result<Option<String>> {
    let Some(oid) = text(arguments, 0).and_then(|oid| oid.parse::<i32>().ok()) else { return Ok(None) };
    Ok(context.constraint_definitions()?.get(&oid).cloned())
}

fn view_definition(context: &Context, class: &Class) -> Option<String> {
    Some(context.catalog.query_of(class.relation, context.spelling())? + ";")
}

fn key_names(class: &Class) -> Vec<String> {
    let columns = &class.on.unwrap_or(class.relation).schema;
    class.elements().iter().map(|it| it.map_or_else(String::from, |at| spelled(columns.field(at).name()))).collect()
}

/// The whole definition, or one column's if the second argument numbers one.
fn index(context: &Context, class: &Class, arguments: &[Option<String>]) -> Option<String> {
    let (unique, on) = (if class.is_of_key() { "UNIQUE " } else { "" }, &class.on?.qualified);
    let on = if text(arguments, 2) == Some("true") {
        on.sql()
    } else {
        format!("{}.{}", spelled(&on.schema), spelled(&on.name))
    };
    if text(arguments, 1).is_none_or(|column| column == "0")
        && let Some(statement) = context.catalog.index_statement(class.relation, &on, context.spelling())
    {
        return Some(statement);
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

impl Context {
    /// How definitions must name what they use, for the names to mean the same on this session's path.
    pub(super) fn spelling(&self) -> Spelling {
        if searched(self).next() == Some(sql::PUBLIC) { Spelling::OnDefaultPath } else { Spelling::InFull }
    }
}
