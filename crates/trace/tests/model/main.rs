//! Checks the crate from outside, against a plain map.

mod batches;
mod cold;
mod damage;
mod fronts;
mod garbage;
mod huge_rows;
mod key_hashes;
mod key_order;
mod projections;
mod reference;
mod searches;
mod spines;
mod upserts;
