//! Calls of the functions that users have created. Each is inlined: its body is bound with the arguments for its parameters.
//!
//! A body sees nothing of the statement that calls it, and its names mean what they did to its creator. What it reads counts as
//! read by that statement, whose user therefore needs the rights.

use std::mem::{replace, take};
use std::sync::Arc;

use repr::SqlType;

use super::call::CallClauses;
use super::function::{arguments, no_function};
use super::resolve::{Names, Site};
use super::scope::{Name, Scope};
use super::subquery::append_body;
use super::{Binder, SEQUENCE_FUNCTIONS, last_name, refuse};
use crate::ast::ArrayElemTypeDef::{AngleBracket, Parenthesis, SquareBracket};
use crate::functions::Builtin;
use crate::logical_plan::Tree;
use crate::scalar::{Columns, Scalar, build, listed};
use crate::statement::{Function, parameter_index, span_of};
use crate::types::{self, Declared};
use crate::{Error, Kind, Relation, Result, SqlState, WrittenName, ast};

/// Those of the call whose body is being bound.
pub struct Arguments {
    function: String,
    values: Vec<(Option<String>, Scalar)>,
}

impl Arguments {
    /// That of the parameter called `name`, which may follow the function's name.
    pub fn named(&self, qualifiers: &[ast::Ident], name: &str) -> Option<Scalar> {
        let is_own = qualifiers.len() <= 1 && qualifiers.iter().all(|it| crate::identifier(it) == self.function);
        let found = self.values.iter().find(|(own, _)| is_own && own.as_deref() == Some(name));
        found.map(|(_, value)| value.clone())
    }

    /// That which `$1` or the like stands for.
    pub fn numbered(&self, placeholder: &str) -> Result<Scalar> {
        let value = parameter_index(placeholder).and_then(|index| self.values.get(index));
        let missing = || Error::new(SqlState::UNDEFINED_PARAMETER, format!("there is no parameter {placeholder}"));
        value.map(|(_, value)| value.clone()).ok_or_else(missing)
    }
}

/// Whether a call by this name has a meaning without any user's function.
pub fn is_built_in(name: &str) -> bool {
    !Builtin::named(name).is_empty()
        || super::aggregate::is_aggregate(name)
        || SEQUENCE_FUNCTIONS.contains(&name)
        || ["array", "grouping", "row"].contains(&name)
}

struct Candidate<'a> {
    written: WrittenName,
    relation: &'a Arc<Relation>,
    function: Function,
    types: Vec<SqlType>,
}

impl<'a> Binder<'a> {
    /// Binds `call`, if users' functions have its name.
    pub(super) fn user_function(&mut self, call: &ast::Function) -> Result<Option<Scalar>> {
        let found = self.functions_named(&call.name)?;
        if found.is_empty() {
            return Ok(None);
        }
        let name = last_name(&call.name);
        if !self.is_in_query {
            let message = format!("the function {name}() is a user's own, which only queries and views can call");
            return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        }
        let clauses = CallClauses::called(name.clone(), call)?;
        refuse(&[(clauses.over.is_some(), &format!("OVER with {name}(), which is no window function,"))])?;
        let args = arguments(clauses.plain_args()?)?.into_iter().map(|arg| self.expr(arg));
        let args = args.collect::<Result<Vec<_>>>()?;
        let mut candidates = Vec::new();
        for (written, relation) in found {
            let function = Function::parse(&relation.sql)?;
            let types = self.in_function(relation, |binder| binder.parameter_types_of(&function))?;
            candidates.push(Candidate { written, relation, function, types });
        }
        let Candidate { written, relation, function, types } = best(candidates, &name, &args)?;
        let converted = args.iter().zip(&types).map(|(arg, to)| (type_of(arg) != *to).then(|| to.clone())).collect();
        let args = args.into_iter().zip(&types).map(|(arg, to)| self.passed(arg, to)).collect::<Result<_>>()?;
        self.mention(Site::Function(span_of(&call.name), converted), written, relation.id, relation.columns());
        self.named.insert(relation.id);
        self.in_function(relation, |binder| binder.inlined(&function, args)).map(Some)
    }

    /// In PostgreSQL a `VOLATILE` function sees the rows that its statement has written so far. An inlined one sees none.
    pub(super) fn refuse_volatile_readers_of(&self, written: &Relation) -> Result<()> {
        let called = self.named.iter().filter_map(|id| self.catalog.by_id(*id)).filter(|it| it.kind == Kind::Function);
        for function in called {
            let reads_it = self.catalog.with_all_inputs([function]).values().any(|it| it.lineage == written.lineage);
            if reads_it && Function::parse(&function.sql)?.volatility == 'v' {
                let what =
                    format!("in a write to \"{}\", the VOLATILE {}, which reads it,", written.name, function.name);
                let hint =
                    "Declare it STABLE if it should see the table as it was before, or insert one row at a time.";
                return Err(Error::unsupported(what).with_hint(hint));
            }
        }
        Ok(())
    }

