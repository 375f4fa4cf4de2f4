//! Enums and domains.
//!
//! A column of a domain has the domain's base type, and gets its constraints and its default. A new label of an enum
//! changes no stored value, so all that uses the enum is planned again onto the arrangements that it has.

use std::collections::BTreeSet;
use std::sync::Arc;

use repr::{EnumType, RelationId, SqlType};
use serde::{Deserialize, Serialize};

use super::object::DUPLICATE_OBJECT;
use super::{Altered, Body, Catalog, Input, Object, QualifiedName, SearchPath, Spelling, WrittenName};
use crate::bind::{Binder, Names};
use crate::budget::Planning;
use crate::scalar::Column;
use crate::statement::{parse_type, quote_literal, spelled};
use crate::{Alter, Error, Result, SqlState, ast, parse_expression};

const MAX_LABEL_BYTES: usize = 63;
/// Each field of the type lists them all.
const MAX_LABELS: usize = 10_000;
/// In all the fields of a catalog.
const MAX_LISTED_BYTES: usize = 32 << 20;

/// Its parts are in SQL.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Domain {
    /// Once it is created, this is never another domain.
    pub base: String,
    pub default: Option<String>,
    pub not_null: bool,
    /// Each one's name, and its condition of `VALUE`.
    pub checks: Vec<(String, String)>,
    /// What the names in its parts stand for. Earlier releases saved only what it depends on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub inputs: Option<Arc<[Input]>>,
}

#[derive(Clone, Debug)]
pub enum TypeChange {
    CreateEnum(Vec<String>),
    CreateDomain(Domain),
    AddLabel { label: String, if_not_exists: bool, place: Place },
    SetOwner(String),
}

#[derive(Clone, Debug)]
pub enum Place {
    Last,
    Before(String),
    After(String),
}

impl Domain {
    pub(super) fn statement(&self, name: &QualifiedName) -> String {
        let mut clauses = vec![format!("CREATE DOMAIN {} AS {}", name.sql(), self.base)];
        clauses.extend(self.default.iter().map(|default| format!("DEFAULT {default}")));
        clauses.extend(self.not_null.then(|| "NOT NULL".to_owned()));
        clauses.extend(self.checks.iter().map(|(name, test)| format!("CONSTRAINT {} CHECK ({test})", spelled(name))));
        clauses.join(" ")
    }
}

pub(super) fn enum_statement(labels: &[String], name: &QualifiedName) -> String {
    let labels = Vec::from_iter(labels.iter().map(|label| quote_literal(label)));
    format!("CREATE TYPE {} AS ENUM ({})", name.sql(), labels.join(", "))
}

impl Object {
    pub fn is_type(&self) -> bool {
        matches!(self.body, Body::Enum(_) | Body::Domain(_))
    }

    pub fn domain(&self) -> Option<&Domain> {
        if let Body::Domain(domain) = &self.body { Some(domain) } else { None }
    }

    pub fn as_enum(&self) -> Option<SqlType> {
        let Body::Enum(labels) = &self.body else { return None };
        Some(SqlType::Enum(Arc::new(EnumType { name: self.name.sql(), labels: labels.clone() })))
    }
}

impl Catalog {
    /// The type of a domain's values, and PostgreSQL's modifier for it.
    pub fn base_of(&self, object: &Object, domain: &Domain) -> Result<(SqlType, Option<i32>)> {
        let base = parse_type(&domain.base)?;
        let (declared, _) = Binder::new(self, None).in_domain(object, |binder| binder.declared_for_column(&base))?;
        let of_length = || i32::try_from(declared.max_characters()?).ok()?.checked_add(4);
        Ok((declared.data_type(), declared.precision().map(|it| it.type_modifier()).or_else(of_length)))
    }

    pub(super) fn change_type(&self, name: &WrittenName, change: &TypeChange, statement: &Alter) -> Result<Altered> {
        let path = &statement.path;
        let (depends_on, body) = match change {
            TypeChange::CreateEnum(labels) => (Vec::new(), Body::Enum(checked(labels.clone())?)),
            TypeChange::CreateDomain(domain) => {
                Planning::Definition.run(|| self.settled_domain(&name.name, domain.clone(), statement))?
            }
            TypeChange::AddLabel { label, if_not_exists, place } => {
                return self.add_label(self.object_named("type", name, path)?, label, place, *if_not_exists);
            }
            TypeChange::SetOwner(owner) => {
                self.check_keeps_owner(self.type_named(name, path)?.id, owner, statement)?;
                return Ok(Altered::nothing());
            }
        };
        let name = self.new_name(name, path)?;
        if self.objects().any(|object| object.is_type() && object.name == name) {
            return Err(Error::new(DUPLICATE_OBJECT, format!("type \"{name}\" already exists")));
        }
        let (catalog, id) = self.with_object(name, depends_on, body)?;
        Ok(Altered::creating(catalog, id))
    }

