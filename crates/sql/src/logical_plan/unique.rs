//! Proves, from definitions alone, that some columns tell all of a relation's rows apart.
//!
//! A *key* here is a set of columns in which no two rows are equal, whatever the tables hold. What has a key has each row
//! with a count of one. Not every key is found.

use std::collections::BTreeMap;

use dataflow::Ranking;
use repr::RelationId;

use super::{Join, JoinKey, JoinKind, Origin, Tree};
use crate::bind::Binder;
use crate::budget::Planning;
use crate::scalar::{Column, Columns, Scalar};
use crate::{Catalog, Kind, Relation, Result};

/// Joins multiply them, so only the smallest are kept.
const MAX_KEYS: usize = 32;

impl Catalog {
    /// Whether the columns of `relation` at `positions` are known to be a key.
    pub fn is_unique_on(&self, relation: &Relation, positions: &[usize]) -> Result<bool> {
        let keys = Planning::Statement.run(|| Keys { catalog: self, known: BTreeMap::new() }.of_relation(relation))?;
        Ok(keys.iter().any(|key| key.iter().all(|position| positions.contains(position))))
    }
}

struct Keys<'a> {
    catalog: &'a Catalog,
    known: BTreeMap<RelationId, Vec<Vec<usize>>>,
}

impl Keys<'_> {
    fn of_relation(&mut self, relation: &Relation) -> Result<Vec<Vec<usize>>> {
        if let Some(keys) = self.known.get(&relation.id) {
            return Ok(keys.clone());
        }
        let keys = if relation.kind == Kind::UpsertTable {
            vec![relation.stored()?.key.clone()]
        } else if let Some(query) = relation.query()? {
            let bound = Binder::of_definition(self.catalog, relation, &relation.inputs).plan(&query)?;
            let position = |column| bound.outputs.iter().position(|(_, output)| *output == column);
            self.of(&bound.tree)?.into_iter().filter_map(|key| key.into_iter().map(position).collect()).collect()
        } else {
            Vec::new()
        };
        self.known.insert(relation.id, keys.clone());
        Ok(keys)
    }

    fn of(&mut self, tree: &Tree) -> Result<Vec<Columns>> {
        let mut keys = match tree {
            Tree::Get { origin: Origin::Relation(relation) | Origin::Unsigned(relation), columns } => {
                let named = |key: Vec<usize>| key.into_iter().map(|position| columns[position].clone()).collect();
                self.of_relation(relation)?.into_iter().map(named).collect()
            }
            Tree::Rows { rows, .. } if rows.len() <= 1 => vec![Columns::new()],
            Tree::Reduce { keys, .. } => vec![keys.iter().map(|(column, _)| column.clone()).collect()],
            Tree::Filter { input, .. } | Tree::Window { input, .. } => self.of(input)?,
            Tree::Map { input, computed } => {
                let copy = |column: &Column| {
                    let found = computed.iter().find(|(_, value)| value.as_column() == Some(column));
                    found.map_or(column, |(copy, _)| copy).clone()
                };
                self.of(input)?.into_iter().flat_map(|key| [key.iter().map(copy).collect(), key]).collect()
            }
            Tree::Top { input, top } => {
                let keeps_one = top.ranking == Ranking::RowNumber && top.limit == Some(1);
                let partition = keeps_one.then(|| top.partition.iter().cloned().collect());
                self.of(input)?.into_iter().chain(partition).collect()
            }
            Tree::Join(join) => self.of_join(join)?,
            Tree::Recursive { columns, recursion, .. } => {
                Vec::from_iter(recursion.identity.map(|identity| columns[..identity].iter().cloned().collect()))
            }
            Tree::Get { .. } | Tree::Rows { .. } | Tree::Unnest { .. } | Tree::Union { .. } | Tree::Except { .. } => {
                Vec::new()
            }
        };
        keys.sort_by(|a, b| (a.len(), a).cmp(&(b.len(), b)));
        keys.dedup();
        keys.truncate(MAX_KEYS);
        Ok(keys)
    }

    fn of_join(&mut self, join: &Join) -> Result<Vec<Columns>> {
        let left = self.of(&join.left)?;
        let right = match join.kind {
            JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_) => return Ok(left),
            // A row of each side may be NULL in every column.
            JoinKind::Full => return Ok(Vec::new()),
            JoinKind::Inner | JoinKind::Left => self.of(&join.right)?,
        };
        let (equated, _) = JoinKey::split(&join.on, &join.left.columns(), &join.right.columns());
        let has_one_match = |keys: &[Columns], side: fn(&JoinKey) -> &Scalar| {
            let compared = Columns::from_iter(equated.iter().filter_map(|pair| side(pair).as_column().cloned()));
            keys.iter().any(|key| key.is_subset(&compared))
        };
        let mut keys = Vec::from_iter(left.iter().flat_map(|first| right.iter().map(move |second| first | second)));
        if join.kind == JoinKind::Inner && has_one_match(&left, |pair| &pair.left) {
            keys.extend_from_slice(&right);
        }
        if has_one_match(&right, |pair| &pair.right) {
            keys.extend(left);
        }
        Ok(keys)
    }
}

#[cfg(test)]
mod tests {
    use crate::{Catalog, Statement};

    #[test]
    fn a_key_is_proved_only_where_no_rows_could_break_it() {
        for (query, is_key) in [
            ("SELECT id FROM a WHERE b > 0", true),
            ("SELECT b, id FROM a", false),
            ("SELECT id / 2 AS half FROM a", false),
            ("SELECT id FROM bag", false),
            ("SELECT id, count(*) FROM bag GROUP BY id", true),
            ("SELECT id, count(*) FROM bag GROUP BY id, b", false),
            ("SELECT DISTINCT ON (id) id, b FROM bag ORDER BY id, b", true),
            ("SELECT a.id, other.b FROM a JOIN a other ON other.id = a.b", true),
            ("SELECT a.id, other.b FROM a LEFT JOIN a other ON other.id = a.b", true),
            ("SELECT other.id, a.b FROM a LEFT JOIN a other ON other.id = a.id", false),
            ("SELECT other.id, a.b FROM a JOIN a other ON other.id = a.b", false),
            ("SELECT a.id FROM a JOIN bag USING (id)", false),
            ("SELECT a.id FROM a FULL JOIN a other ON other.id = a.id", false),
            ("SELECT id FROM a WHERE b IN (SELECT id FROM bag)", true),
            ("SELECT id FROM a UNION ALL SELECT id FROM a", false),
        ] {
            let script = format!(
                "CREATE TABLE a (id INT PRIMARY KEY, b INT); CREATE TABLE bag (id INT, b INT);
                 CREATE MATERIALIZED VIEW first AS {query}; CREATE MATERIALIZED VIEW v AS SELECT * FROM first"
            );
            let mut catalog = Catalog::default();
            for statement in crate::parse(&script).unwrap() {
                let Statement::Alter(alter) = statement else { unreachable!() };
                catalog = catalog.alter(&alter).unwrap().catalog.unwrap();
            }
            assert_eq!(catalog.is_unique_on(catalog.relation("v").unwrap(), &[0]), Ok(is_key), "{query}");
        }
    }
}
