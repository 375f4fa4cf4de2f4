//! The function whose results differ in [`Version::REHEARSED`]. It also shows how to change one. No release has it.

use std::borrow::Cow;

use repr::Version;

use super::{Body, Builtin, Row, TEXT, function};
use crate::Result;

pub(super) const FUNCTIONS: &[Builtin] =
    &[function("initcap", &[TEXT], TEXT, Body::Text(shouted)).since(Version::REHEARSED)];

fn shouted(row: Row<'_>) -> Result<Option<Cow<'_, str>>> {
    Ok(Some(row.text(0).to_uppercase().into()))
}
