//! `EXPLAIN`: what a query computes, how it reads its relations, and which arrangements keep a view up to date.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use dataflow::Origin;
use datafusion::execution::SessionStateBuilder;
use repr::ArrangementId;

use super::{Catalog, Kind, Relation};
use crate::bind::{Binder, Bound};
use crate::budget::{self, Planning};
use crate::logical_plan::{self, Tree};
use crate::scalar::{build, listed};
use crate::statement::Subscribe;
use crate::{Error, Result, Scan, Session, SqlType, Statement};

/// What the running cluster has to say of some arrangements.
type Remarks = BTreeMap<ArrangementId, String>;

impl Catalog {
    /// The lines of `EXPLAIN subject`.
    pub fn explain(&self, subject: &Statement, session: &Session, remarks: &Remarks) -> Result<Vec<String>> {
        Planning::Statement.run(|| self.explain_statement(subject, session, remarks))
    }

    /// Those that keep up to date what a subscription reads, each once.
    pub fn arrangements_of(&self, subscribe: &Subscribe, session: &Session) -> Result<Vec<ArrangementId>> {
        let mut binder = Binder::new(self, None).in_zone(session.zone()).on_path(session.path());
        binder.computes_unbuilt_views = false;
        let tree = Planning::Statement.run(|| binder.plan(&subscribe.query))?.tree;
        let layouts = tree.operators().into_iter().filter_map(|operator| match operator {
            Tree::Get { origin: logical_plan::Origin::Relation(relation), .. } => relation.layout.as_ref(),
            _ => None,
        });
        let upstream = BTreeSet::from_iter(layouts.flat_map(|layout| self.plan.upstream(layout.arrangement)));
        Ok(upstream.into_iter().collect())
    }

    fn explain_statement(&self, subject: &Statement, session: &Session, remarks: &Remarks) -> Result<Vec<String>> {
        let state = SessionStateBuilder::new_with_default_features().build();
        let mut binder = Binder::new(self, Some(&state)).in_zone(session.zone()).on_path(session.path());
        binder.computes_unbuilt_views = false;
        match subject {
            Statement::Query(query) => self.explain_query(&binder.plan(&query.query)?, remarks),
            Statement::Subscribe(subscribe) => self.explain_query(&binder.plan(&subscribe.query)?, remarks),
            Statement::Write(write) => {
                let rows = binder.write(&write.ast)?.rows;
                self.explain_query(&binder.optimized(rows), remarks)
            }
            Statement::Alter(alter) => {
                let altered = self.alter(&alter.within(session.zone(), session.path()))?;
                let created = altered.catalog.as_ref().zip(altered.created).filter(|(it, id)| it.by_id(*id).is_some());
                let (catalog, id) =
                    created.ok_or_else(|| Error::unsupported("EXPLAIN of a statement that creates nothing"))?;
                catalog.explain_relation(&catalog.relations[&id], remarks)
            }
            _ => Err(Error::unsupported("EXPLAIN of this statement")),
        }
    }

    fn explain_query(&self, bound: &Bound, remarks: &Remarks) -> Result<Vec<String>> {
        let (mut lines, mut read) = (bound.tree.lines(), Vec::<&Arc<Relation>>::new());
        // The time decides which keys are looked up, but not whether any are.
        let any_time = build::instant(repr::Time(0));
        for operator in bound.tree.operators() {
            if let Tree::Filter { input, predicates } = operator
                && let Tree::Get { origin: logical_plan::Origin::Relation(relation), columns } = &**input
                && let known = predicates.iter().filter(|predicate| !predicate.has_parameter())
                && let predicates = Vec::from_iter(known.map(|predicate| predicate.at_time(&any_time)))
                && let scan = Scan::of(self, relation, columns, &predicates, Vec::new())?
                && let Some(keys) = scan.keys()
            {
                lines.push(format!("Lookup of {} key(s) in {}", keys[0].len(), scan.through().name));
                let of_index = remarks.get(&scan.arrangement()).filter(|_| scan.through().id != relation.id);
                lines.extend(of_index.map(|remark| format!("  {remark}")));
            }
            if let Tree::Get { origin: logical_plan::Origin::Relation(relation), .. } = operator
                && read.iter().all(|other| other.id != relation.id)
            {
                read.push(relation);
            }
        }
        lines.extend(crate::scan::explain::ranges(self, &bound.tree));
        for relation in read {
            lines.push(String::new());
            lines.extend(self.explain_relation(relation, remarks)?);
        }
        Ok(lines)
    }

    fn explain_relation(&self, relation: &Relation, remarks: &Remarks) -> Result<Vec<String>> {
        let key =
            relation.layout.iter().flat_map(|layout| &layout.key).map(|&column| relation.schema.field(column).name());
        let mut lines = vec![format!("{} {}, with key ({})", relation.kind.noun(), relation.name, listed(key, ", "))];
        if let Some(query) = relation.query()? {
            let tree = Binder::of_definition(self, relation, &relation.inputs).plan(&query)?.tree;
            lines.extend(tree.lines().into_iter().map(|line| format!("  {line}")));
        }
        let Some(layout) = &relation.layout else { return Ok(lines) };
        if relation.is_table() {
            lines.extend(remarks.get(&layout.arrangement).map(|remark| format!("  {remark}")));
            return Ok(lines);
        }
        lines.extend(self.is_paused(relation.id).then(|| "Paused".to_owned()));
        lines.push("Arrangements:".to_owned());
        for id in self.plan.upstream(layout.arrangement) {
            lines.extend(self.describe(id, relation));
            lines.extend(remarks.get(&id).map(|remark| format!("    {remark}")));
        }
        Ok(lines)
    }

    fn describe(&self, id: ArrangementId, explained: &Relation) -> Option<String> {
        let arrangement = self.plan.arrangement(id)?;
        let how = match &arrangement.origin {
            Origin::Table | Origin::Upsert => {
                return Some(format!("  {id} table {}", self.by_id(repr::RelationId(id.0))?.name));
            }
            Origin::Derived { .. } | Origin::Recursive(_) => arrangement.noun(),
        };
        let types =
            |columns: &[trace::Column]| listed(columns.iter().map(|column| SqlType::of(&column.data_type)), ", ");
        let (key, value) = (types(arrangement.schema.key()), types(arrangement.schema.value()));
        let uses = |relation: &&Arc<Relation>| {
            budget::step();
            let layout = relation.layout.as_ref().filter(|_| relation.id != explained.id);
            layout.is_some_and(|layout| self.plan.upstream(layout.arrangement).contains(&id))
        };
        let others = self.relations().filter(uses).map(|other| match other.kind {
            Kind::Index { .. } => format!("index {}", other.name),
            _ => other.name.clone(),
        });
        let shared = Some(listed(others, ", "))
            .filter(|others| !others.is_empty())
            .map(|others| format!("; shared with {others}"));
        let inputs = listed(arrangement.inputs(), ", ");
        Some(format!("  {id} {how} of [{inputs}]: ({key}) -> ({value}){}", shared.unwrap_or_default()))
    }
}
