//! Counts what each thread allocates, and refuses it more than it is allowed.
//!
//! Within [`limited`], a thread that has used up its headroom asks for more before it allocates. If it gets none, the
//! allocator returns null. A caller of `try_reserve` sees that as an error. Any other calls `handle_alloc_error`, which
//! may unwind, and here does: back to [`limited`], freeing all on the way. The allocator itself never unwinds.

use std::alloc::Layout;
use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use crate::LARGE_BYTES;

/// More than a thread will ever allocate, and far enough from overflow in either direction.
const NO_LIMIT_BYTES: isize = isize::MAX / 2;
/// An inner node of a `BTreeMap` is larger than this, since it has twelve pointers to its children.
const TINY_BYTES: usize = 64;

/// Is given the size of a block that is about to be allocated. It returns how much the thread may allocate from now on,
/// that block included, or `None` to refuse it. It runs inside the allocator, and the process aborts if it panics.
pub type Ask = fn(usize) -> Option<usize>;

/// An allocation was refused. This is also what the thread unwinds with.
#[derive(Debug, PartialEq, Eq)]
pub struct Refused;

// None has a destructor or needs initialising, so using them never allocates.
thread_local! {
    /// What the thread may allocate before it asks. It is the only count that each allocation keeps.
    static HEADROOM_BYTES: Cell<isize> = const { Cell::new(NO_LIMIT_BYTES) };
    /// What [`thread_bytes`] is when the headroom is zero.
    static CEILING_BYTES: Cell<isize> = const { Cell::new(NO_LIMIT_BYTES) };
    static ASK: Cell<Option<Ask>> = const { Cell::new(None) };
}

/// What this thread has allocated, less what it has freed. Only differences mean anything.
#[inline]
pub fn thread_bytes() -> isize {
    CEILING_BYTES.get().wrapping_sub(HEADROOM_BYTES.get())
}

fn set_headroom(bytes: isize) {
    CEILING_BYTES.set(thread_bytes().wrapping_add(bytes));
    HEADROOM_BYTES.set(bytes);
}

/// Takes back the headroom that this thread was given, so that its next allocation asks.
pub fn ask_again() {
    set_headroom(if ASK.get().is_some() { 0 } else { NO_LIMIT_BYTES });
}

/// Runs `work`, and ends it early if `ask` refuses one of its allocations.
///
/// That can happen in the middle of any change to what `work` touches, so all of that must be dropped afterwards. What
/// it shares with other threads it must change within [`unlimited`].
pub fn limited<T>(ask: Ask, work: impl FnOnce() -> T) -> Result<T, Refused> {
    let ask = set_hook().then_some(ask);
    let outcome = catch_unwind(AssertUnwindSafe(|| asking(ask, work)));
    outcome.map_err(|cause| if cause.is::<Refused>() { Refused } else { resume_unwind(cause) })
}

/// Ends the thread's [`limited`] work if it has more than it may. For a loop that makes only the blocks which are never refused.
#[inline]
pub fn heed_limit() {
    if HEADROOM_BYTES.get() < 0 && !may_exceed(0, 0, 1) {
        std::alloc::handle_alloc_error(Layout::new::<()>());
    }
}

/// Runs `work` with no allocation refused. They are still counted.
pub fn unlimited<T>(work: impl FnOnce() -> T) -> T {
    asking(None, work)
}

/// The same, for work whose memory is accounted for elsewhere. It leaves [`thread_bytes`] as it was.
pub fn uncounted<T>(work: impl FnOnce() -> T) -> T {
    let before_bytes = thread_bytes();
    let outcome = unlimited(work);
    CEILING_BYTES.set(before_bytes.wrapping_add(HEADROOM_BYTES.get()));
    outcome
}

fn asking<T>(ask: Option<Ask>, work: impl FnOnce() -> T) -> T {
    struct Restore(Option<Ask>);
    impl Drop for Restore {
        fn drop(&mut self) {
            ASK.set(self.0);
            ask_again();
        }
    }
    let _restore = Restore(ASK.replace(ask));
    ask_again();
    work()
}

/// Has a failed allocation unwind where it was refused, and otherwise abort as usual. Says whether this build can.
#[cfg(has_alloc_error_hook)]
fn set_hook() -> bool {
    fn unwind_or_abort(layout: Layout) {
        if ASK.get().is_some() && !std::thread::panicking() {
            resume_unwind(Box::new(Refused));
        }
        eprintln!("memory allocation of {} bytes failed", layout.size());
    }
    static HOOK: std::sync::Once = std::sync::Once::new();
    HOOK.call_once(|| std::alloc::set_alloc_error_hook(unwind_or_abort));
    true
}

/// A refusal would abort, so none is made. `build.rs` has warned of it.
#[cfg(not(has_alloc_error_hook))]
fn set_hook() -> bool {
    false
}

/// Counts `bytes` more for a block that then has `layout`, unless they are refused.
#[inline]
pub(crate) fn take(bytes: usize, layout: Layout) -> bool {
    let is_allowed = bytes as isize <= HEADROOM_BYTES.get() || may_exceed(bytes, layout.size(), layout.align());
    if is_allowed {
        HEADROOM_BYTES.set(HEADROOM_BYTES.get().wrapping_sub_unsigned(bytes));
    }
    is_allowed
}

