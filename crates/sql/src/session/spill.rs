//! Tells the sorts, groupings and joins of one-off queries when to go to disk, and gives them files.
//!
//! This refuses memory only to an operator that can answer by spilling. What a query really allocates is still counted, and
//! limited, by its [`budget`](crate::budget).

use std::collections::BTreeMap;
use std::fmt;
use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use datafusion::execution::{SpillFile, SpillWriter, TaskContext, TempFileFactory};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::joins::NestedLoopJoinExec;
use futures::{Stream, StreamExt, stream};

/// A file is written and read so much at a time.
const BLOCK_BYTES: usize = 512 << 10;
/// A merge reads one file for so much of the allowance. It holds a block and a few batches of each.
const MERGED_FILE_BYTES: usize = 4 << 20;
/// However many operators are large, each may keep their allowance divided by this.
const MAX_SHARES: usize = 8;
/// An operator may really take this many times what DataFusion counts, since it copies that to grow it or to sort it.
const UNCOUNTED_FACTOR: usize = 4;
/// However little memory is spare, the allowance is no less than its most divided by this.
const MAX_SHRINKAGE: usize = 8;
/// The consumer of a sort's merge. It can't spill, but merges fewer files at once if it is refused.
const SORT_MERGE: &str = "ExternalSorterMerge";

/// Reads back some bytes that have been spilled. Dropping it frees their room.
pub type SpilledBlock = Arc<dyn Fn() -> crate::Result<Bytes> + Send + Sync>;

/// The disk that a node lets its queries use.
pub trait SpillSpace: Send + Sync {
    /// If it has none, operators stay in memory for as long as they can.
    fn has_room(&self) -> bool;
    /// How much more memory queries may take before they are refused it.
    fn spare_memory_bytes(&self) -> usize;
    fn write(&self, block: Bytes) -> crate::Result<SpilledBlock>;
}

/// One in which the operators that can spill share `allowance_bytes`, by DataFusion's count.
pub(super) fn runtime(space: Arc<dyn SpillSpace>, allowance_bytes: usize) -> Arc<RuntimeEnv> {
    let disk = DiskManagerBuilder::default().with_temp_file_factory(Arc::new(Files(space.clone())));
    let disk = disk.with_max_spill_merge_fan_in((allowance_bytes / MERGED_FILE_BYTES).max(2));
    let pool = Allowance { space, allowance_bytes, reserved_bytes: AtomicUsize::new(0), large: Mutex::default() };
    let runtime = RuntimeEnvBuilder::new().with_disk_manager_builder(disk).with_memory_pool(Arc::new(pool));
    runtime.build_arc().expect("it makes no directory, so nothing can fail")
}

/// One with no limit and no disk.
pub(super) fn runtime_in_memory() -> Arc<RuntimeEnv> {
    let no_disk = DiskManagerBuilder::default().with_mode(DiskManagerMode::Disabled);
    RuntimeEnvBuilder::new().with_disk_manager_builder(no_disk).build_arc().expect("with no disk, nothing can fail")
}

/// For an operator that must not spill. A plan has its functions already, so it needs none.
pub(super) fn in_memory(context: &TaskContext) -> Arc<TaskContext> {
    static RUNTIME: LazyLock<Arc<RuntimeEnv>> = LazyLock::new(runtime_in_memory);
    let runtime = heap::uncounted(|| RUNTIME.clone());
    Arc::new(TaskContext::default().with_session_config(context.session_config().clone()).with_runtime(runtime))
}

/// Whether `operator` is a grouping with an aggregate whose partial results may not add up to the whole. So must a join of
/// nested loops, which would spill by running its input a second time.
pub(super) fn must_stay_in_memory(operator: &dyn ExecutionPlan) -> bool {
    if operator.downcast_ref::<NestedLoopJoinExec>().is_some() {
        return true;
    }
    let aggregates = operator.downcast_ref::<AggregateExec>().map_or(&[][..], AggregateExec::aggr_expr);
    !aggregates.iter().all(|aggregate| match aggregate.fun().name() {
        "count" | "min" | "max" => true,
        "sum" | "exact_sum" => !aggregate.is_distinct(),
        _ => false,
    })
}

struct Allowance {
    space: Arc<dyn SpillSpace>,
    allowance_bytes: usize,
    reserved_bytes: AtomicUsize,
    /// The consumers that have passed the least share, each with whether it has been refused and has yet to spill.
    large: Mutex<BTreeMap<usize, bool>>,
}

