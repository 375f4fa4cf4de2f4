//! Tells whether the rows that owners have read in a round can be put together.
//!
//! Owners take their pictures of a view at different moments, and it may be built again in between, with other keys spread. A
//! key's rows would then come twice, or never. So each owner says which [hot keys](hot_keys) it went by, as it does in a fetch.

use std::collections::BTreeMap;

use dataflow::{HotKeys, Reader};
use repr::{ArrangementId, HashRanges, Time};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use super::Digest;
use crate::read::protocol::{Span, hot_keys};

/// An arrangement, and the time after which its changes are read.
type Start = (ArrangementId, Time);

/// The hot keys that some owners had at each start. It is `None` while none of them has read anything.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Layouts(Option<BTreeMap<Start, Layout>>);

/// Where no key is hot there is none, and so most rounds have none at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Layout {
    Agreed(Digest),
    Disputed,
}

impl Layouts {
    /// Notes what one node's `readers` have. Where a key moves later in their span, they leave their rows out in any case.
    pub fn note(&mut self, start @ (_, after): Start, readers: &[(Reader, HashRanges)]) {
        let all = HashRanges::all();
        let mut each = hot_keys(readers, Span::contents(after), &all);
        if let Some(first) = each.next() {
            let layout = if each.all(|other| other == first) { Layout::of(&first) } else { Some(Layout::Disputed) };
            self.0.get_or_insert_default().extend(layout.map(|layout| (start, layout)));
        }
    }

    pub fn join(&mut self, other: Self) {
        let Some(other) = other.0 else { return };
        let Some(own) = &mut self.0 else { return self.0 = Some(other) };
        let starts = own.keys().chain(other.keys()).copied();
        let disputed = Vec::from_iter(starts.filter(|start| own.get(start) != other.get(start)));
        own.extend(disputed.into_iter().map(|start| (start, Layout::Disputed)));
    }

    pub fn is_disputed(&self, start: Start) -> bool {
        self.0.as_ref().is_some_and(|layouts| layouts.get(&start) == Some(&Layout::Disputed))
    }
}

impl Layout {
    fn of(hot: &HotKeys) -> Option<Self> {
        let digest = || Sha256::digest(postcard::to_stdvec(hot).expect("hot keys are plain data")).into();
        (!hot.is_empty()).then(|| Self::Agreed(digest()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_view_is_disputed_if_any_two_owners_differ_in_whatever_order_they_are_heard() {
        let start = (ArrangementId(7), Time(100));
        let spread = |key| Layouts(Some([(start, Layout::Agreed([key; 32]))].into()));
        let owners = [Layouts::default(), Layouts(Some(BTreeMap::new())), spread(1), spread(2)];
        for heard in (0..64).map(|number: usize| [number % 4, number / 4 % 4, number / 16]) {
            let mut joined = Layouts::default();
            heard.iter().for_each(|&owner| joined.join(owners[owner].clone()));
            let with_rows = std::collections::BTreeSet::from_iter(heard.into_iter().filter(|&owner| owner > 0));
            assert_eq!(joined.is_disputed(start), with_rows.len() > 1, "{heard:?}");
        }
    }
}
