//! SQL from text to answers, on workers in this process.

mod answers;
mod barriers;
mod binding;
mod catalog;
mod clauses;
mod engine;
mod frozen_plans;
mod joins;
mod limits;
mod negative;
mod reads;
mod recursion;
mod sharing;
mod time;
mod tpch;
mod values;
mod writes;
