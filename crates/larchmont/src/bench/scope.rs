//! Which rows a check covers, and which load machine reads each.
//!
//! Over all load machines, the queries return exactly the rows that [`Scope::covers`], once each.

use super::Settings;
use crate::workload::Relation;

#[derive(Clone, Copy, Debug)]
pub enum Scope {
    /// Everything, divided among the load machines.
    AtRest,
    /// A bounded slice of each relation that has a row for a parcel, which is another on each turn.
    /// One machine reads each relation, since every query costs the workers a whole scan.
    UnderLoad { turn: u32 },
}

/// The parcels whose ids leave `residue` modulo `modulus`.
#[derive(Clone, Copy, Debug)]
pub struct Slice {
    modulus: u64,
    residue: u64,
}

impl Slice {
    const ALL: Self = Self { modulus: 1, residue: 0 };

    pub fn contains(self, parcel_id: i64) -> bool {
        self.modulus == 1 || parcel_id as u64 % self.modulus == self.residue
    }
}

impl Scope {
    /// The parcels whose rows in `relation` are checked, or nothing if there is no such relation.
    pub fn covers(self, relation: Relation, settings: &Settings) -> Option<Slice> {
        if relation == Relation::Worklist && !settings.hot {
            return None;
        }
        let (Self::UnderLoad { turn }, Some(percent)) = (self, percent_of_parcels(relation)) else {
            return Some(Slice::ALL);
        };
        let modulus = (settings.workload.parcels * percent / 100).div_ceil(settings.check_rows.max(1)).max(1);
        Some(Slice { modulus, residue: u64::from(turn) % modulus })
    }

    /// The query for this load machine's part, if it has one.
    pub fn query(self, relation: Relation, settings: &Settings) -> Option<String> {
        let Settings { machine, machines, .. } = *settings;
        let covered = self.covers(relation, settings)?;
        let turn = if let Self::UnderLoad { turn } = self { turn } else { 0 };
        let Slice { modulus, residue } = match (self, percent_of_parcels(relation)) {
            (Self::AtRest, Some(_)) => Slice { modulus: machines.into(), residue: machine.into() },
            _ if (turn + relation as u32) % machines == machine => covered,
            _ => return None,
        };
        // A column may be added to the table during a run.
        let charge = settings.format.charge();
        let of_parcels = format!("parcel_id, customer_id, depot_id, route_id, status, weight_g, {charge}, promised_at");
        let columns = if matches!(relation, Relation::Parcels) { &of_parcels } else { "*" };
        let all = format!("SELECT {columns} FROM {}", relation.name());
        let id = settings.format.parcel_number();
        Some(if modulus == 1 { all } else { format!("{all} WHERE {id} % {modulus} = {residue}") })
    }
}

/// Roughly how many of the parcels have a row of their own in `relation`, if any do.
fn percent_of_parcels(relation: Relation) -> Option<u64> {
    match relation {
        Relation::Parcels => Some(100),
        Relation::Worklist => Some(20),
        Relation::LateParcels => Some(6),
        Relation::Routes | Relation::DepotInventory | Relation::CustomerTotals => None,
    }
}
