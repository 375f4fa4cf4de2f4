//! The stretch of time over which a round advances one arrangement.
//!
//! Every operator is written against a span, so a tick, a catch-up, a new view and a rebuild are one
//! procedure.

use repr::Time;
use trace::Read;

/// The times in `(lower, upper]`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Span {
    /// `None` if the arrangement is built from nothing.
    pub lower: Option<Time>,
    /// Earlier times need not be told from this one. It is `upper` if no tick lies inside the span.
    pub floor: Time,
    pub upper: Time,
}

impl Span {
    /// Whether every update in the span can be given the time `upper`.
    pub fn is_instant(self) -> bool {
        self.floor == self.upper
    }

    /// An input's updates in the span.
    pub fn changes(self) -> Read {
        Read { after: self.lower, ..self.history() }
    }

    /// An input's updates in the span, with all that came before moved up to the floor.
    pub fn history(self) -> Read {
        Read::history(self.floor, self.upper)
    }

    /// An input's rows before the span, unless there is no before.
    pub fn before(self) -> Option<Read> {
        self.lower.map(Read::contents)
    }
}
