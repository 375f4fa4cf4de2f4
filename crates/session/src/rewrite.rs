//! Gives a table or a materialized view its next version while the cluster goes on.
//!
//! The successors are staged, where no statement sees them. A table's rows are copied as of one time, and then its changes
//! since, until few are left. Writers wait only for the last of those, and for the switch, which is one change to the
//! catalog. After any failure the staged versions are swept up, and nothing has changed.

mod successors;

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::compute::{concat_batches, filter_record_batch};
use arrow::datatypes::Int64Type;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt};
use node::{Permission, Reading, StagedWrite};
use parking_lot::Mutex;
use sql::{
    Alter, Altered, Carrier, Catalog, Error, Relation, Result, Scan, Session, Source, SqlState, StagedPart, Staging,
};
use tokio::sync::Semaphore;

pub use self::successors::{Filling, Successors};
use crate::Frontend;
use crate::transaction::kept_bytes;

const PART_BYTES: usize = 1 << 20;
const PARTS_AT_ONCE: usize = 16;
/// A portion has at most so many times the rows of the one before.
const PORTION_GROWTH: usize = 16;
/// Writers are stopped once a round of catching up takes no longer than this, or no less than the one before.
const LAST_ROUND: Duration = Duration::from_millis(100);
const BUILD_POLL: Duration = Duration::from_millis(20);

/// Successors that are ready. Dropping this gives them up.
pub struct Rewrite {
    staging: Arc<Staging>,
    old: Arc<Relation>,
    new: Arc<Relation>,
    /// Keeps writers out of the old table.
    claim: Option<StagedWrite>,
}

impl Rewrite {
    /// Whether another change to the relation has come first.
    pub fn is_outdated(&self, catalog: &Catalog) -> bool {
        catalog.has_replaced(&self.old)
    }
}

impl Frontend {
    /// Stages, fills and builds the successors that `change` makes by running `statement`. `None` if it makes none, or
    /// needs a transaction for that.
    pub async fn prepare_rewrite(
        &self,
        statement: &Alter,
        change: impl Fn(&Catalog) -> Result<Altered> + Send + Sync,
        session: &Session,
        permission: Permission,
    ) -> Result<Option<Rewrite>> {
        let staging = self.stagings.begin(&self.node);
        let permitted = |catalog: &Catalog| permission(catalog).and_then(|()| change(catalog));
        let Some((catalog, staged)) = self.stage_successors(permitted, *staging).await? else { return Ok(None) };
        let built = self.fill_and_build(statement, catalog, &staged, staging, session, permission).await;
        built.map(Some).map_err(|error| match error.sqlstate {
            SqlState::UNDEFINED_TABLE => given_up(&staged[0], error),
            _ => error,
        })
    }

    /// The same for a `change` that gives a view its successor, and that no statement asks for.
    pub(crate) async fn prepare_rebuild(
        &self,
        change: impl Fn(&Catalog) -> Result<Altered> + Send + Sync,
    ) -> Result<Option<Rewrite>> {
        let staging = self.stagings.begin(&self.node);
        let Some((catalog, staged)) = self.stage_successors(change, *staging).await? else { return Ok(None) };
        futures::future::try_join_all(staged.iter().map(|relation| self.node.built(relation))).await?;
        let new = staged[0].clone();
        let old = catalog.current(new.lineage).ok_or_else(|| Error::internal(&new.name))?.clone();
        Ok(Some(Rewrite { staging, old, new, claim: None }))
    }

    /// Commits all the parts of [`Catalog::stage_successors`]. Also gives the catalog of the first.
    async fn stage_successors(
        &self,
        change: impl Fn(&Catalog) -> Result<Altered> + Send + Sync,
        staging: Staging,
    ) -> Result<Option<(Arc<Catalog>, Vec<Arc<Relation>>)>> {
        let Some(mut part) = self.stage_part(|catalog| catalog.stage_successors(&change, staging)).await? else {
            return Ok(None);
        };
        let (catalog, mut staged) = (Arc::new(part.catalog.clone()), part.relations.clone());
        while !part.is_last() {
            let next = node::part_of_request(self.stage_part(|latest| Ok(Some(part.next(latest))))).await?;
            part = next.ok_or_else(|| Error::internal("a part was not staged"))?;
            staged.extend_from_slice(&part.relations);
        }
        Ok(Some((catalog, staged)))
    }

