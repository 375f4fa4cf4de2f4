//! Column-packed trie batches, and the spines that merge them.
#![allow(unused, clippy::len_without_is_empty)]

mod api;
mod error;
mod place;
mod read;
mod rows;
mod schema;
mod time;
mod updates;

pub use api::*;
pub use error::{Error, Result};
pub use place::{PlaceRange, PlaceSet};
pub use read::Read;
pub use schema::{Column, Schema};
pub use time::{Generation, Time};
pub use updates::{Times, Updates};
