//! Which views are paused, and which may slow the writes to their tables.
//!
//! Both are options in a view's own statement, so successors, dumps and backups have them as they have its query. A view is
//! paused too if it reads one that is. An arrangement is computed as long as any relation that is not paused needs it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use repr::{ArrangementId, RelationId};

use super::options::{Options, flag, invalid_option};
use super::{Altered, Catalog, Definition, Notice, Relation, Role, SearchPath};
use crate::statement::{parse_view, with_only_options};
use crate::{Error, Result, SqlState, quote_literal};

pub(crate) const PAUSED: &str = "paused";
pub(super) const BACKPRESSURE: &str = "backpressure";

/// Each relation that is paused, with the view by whose option it is.
pub(super) type Pauses = BTreeMap<RelationId, RelationId>;

impl Catalog {
    /// `SET`, `RESET`, `PAUSE` and `RESUME`. A value of `None` takes an option away.
    pub(super) fn set_view_options(&self, view: &Relation, changes: &[(String, Option<String>)]) -> Result<Altered> {
        let before = Options::given(&parse_view(&view.sql)?.options)?;
        let mut options = before.clone();
        for (name, value) in changes {
            if ![PAUSED, BACKPRESSURE].contains(&name.as_str()) {
                return Err(
                    invalid_option(name).with_hint("ALTER can set backpressure. For the others, replace the view.")
                );
            }
            options.retain(|(other, _)| other != name);
            let plain = |value: &String| flag(value).map_or_else(|| value.clone(), |flag| flag.to_string());
            options.extend(value.as_ref().map(|value| (name.clone(), plain(value))));
        }
        let mut catalog = self.clone();
        if options != before {
            let written = options.iter().map(|(name, value)| format!("{name} = {}", quote_literal(value)));
            let sql = with_only_options(&view.sql, &Vec::from_iter(written).join(", "));
            catalog.redefine(Definition { sql, ..self.definitions[&view.id].reprinted() }, &SearchPath::DEFAULT)?;
            catalog.prune_plan();
        }
        let follows = |other: &&Arc<Relation>| {
            other.id != view.id && other.layout.is_some() && self.is_paused(other.id) != catalog.is_paused(other.id)
        };
        let verb = if catalog.is_paused(view.id) { "is paused" } else { "resumes" };
        let followers = self.relations().filter(follows);
        let mut notices = Vec::from_iter(followers.map(|it| format!("{} {} {verb} too", it.kind.noun(), it.name)));
        let cause = catalog.pauses.get(&view.id).filter(|cause| **cause != view.id);
        notices.extend(cause.map(|cause| format!("it is paused for as long as {} is", self.relations[cause].name)));
        let notices = notices.into_iter().map(Notice::Info).collect();
        Ok(Altered { catalog: (options != before).then_some(catalog), created: None, notices })
    }

    /// Whether it is a paused view, or is made from one.
    pub fn is_paused(&self, id: RelationId) -> bool {
        self.pauses.contains_key(&id)
    }

    /// One fails though its arrangement may be kept up to date for another's sake.
    pub(super) fn check_not_paused(&self, relation: &Relation) -> Result<()> {
        let Some(cause) = self.pauses.get(&relation.id).and_then(|cause| self.by_id(*cause)) else { return Ok(()) };
        let current = self.retirement(relation.id).and_then(|_| self.current(relation.lineage));
        if current.is_some_and(|current| !self.is_paused(current.id)) {
            let message =
                format!("\"{}\" was paused when it was replaced, so its earlier times are gone", relation.name);
            let hint = "Read a later time, or subscribe again with a snapshot.";
            return Err(Error::new(SqlState::SNAPSHOT_TOO_OLD, message).with_hint(hint));
        }
        let error = Error::paused(&relation.name)
            .with_hint(format!("ALTER MATERIALIZED VIEW {} RESUME computes it again.", cause.qualified.sql()));
        Err(if cause.id == relation.id { error } else { error.with_detail(format!("It reads \"{}\".", cause.name)) })
    }

    /// A sink must send every time, and a paused view has none.
    pub(super) fn check_no_sink_is_starved(&self) -> Result<()> {
        let starved = self.read_by_sinks().find(|(_, relation)| self.is_paused(relation.id));
        let Some((sink, relation)) = starved else { return Ok(()) };
        let message = format!("sink \"{sink}\" can't read \"{}\" while that is paused", relation.name);
        Err(Error::new(SqlState::new(b"55000"), message).with_hint("Drop the sink, or keep the view running."))
    }

    fn read_by_sinks(&self) -> impl Iterator<Item = (&str, &Arc<Relation>)> {
        self.connectors().filter_map(|connector| match connector.role {
            Role::Sink { from } => Some((connector.name.as_str(), self.current(from)?)),
            Role::Source { .. } => None,
        })
    }

    /// Tells a plan that has just been pruned what is paused, and what may slow writes.
    pub(super) fn plan_pace(&mut self) {
        // A former version is read only on the way to the current one.
        let is_paused_itself = |relation: &Relation| {
            let current = self.retirement(relation.id).and_then(|_| self.current(relation.lineage));
            relation.is_paused || current.is_some_and(|current| current.is_paused)
        };
        let mut pauses = Pauses::new();
        // Inputs are older than their readers.
        for relation in self.relations.values() {
            let inherited = || relation.depends_on.iter().find_map(|input| pauses.get(input).copied());
            let cause = is_paused_itself(relation).then_some(relation.id).or_else(inherited);
            pauses.extend(cause.map(|cause| (relation.id, cause)));
        }
        let running = || self.relations.values().filter(|relation| !pauses.contains_key(&relation.id));
        let needed = |relations: &mut dyn Iterator<Item = &Arc<Relation>>| -> BTreeSet<ArrangementId> {
            relations.filter_map(|it| it.layout.as_ref()).flat_map(|it| self.plan.upstream(it.arrangement)).collect()
        };
        let mut paused = needed(&mut pauses.keys().map(|id| &self.relations[id]));
        if !paused.is_empty() {
            paused = &paused - &needed(&mut running());
        }
        // A view that falls too far behind loses its history, which a sink can't do without.
        let asking = running().filter(|relation| relation.has_backpressure);
        let slowing = needed(&mut asking.chain(self.read_by_sinks().map(|(_, relation)| relation)));
        Arc::make_mut(&mut self.plan).set_pace(paused, slowing);
        self.pauses = Arc::new(pauses);
    }
}
