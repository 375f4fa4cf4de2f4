//! Gives a query its meaning: resolves its names, decides its types, and says what it computes as a [`Tree`].
//!
//! The rules are PostgreSQL's. Whatever has no rule here is refused by name, and never passed over: the parser's
//! nodes are taken apart field by field, without `..`, so that the compiler shows a clause that is neither bound nor
//! refused. A bound query has no subqueries left, and no operand whose type is undecided.

mod aggregate;
mod array;
mod as_of;
mod between;
mod builtin;
mod bytes;
mod call;
mod character;
mod closing;
mod collect;
mod conflict;
mod constant;
mod effects;
mod environment;
mod expr;
mod for_arrow;
mod frame;
mod from;
mod function;
mod group;
pub mod guard;
mod literal;
mod naming;
mod number;
mod numeric;
mod operator;
mod pattern;
mod percentile;
mod query;
mod recursion;
mod reference;
mod resolve;
mod scope;
mod select;
mod sequence;
mod session_window;
mod set_function;
pub(crate) mod spellings;
pub(crate) mod stored;
mod subquery;
mod table_function;
mod text;
mod time;
mod user_function;
mod user_type;
mod whole_row;
mod window;
mod with;
mod write;
mod zoned;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::ScalarValue;
use datafusion::execution::SessionState;
use repr::SqlType;
use repr::{RelationId, Time};

pub use closing::Windows;
pub use effects::{Effects, RowChange};
pub use environment::Environment;
pub use for_arrow::parameter_for_arrow;
pub use operator::comparison;
pub use query::QueryClauses;
pub use resolve::{Mention, Names, RowsCall, Site};
pub use sequence::{SEQUENCE_FUNCTIONS, Sequences, evaluate_in_order};
pub use user_function::is_built_in;
pub use write::BoundWrite;

use crate::budget::{self};
use crate::logical_plan::{Branch, Ids, Order, Tree};
use crate::scalar::{Column, Scalar};
use crate::version_gate::VersionGate;
use crate::{Catalog, Edition, Error, Result, SqlState, ast};
use scope::Scope;

/// Bounds on what one statement may ask of the planner's stack and memory.
const MAX_DEPTH: usize = 200;
const MAX_COLUMNS: usize = 100_000;
const MAX_OPERATORS: usize = 1_000;
const MAX_EXTENT: Extent = Extent { calls: 200_000, depth: 400 };

/// How large an expression is with the computed columns that it uses written out, as planning will have them.
#[derive(Clone, Copy, Default)]
struct Extent {
    calls: usize,
    depth: usize,
}

/// A query's rows, and how they are presented.
#[derive(Clone, Debug)]
pub struct Bound {
    pub tree: Tree,
    /// The same column may be given twice, and so may a name.
    pub outputs: Vec<(String, Column)>,
    pub order: Order,
}

