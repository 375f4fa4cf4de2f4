//! Users' functions, as `pg_proc` and the functions that describe its rows give them.

use arrow::array::{BooleanArray, Int16Array, Int32Array, StringArray};
use sql::{Function, Kind, Relation, Result, SqlType, spelled};

use super::Context;
use super::tables::{Column, column, declared_type, oid, schema_numbers};

pub struct Routine<'a> {
    relation: &'a Relation,
    function: Function,
    types: Vec<SqlType>,
}

fn relations(context: &Context) -> impl Iterator<Item = &Relation> {
    context.catalog.relations().map(AsRef::as_ref).filter(|relation| relation.kind == Kind::Function)
}

impl<'a> Routine<'a> {
    fn of(context: &Context, relation: &'a Relation) -> Result<Self> {
        let (function, types) = context.catalog.function(relation, context.spelling())?;
        Ok(Self { relation, function, types })
    }

    /// The one whose number is the first of `arguments`.
    pub fn numbered(context: &'a Context, arguments: &[Option<String>]) -> Option<Self> {
        let wanted: i32 = arguments.first()?.as_ref()?.parse().ok()?;
        Self::of(context, relations(context).find(|it| oid(it) == wanted)?).ok()
    }

    pub fn parameters(&self, with_defaults: bool) -> String {
        let parameters = self.function.parameters.iter().map(|parameter| {
            let default = parameter.default.iter().filter(|_| with_defaults).map(|it| format!("DEFAULT {}", it.text));
            let name = parameter.name.iter().map(|name| spelled(name));
            Vec::from_iter(name.chain([parameter.data_type.text.clone()]).chain(default)).join(" ")
        });
        Vec::from_iter(parameters).join(", ")
    }

    pub fn result(&self) -> String {
        self.function.returns.text.clone()
    }

    pub fn body(&self) -> String {
        format!("RETURN {}", self.function.body.text)
    }

    pub fn definition(&self, context: &Context) -> String {
        context.catalog.statement_of(self.relation.id).replacen("CREATE", "CREATE OR REPLACE", 1) + "\n"
    }
}

pub fn table(context: &Context) -> Result<Vec<Column>> {
    let rows = relations(context).map(|it| Routine::of(context, it)).collect::<Result<Vec<_>>>()?;
    let schema_oid = schema_numbers(&context.catalog);
    let number = |own: &SqlType| declared_type(None, &own.field("").into(), &context.catalog).0.oid() as i32;
    let names = |row: &Routine| {
        let names = row.function.parameters.iter().map(|it| it.name.as_deref());
        names.clone().any(|it| it.is_some()).then(|| sql::array_of(names.map(|it| it.or(Some("")))))
    };
    let defaults = |row: &Routine| row.function.parameters.iter().filter(|it| it.default.is_some()).count() as i16;
    let types = |row: &Routine| Vec::from_iter(row.types.iter().map(|it| number(it).to_string())).join(" ");
    Ok(vec![
        column::<Int32Array, _, _>("oid", &rows, |row| oid(row.relation)),
        column::<StringArray, _, _>("name", &rows, |row| row.relation.qualified.without_types().name),
        column::<Int32Array, _, _>("schema_oid", &rows, |row| schema_oid(&row.relation.qualified.schema)),
        column::<BooleanArray, _, _>("is_strict", &rows, |row| row.function.is_strict),
        column::<StringArray, _, _>("volatility", &rows, |row| row.function.volatility.to_string()),
        column::<Int16Array, _, _>("parameters", &rows, |row| row.types.len() as i16),
        column::<Int16Array, _, _>("defaults", &rows, defaults),
        column::<Int32Array, _, _>("result", &rows, |row| number(&SqlType::of_field(row.relation.schema.field(0)))),
        column::<StringArray, _, _>("types", &rows, types),
        column::<StringArray, _, _>("names", &rows, names),
        column::<StringArray, _, _>("body", &rows, Routine::body),
    ])
}
