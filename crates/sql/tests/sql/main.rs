//! SQL from text to answers, on workers in this process.

mod answers;
mod catalog;
mod engine;
mod reads;
mod time;
mod tpch;
mod writes;