impl Allowance {
    fn large(&self) -> MutexGuard<'_, BTreeMap<usize, bool>> {
        self.large.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The allowance, or less on a node that could not spare it. Operators must spill before their query is refused.
    fn affordable_bytes(&self) -> usize {
        let bytes = self.space.spare_memory_bytes().saturating_add(self.reserved()) / UNCOUNTED_FACTOR;
        bytes.clamp(self.allowance_bytes / MAX_SHRINKAGE, self.allowance_bytes)
    }

    fn must_refuse(&self, consumer: &MemoryConsumer, size_bytes: usize) -> bool {
        if !consumer.can_spill() {
            return consumer.name().starts_with(SORT_MERGE) && size_bytes > self.allowance_bytes;
        }
        let mut large = self.large();
        let is_spilling = *large.entry(consumer.id()).or_default();
        // To spill may take some more first.
        let is_refused = !is_spilling && size_bytes > self.affordable_bytes() / large.len() && self.space.has_room();
        large.insert(consumer.id(), is_spilling || is_refused);
        is_refused
    }
}

impl MemoryPool for Allowance {
    fn name(&self) -> &str {
        "spilling"
    }

    fn unregister(&self, consumer: &MemoryConsumer) {
        if consumer.can_spill() {
            self.large().remove(&consumer.id());
        }
    }

    fn grow(&self, _: &MemoryReservation, bytes: usize) {
        self.reserved_bytes.fetch_add(bytes, Relaxed);
    }

    fn shrink(&self, reservation: &MemoryReservation, bytes: usize) {
        self.reserved_bytes.fetch_sub(bytes, Relaxed);
        if reservation.consumer().can_spill() {
            self.large().entry(reservation.consumer().id()).and_modify(|is_spilling| *is_spilling = false);
        }
    }

    fn try_grow(&self, reservation: &MemoryReservation, bytes: usize) -> Result<()> {
        let size_bytes = reservation.size().saturating_add(bytes);
        // With nothing to give up, it would only fail.
        let could_spill = reservation.size() > 0 && size_bytes > self.allowance_bytes / MAX_SHARES;
        if could_spill && heap::unlimited(|| self.must_refuse(reservation.consumer(), size_bytes)) {
            return Err(DataFusionError::ResourcesExhausted("Its rows are too long to be spilled.".into()));
        }
        self.grow(reservation, bytes);
        Ok(())
    }

    fn reserved(&self) -> usize {
        self.reserved_bytes.load(Relaxed)
    }
}

impl fmt::Display for Allowance {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "an allowance of {} bytes", self.allowance_bytes)
    }
}

impl fmt::Debug for Allowance {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

struct Files(Arc<dyn SpillSpace>);

impl TempFileFactory for Files {
    fn create_temp_file(&self, _: &str) -> Result<Arc<dyn SpillFile>> {
        Ok(Arc::new(File { space: self.0.clone(), blocks: Arc::default() }))
    }
}

/// It is read only once its writer has finished.
#[derive(Clone)]
struct File {
    space: Arc<dyn SpillSpace>,
    blocks: Arc<Mutex<Vec<SpilledBlock>>>,
}

impl SpillFile for File {
    fn size(&self) -> Option<u64> {
        None
    }

    fn read_stream(&self) -> Result<Pin<Box<dyn Stream<Item = Result<Bytes>> + Send>>> {
        let blocks = self.blocks.lock().unwrap_or_else(PoisonError::into_inner).clone();
        Ok(stream::iter(blocks).map(|read| Ok(read()?)).boxed())
    }

    fn open_writer(&self) -> Result<Box<dyn SpillWriter>> {
        Ok(Box::new(Writer { file: self.clone(), unwritten: Vec::new() }))
    }
}

struct Writer {
    file: File,
    unwritten: Vec<u8>,
}

impl Writer {
    fn end_block(&mut self) -> crate::Result<()> {
        // A merge of files into one has no other check. Without any it would stay charged for all that its readers' tasks
        // have allocated, though it has freed that.
        crate::budget::check()?;
        if !self.unwritten.is_empty() {
            let block = self.file.space.write(std::mem::take(&mut self.unwritten).into())?;
            self.file.blocks.lock().unwrap_or_else(PoisonError::into_inner).push(block);
        }
        Ok(())
    }
}

impl io::Write for Writer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unwritten.len() == BLOCK_BYTES {
            self.end_block().map_err(io::Error::other)?;
        }
        let taken = bytes.len().min(BLOCK_BYTES - self.unwritten.len());
        self.unwritten.extend_from_slice(&bytes[..taken]);
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl SpillWriter for Writer {
    fn finish(&mut self) -> Result<()> {
        Ok(self.end_block()?)
    }
}