#[inline]
pub(crate) fn give_back(bytes: usize) {
    HEADROOM_BYTES.set(HEADROOM_BYTES.get().wrapping_add_unsigned(bytes));
}

/// Its calling convention has it abort rather than unwind.
#[cold]
extern "C" fn may_exceed(bytes: usize, size: usize, align: usize) -> bool {
    // A `BTreeMap` is left broken if it can't split an inner node, and the heap's own are used under its lock. So what
    // could be such a node is always given. Most work that grows soon wants a block of another kind. The rest calls `heed_limit`.
    let could_be_node = (TINY_BYTES + 1..LARGE_BYTES).contains(&size) && align >= align_of::<usize>();
    // To unwind a second time would abort.
    if could_be_node || std::thread::panicking() {
        return true;
    }
    // While it is taken, what it allocates itself is not asked for.
    let Some(ask) = ASK.take() else { return true };
    let headroom_bytes = ask(bytes);
    ASK.set(Some(ask));
    set_headroom(headroom_bytes.map_or(0, |bytes| bytes.min(NO_LIMIT_BYTES as usize) as isize));
    headroom_bytes.is_some()
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, HashMap};
    use std::hint::black_box;

    use super::*;

    /// The heap's own records are counted for whichever thread makes it need them.
    const RECORDS_BYTES: isize = 8 << 10;

    thread_local!(static MAX_BYTES: Cell<isize> = const { Cell::new(0) });

    /// Runs `work` with `bytes` to allocate, and checks that it leaves none allocated.
    fn within(bytes: isize, work: impl FnOnce()) -> Result<(), Refused> {
        let before_bytes = thread_bytes();
        MAX_BYTES.set(before_bytes + bytes);
        let ask = |bytes| usize::try_from(MAX_BYTES.get() - thread_bytes()).ok().filter(|left| *left >= bytes);
        let outcome = limited(ask, work);
        assert!(thread_bytes() < before_bytes + RECORDS_BYTES);
        outcome
    }

    #[test]
    fn work_that_grows_for_ever_is_stopped_wherever_the_limit_falls_and_all_that_it_had_is_freed() {
        for bytes in (0..200_000).step_by(97) {
            let list = || drop(black_box(Vec::from_iter((0..u64::MAX).filter(|n| black_box(*n) > 0))));
            let table =
                || drop(black_box(HashMap::<_, _>::from_iter((0..u64::MAX).filter(|n| *n > 0).map(|n| (n, n)))));
            let tree = || {
                let mut tree = BTreeMap::new();
                (0..u64::MAX).for_each(|n| drop(tree.insert(n, black_box(Box::new(n)))));
            };
            assert_eq!(within(bytes, list), Err(Refused));
            assert_eq!(within(bytes, table), Err(Refused));
            assert_eq!(within(bytes, tree), Err(Refused));
        }
    }

    #[test]
    fn a_loop_that_makes_only_what_could_be_nodes_is_stopped_where_it_heeds_the_limit() {
        let mut blocks = Vec::with_capacity(10_000);
        let work = || {
            for _ in 0..blocks.capacity() {
                heed_limit();
                blocks.push(black_box(Box::new([0_u64; 16])));
            }
        };
        MAX_BYTES.set(thread_bytes() + 100_000);
        assert_eq!(limited(|_| usize::try_from(MAX_BYTES.get() - thread_bytes()).ok(), work), Err(Refused));
        assert!(blocks.len() < 1_000);
    }

    #[test]
    fn only_what_is_held_at_once_counts() {
        assert_eq!(
            within((1 << 20) + RECORDS_BYTES, || (0..100).for_each(|_| drop(black_box(vec![1_u8; 1 << 20])))),
            Ok(())
        );
        assert_eq!(within(1 << 20, || drop(black_box(vec![1_u8; (1 << 20) + 1]))), Err(Refused));
    }

    #[test]
    fn a_caller_that_can_take_a_refusal_gets_an_error_and_keeps_its_block() {
        let work = || {
            let mut bytes = vec![7_u8; 1000];
            assert!(black_box(&mut bytes).try_reserve(1 << 30).is_err());
            assert_eq!(bytes, [7; 1000]);
        };
        assert_eq!(within(1 << 20, work), Ok(()));
    }

    #[test]
    fn what_uncounted_work_keeps_leaves_the_rest_its_whole_allowance() {
        let work = || {
            let kept = uncounted(|| black_box(vec![1_u8; 1 << 20]));
            black_box(vec![1_u8; 1 << 19]);
            assert!(black_box(&mut Vec::<u8>::new()).try_reserve(2 << 20).is_err());
            drop(kept);
        };
        assert_eq!(within(1 << 20, work), Ok(()));
    }

    #[test]
    fn nothing_is_refused_to_unlimited_work_or_while_unwinding() {
        struct AllocatesWhenDropped;
        impl Drop for AllocatesWhenDropped {
            fn drop(&mut self) {
                black_box(vec![1_u8; 1 << 20]);
            }
        }
        assert_eq!(within(0, || unlimited(|| drop(AllocatesWhenDropped))), Ok(()));
        let work = || {
            let _guard = AllocatesWhenDropped;
            black_box(vec![1_u8; 1 << 20]);
        };
        assert_eq!(within(0, work), Err(Refused));
    }
}
