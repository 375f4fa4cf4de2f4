//! The changes to the catalog that a transaction keeps until its commit.
//!
//! They are kept as statements, and run again on whatever catalog the transaction meets. That never drops a table but
//! those that the statements first dropped. Until the commit, what they create has a provisional id, which no node knows.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{Altered, Catalog, Kind, RelationId};
use crate::{Alter, Error, Result, SqlState, ast};

#[derive(Default)]
pub struct Deferred {
    steps: Vec<Step>,
    /// The catalog that was last previewed, and its preview.
    previewed: Option<(Arc<Catalog>, Arc<Catalog>)>,
}

struct Step {
    statement: Alter,
    created: Option<RelationId>,
    dropped: Vec<RelationId>,
}

impl Deferred {
    pub fn is_empty(&self) -> bool {
        self.steps.is_empty()
    }

    pub fn len(&self) -> usize {
        self.steps.len()
    }

    pub fn truncate(&mut self, len: usize) {
        self.steps.truncate(len);
        self.previewed = None;
    }

    pub fn statements(&self) -> impl Iterator<Item = &Alter> {
        self.steps.iter().map(|step| &step.statement)
    }

    pub fn drops(&self, id: RelationId) -> bool {
        self.steps.iter().any(|step| step.dropped.contains(&id))
    }

    pub fn drops_anything(&self) -> bool {
        self.steps.iter().any(|step| !step.dropped.is_empty())
    }

    /// Adds `statement`, unless it fails or does nothing. Gives its notices, and the kind of what it creates.
    pub fn push(&mut self, committed: &Arc<Catalog>, statement: &Alter) -> Result<(Vec<String>, Option<Kind>)> {
        let before = if self.is_empty() { Arc::new(provisional(committed)) } else { self.preview(committed)? };
        let Altered { catalog, created, notices } = before.alter(statement)?;
        let Some(after) = catalog else { return Ok((notices, None)) };
        let kind = created.map(|id| after.definitions[&id].kind);
        self.steps.push(Step { statement: statement.clone(), created, dropped: dropped(&before, &after) });
        self.previewed = Some((committed.clone(), Arc::new(after)));
        Ok((notices, kind))
    }

    /// `committed` as the transaction sees it.
    pub fn preview(&mut self, committed: &Arc<Catalog>) -> Result<Arc<Catalog>> {
        match &self.previewed {
            _ if self.is_empty() => Ok(committed.clone()),
            Some((base, preview)) if Arc::ptr_eq(base, committed) => Ok(preview.clone()),
            _ => {
                let preview = Arc::new(self.apply(&provisional(committed))?.0);
                self.previewed = Some((committed.clone(), preview.clone()));
                Ok(preview)
            }
        }
    }

    /// The catalog after all the changes, and the id in it for each provisional one.
    pub fn apply(&self, base: &Catalog) -> Result<(Catalog, BTreeMap<RelationId, RelationId>)> {
        let mut catalog = base.clone();
        let mut ids = BTreeMap::new();
        for step in &self.steps {
            let altered = catalog.alter(&step.statement).map_err(|error| match error.sqlstate {
                SqlState::QUERY_CANCELED | SqlState::OUT_OF_MEMORY => error,
                _ => conflict(error.message),
            })?;
            if altered.created.is_some() != step.created.is_some() {
                return Err(conflict(altered.notices.concat()));
            }
            let Some(after) = altered.catalog else { continue };
            let unseen = dropped(&catalog, &after).into_iter().filter(|id| !step.dropped.contains(id));
            let mut unseen = unseen.filter_map(|id| base.definitions.get(&id));
            if let Some(table) = unseen.find(|unseen| matches!(unseen.kind, Kind::Table | Kind::UpsertTable)) {
                return Err(conflict(format!("\"{}\" is not the table that this transaction dropped", table.name)));
            }
            ids.extend(step.created.zip(altered.created));
            catalog = after;
        }
        Ok((catalog, ids))
    }
}

impl Catalog {
    /// Whether `statement` is a `DROP`, or replaces something.
    pub fn is_destructive(&self, statement: &Alter) -> bool {
        match &*statement.ast {
            ast::Statement::Drop { .. } => true,
            replace @ ast::Statement::CreateView(ast::CreateView { or_replace: true, .. }) => {
                self.name_to_create(replace).is_ok_and(|(name, _)| self.definition(&name).is_ok())
            }
            _ => false,
        }
    }
}

fn provisional(committed: &Catalog) -> Catalog {
    Catalog { next_id: RelationId::FIRST_PROVISIONAL, ..committed.clone() }
}

fn dropped(before: &Catalog, after: &Catalog) -> Vec<RelationId> {
    before.definitions.keys().copied().filter(|id| !after.definitions.contains_key(id)).collect()
}

fn conflict(detail: String) -> Error {
    Error::new(SqlState::SERIALIZATION_FAILURE, "another session has changed what this transaction drops or creates")
        .with_detail(detail)
        .with_hint("Run the transaction again.")
}