pub struct Binder<'a> {
    catalog: &'a Catalog,
    /// That of the statement, or of the view that is being expanded within it.
    edition: Edition,
    pub gate: VersionGate,
    /// Whether it binds only to find the types that Arrow's clients get.
    is_for_arrow: bool,
    /// Only a one-off statement has one, and only it may have parameters and table functions.
    session: Option<&'a SessionState>,
    /// Each parameter's type, once the client or its context has decided it.
    pub parameter_types: Vec<Option<SqlType>>,
    /// The types that the client itself has declared.
    pub declared_types: &'a [Option<SqlType>],
    /// The parameters' values, if the statement is about to run.
    pub parameters: Option<&'a [ScalarValue]>,
    /// The time that the statement reads, if it is about to run.
    pub time: Option<Time>,
    /// What `now()` is then.
    pub transaction_time: Option<Time>,
    pub asked_for_time: bool,
    zones: zoned::Zones,
    /// Whether anything has been bound otherwise than it would be in UTC.
    pub asked_for_zone: bool,
    /// Why the definition may be restored, but not made anew.
    pub objection: Option<Error>,
    pub(crate) spellings: spellings::Spellings,
    /// Whether it binds a view only to learn what it makes of a source's texts that stand for stored types.
    is_trial: bool,
    /// Whether a materialized view whose rows wait for its transaction's commit stands for its query.
    pub computes_unbuilt_views: bool,
    /// Whether every plain view is a barrier.
    pub has_barriers: bool,
    /// The lineages of those that it has bound with none.
    pub unguarded: BTreeSet<RelationId>,
    /// How many counts of rows or ends of series depend on `random()`. If any does, each run binds the statement anew.
    pub drawn_constants: usize,
    /// Whether `ON CONFLICT` may change a key. Each row to insert is then followed by the row that it replaces, or NULLs.
    pub moves_keys: bool,
    pub effects: Effects,
    /// The relations that the statement names itself.
    pub named: BTreeSet<RelationId>,
    pub names: resolve::Names,
    /// The tables whose primary keys let it use columns that it does not group by.
    pub grouped_by_key: BTreeSet<RelationId>,
    /// If it is asked for: each literal that has been read as an instant, with a text that any zone reads alike.
    pub instants: Option<BTreeMap<String, String>>,
    /// Those of the session. Without one, their functions can be bound and not evaluated.
    pub sequences: Option<Arc<dyn Sequences>>,
    pub ids: Ids,
    /// One for each enclosing `SELECT`, the innermost last.
    scopes: Vec<Scope>,
    with: Vec<with::Named>,
    arguments: Option<user_function::Arguments>,
    /// Whether it binds a query or a write, and not an expression in a table's definition.
    is_in_query: bool,
    depth: usize,
    extents: BTreeMap<usize, Extent>,
    /// Whether any text has been marked with its type.
    has_marks: bool,
    whole_rows: whole_row::WholeRows,
    /// The name of each of the environment's tables that has been bound, by the id of its first column.
    catalog_tables: BTreeMap<usize, String>,
    vectors: reference::Vectors,
    closing: closing::Closing,
}

impl<'a> Binder<'a> {
    pub fn new(catalog: &'a Catalog, session: Option<&'a SessionState>) -> Self {
        Self {
            catalog,
            edition: catalog.edition(),
            gate: VersionGate::new(catalog.binding_version()),
            is_for_arrow: false,
            session,
            parameter_types: Vec::new(),
            declared_types: &[],
            parameters: None,
            time: None,
            transaction_time: None,
            asked_for_time: false,
            zones: zoned::Zones::default(),
            asked_for_zone: false,
            objection: None,
            spellings: spellings::Spellings::default(),
            is_trial: false,
            vectors: reference::Vectors::default(),
            closing: closing::Closing::default(),
            computes_unbuilt_views: session.is_some(),
            has_barriers: false,
            unguarded: BTreeSet::new(),
            drawn_constants: 0,
            moves_keys: false,
            effects: Effects::default(),
            named: BTreeSet::new(),
            names: resolve::Names::default(),
            grouped_by_key: BTreeSet::new(),
            instants: None,
            sequences: None,
            ids: Ids::default(),
            scopes: Vec::new(),
            with: Vec::new(),
            arguments: None,
            is_in_query: false,
            depth: 0,
            extents: BTreeMap::new(),
            has_marks: false,
            whole_rows: whole_row::WholeRows::default(),
            catalog_tables: BTreeMap::new(),
        }
    }

    /// Binds and optimises a query that is a whole statement.
    pub fn plan(&mut self, query: &ast::Query) -> Result<Bound> {
        self.query(query).map(|bound| self.optimized(bound))
    }

    /// A whole statement, ready to be run or maintained.
    pub fn optimized(&mut self, mut bound: Bound) -> Bound {
        if self.has_marks {
            bound.tree.rewrite(&Scalar::without_marks);
        }
        let mut outputs = bound.columns();
        outputs.extend(bound.order.iter().map(|(key, _)| key.clone()));
        Bound { tree: bound.tree.optimized(&outputs, self.session.is_none(), &mut self.ids, &mut self.gate), ..bound }
    }