    /// What the names in the parts of a `domain` stand for.
    pub(crate) fn names_of(&self, domain: &Object) -> Names {
        if let Some(inputs) = domain.domain().and_then(|it| it.inputs.clone()) {
            return Names { inputs, is_settled: true, ..Names::default() };
        }
        // It has the parts of the domain that it is made from too.
        let (mut unnamed, mut pending) = (BTreeSet::new(), domain.depends_on.clone());
        while let Some(id) = pending.pop() {
            pending.extend(self.object(id).filter(|_| unnamed.insert(id)).iter().flat_map(|it| &it.depends_on));
        }
        Names { unnamed: unnamed.into_iter().collect(), is_settled: true, ..Names::default() }
    }

    /// Checks a domain, takes in the one that it is made from, and gives what it depends on. Its parts then mean the same on
    /// any path and in any zone.
    fn settled_domain(&self, name: &str, mut domain: Domain, statement: &Alter) -> Result<(Vec<RelationId>, Body)> {
        let mut binder = Binder::new(self, None).on_path(&statement.path);
        let (declared, parent) = binder.declared_for_column(&parse_type(&domain.base)?)?;
        let mut depends_on = BTreeSet::from_iter(binder.names.found().iter().map(|input| input.id));
        let data_type = declared.data_type();
        let settle = |sql: &mut String, bind: &dyn Fn(&mut Binder, &ast::Expr) -> Result<_>| {
            bind(
                &mut Binder::new(self, None).on_path(&statement.path).in_zone(&statement.zone),
                &parse_expression(sql)?,
            )?;
            *sql = self.expression_in_full(sql, &statement.path);
            // One of an earlier release has literals that are read in the zone of each table.
            if !statement.is_restored {
                *sql = self.with_offsets(sql, &statement.zone, bind)?;
            }
            Ok::<_, Error>(())
        };
        let value = [("value".to_owned(), Column::at(0, &data_type))];
        for (number, (own_name, condition)) in domain.checks.iter_mut().enumerate() {
            settle(condition, &|binder, condition| binder.check(condition, name, value.to_vec()))?;
            if own_name.is_empty() {
                *own_name = if number == 0 { format!("{name}_check") } else { format!("{name}_check{number}") };
            }
        }
        if let Some(default) = &mut domain.default {
            settle(default, &|binder, default| binder.column_default(default, name, &data_type))?;
        }
        domain.base = self.type_on_default_path(&domain.base, &statement.path);
        if let Some((object, parent)) = parent.and_then(|object| Some((object, object.domain()?))) {
            let base = self.printed_domain(object, parent, Spelling::OnDefaultPath).base;
            let parent = self.printed_domain(object, parent, Spelling::InFull);
            let checks = [parent.checks, domain.checks].concat();
            let (default, not_null) = (domain.default.or(parent.default), domain.not_null || parent.not_null);
            domain = Domain { base, default, not_null, checks, inputs: None };
        }
        let mut binder = Binder::new(self, None);
        binder.declared_for_column(&parse_type(&domain.base)?)?;
        for sql in domain.checks.iter().map(|(_, condition)| condition).chain(&domain.default) {
            binder.survey(&parse_expression(sql)?);
        }
        let inputs = binder.names.found();
        depends_on.extend(inputs.iter().map(|input| input.id));
        Ok((depends_on.into_iter().collect(), Body::Domain(Domain { inputs: Some(inputs.into()), ..domain })))
    }

    /// `data_type`, with the labels that its enum has by now, if it is of one.
    pub(crate) fn with_present_labels(&self, data_type: &SqlType) -> SqlType {
        if !data_type.is_of_enum() {
            return data_type.clone();
        }
        let mut types = self.objects.values().filter_map(|it| it.as_enum()).flat_map(|it| [it.clone(), it.array()]);
        types.find(|it| it.is_same_but_for_labels(data_type)).unwrap_or_else(|| data_type.clone())
    }

