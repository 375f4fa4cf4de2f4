//! Proves that a catalog's statements would make it again, before a backup or a dump relies on them.
//!
//! They are run in an empty catalog, and each must give something of the same *meaning*. That is a text made from what was
//! bound, never from SQL, in which nothing is called by its id. So it catches any mistake in printing a definition.

use std::collections::BTreeSet;

use repr::{RelationId, SqlType};

use super::{Body, Catalog, Edition, Form, Kind, Listed, Object, PUBLIC, Relation, Sequence};
use crate::bind::Binder;
use crate::budget::Planning;
use crate::scalar::Scalar;
use crate::{Error, Result, parse_expression, quote_identifier, quote_literal};

/// A relation or another object that its statement would not make again.
#[derive(Debug)]
pub struct Unproved {
    pub name: String,
    /// What it is, if it is no relation.
    pub noun: Option<&'static str>,
    pub why: String,
    /// For a table: a statement of the current edition that makes one with just its columns and its key.
    pub bare: Option<String>,
}

impl Catalog {
    /// What a restore would not bring back as it is. Views that are set aside don't count, as no restore creates them.
    pub fn unproved(&self) -> Vec<Unproved> {
        self.unproved_by(|_, statement| statement)
    }

    /// `printed` can spoil a statement, for tests.
    fn unproved_by(&self, printed: impl Fn(&str, String) -> String) -> Vec<Unproved> {
        let mut copy = Self::empty_at(self.version());
        let mut unproved = Vec::new();
        let is_restored = |listed: &Listed| listed.noun.is_some() || self.by_id(listed.id).is_some();
        for Listed { id, name, noun, sql, .. } in self.listed().filter(is_restored) {
            match self.copy_of(id, &printed(&name, sql), &copy) {
                Ok(larger) => copy = larger,
                Err(why) => {
                    let bare = self.by_id(id).and_then(|relation| bare_statement(relation, &copy));
                    let with_bare = bare.as_ref().and_then(|sql| copy.recreate(sql, Edition::CURRENT.number()).ok());
                    copy = with_bare.map_or(copy, |(larger, _)| larger);
                    unproved.push(Unproved { name, noun, why, bare });
                }
            }
        }
        unproved
    }

    /// `copy`, with what `sql` creates, if that is the same as what has this `id` here. Otherwise says why not.
    fn copy_of(&self, id: RelationId, sql: &str, copy: &Self) -> Result<Self, String> {
        let edition = self.edition_of(id).unwrap_or(Edition::CURRENT).number();
        let (copy, new_id) = copy.recreate(sql, edition).map_err(|error| format!("its statement fails: {error}"))?;
        // A restore plans by the cluster's version, as the rebuild of a pinned view is about to.
        let is_pinned = self.definitions.get(&id).is_some_and(|it| it.pin.is_some() && !it.is_table());
        let meaning = |catalog: &Self, id| {
            let facts = Planning::Replay.run(|| match (catalog.object(id), catalog.by_id(id)) {
                (Some(object), _) => catalog.meaning_of_object(object),
                (_, Some(relation)) => catalog.meaning_of_relation(relation, is_pinned),
                _ => Err(Error::internal("a statement has created nothing")),
            });
            facts.map_err(|error| format!("it can't be bound: {error}"))
        };
        let (own, other) = (meaning(self, id)?, meaning(&copy, new_id)?);
        match own.iter().zip(&other).find(|(own, other)| own != other) {
            Some(((aspect, _), _)) => Err(format!("its statement would give it {aspect}")),
            None => Ok(copy),
        }
    }

    fn meaning_of_object(&self, object: &Object) -> Result<Meaning> {
        let body = match &object.body {
            Body::Schema => String::new(),
            Body::Enum(labels) => format!("{labels:?}"),
            Body::Sequence(Sequence { bits, increment, min, max, cycles, next, .. }) => {
                format!("{:?}", (bits, increment, min, max, cycles, next))
            }
            Body::Domain(domain) => {
                let parts = (domain.not_null, domain.default.is_some(), domain.checks.len());
                format!("{:?} {parts:?}", self.base_of(object, domain)?)
            }
        };
        Ok(vec![
            ("another name", format!("{} {:?}", object.body.noun(), object.name)),
            ("other values", body),
            ("other types or sequences", self.names_of_objects(&self.named_by(object)?)),
        ])
    }

