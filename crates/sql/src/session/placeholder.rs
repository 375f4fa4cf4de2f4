//! No query is answered from a view that pg_dump made only as a placeholder.
//!
//! pg_dump first creates some views as one row of NULLs, and replaces them further on. If that is refused, the row would stay.

use std::sync::Arc;

use crate::{Catalog, Error, Kind, Relation, Result, SqlState};

/// Fails if any of `relations` is one, or is made from one.
pub fn refuse_placeholders(catalog: &Catalog, relations: &[Arc<Relation>]) -> Result<()> {
    let Some(view) = catalog.with_all_inputs(relations).into_values().find(|it| is_placeholder(it)) else {
        return Ok(());
    };
    Err(Error::new(SqlState::new(b"55000"), format!("view \"{}\" is still pg_dump's placeholder", view.name))
        .with_detail("The dump's later CREATE OR REPLACE VIEW has failed, or has not been run.")
        .with_hint("Replace the view, or drop it."))
}

/// It goes by pg_dump's very layout, so that a view of NULLs which a user has written is read as ever.
fn is_placeholder(relation: &Relation) -> bool {
    let is_null = |line: &str| line.starts_with("    NULL::") && line.contains(" AS ");
    let mut lines = relation.sql.lines().skip_while(|line| !line.starts_with("CREATE VIEW "));
    relation.kind == Kind::View && lines.nth(1) == Some("SELECT") && lines.all(is_null)
}
