//! Names for the depots and statuses, which the workload only numbers. The places are invented.

use anyhow::Result;
use client::Client;
use larchmont::workload::DEPOTS;

const TOWNS: [&str; 20] = [
    "Alder", "Birch", "Cedar", "Elm", "Fern", "Gorse", "Hazel", "Ivy", "Juniper", "Larch", "Maple", "Nettle", "Oak",
    "Pine", "Reed", "Rowan", "Sedge", "Thorn", "Willow", "Yew",
];
const PLACES: [&str; 20] = [
    "Docks", "Cross", "Junction", "Wharf", "Bridge", "Heath", "Vale", "Gate", "Quay", "Park", "Moor", "Mill", "Ferry",
    "Sidings", "Green", "Point", "Basin", "Field", "Lock", "Yard",
];
const STATUSES: [&str; 5] = ["booked", "being sorted", "in transit", "on a van", "delivered"];

/// Creates the tables `depot_names` and `status_names`.
pub async fn create(client: &Client) -> Result<()> {
    let depot = |id: usize| format!("{} {}", TOWNS[id % 20], PLACES[(id / 20 + id) % 20]);
    let depots = Vec::from_iter((0..DEPOTS as usize).map(depot));
    let tables = [("depot_names", "depot_id", depots), ("status_names", "status", STATUSES.map(String::from).into())];
    for (table, key, names) in tables {
        let rows = Vec::from_iter(names.iter().enumerate().map(|(id, name)| format!("({id}, '{name}')"))).join(", ");
        client.execute(&format!("CREATE TABLE {table} ({key} INTEGER PRIMARY KEY, name TEXT NOT NULL)")).await?;
        client.execute(&format!("INSERT INTO {table} VALUES {rows}")).await?;
    }
    Ok(())
}