    /// What the function that is `saved` so gives for its defaults, and for NULL where it has none.
    pub(super) fn function_definition(&mut self, saved: &str) -> Result<Scalar> {
        let function = Function::parse(saved)?;
        let required = function.parameters.iter().take_while(|it| it.default.is_none()).count();
        let nulls = self.parameter_types_of(&function)?.iter().take(required).map(build::null).collect();
        self.inlined(&function, nulls)
    }

    /// As in PostgreSQL, a function's types have no lengths or digits. Those of a domain count in [`Self::in_digits_of`].
    pub(crate) fn function_type(&mut self, spelled: &ast::DataType) -> Result<SqlType> {
        Ok(without_digits(self.declared(spelled)?.data_type()))
    }

    /// `value`, which has the function's type `spelled`, rounded as that says if it is a domain or an array of one.
    fn in_digits_of(&mut self, value: Scalar, spelled: &ast::DataType) -> Result<Scalar> {
        let mut item = spelled;
        while let ast::DataType::Array(SquareBracket(inner, _) | AngleBracket(inner) | Parenthesis(inner)) = item {
            item = inner;
        }
        if self.declared_for_column(item)?.1.is_none() {
            return Ok(value);
        }
        let (own, to) = (self.declared(spelled)?, self.function_type(spelled)?);
        // A cast would cut a text that is too long, where a call must fail.
        let has_length = matches!(own, Declared::Varchar(Some(_)) | Declared::Char(_) | Declared::Varchars(_));
        refuse(&[(has_length, &format!("in a function, the domain {item}, which has a length,"))])?;
        let rounded = self.cast(value, &own)?;
        self.passed(rounded, &to)
    }

    fn parameter_types_of(&mut self, function: &Function) -> Result<Vec<SqlType>> {
        function.parameters.iter().map(|it| self.function_type(&it.data_type.parsed)).collect()
    }

    fn passed(&mut self, value: Scalar, to: &SqlType) -> Result<Scalar> {
        let value = self.decide(value, to)?;
        self.cast(value, &Declared::Exactly(to.clone()))
    }

    fn in_function<T>(&mut self, function: &Relation, bind: impl FnOnce(&mut Self) -> T) -> T {
        let own = Names { inputs: function.inputs.clone(), is_settled: true, ..Names::default() };
        let edition = self.catalog.edition_of(function.id).map_or(self.edition, |own| own.min(self.edition));
        let around = (replace(&mut self.names, own), replace(&mut self.edition, edition));
        let bound = bind(self);
        (self.names, self.edition) = around;
        bound
    }

    /// The body of `function`, for `args` that have the types of its first parameters. Its subqueries join the caller's.
    fn inlined(&mut self, function: &Function, args: Vec<Scalar>) -> Result<Scalar> {
        // No name leads to these. They only say which columns the caller has.
        let unseen = |column| Name { table: None, name: String::new(), column, merged: true, item: None };
        let given: Columns = args.iter().flat_map(Scalar::columns).collect();
        let scope = Scope::of(given.iter().cloned().map(unseen).collect());
        let around = (replace(&mut self.scopes, vec![scope]), take(&mut self.with), self.arguments.take());
        let value = self.body_of(function, args);
        let subqueries = take(&mut self.scope().subqueries);
        (self.scopes, self.with, self.arguments) = around;
        // Each call must draw anew, but a subquery does so only where it uses the caller's row.
        let draws_once =
            |it: &Tree| it.scalars().into_iter().any(Scalar::is_volatile) && it.free_columns().is_disjoint(&given);
        let shares_draws = self.scopes.iter().any(|scope| !scope.names.is_empty())
            && subqueries.iter().any(|it| it.rows.tree.operators().into_iter().any(draws_once));
        refuse(&[(shares_draws, "for each row, a function whose query draws a value without using the row")])?;
        append_body(&mut self.scope().subqueries, subqueries);
        value
    }

    fn body_of(&mut self, function: &Function, mut args: Vec<Scalar>) -> Result<Scalar> {
        for parameter in &function.parameters[args.len()..] {
            let default = parameter.default.as_ref().ok_or_else(|| Error::internal("an argument is missing"))?;
            args.push(self.converted(&default.parsed, &parameter.data_type.parsed, "a default")?);
        }
        for (arg, parameter) in args.iter_mut().zip(&function.parameters) {
            *arg = self.in_digits_of(arg.clone(), &parameter.data_type.parsed)?;
        }
        let names = function.parameters.iter().map(|it| it.name.clone());
        let values = names.zip(args.iter().cloned()).collect();
        self.arguments = Some(Arguments { function: last_name(&function.name), values });
        let value = self.converted(&function.body.parsed, &function.returns.parsed, "the body")?;
        let value = self.in_digits_of(value, &function.returns.parsed)?;
        // An argument is evaluated where the body uses it, which is not always once.
        let has_subquery = !self.scope().subqueries.is_empty();
        refuse(&[
            (args.iter().any(Scalar::has_effects), "a sequence's function as an argument of a user's function"),
            (has_subquery && args.iter().any(Scalar::is_volatile), "a random argument of a function with a query"),
        ])?;
        if !function.is_strict {
            return Ok(value);
        }
        let text_type = self.text_type(&value);
        let are_given = build::and(args.into_iter().map(|arg| build::not(build::is_null(arg))));
        Ok(self.marked(build::only_if(are_given, value), text_type))
    }

