//! The next versions of several tables that have a single writer, which writes to those and switches them with its own commit.

use std::sync::Arc;

use node::{Permission, Reading};
use sql::{Alter, Altered, Carrier, Catalog, Error, Relation, Result, Scan, Source, Staging};

use super::Copy;
use crate::Frontend;

#[derive(Clone)]
pub enum Filling {
    /// It starts with the rows that the present version has at this time.
    Carried(Arc<Reading>),
    Empty,
}

/// Dropping this gives them up.
pub struct Successors {
    staging: Arc<Staging>,
    /// Nothing is staged under this one, so a switch in its name leaves the other successors in place.
    interim: Arc<Staging>,
    /// Each statement, with the present version of its table and the next.
    steps: Vec<(Alter, [Arc<Relation>; 2])>,
}

impl Frontend {
    /// Stages, fills and builds the successors that `run` makes of `statements`, each of which alters another table.
    pub async fn prepare_successors(
        &self,
        statements: Vec<(Alter, Filling)>,
        run: impl Fn(&Catalog, &Alter) -> Result<Altered> + Send + Sync,
        permission: Permission,
    ) -> Result<Successors> {
        let node = &self.node;
        let [staging, interim] = [(); 2].map(|()| self.stagings.begin(node));
        // They are staged together, so that a view of several is built only once.
        let run_all = |catalog: &Catalog| {
            let mut all = Altered { catalog: None, created: None, notices: Vec::new() };
            for (statement, _) in &statements {
                let altered = run(all.catalog.as_ref().unwrap_or(catalog), statement)?;
                all = Altered { created: all.created.or(altered.created), ..altered };
            }
            permission(catalog).map(|()| all)
        };
        let (catalog, staged) = self.stage_successors(run_all, *staging).await?.ok_or_else(no_successor)?;
        let mut tables = staged.iter().filter(|relation| relation.is_table());
        let mut steps = Vec::new();
        for (statement, _) in statements.iter().cloned() {
            let new = tables.next().ok_or_else(no_successor)?;
            steps.push((statement, [catalog.current(new.lineage).ok_or_else(no_successor)?.clone(), new.clone()]));
        }
        // This waits until what an earlier writer has left staged is rolled back.
        node.stage(&Vec::from_iter(steps.iter().map(|(_, [old, _])| old.id)), permission.clone())
            .await?
            .publish()
            .await?;
        for ((statement, versions), (_, filling)) in steps.iter().zip(statements) {
            let Filling::Carried(reading) = filling else { continue };
            let now = reading.time();
            let carrier = &Carrier::new(versions.clone(), statement, catalog.clone(), &self.session, now)?;
            let scan = Arc::new(Scan::everything(&versions[0])?);
            let rows = reading.scan(scan.clone());
            Copy { frontend: self, carrier, scan, permission: permission.clone() }.write(rows).await?;
        }
        futures::future::try_join_all(staged.iter().map(|relation| node.built(relation))).await?;
        Ok(Successors { staging, interim, steps })
    }
}

impl Successors {
    /// In the order of their statements.
    pub fn tables(&self) -> impl Iterator<Item = &Arc<Relation>> {
        self.steps.iter().map(|(_, [_, new])| new)
    }

    /// `catalog` with each in the place of the present version.
    pub fn switch(&self, mut catalog: Catalog, run: impl Fn(&Catalog, &Alter) -> Result<Altered>) -> Result<Catalog> {
        for (statement, [old, new]) in &self.steps {
            let switch = || catalog.switch(|catalog| run(catalog, statement), old, new, *self.interim);
            catalog = sql::budget::to_its_end(switch)?.catalog.ok_or_else(no_successor)?;
        }
        Ok(catalog.unstage(|staging| staging == *self.staging).catalog.unwrap_or(catalog))
    }
}

fn no_successor() -> Error {
    Error::internal("a table has got no successor")
}
