//! Checks the crate from outside, against a plain map.

mod batches;
mod damage;
mod places;
mod reference;
mod spines;