    /// `what`, which is `written`, as if it were assigned to a column of the type `to`.
    fn converted(&mut self, written: &ast::Expr, to: &ast::DataType, what: &str) -> Result<Scalar> {
        let (value, to) = (self.expr(written)?, self.function_type(to)?);
        let value = self.decide(value, &to)?;
        let from = value.data_type();
        if self.convert_for(value.clone(), what, &to).is_err() {
            let message = format!("{what} of the function is of type {from}, where {to} is declared");
            return Err(Error::new(SqlState::new(b"42P13"), message).with_hint("Add a cast."));
        }
        self.passed(value, &to)
    }

    /// The functions that a call by `name` may mean, each with its name and types as a definition saves them.
    pub(super) fn functions_named(&self, name: &ast::ObjectName) -> Result<Vec<(WrittenName, &'a Arc<Relation>)>> {
        let (catalog, Ok(called)) = (self.catalog, WrittenName::of(name)) else { return Ok(Vec::new()) };
        let is_of_system = |it: &super::Environment| it.functions.contains_key(&called.name);
        if called.schema.is_none() && !self.names.is_settled && self.environment().is_some_and(|it| is_of_system(&it)) {
            return Ok(Vec::new());
        }
        let found = match self.names.is_settled {
            true => {
                let saved = self.names.inputs.iter().filter(|input| input.written.schema == called.schema);
                Vec::from_iter(
                    saved.filter_map(|input| catalog.by_id(input.id).filter(|it| it.is_function(&called.name))),
                )
            }
            false => catalog.functions_on(&called, &self.names.path)?,
        };
        let written = |it: &Relation| WrittenName { schema: called.schema.clone(), name: it.qualified.name.clone() };
        Ok(found.into_iter().map(|it| (written(it), it)).collect())
    }
}

fn without_digits(own: SqlType) -> SqlType {
    match own {
        SqlType::Decimal(..) => SqlType::Numeric,
        SqlType::Array(item) if item.is_decimal() => SqlType::Numeric.array(),
        other => other,
    }
}

fn type_of(arg: &Scalar) -> SqlType {
    without_digits(arg.data_type())
}

/// As PostgreSQL chooses: by the most arguments that need no conversion, and then by the most that become a preferred type.
fn best<'a>(mut candidates: Vec<Candidate<'a>>, name: &str, args: &[Scalar]) -> Result<Candidate<'a>> {
    let given = Vec::from_iter(args.iter().map(type_of));
    let fits = |(from, to): (&SqlType, &SqlType)| {
        from.is_text() && to.is_text() || types::common(from, to).is_some_and(|common| common == *to)
    };
    candidates.retain(|it| it.function.takes(args.len()) && given.iter().zip(&it.types).all(fits));
    let preferred = [SqlType::Text, SqlType::Float64, types::timestamptz()];
    // How many of the arguments that are quoted literals, or of the others, are converted to one of `types`.
    let count = |candidate: &Candidate, of_literals: bool, types: &[SqlType]| {
        let pairs = given.iter().zip(&candidate.types).filter(|(from, _)| (**from == SqlType::Unknown) == of_literals);
        pairs.filter(|(from, to)| from != to && types.contains(to)).count()
    };
    keep_highest(&mut candidates, |it| {
        let exact = given.iter().zip(&it.types).filter(|(from, to)| from == to).count();
        (exact, count(it, false, &preferred), count(it, true, &preferred[..1]))
    });
    // A literal that could be a number or a date is taken for neither.
    let kind = |own: &SqlType| (own.is_numeric(), own.is_temporal() && *own != SqlType::Interval);
    let is_of_one_kind = |at: usize| candidates.windows(2).all(|it| kind(&it[0].types[at]) == kind(&it[1].types[at]));
    if (0..given.len()).filter(|&at| given[at] == SqlType::Unknown).all(is_of_one_kind) {
        keep_highest(&mut candidates, |it| count(it, true, &preferred));
    }
    if candidates.len() > 1 {
        let message = format!("function {name}({}) is not unique", listed(given, ", "));
        return Err(Error::new(SqlState::new(b"42725"), message).with_hint("Add a cast."));
    }
    candidates.pop().ok_or_else(|| no_function(name, args).with_hint("No function of that name takes these types."))
}

fn keep_highest<T: Ord>(candidates: &mut Vec<Candidate>, score: impl Fn(&Candidate) -> T) {
    let highest = candidates.iter().map(&score).max();
    candidates.retain(|it| Some(score(it)) == highest);
}
