//! Names with their schemas, and the path along which a name without one is looked for.

use std::fmt;
use std::sync::Arc;

use repr::RelationId;
use serde::{Deserialize, Serialize};

use super::{TEMPORARY, is_temporary};
use crate::statement::{identifier, spelled};
use crate::{Error, Result, ast};

/// The schema that every cluster has.
pub const PUBLIC: &str = "public";
const DATABASES: [&str; 2] = ["deltrie", "postgres"];

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct QualifiedName {
    /// Empty for what is in no schema, such as a schema.
    #[serde(default = "public")]
    pub schema: String,
    pub name: String,
}

fn public() -> String {
    PUBLIC.to_owned()
}

impl QualifiedName {
    pub fn new(schema: &str, name: &str) -> Self {
        Self { schema: schema.to_owned(), name: name.to_owned() }
    }

    /// As a statement would say it on the default path.
    pub fn sql(&self) -> String {
        self.joined(spelled)
    }

    fn joined(&self, spell: impl Fn(&str) -> String) -> String {
        match &*self.schema {
            PUBLIC | "" => spell(&self.name),
            schema => format!("{}.{}", spell(schema), spell(&self.name)),
        }
    }
}

/// As Flight, files and messages say it: `orders` in `public`, and `shop.orders` elsewhere.
impl fmt::Display for QualifiedName {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.joined(str::to_owned))
    }
}

/// A name as a statement has it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WrittenName {
    pub schema: Option<String>,
    pub name: String,
}

impl WrittenName {
    pub fn of(name: &ast::ObjectName) -> Result<Self> {
        let parts = Vec::from_iter(name.0.iter().filter_map(|part| part.as_ident()).map(identifier));
        let (schema, own) = match &parts[..] {
            [own] => (None, own),
            [schema, own] => (Some(schema), own),
            [database, schema, own] if DATABASES.contains(&database.as_str()) => (Some(schema), own),
            _ => return Err(Error::unsupported(format!("a name in another database, such as {name},"))),
        };
        Ok(Self { schema: schema.cloned(), name: own.clone() })
    }

    pub fn sql(&self) -> String {
        Vec::from_iter(self.schema.iter().chain([&self.name]).map(|part| spelled(part))).join(".")
    }

    pub fn bare(name: &str) -> Self {
        Self { schema: None, name: name.to_owned() }
    }
}

impl From<&QualifiedName> for WrittenName {
    fn from(name: &QualifiedName) -> Self {
        Self { schema: Some(name.schema.clone()), name: name.name.clone() }
    }
}

impl fmt::Display for WrittenName {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.schema.iter().try_for_each(|schema| write!(formatter, "{schema}."))?;
        formatter.write_str(&self.name)
    }
}

/// The schemas that a name without one may be in, in order. As in PostgreSQL, those that don't exist are passed over.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SearchPath {
    /// `None` for `public` alone.
    chosen: Option<Arc<[String]>>,
    /// The session's temporary schema, which is searched first, and which `pg_temp` stands for.
    pub temporary: Option<(RelationId, Arc<str>)>,
}

impl SearchPath {
    pub const DEFAULT: Self = Self { chosen: None, temporary: None };

    /// Reads the setting, in which `$user` stands for `user`.
    pub fn parse(setting: &str, user: &str) -> Self {
        let mut is_quoted = false;
        let items = setting.split(|character| {
            is_quoted ^= character == '"';
            character == ',' && !is_quoted
        });
        let name = |written: &str| match written.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
            Some(quoted) => quoted.replace("\"\"", "\""),
            None => written.to_ascii_lowercase(),
        };
        let names = items.map(str::trim).map(name).filter(|name| !name.is_empty());
        let names = Vec::from_iter(names.map(|name| if name == "$user" { user.to_owned() } else { name }));
        Self { chosen: (names != [PUBLIC]).then(|| names.into()), temporary: None }
    }

    pub fn schemas(&self) -> impl Iterator<Item = &str> {
        let chosen = self.chosen.iter().flat_map(|schemas| schemas.iter().map(String::as_str));
        chosen.chain(self.chosen.is_none().then_some(PUBLIC))
    }

    /// This path, with `first` before it.
    pub(crate) fn after(&self, first: &str) -> Self {
        Self { chosen: Some([first].into_iter().chain(self.schemas()).map(str::to_owned).collect()), ..self.clone() }
    }

    pub fn temporary_schema(&self) -> Option<&str> {
        self.temporary.as_ref().map(|(_, name)| &**name)
    }

    /// What `name` may stand for, in order.
    pub(crate) fn candidates<'a>(&'a self, name: &'a WrittenName) -> impl Iterator<Item = QualifiedName> + 'a {
        let is_first = |_: &&str| name.schema.is_none() && self.schemas().all(|schema| schema != TEMPORARY);
        let first = self.temporary_schema().filter(is_first).map(|schema| QualifiedName::new(schema, &name.name));
        first.into_iter().chain(self.destinations(name))
    }

    /// Where something new that is called `name` may go, in order. That is never another session's temporary schema.
    pub(super) fn destinations<'a>(&'a self, name: &'a WrittenName) -> impl Iterator<Item = QualifiedName> + 'a {
        let searched = self.schemas().filter(|_| name.schema.is_none());
        let own = self.temporary_schema();
        let reachable = move |schema| match schema {
            TEMPORARY => own,
            _ if is_temporary(schema) && Some(schema) != own => None,
            _ => Some(schema),
        };
        let schemas = name.schema.as_deref().into_iter().chain(searched).filter_map(reachable);
        schemas.map(|schema| QualifiedName::new(schema, &name.name))
    }
}

impl Default for SearchPath {
    fn default() -> Self {
        Self::DEFAULT
    }
}
