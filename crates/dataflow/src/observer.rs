//! Tells a worker's thread which arrangement's expressions and reducers it is about to run, in case they never return.

use std::cell::OnceCell;

use repr::ArrangementId;

type Observer = Box<dyn Fn(ArrangementId)>;

thread_local! {
    static OBSERVER: OnceCell<Observer> = const { OnceCell::new() };
}

/// Has `observer` called before each such piece of work on this thread. Only a thread's first observer counts.
pub fn observe_work(observer: impl Fn(ArrangementId) + 'static) {
    OBSERVER.with(|cell| _ = cell.set(Box::new(observer)));
}

pub(crate) fn turn_to(id: ArrangementId) {
    OBSERVER.with(|cell| cell.get().map(|observer| observer(id)));
}
