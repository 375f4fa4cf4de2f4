//! Keeps the last few patterns that a worker has compiled.
//!
//! A view's slices shrink when they are slow. A pattern that was compiled again for each would take them down to one
//! row. What a row is charged does not depend on what is kept here.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use super::super::room::count_steps;
use super::{Regex, Syntax};
use crate::Result;

/// Each may also have a few megabytes of a lazy DFA's states.
const MAX_PATTERNS: usize = 8;
/// The newest is kept even if it is larger.
const MAX_BYTES: usize = 8 << 20;
/// Compiling takes some tens of nanoseconds for each byte of the automaton.
const STEPS_PER_COMPILED_BYTE: usize = 30;

thread_local! {
    /// The most recently used is first.
    static KEPT: RefCell<VecDeque<(Syntax, String, Rc<Regex>)>> = const { RefCell::new(VecDeque::new()) };
    /// As of the last use of those.
    static REFUSED_STEPS: Cell<u64> = const { Cell::new(0) };
}

pub(super) fn compile(syntax: Syntax, pattern: &str) -> Result<Rc<Regex>> {
    KEPT.with_borrow_mut(|kept| {
        // A search that was ended for lack of memory may have left its pattern's states half made.
        if REFUSED_STEPS.replace(dataflow::refused_steps()) != dataflow::refused_steps() {
            kept.clear();
        }
        let position = kept.iter().position(|(known, text, _)| *known == syntax && text == pattern);
        let entry = match position.and_then(|position| kept.remove(position)) {
            Some(entry) => entry,
            None => (syntax, pattern.to_owned(), Rc::new(syntax.compile(pattern)?)),
        };
        let regex = entry.2.clone();
        kept.truncate(MAX_PATTERNS - 1);
        while !kept.is_empty() && kept.iter().chain([&entry]).map(|(.., it)| it.size_bytes).sum::<usize>() > MAX_BYTES {
            kept.pop_back();
        }
        kept.push_front(entry);
        count_steps(regex.size_bytes * STEPS_PER_COMPILED_BYTE)?;
        Ok(regex)
    })
}
