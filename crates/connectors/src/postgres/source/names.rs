//! What our tables are called.
//!
//! Names go by the tables' saved shapes, and a shape is saved only with the rows that belong to it. So a name passes from one table
//! to another at the position at which it did upstream. A table that is being copied or rebuilt, or has stopped, has an outdated
//! shape. It claims no name, and keeps its own only until another claims that.

use std::collections::HashSet;

use sql::{Catalog, Connector, QualifiedName, Result, quote_identifier};

use super::shape::Shape;
use super::tables::Followed;
use crate::migration::{alter, aside, current};

const MAX_NAME_BYTES: usize = 63;

/// A table's schema and name upstream.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Theirs<'a>(&'a str, &'a str);

struct Entry<'a> {
    ours: &'a str,
    theirs: Theirs<'a>,
    /// What it was called upstream before the shapes that are now being saved.
    former: Theirs<'a>,
    is_settled: bool,
    is_stopped: bool,
}

/// Gives the name that a table asks for in one round.
type Claim<'a> = &'a dyn Fn(&Entry) -> Option<String>;

impl<'a> Theirs<'a> {
    fn of(shape: &'a Shape) -> Self {
        Self(&shape.schema, &shape.name)
    }

    fn is_public(self) -> bool {
        self.0 == "public"
    }

    /// The name with its schema before it, for when another table has the plain one.
    fn prefixed(self) -> String {
        let name = format!("{}_{}", self.0, self.1);
        name[..name.floor_char_boundary(MAX_NAME_BYTES)].to_owned()
    }
}

/// What a new table for `shape` can be called in `schema`, if either of its names is free.
pub fn free_name(catalog: &Catalog, schema: &str, shape: &Shape) -> Option<String> {
    [shape.name.clone(), Theirs::of(shape).prefixed()].into_iter().find(|name| !is_taken(catalog, schema, name))
}

pub fn is_taken(catalog: &Catalog, schema: &str, name: &str) -> bool {
    catalog.relation(&QualifiedName::new(schema, name).to_string()).is_ok()
}

/// Gives the tables of `source` their names. `before` has them with their last shapes. Says whether any has got another.
pub fn rename_tables(catalog: &mut Catalog, source: &mut Connector, before: &[Followed]) -> Result<bool> {
    let all = Followed::all(catalog, source)?;
    let entries = Vec::from_iter(all.iter().map(|Followed { relation, shape }| {
        let former = before.iter().find(|it| it.relation.lineage == relation.lineage).map_or(shape, |it| &it.shape);
        let is_stopped = source.why_stopped(relation.lineage).is_some();
        Entry {
            ours: &relation.qualified.name,
            theirs: Theirs::of(shape),
            former: Theirs::of(former),
            is_settled: !is_stopped && !source.unsettled.contains_key(&relation.lineage),
            is_stopped,
        }
    }));
    let ours = HashSet::<_>::from_iter(entries.iter().map(|it| it.ours));
    let names = deal(&entries, |name| !ours.contains(name) && is_taken(catalog, &source.name, name));
    let mut has_renamed = false;
    for (table, name) in all.iter().zip(&names).filter(|(it, name)| it.relation.qualified.name != **name) {
        let mut trial = catalog.clone();
        let mut rename = |table, name: &str| {
            let table = current(&trial, table)?;
            alter(&mut trial, &table, &format!("RENAME TO {}", quote_identifier(name)))
        };
        let holder = catalog.relation(&QualifiedName::new(&source.name, name).to_string());
        let interim = aside(name, |it| is_taken(catalog, &source.name, it) || names.iter().any(|name| name == it));
        let made_way = holder.map_or(Ok(()), |holder| rename(holder.lineage, &interim));
        // Something else than a relation may have the name.
        if made_way.and_then(|()| rename(table.relation.lineage, name)).is_ok() {
            (*catalog, has_renamed) = (trial, true);
        }
    }
    if has_renamed {
        Followed::save_all(catalog, source, &all)?;
        Followed::restate_stops(catalog, source)?;
    }
    Ok(has_renamed)
}

