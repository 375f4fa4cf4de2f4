//! What functions look up for each row. Each list is made once for a query, when it is first needed.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use super::functions::is_visible;
use super::references::is_object_visible;
use super::tables::{BUILT_IN, classes, oid_of, sequences};
use super::{Context, constraints};

#[derive(Default)]
pub struct Lists {
    relations: OnceLock<BTreeMap<i32, ListedName>>,
    constraints: OnceLock<BTreeMap<i32, String>>,
}

pub struct ListedName {
    pub schema: String,
    pub name: String,
    /// Whether the name alone leads to it.
    pub is_visible: bool,
}

impl Context {
    /// All that a `regclass` can stand for, by its number.
    pub(super) fn relation_names(&self) -> &BTreeMap<i32, ListedName> {
        self.lists.relations.get_or_init(|| {
            let classes = classes(&self.catalog);
            let own =
                classes.iter().map(|it| (it.oid, &*it.relation.qualified.schema, &*it.name, is_visible(self, it)));
            let sequences = sequences(&self.catalog)
                .map(|it| (oid_of(it.id), &*it.name.schema, &*it.name.name, is_object_visible(self, it)));
            let built_in = BUILT_IN.iter().map(|&(oid, schema, name)| (oid, schema, name, schema == "pg_catalog"));
            let listed = |(oid, schema, name, is_visible): (_, &str, &str, _)| {
                (oid, ListedName { schema: schema.to_owned(), name: name.to_owned(), is_visible })
            };
            own.chain(sequences).chain(built_in).map(listed).collect()
        })
    }

    pub(super) fn constraint_definitions(&self) -> sql::Result<&BTreeMap<i32, String>> {
        if let Some(made) = self.lists.constraints.get() {
            return Ok(made);
        }
        let all = constraints::all(self)?;
        Ok(self.lists.constraints.get_or_init(|| all.into_iter().map(|it| (it.oid, it.definition)).collect()))
    }
}
