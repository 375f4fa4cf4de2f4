//! The functions that return rows for each row that they are called for, in `FROM` and in a select list.

use repr::SqlType;

use super::from::Source;
use super::function::no_function;
use super::scope::{Name, Scope, name_all};
use super::{Binder, refuse};
use crate::functions::Builtin;
use crate::logical_plan::{Direction, Order, Tree};
use crate::scalar::{Column, Columns, Scalar};
use crate::statement::identifier;
use crate::{Result, ast};

/// The calls in one select list.
#[derive(Default)]
pub struct Sets {
    /// Those of one level give their rows side by side. Each level's arguments use the items of the one before.
    levels: Vec<Level>,
    pub calls: usize,
    /// Whether `GROUP BY` is being bound, which may repeat a call.
    pub binds_keys: bool,
}

struct Level {
    lists: Vec<(Column, Scalar)>,
    ordinal: Column,
}

impl Sets {
    pub fn items(&self) -> Columns {
        self.levels.iter().flat_map(|level| &level.lists).map(|(item, _)| item.clone()).collect()
    }

    pub fn is_used_by<'a>(&self, scalars: impl IntoIterator<Item = &'a Scalar>) -> bool {
        let items = self.items();
        !items.is_empty() && scalars.into_iter().any(|scalar| scalar.uses_any(&items))
    }

    pub fn lists_mut(&mut self) -> impl Iterator<Item = &mut Scalar> {
        self.levels.iter_mut().flat_map(|level| &mut level.lists).map(|(_, list)| list)
    }

    pub fn unnest(&self, rows: Tree) -> Tree {
        self.levels.iter().fold(rows, |rows, Level { lists, ordinal }| Tree::Unnest {
            input: Box::new(rows),
            lists: lists.clone(),
            ordinal: ordinal.clone(),
        })
    }

    /// Takes out the calls that the `keys` of groups need, and applies them to `rows`.
    pub fn unnest_for_keys<'a>(&mut self, rows: Tree, keys: impl Iterator<Item = &'a Scalar>) -> Tree {
        let mut needed: Columns = keys.filter(|_| self.calls > 0).flat_map(Scalar::columns).collect();
        let mut early = Vec::new();
        for level in self.levels.iter_mut().rev() {
            let lists = Vec::from_iter(level.lists.extract_if(.., |(item, _)| needed.contains(item)));
            needed.extend(lists.iter().flat_map(|(_, list)| list.columns()));
            // No query reads this position, and the rest of the level may need its own.
            let ordinal = lists.first().map(|(item, _)| Column { id: usize::MAX - item.id, ..level.ordinal.clone() });
            early.extend(ordinal.map(|ordinal| Level { lists, ordinal }));
        }
        self.levels.retain(|level| !level.lists.is_empty());
        early.reverse();
        Self { levels: early, ..Self::default() }.unnest(rows)
    }

    /// That of the rows which one row gives.
    pub fn order(&self) -> Order {
        self.levels.iter().map(|level| (level.ordinal.clone(), Direction::ASCENDING)).collect()
    }
}

impl Binder<'_> {
    /// The plan of a materialized view, whose rows have a limit to their size.
    pub fn with_fields_before_unnests(&mut self, bound: super::Bound) -> super::Bound {
        match bound.tree.with_fields_before_unnests(&mut self.ids) {
            Some(tree) => super::Bound { tree, ..bound },
            None => bound,
        }
    }

    /// A call in a select list.
    pub(super) fn listed_rows(&mut self, name: &str, args: &[Scalar]) -> Result<Scalar> {
        let has_several_columns = Builtin::named(name).iter().any(|function| function.columns.len() > 1);
        refuse(&[(has_several_columns, &format!("{name}(), other than in FROM,"))])?;
        let (list, data_type) = self.builtin_column(name, args, 0)?.ok_or_else(|| no_function(name, args))?;
        let (item, ordinal) = (self.ids.column(name, data_type), self.ids.column("ordinality", SqlType::Int64));
        let scope = self.scope();
        let is_in_list = scope.windows.is_some() && scope.grouping.is_some();
        refuse(&[(!is_in_list && !scope.sets.binds_keys, &format!("{name}(), other than in FROM or a select list,"))])?;
        let Sets { levels, calls, binds_keys: _ } = &mut scope.sets;
        *calls += 1;
        if let Some((known, _)) = levels.iter().flat_map(|level| &level.lists).find(|(_, known)| *known == list) {
            return Ok(known.scalar());
        }
        let used = list.columns();
        let below = levels.iter().rposition(|level| level.lists.iter().any(|(item, _)| used.contains(item)));
        match levels.get_mut(below.map_or(0, |below| below + 1)) {
            Some(level) => level.lists.push((item.clone(), list)),
            None => levels.push(Level { lists: vec![(item.clone(), list)], ordinal }),
        }
        Ok(item.scalar())
    }

    /// A call in `FROM`, which sees the names `before` it.
    pub(super) fn rows_in_from(
        &mut self,
        name: &str,
        args: &[&ast::Expr],
        is_numbered: bool,
        alias: &Option<ast::TableAlias>,
        before: &[Name],
    ) -> Result<Source> {
        let (input, args) = self.within(Scope::of(before.to_vec()), |binder| {
            binder.within(Scope::default(), |binder| {
                let args = args.iter().map(|arg| binder.expr(arg)).collect::<Result<Vec<_>>>()?;
                let subqueries = std::mem::take(&mut binder.scope().subqueries);
                Ok((binder.attach(Tree::unit(), subqueries)?, args))
            })
        })?;
        let function = Builtin::named(name).first().filter(|function| function.returns_rows());
        let function = function.ok_or_else(|| no_function(name, &args))?;
        let calls = Vec::from_iter(args.chunks(if name == "unnest" { 1 } else { args.len().max(1) }));
        let is_scalar = calls.len() == 1 && function.columns.len() < 2;
        let table = alias.as_ref().map_or_else(|| name.to_owned(), |alias| identifier(&alias.name));
        let mut lists = Vec::new();
        for args in calls {
            for column in 0..function.columns.len().max(1) {
                let (list, data_type) =
                    self.builtin_column(name, args, column)?.ok_or_else(|| no_function(name, args))?;
                let own_name = function.columns.get(column).copied().unwrap_or(if is_scalar { &table } else { name });
                lists.push((self.ids.column(own_name, data_type), list));
            }
        }
        let Some((first, _)) = lists.first() else { return Err(no_function(name, &args)) };
        self.whole_rows.start_row(first, is_scalar && !is_numbered);
        let ordinal = self.ids.column("ordinality", SqlType::Int64);
        let shown = lists.iter().map(|(item, _)| item).chain(is_numbered.then_some(&ordinal));
        let names = name_all(Some(table), alias.as_ref(), shown.map(|it| (it.name.to_string(), it.clone())).collect())?;
        let order = vec![(ordinal.clone(), Direction::ASCENDING)];
        Ok(Source { tree: Tree::Unnest { input: Box::new(input), lists, ordinal }, names, order })
    }
}