    /// Fails if its columns list too many labels, and more than those of the `earlier` catalog did.
    pub(super) fn check_room_for_labels(&self, earlier: &Self) -> Result<()> {
        let listed_bytes = |catalog: &Self| -> usize {
            let fields = catalog.relations().flat_map(|relation| relation.schema.fields());
            fields.map(|field| EnumType::bytes_in(field.metadata())).sum()
        };
        let has_enums = self.objects().any(|object| matches!(object.body, Body::Enum(_)));
        let bytes = if has_enums { listed_bytes(self) } else { 0 };
        if bytes <= MAX_LISTED_BYTES || bytes <= listed_bytes(earlier) {
            return Ok(());
        }
        let limit = format!("Each lists all its labels, and together they may take {} MiB.", MAX_LISTED_BYTES >> 20);
        Err(Error::new(SqlState::LIMIT_EXCEEDED, "there are too many columns of large enums")
            .with_detail(limit)
            .with_hint("Use TEXT, and keep the labels in a table."))
    }

    fn add_label(&self, object: &Object, label: &str, place: &Place, if_not_exists: bool) -> Result<Altered> {
        let Body::Enum(labels) = &object.body else { return Err(Error::internal("a type is no enum")) };
        if labels.iter().any(|own| own == label) {
            let exists = Error::new(DUPLICATE_OBJECT, format!("enum label \"{label}\" already exists"));
            return Altered::skipped_if(if_not_exists, exists);
        }
        let position = |neighbour: &String| {
            let message = || format!("\"{neighbour:.100}\" is not an existing enum label");
            let found = labels.iter().position(|own| own == neighbour);
            found.ok_or_else(|| Error::new(SqlState::INVALID_PARAMETER_VALUE, message()))
        };
        let index = match place {
            Place::Last => labels.len(),
            Place::Before(neighbour) => position(neighbour)?,
            Place::After(neighbour) => position(neighbour)? + 1,
        };
        let labels = checked([&labels[..index], &[label.to_owned()], &labels[index..]].concat())?;
        let extended = Object { body: Body::Enum(labels), ..object.clone() };
        let (old, new) = object.as_enum().zip(extended.as_enum()).expect("both are enums");
        let mut catalog = self.replace_object(extended);
        let (mut changed, mut effort) = (BTreeSet::from([object.id]), 0);
        // A relation depends only on older ones, so one pass finds them all.
        for relation in self.relations.values() {
            if relation.depends_on.iter().any(|id| changed.contains(id)) {
                changed.extend([relation.id, relation.lineage]);
                let mut definition = self.definitions[&relation.id].as_ref().clone();
                definition.accepted.iter_mut().try_for_each(|offer| offer.replace_type(&old, &new))?;
                effort += catalog.redefine(definition, &SearchPath::DEFAULT)?;
                if effort > super::MAX_EFFORT {
                    return Err(Error::new(SqlState::LIMIT_EXCEEDED, "too many large views depend on the enum")
                        .with_detail("All writes would have to wait while they are planned again.")
                        .with_hint("Drop some, add the label, and create them again."));
                }
                let arrangement = |catalog: &Self| Some(catalog.by_id(relation.id)?.layout.as_ref()?.arrangement);
                if arrangement(&catalog) != arrangement(self) {
                    let construct = format!("a new label while \"{}\" sorts by the enum or casts to it", relation.name);
                    return Err(
                        Error::unsupported(construct).with_hint("Drop that view, add the label, and create it again.")
                    );
                }
            }
        }
        catalog.prune_plan();
        Ok(Altered::to(catalog))
    }
}

fn checked(labels: Vec<String>) -> Result<Vec<String>> {
    let mut seen = BTreeSet::new();
    if let Some(twin) = labels.iter().find(|label| !seen.insert(*label)) {
        return Err(Error::new(SqlState::new(b"23505"), format!("enum label \"{twin:.100}\" is listed twice")));
    }
    if let Some(odd) = labels.iter().find(|label| label.len() > MAX_LABEL_BYTES || label.contains('\0')) {
        let error = Error::new(SqlState::new(b"42602"), format!("invalid enum label \"{odd:.100}\""));
        return Err(error.with_detail(format!("A label has at most {MAX_LABEL_BYTES} bytes.")));
    }
    if labels.len() > MAX_LABELS {
        return Err(Error::new(SqlState::LIMIT_EXCEEDED, format!("an enum has at most {MAX_LABELS} labels")));
    }
    Ok(labels)
}
