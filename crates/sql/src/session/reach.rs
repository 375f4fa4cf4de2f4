//! Finds the rows that a statement can read, before it reads any, so that no others need be locked.

use datafusion::common::ScalarValue;
use repr::Time;

use super::{Prepared, bind_unoptimized};
use crate::budget::Planning;
use crate::logical_plan::{Origin, Tree};
use crate::{KeyedWrite, Result, Scan};

pub enum Reach {
    /// It reads and writes the row under one primary key.
    OneKey(KeyedWrite),
    /// These select all the rows that it reads, and perhaps others.
    Scans(Vec<Scan>),
}

impl Prepared {
    /// `now` is the transaction's. It is needed only if [`Self::uses_now`].
    pub fn reach(&self, now: Option<Time>, parameters: &[ScalarValue]) -> Result<Reach> {
        Planning::Statement.run(|| {
            if let Some(write) = self.keyed_from_template(parameters) {
                return Ok(Reach::OneKey(write));
            }
            let mut binder = self.binder(parameters);
            binder.transaction_time = now;
            let (bound, target) = bind_unoptimized(&mut binder, &self.statement)?;
            if let Some((table, change)) = target.as_ref().zip(binder.effects.row_change.take())
                && let Some(write) = KeyedWrite::new(table, change, self.schema())
            {
                return Ok(Reach::OneKey(write));
            }
            // A row's new key must be free, and may be any.
            let moves_rows = target.filter(|_| binder.moves_keys || binder.effects.assigns_key);
            let mut scans = Vec::from_iter(moves_rows.as_ref().map(Scan::everything).transpose()?);
            self.add_scans(&binder.optimized(bound).tree, &mut scans)?;
            Ok(Reach::Scans(scans))
        })
    }

    fn add_scans(&self, tree: &Tree, scans: &mut Vec<Scan>) -> Result<()> {
        match tree {
            Tree::Filter { input, predicates }
                if let Tree::Get { origin: Origin::Relation(relation), columns } = &**input =>
            {
                let known = Vec::from_iter(predicates.iter().filter(|it| !it.can_fail() && !it.uses_now()).cloned());
                scans.push(Scan::of(&self.catalog, relation, columns, &known, Vec::new())?);
            }
            Tree::Get {
                origin: Origin::Relation(relation) | Origin::Signed(relation) | Origin::Unsigned(relation),
                ..
            } => {
                scans.push(Scan::everything(relation)?);
            }
            _ => tree.inputs().into_iter().try_for_each(|input| self.add_scans(input, scans))?,
        }
        Ok(())
    }
}
