//! The query that gives a view's next windows their rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::{StreamExt, TryStreamExt};

use super::{Prepared, RowStream, Session};
use crate::budget::Planning;
use crate::logical_plan::{Origin, Tree};
use crate::{Catalog, Connector, Error, Micros, Relation, Result, Source, SqlState, System, parse};

impl Session {
    /// Signed batches for the companion of `view`, with the windows that it has yet to close, `through` this end. `catalog` is
    /// that of the time of `source`.
    pub async fn closed_windows(
        &self,
        catalog: &Arc<Catalog>,
        view: &Arc<Relation>,
        through: Micros,
        source: Arc<dyn Source>,
    ) -> Result<RowStream> {
        let missing = || Error::internal("a view closes no windows");
        let emission = view.emission.as_ref().ok_or_else(missing)?;
        let [events, closed] = [emission.events, emission.closed].map(|id| catalog.by_id(id).cloned());
        let (events, closed) = events.zip(closed).ok_or_else(missing)?;
        catalog.check_owner_may_close(view)?;
        let whole_from = catalog.event_times(events.lineage).whole_from;
        let start = emission.windows.next_start(catalog.closed_through(emission)).max(whole_from);
        let bound = Planning::Statement.run(|| {
            let mut binder = self.binder(catalog);
            binder.has_barriers = catalog.has_barriers(view);
            binder.windows_within(view, start..through).map(|bound| binder.optimized(bound))
        })?;
        let reads = bound.tree.operators().into_iter().filter_map(|operator| match operator {
            Tree::Get { origin: Origin::Relation(it) | Origin::Signed(it) | Origin::Unsigned(it), .. } => {
                Some((it.id, it.clone()))
            }
            _ => None,
        });
        let reads = Vec::from_iter(BTreeMap::from_iter(reads).into_values());
        // Its old rows can be looked at, but a window that closed on them would stay wrong.
        let is_old = |it: &&Arc<Connector>| it.is_from_backup && it.system == System::Postgres;
        let old = catalog.with_all_inputs(&reads).values().find_map(|it| catalog.source_of(it.lineage).filter(is_old));
        if let Some(source) = old {
            let message = format!("source \"{}\" has not been resumed since it was restored", source.name);
            return Err(Error::new(SqlState::new(b"55000"), message));
        }
        let now = source.now();
        let any_query = self.prepare(catalog, &parse("SELECT 1")?[0], &[])?;
        let query = Prepared { columns: bound.schema(), bound, named: reads.clone(), reads, ..any_query };
        let rows = query.query(Some(source), &[]).await?;
        let signed = move |rows: RecordBatch| std::future::ready(closed.assign(&rows, Some(now)));
        Ok(rows.and_then(signed).boxed())
    }
}
