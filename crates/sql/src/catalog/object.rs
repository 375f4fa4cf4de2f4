//! What the catalog holds beside relations and users. None of it is planned.
//!
//! Each kind of object has its own names, and takes its ids from the same counter as relations do.

use std::sync::Arc;

use repr::RelationId;
use serde::{Deserialize, Serialize};

use super::{Altered, Catalog, PUBLIC, QualifiedName, SearchPath, WrittenName};
use crate::{Error, Result, SqlState};

/// Their tables are not in the catalog.
const BUILT_IN_SCHEMAS: [&str; 3] = ["pg_catalog", "information_schema", "system"];
pub(super) const UNDEFINED_SCHEMA: SqlState = SqlState::new(b"3F000");
pub(super) const UNDEFINED_OBJECT: SqlState = SqlState::new(b"42704");
pub(super) const DUPLICATE_OBJECT: SqlState = SqlState::new(b"42710");

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Object {
    pub id: RelationId,
    pub name: QualifiedName,
    /// Objects, and relations by their lineage. They can't be dropped without it.
    pub depends_on: Vec<RelationId>,
    /// What it is dropped with: an object, or a relation by its lineage.
    pub owner: Option<RelationId>,
    pub body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    Schema,
    Sequence(super::Sequence),
    /// Its labels, in order.
    Enum(Vec<String>),
    Domain(super::Domain),
}

impl Body {
    /// Those that `DROP` knows.
    pub(crate) const NOUNS: &[&str] = &["schema", super::SEQUENCE, "type", "domain"];

    /// What it is called in SQL.
    pub fn noun(&self) -> &'static str {
        match self {
            Self::Schema => "schema",
            Self::Sequence(_) => super::SEQUENCE,
            Self::Enum(_) => "type",
            Self::Domain(_) => "domain",
        }
    }
}

impl Catalog {
    /// In the order of their creation.
    pub fn objects(&self) -> impl Iterator<Item = &Arc<Object>> {
        self.objects.values()
    }

    pub fn object(&self, id: RelationId) -> Option<&Arc<Object>> {
        self.objects.get(&id)
    }

    /// One whose own schema is empty is found by its name alone.
    pub fn object_named(&self, noun: &str, name: &WrittenName, path: &SearchPath) -> Result<&Arc<Object>> {
        self.check_temporary_is_there(path)?;
        let in_no_schema = name.schema.is_none().then(|| QualifiedName::new("", &name.name));
        let found = path.candidates(name).chain(in_no_schema).find_map(|name| self.find_object(noun, &name));
        found.ok_or_else(|| match noun {
            "schema" => no_schema(&name.name),
            _ => Error::new(UNDEFINED_OBJECT, format!("{noun} \"{name}\" does not exist")),
        })
    }

    /// Enums and domains share their names.
    pub(crate) fn type_named(&self, name: &WrittenName, path: &SearchPath) -> Result<&Arc<Object>> {
        self.check_temporary_is_there(path)?;
        let find = |name: QualifiedName| self.objects().find(|object| object.is_type() && object.name == name);
        let missing = || Error::new(UNDEFINED_OBJECT, format!("type \"{name}\" does not exist"));
        path.candidates(name).find_map(find).ok_or_else(missing)
    }

    pub(super) fn find_object(&self, noun: &str, name: &QualifiedName) -> Option<&Arc<Object>> {
        self.objects().find(|object| object.name == *name && object.body.noun() == noun)
    }

    /// This catalog with one more object, and its id. `name` is from [`Self::new_name`], or has an empty schema.
    pub fn with_object(
        &self,
        name: QualifiedName,
        depends_on: Vec<RelationId>,
        body: Body,
    ) -> Result<(Self, RelationId)> {
        if self.find_object(body.noun(), &name).is_some() {
            return Err(Error::new(DUPLICATE_OBJECT, format!("{} \"{name}\" already exists", body.noun())));
        }
        let object = Object { id: self.next_id, name, depends_on, owner: None, body };
        self.room_for(&object)?;
        let mut catalog = self.replace_object(object);
        catalog.next_id.0 += 1;
        Ok((catalog, self.next_id))
    }

    /// This catalog with `object` in place of the one that has its id.
    pub fn replace_object(&self, object: Object) -> Self {
        let mut catalog = self.clone();
        catalog.objects.insert(object.id, Arc::new(object));
        catalog
    }

    /// The id and the name of each schema that has been created.
    pub fn schemas(&self) -> impl Iterator<Item = (RelationId, &str)> {
        self.objects().filter(|it| matches!(it.body, Body::Schema)).map(|it| (it.id, it.name.name.as_str()))
    }

    pub fn has_schema(&self, name: &str) -> bool {
        name == PUBLIC || self.schemas().any(|(_, schema)| schema == name)
    }

    /// Where `CREATE` puts what is called `name`.
    pub fn new_name(&self, name: &WrittenName, path: &SearchPath) -> Result<QualifiedName> {
        path.destinations(name).find(|name| self.has_schema(&name.schema)).ok_or_else(|| match &name.schema {
            Some(schema) if BUILT_IN_SCHEMAS.contains(&schema.as_str()) => {
                Error::unsupported(format!("creating anything in the schema {schema}"))
            }
            Some(schema) => no_schema(schema),
            None => Error::new(UNDEFINED_SCHEMA, "no schema has been selected to create in"),
        })
    }

    pub(super) fn create_schema(&self, name: &str, if_not_exists: bool) -> Result<Altered> {
        if self.has_schema(name) || BUILT_IN_SCHEMAS.contains(&name) {
            let exists = Error::new(SqlState::new(b"42P06"), format!("schema \"{name}\" already exists"));
            return Altered::skipped_if(if_not_exists, exists);
        }
        if name.starts_with("pg_") {
            return Err(Error::new(SqlState::new(b"42939"), format!("unacceptable schema name \"{name}\"")));
        }
        let (catalog, id) = self.with_object(QualifiedName::new("", name), Vec::new(), Body::Schema)?;
        Ok(Altered::creating(catalog, id))
    }
}

pub(super) fn no_schema(name: &str) -> Error {
    Error::new(UNDEFINED_SCHEMA, format!("schema \"{name}\" does not exist"))
}