    async fn stage_part(
        &self,
        draft: impl Fn(&Catalog) -> Result<Option<StagedPart>> + Send + Sync,
    ) -> Result<Option<StagedPart>> {
        let outcome = Mutex::new(None);
        let stage = |catalog: &Catalog| {
            let part = draft(catalog)?;
            let creating =
                |part: &StagedPart| Some(Altered::creating(part.catalog.clone(), part.relations.first()?.id));
            let altered = part.as_ref().and_then(creating).unwrap_or_else(Altered::nothing);
            *outcome.lock() = part;
            Ok(altered)
        };
        self.node.alter(stage).await.map_err(nothing_changed)?;
        Ok(outcome.into_inner())
    }

    async fn fill_and_build(
        &self,
        statement: &Alter,
        catalog: Arc<Catalog>,
        staged: &[Arc<Relation>],
        staging: Arc<Staging>,
        session: &Session,
        permission: Permission,
    ) -> Result<Rewrite> {
        let (node, new) = (&self.node, staged[0].clone());
        let old = catalog.current(new.lineage).ok_or_else(|| Error::internal(&new.name))?.clone();
        let built = futures::future::try_join_all(staged.iter().map(|relation| node.built(relation)));
        let mut rewrite = Rewrite { staging, old: old.clone(), new: new.clone(), claim: None };
        if !new.is_table() {
            return built.await.map(|_| rewrite);
        }
        let carrier = Carrier::new([old.clone(), new], statement, catalog, session, node.read(None).await?.time())?;
        let copy = Copy { frontend: self, carrier: &carrier, scan: Arc::new(Scan::everything(&old)?), permission };
        // A later retraction could not be carried to the row that it cancels, or the new table's views could not take it.
        if carrier.needs_new_keys() || carrier.is_volatile() || carrier.new.only_grows() && !old.only_grows() {
            rewrite.claim = Some(copy.claim().await?);
            copy.all().await?;
            return Ok(rewrite);
        }
        let mut copied = copy.all().await?;
        let mut built = std::pin::pin!(built.fuse());
        let (mut is_built, mut last_round) = (false, Duration::MAX);
        loop {
            let began = Instant::now();
            copied = node::part_of_request(copy.since(&copied)).await?;
            let round = began.elapsed();
            if is_built && (round <= LAST_ROUND || round >= last_round) {
                break;
            }
            last_round = round;
            if !is_built && let Ok(outcome) = tokio::time::timeout(BUILD_POLL, &mut built).await {
                is_built = outcome.map(|_| true)?;
            }
        }
        rewrite.claim = Some(copy.claim().await?);
        copy.since(&copied).await.map(|_| rewrite)
    }

    /// Makes the `change` that `rewrite` was prepared for.
    pub async fn switch(
        &self,
        rewrite: Rewrite,
        change: impl Fn(&Catalog) -> Result<Altered> + Send + Sync,
    ) -> Result<Altered> {
        let Rewrite { staging, old, new, claim } = rewrite;
        // All that it creates has its memory already.
        let switch = |catalog: &Catalog| {
            crate::replaced::check_current(catalog, &old)?;
            Ok(Altered { created: None, ..catalog.switch(&change, &old, &new, *staging)? })
        };
        let switch = |catalog: &Catalog| sql::budget::to_its_end(|| switch(catalog));
        let switched = match claim {
            Some(claim) => claim.publish_with(&[], None, switch).await.map(|(altered, _)| altered),
            None => self.node.alter(switch).await,
        };
        switched
            .map_err(|error| if error.sqlstate == SqlState::UNDEFINED_TABLE { given_up(&new, error) } else { error })
    }
}

struct Copy<'a> {
    frontend: &'a Frontend,
    carrier: &'a Carrier,
    scan: Arc<Scan>,
    permission: Permission,
}