/// The name for each of the `entries`. Those that `is_foreign` belong to relations that are not the source's.
fn deal(entries: &[Entry], is_foreign: impl Fn(&str) -> bool) -> Vec<String> {
    let (mut names, mut dealt) = (vec![None; entries.len()], HashSet::new());
    let mut order = Vec::from_iter(0..entries.len());
    order.sort_by_key(|&at| (!entries[at].theirs.is_public(), entries[at].theirs));
    let public = entries.iter().filter(|it| it.theirs.is_public() && !it.is_stopped).map(|it| it.theirs.1);
    let public = HashSet::<_>::from_iter(public);
    let may_have = |it: &Entry, name: &str| {
        name == it.theirs.prefixed() || name == it.theirs.1 && (it.theirs.is_public() || !public.contains(name))
    };
    let is_kept = |name: &str| entries.iter().any(|it| !it.is_settled && it.ours == name);
    let heritage = |it: &Entry| {
        let last = (it.theirs != it.former).then(|| entries.iter().find(|other| other.former == it.theirs)).flatten();
        last.map(|last| last.ours.to_owned())
    };
    // Each round deals out the names that are still free to the settled tables that still have none.
    let rounds: [Claim; 5] = [
        &|it| it.theirs.is_public().then(|| it.theirs.1.to_owned()),
        &heritage,
        &|it| Some(it.ours.to_owned()),
        &|it| (!is_kept(it.theirs.1)).then(|| it.theirs.1.to_owned()),
        &|it| Some(it.theirs.prefixed()),
    ];
    for claim in rounds {
        for &at in order.iter().filter(|&&at| entries[at].is_settled) {
            if names[at].is_none() {
                let is_free = |name: &String| !is_foreign(name) && dealt.insert(name.clone());
                names[at] = claim(&entries[at]).filter(|name| may_have(&entries[at], name)).filter(is_free);
            }
        }
    }
    let is_used = |name: &str| is_foreign(name) || entries.iter().any(|it| it.ours == name);
    let name = |(entry, name): (&Entry, Option<String>)| {
        name.unwrap_or_else(|| {
            let own = (!dealt.contains(entry.ours)).then(|| entry.ours.to_owned());
            let name = own.unwrap_or_else(|| aside(entry.ours, |name| dealt.contains(name) || is_used(name)));
            dealt.insert(name.clone());
            name
        })
    };
    entries.iter().zip(names).map(name).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each table has our name, its former one upstream, and its present one, which one that is being copied lacks.
    fn dealt(tables: &[(&str, &str, &str)]) -> Vec<String> {
        fn theirs(name: &str) -> Theirs<'_> {
            name.split_once('.').map_or(Theirs("public", name), |(schema, name)| Theirs(schema, name))
        }
        let entries = tables.iter().map(|&(ours, former, now)| Entry {
            ours,
            theirs: theirs(if now.is_empty() { former } else { now }),
            former: theirs(former),
            is_settled: !now.is_empty(),
            is_stopped: false,
        });
        deal(&Vec::from_iter(entries), |name| name == "view")
    }

    #[test]
    fn a_name_goes_to_the_table_that_has_taken_its_place_upstream() {
        assert_eq!(dealt(&[("t", "t", "u"), ("u", "u", "t")]), ["u", "t"]);
        assert_eq!(dealt(&[("t", "live.t", "a.t"), ("a_t", "a.t", "live.t")]), ["a_t", "t"]);
        assert_eq!(dealt(&[("t", "t", ""), ("u", "u", "t")]), ["t_former_1", "t"]);
    }

    #[test]
    fn the_plain_name_is_kept_for_a_table_in_public_that_is_being_copied() {
        assert_eq!(dealt(&[("t", "t", "old.t"), ("public_t", "t", "")]), ["old_t", "public_t"]);
        assert_eq!(dealt(&[("t", "t", ""), ("old_t", "old.t", "old.t")]), ["t", "old_t"]);
    }

    #[test]
    fn no_name_is_taken_from_a_users_relation() {
        assert_eq!(dealt(&[("t", "t", "view")]), ["public_view"]);
    }
}