    fn meaning_of_relation(&self, relation: &Relation, is_pinned: bool) -> Result<Meaning> {
        let fields = relation.schema.fields().iter();
        let columns = fields.map(|it| (it.name(), SqlType::of_field(it), relation.is_table() && it.is_nullable()));
        let mut meaning = vec![
            ("another name", format!("{} {:?}", relation.kind.noun(), relation.qualified)),
            (
                "other options",
                format!(
                    "{:?}",
                    (relation.retain, relation.refuses_duplicates, relation.is_paused, relation.has_backpressure)
                ),
            ),
        ];
        if !is_pinned {
            meaning.push(("other columns", format!("{:?}", Vec::from_iter(columns))));
        }
        // The planner chooses a view's key by what it can share.
        if relation.form != Form::View {
            let key = relation.layout.as_ref().map(|layout| (&layout.key, &layout.sort_keyed));
            meaning.push(("another key", format!("{} {key:?}", relation.kind == Kind::UpsertTable)));
        }
        match (relation.query()?, relation.kind) {
            _ if is_pinned => {}
            (Some(query), _) => {
                let bound = Binder::of_definition(self, relation, &relation.inputs).query(&query)?;
                meaning.push(("another query", super::labels::of(&bound)));
            }
            (None, Kind::Index { on }) => {
                meaning.push(("another table", format!("{:?}", self.by_id(on).map(|on| &on.qualified))));
            }
            (None, _) => {
                let shown = |scalar: &Option<Scalar>| scalar.as_ref().map(Scalar::to_string);
                let rules = relation.rules.iter().map(|rule| {
                    let limits = (rule.max_characters, rule.precision, rule.refuses_values);
                    (shown(&rule.default), shown(&rule.generated), limits)
                });
                let checks = BTreeSet::from_iter(relation.checks.iter().map(|check| check.condition.to_string()));
                let expiry = relation.expiry.as_ref().map(|expiry| expiry.instant.to_string());
                let watermark = relation.watermark.as_ref().map(|it| (it.column, it.delay));
                meaning.extend([
                    ("other types or sequences", self.names_of_objects(&relation.depends_on)),
                    ("other defaults or limits", format!("{:?}", Vec::from_iter(rules))),
                    ("other checks", format!("{checks:?}")),
                    ("another expiry", format!("{expiry:?}")),
                    ("another watermark", format!("{} {watermark:?}", relation.is_append_only)),
                ]);
            }
        }
        Ok(meaning)
    }

    /// What the parts of a domain name. It depends on more: on the domain that it has taken in, even if no part is left of that.
    fn named_by(&self, object: &Object) -> Result<Vec<RelationId>> {
        let Some(domain) = object.domain() else { return Ok(object.depends_on.clone()) };
        Binder::new(self, None).in_domain(object, |binder| {
            binder.declared_for_column(&crate::statement::parse_type(&domain.base)?)?;
            for sql in domain.checks.iter().map(|(_, condition)| condition).chain(&domain.default) {
                binder.survey(&parse_expression(sql)?);
            }
            Ok(binder.names.found().iter().map(|input| input.id).collect())
        })
    }

    fn names_of_objects(&self, ids: &[RelationId]) -> String {
        let objects = ids.iter().filter_map(|id| self.object(*id));
        format!("{:?}", BTreeSet::from_iter(objects.map(|object| (object.body.noun(), object.name.sql()))))
    }
}

/// Facts about a definition, each with how to say that it differs.
type Meaning = Vec<(&'static str, String)>;

/// Made from the bound table alone, with every name in quotes. An enum that `copy` lacks gives way to `TEXT`.
fn bare_statement(table: &Relation, copy: &Catalog) -> Option<String> {
    let Form::Table(form) = &table.form else { return None };
    let mut elements = Vec::from_iter(table.schema.fields().iter().map(|field| {
        let own = SqlType::of_field(field);
        let item = own.item().unwrap_or(&own);
        let data_type = match item {
            SqlType::Enum(_) if copy.objects().all(|it| it.as_enum().as_ref() != Some(item)) => SqlType::Text,
            // Without a length, it would hold one character.
            SqlType::Char => SqlType::Text,
            _ => own.clone(),
        };
        format!("{} {data_type}{}", quote_identifier(field.name()), if field.is_nullable() { "" } else { " NOT NULL" })
    }));
    let key = table.layout.as_ref()?.key.iter().map(|&column| table.schema.field(column).name());
    let options = if table.kind == Kind::UpsertTable {
        elements.push(format!("PRIMARY KEY ({})", Vec::from_iter(key.map(|it| quote_identifier(it))).join(", ")));
        format!(" WITH (on_conflict = '{}')", if table.refuses_duplicates { "error" } else { "replace" })
    } else if form.option("key").is_some() {
        let key = Vec::from_iter(key.map(|name| format!("\"{name}\""))).join(", ");
        format!(" WITH (key = {})", quote_literal(&key))
    } else {
        String::new()
    };
    let schema = Some(&table.qualified.schema).filter(|schema| *schema != PUBLIC);
    let name = Vec::from_iter(schema.into_iter().chain([&table.qualified.name]).map(|it| quote_identifier(it)));
    Some(format!("CREATE TABLE {} ({}){options}", name.join("."), elements.join(", ")))
}

#[cfg(test)]
mod tests;