impl Copy<'_> {
    /// Gives the time that the successor then equals.
    async fn all(&self) -> Result<Arc<Reading>> {
        let reading = self.frontend.node.read(None).await?;
        self.write(reading.scan(self.scan.clone())).await.map(|()| reading)
    }

    /// Keeps writers out of the old table, once it is known to have no retraction that the new one would strand.
    async fn claim(&self) -> Result<StagedWrite> {
        let (node, old) = (&self.frontend.node, &self.carrier.old);
        let claim = node.stage(std::slice::from_ref(&old.id), self.permission.clone()).await?;
        if self.carrier.strands_retractions() {
            old.require_no_waiting_retractions(&*node.read(None).await?).await?;
        }
        Ok(claim)
    }

    async fn since(&self, copied: &Reading) -> Result<Arc<Reading>> {
        let latest = self.frontend.node.read(None).await?;
        let changes = || copied.changes_until(&latest, self.scan.clone());
        if self.carrier.new.kind == sql::Kind::UpsertTable {
            // A row's retraction deletes by key, and so must come before the row that replaces it.
            for sign in [-1, 1] {
                self.write(changes().map(move |signed| with_sign(&signed?, sign)).boxed()).await?;
            }
        } else {
            self.write(changes()).await?;
        }
        Ok(latest)
    }

    async fn write(&self, mut rows: BoxStream<'_, Result<RecordBatch>>) -> Result<()> {
        let Self { frontend: Frontend { node, .. }, carrier, permission, .. } = self;
        let under_way = &Semaphore::new(PARTS_AT_ONCE);
        let parts = async_stream::try_stream! {
            let (mut part, mut part_bytes, mut has_more) = (Vec::new(), 0, true);
            let mut portions = Portions::new(carrier);
            while has_more {
                let signed = rows.try_next().await?;
                has_more = signed.is_some();
                part_bytes += signed.as_ref().map_or(0, kept_bytes);
                part.extend(signed.filter(|signed| signed.num_rows() > 0));
                if let Some(first) = part.first().filter(|_| part_bytes >= PART_BYTES || !has_more) {
                    let mut left = concat_batches(first.schema_ref(), &part)?;
                    (part, part_bytes) = (Vec::new(), 0);
                    while left.num_rows() > 0 {
                        let carried = node::in_place(PART_BYTES, || portions.carry_some(&mut left))?;
                        // A row can't be cut, so a large one counts as several parts.
                        let count = (kept_bytes(&carried) / PART_BYTES).clamp(1, PARTS_AT_ONCE) as u32;
                        yield (carried, under_way.acquire_many(count).await);
                    }
                }
            }
        };
        let write = |(carried, place)| {
            node::part_of_request(async move {
                let batches = vec![(carrier.new.clone(), carried)];
                let written = match carrier.needs_new_keys() {
                    true => node.insert(batches, None, permission.clone()).await,
                    false => node.write(batches, None, permission.clone()).await,
                };
                drop(place);
                written.map(drop).map_err(nothing_changed)
            })
        };
        parts.try_for_each_concurrent(None, write).await
    }
}

/// Carries about [`PART_BYTES`] at a time, going by how large the last rows turned out.
pub struct Portions<'a> {
    carrier: &'a Carrier,
    rows: usize,
}

impl<'a> Portions<'a> {
    pub fn new(carrier: &'a Carrier) -> Self {
        Self { carrier, rows: PORTION_GROWTH }
    }

    /// Takes the first rows off `signed`, and carries them.
    pub fn carry_some(&mut self, signed: &mut RecordBatch) -> Result<RecordBatch> {
        let rows = self.rows.min(signed.num_rows());
        let carried = carry(self.carrier, &signed.slice(0, rows))?;
        *signed = signed.slice(rows, signed.num_rows() - rows);
        self.rows = (rows * PART_BYTES / kept_bytes(&carried)).clamp(1, self.rows * PORTION_GROWTH);
        Ok(carried)
    }
}

/// As [`Carrier::carry`]. Under a new primary key, each row must be there once.
fn carry(carrier: &Carrier, signed: &RecordBatch) -> Result<RecordBatch> {
    let carried = carrier.carry(signed)?;
    let counts = carried.column(carried.num_columns() - 1).as_primitive::<Int64Type>().values();
    match counts.iter().position(|&count| count != 1).filter(|_| carrier.needs_new_keys()) {
        None => Ok(carried),
        Some(row) if counts[row] > 1 => Err(carrier.new.duplicate_key(&carried, row)),
        Some(_) => Err(Error::new(SqlState::DATA_EXCEPTION, "a table with a primary key can have no negative counts")
            .with_hint("negative_rows() lists them. Insert them to cancel them.")),
    }
}

fn with_sign(signed: &RecordBatch, sign: i64) -> Result<RecordBatch> {
    let counts = signed.column(signed.num_columns() - 1).as_primitive::<Int64Type>();
    Ok(filter_record_batch(signed, &BooleanArray::from_unary(counts, |count| count.signum() == sign))?)
}

/// A version is gone: another session has changed the relation, or this node was left out and its staging swept up.
fn given_up(relation: &Relation, missing: Error) -> Error {
    Error::new(
        SqlState::SERIALIZATION_FAILURE,
        format!("the change to \"{}\" was interrupted, and nothing was changed", relation.name),
    )
    .with_detail(missing.message)
    .with_hint("Run the statement again.")
}

/// What is in doubt is only staged.
fn nothing_changed(error: Error) -> Error {
    match error.sqlstate {
        SqlState::OUTCOME_UNKNOWN => {
            Error::new(node::UNAVAILABLE, "the cluster is unavailable, and nothing was changed")
                .with_detail(error.message)
                .with_hint("Try again, on any node.")
        }
        _ => error,
    }
}
