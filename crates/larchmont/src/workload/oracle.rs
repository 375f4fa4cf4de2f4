//! The views, computed from scratch, one parcel at a time.

use std::iter::Sum;
use std::ops::{Index, IndexMut};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::relation::region;
use super::{DELIVERED, Digest, Format, Generator, NULL, Parcel, Relation, WAITING};

/// A digest of each relation, with its columns in their SQL order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answers([Digest; Relation::ALL.len()]);

impl Answers {
    /// What the relations hold once all that `generators` have made is in.
    pub fn from_scratch(generators: &[Generator], format: Format) -> Self {
        let (mut answers, mut etas) = (Self::default(), Etas::default());
        for route in generators.iter().flat_map(Generator::routes) {
            etas.insert(route.route_id.into(), route.eta).expect("generated ids are dense");
            answers.add(Relation::Routes, &route.columns(), 1);
        }
        let oracle = Oracle { format, etas };
        for parcel in generators.iter().flat_map(Generator::parcels) {
            oracle.rows(&parcel, |relation, row| answers.add(relation, row, 1));
        }
        answers
    }

    /// Adds a row of `relation`, `diff` times.
    #[inline]
    pub fn add(&mut self, relation: Relation, row: &[i64], diff: i64) {
        self[relation].add(relation, row, diff);
    }
}

impl Index<Relation> for Answers {
    type Output = Digest;

    fn index(&self, relation: Relation) -> &Digest {
        &self.0[relation as usize]
    }
}

impl IndexMut<Relation> for Answers {
    fn index_mut(&mut self, relation: Relation) -> &mut Digest {
        &mut self.0[relation as usize]
    }
}

impl Sum for Answers {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |mut sum, part| {
            sum.0.iter_mut().zip(part.0).for_each(|(digest, part)| *digest += part);
            sum
        })
    }
}

/// Each route's time of arrival.
#[derive(Clone, Debug, Default)]
pub struct Etas(Vec<i64>);

impl Etas {
    const MAX_ROUTES: usize = 1 << 28;

    pub fn insert(&mut self, route_id: i64, eta: i64) -> Result<()> {
        let index = usize::try_from(route_id).ok().filter(|&index| index < Self::MAX_ROUTES);
        let index = index.with_context(|| format!("Larchmont has no route {route_id}"))?;
        self.0.resize(self.0.len().max(index + 1), NULL);
        self.0[index] = eta;
        Ok(())
    }

    fn get(&self, route_id: i64) -> Option<i64> {
        self.0.get(usize::try_from(route_id).ok()?).copied().filter(|&eta| eta != NULL)
    }
}

/// Says what one parcel adds to each relation, given the routes.
#[derive(Clone, Debug)]
pub struct Oracle {
    pub format: Format,
    pub etas: Etas,
}

impl Oracle {
    /// Calls `emit` with each row that is due to `parcel`. In a grouped view it is a group of one.
    #[inline]
    pub fn rows(&self, parcel: &Parcel, mut emit: impl FnMut(Relation, &[i64])) {
        let row = self.format.columns(parcel);
        let [id, customer, depot, route, status, weight, charge, promised_at] = row;
        emit(Relation::Parcels, &row);
        emit(Relation::CustomerTotals, &[customer, 1, charge]);
        if parcel.status == WAITING {
            emit(Relation::Worklist, &[region(depot), depot, id]);
        }
        if parcel.status != DELIVERED {
            emit(Relation::DepotInventory, &[depot, status, 1, weight]);
            if let Some(eta) = self.etas.get(route).filter(|&eta| eta > promised_at) {
                emit(Relation::LateParcels, &[id, customer, depot, route, eta - promised_at]);
            }
        }
    }
}
