//! Spares a client that does not prepare its lookups the parsing and planning of each.
//!
//! A connection remembers the lookups that it has been sent. A simple query that matches one is only ever run by the short
//! path. If that gives up, the query is parsed as it was written, so all errors are about the client's own text.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::{Arc, Weak};

use sql::{Catalog, Result, Statement};

use super::template::{Signature, Template};
use crate::postgres::connection::Connection;
use crate::postgres::rows::Rows;
use crate::postgres::settings::Meaning;
use crate::postgres::statement::Parsed;

/// They are not charged for. Once they take more, all are forgotten.
const MAX_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct RecentLookups {
    /// Of simple queries. `None` if the template may not mean what its queries do.
    templates: HashMap<Signature, Option<Arc<Parsed>>>,
    /// Of `Parse` messages.
    described: HashMap<Signature, Described>,
    size_bytes: usize,
}

/// A statement, and all that settled its types.
struct Described {
    parsed: Arc<Parsed>,
    catalog: Weak<Catalog>,
    meaning: Meaning<String>,
}

impl RecentLookups {
    /// Says whether there is now room.
    fn make_room(&mut self, (text, oids): &Signature, statement_bytes: usize) -> bool {
        let bytes = size_of::<Parsed>() + text.len() + size_of_val(&oids[..]) + statement_bytes;
        if bytes > MAX_BYTES / 2 {
            return false;
        }
        if self.size_bytes + bytes > MAX_BYTES {
            *self = Self::default();
        }
        self.size_bytes += bytes;
        true
    }
}

impl Connection {
    /// The answer to a simple query, if it is like a lookup that came before.
    pub async fn look_up_like(&mut self, template: &Template) -> Result<Option<Rows>> {
        let known = self.recent_lookups.templates.get(&template.signature).cloned().flatten();
        let Some(parsed) = known.filter(|parsed| parsed.was_lookup()) else { return Ok(None) };
        self.begin_statement(false)?;
        self.look_up(&parsed, parsed.statement.as_ref().expect("a lookup is a query"), &template.values).await
    }

    /// For a simple query that has turned out to be a lookup.
    pub fn remember_template(&mut self, Template { signature, .. }: Template) {
        if self.recent_lookups.templates.get(&signature).is_some_and(|known| known.iter().all(|it| it.was_lookup())) {
            return;
        }
        let (parsed, bytes) = sql::budget::measured(|| {
            let [statement] = sql::parse(&signature.0).ok()?.try_into().ok()?;
            let is_faithful = matches!(&statement, Statement::Query(query) if query.only_compares_parameters());
            let parsed = Parsed::new(is_faithful.then_some(statement), &signature.1);
            let plan = parsed.plan(&self.session, &self.frontend.node.known_catalog(), parsed.statement.as_ref()?);
            plan.ok()?.may_be_lookup().then(|| Arc::new(parsed))
        });
        let parsed = parsed.filter(|_| self.recent_lookups.make_room(&signature, bytes));
        if parsed.is_some() || self.recent_lookups.make_room(&signature, 0) {
            self.recent_lookups.templates.insert(signature, parsed);
        }
    }

    /// What an equal `Parse` message gave, if that was a lookup and the cluster's catalog and the settings are still the same.
    pub async fn parsed_before(&mut self, signature: &Signature) -> Result<Option<Arc<Parsed>>> {
        let known = self.recent_lookups.described.get(signature).filter(|_| self.transaction.may_look_up());
        let Some(known) = known.filter(|it| it.meaning.borrowed() == self.settings.meaning()) else { return Ok(None) };
        let (parsed, catalog) = (known.parsed.clone(), known.catalog.clone());
        self.begin_statement(false)?;
        let point = self.interrupt.watch_if_slow(pin!(self.frontend.node.read_point())).await?;
        Ok(point.is_some_and(|point| catalog.as_ptr() == Arc::as_ptr(&point.catalog)).then_some(parsed))
    }

    /// For a statement whose types have just been found.
    pub fn remember_parsed(&mut self, signature: Signature, parsed: &Arc<Parsed>) {
        if let Some(catalog) = parsed.planned_with()
            && parsed.was_lookup()
            && self.recent_lookups.make_room(&signature, parsed.size_bytes)
        {
            let meaning = self.settings.meaning().kept();
            self.recent_lookups.described.insert(signature, Described { parsed: parsed.clone(), catalog, meaning });
        }
    }
}