    /// Runs `bind` one level further down the statement.
    fn nested<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        budget::step();
        if self.depth >= MAX_DEPTH || self.ids.used() > MAX_COLUMNS {
            return Err(Error::too_complex());
        }
        self.depth += 1;
        let bound = bind(self);
        self.depth -= 1;
        bound
    }

    fn extent(&self, scalar: &Scalar) -> Extent {
        budget::step();
        let Some((_, args)) = scalar.as_call() else {
            return scalar.as_column().and_then(|column| self.extents.get(&column.id)).copied().unwrap_or_default();
        };
        let add =
            |sum: Extent, arg: Extent| Extent { calls: sum.calls + arg.calls, depth: sum.depth.max(arg.depth + 1) };
        args.iter().map(|arg| self.extent(arg)).fold(Extent { calls: 1, depth: 1 }, add)
    }

    fn within_limits(&self, scalar: Scalar) -> Result<Scalar> {
        let Extent { calls, depth } = self.extent(&scalar);
        if calls > MAX_EXTENT.calls || depth > MAX_EXTENT.depth { Err(Error::too_complex()) } else { Ok(scalar) }
    }

    /// A column that holds `scalar`: its own if it is one of `available`, or else a new one, defined in `computed`.
    fn column_for(
        &mut self,
        scalar: Scalar,
        name: &str,
        available: &BTreeSet<Column>,
        computed: &mut Vec<(Column, Scalar)>,
    ) -> Column {
        let own = scalar.as_column().filter(|column| available.contains(column));
        let known = computed.iter().find(|(_, other)| *other == scalar);
        own.or(known.map(|(column, _)| column)).cloned().unwrap_or_else(|| self.new_column(scalar, name, computed))
    }

    fn new_column(&mut self, scalar: Scalar, name: &str, computed: &mut Vec<(Column, Scalar)>) -> Column {
        let column = self.ids.column(name, scalar.data_type());
        self.extents.insert(column.id, self.extent(&scalar));
        computed.push((column.clone(), scalar));
        column
    }
}

impl Bound {
    pub fn columns(&self) -> Vec<Column> {
        self.outputs.iter().map(|(_, column)| column.clone()).collect()
    }

    /// Clients are told of one type of text.
    pub fn schema(&self) -> SchemaRef {
        let field = |(name, column): &(String, Column)| column.data_type.or_plain_text().field(name);
        Arc::new(Schema::new(self.outputs.iter().map(field).collect::<Vec<_>>()))
    }

    fn into_branch(self) -> Branch {
        Branch { columns: self.columns(), tree: self.tree }
    }
}

/// Some constructs copy the tree below them, so that a short statement could make a huge one.
fn check_size(tree: &Tree) -> Result<()> {
    if tree.operators().len() > MAX_OPERATORS { Err(Error::too_complex()) } else { Ok(()) }
}

fn syntax(message: impl Into<String>) -> Error {
    Error::new(SqlState::SYNTAX_ERROR, message)
}

/// Refuses the first of the named constructs that is present.
pub fn refuse(constructs: &[(bool, &str)]) -> Result<()> {
    constructs.iter().find(|(present, _)| *present).map_or(Ok(()), |(_, name)| Err(Error::unsupported(name)))
}

/// Refuses what the parser knows from other systems' SQL, if any of it is `present`.
pub fn refuse_foreign(present: &[bool]) -> Result<()> {
    refuse(&[(present.contains(&true), "a clause that PostgreSQL does not have")])
}

/// The name of a column of a table that is already known, as in `SET` or `USING`. It can't be qualified.
fn column_name(name: &ast::ObjectName) -> Result<String> {
    if name.0.len() == 1 { Ok(last_name(name)) } else { Err(scope::no_column(&name.to_string())) }
}

/// The name that `AS` gives. The parser would take a quoted literal for one.
fn alias_name(alias: &ast::Ident) -> Result<String> {
    if alias.quote_style == Some('\'') {
        return Err(syntax(format!("syntax error at or near {alias}")));
    }
    Ok(crate::statement::identifier(alias))
}

/// The last part of a name such as `pg_catalog.lower`.
fn last_name(name: &ast::ObjectName) -> String {
    name.0.last().and_then(|part| part.as_ident()).map(crate::statement::identifier).unwrap_or_default()
}
