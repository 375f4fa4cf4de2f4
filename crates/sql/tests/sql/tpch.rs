//! TPC-H's 22 queries on a small database, through inserts, updates and deletes on every table.

use std::fmt::Display;

use tpchgen::generators::{
    CustomerGenerator, LineItemGenerator, NationGenerator, OrderGenerator, PartGenerator, PartSuppGenerator,
    RegionGenerator, SupplierGenerator,
};

const SCALE: f64 = 0.005;

fn insert(table: &str, rows: impl Iterator<Item = impl Display>) -> String {
    let values = |row| format!("('{}')", format!("{row}").trim_end_matches('|').replace('|', "','"));
    format!("INSERT INTO {table} VALUES {};\n", Vec::from_iter(rows.map(values)).join(","))
}

#[test]
fn all_tpch_queries_equal_postgresql_through_changes_to_every_table() {
    let load = [
        insert("region", RegionGenerator::new(SCALE, 1, 1).iter()),
        insert("nation", NationGenerator::new(SCALE, 1, 1).iter()),
        insert("supplier", SupplierGenerator::new(SCALE, 1, 1).iter()),
        insert("customer", CustomerGenerator::new(SCALE, 1, 1).iter()),
        insert("part", PartGenerator::new(SCALE, 1, 1).iter()),
        insert("partsupp", PartSuppGenerator::new(SCALE, 1, 1).iter()),
        insert("orders", OrderGenerator::new(SCALE, 1, 1).iter()),
        insert("lineitem", LineItemGenerator::new(SCALE, 1, 1).iter()),
    ];
    let mut steps = Vec::from_iter(include_str!("answers/tpch.sql").split("\n\n").map(str::to_owned));
    steps.insert(1, load.concat());
    crate::answers::check("tpch", &steps);
}
