//! The functions that choose among their arguments, or count them.

use super::Body::{self, Bound};
use super::Type::{Any, Item};
use super::{Builtin, INTEGER, function};

const CHOICE: Body = Bound(|binder, name, args| binder.choice(name, args));
const COUNT: Body = Bound(|binder, name, args| binder.count_nulls(name, args));

#[rustfmt::skip]
pub(super) const FUNCTIONS: &[Builtin] = &[
    function("coalesce", &[Item], Item, CHOICE).variadic().means("The first that is not NULL."),
    function("nullif", &[Item, Item], Item, CHOICE).means("NULL if they are equal, and otherwise the first."),
    function("greatest", &[Item], Item, CHOICE).variadic().means("The greatest that is not NULL."),
    function("least", &[Item], Item, CHOICE).variadic().means("The least that is not NULL."),
    function("num_nulls", &[Any], INTEGER, COUNT).variadic().means("How many are NULL."),
    function("num_nonnulls", &[Any], INTEGER, COUNT).variadic().means("How many are not."),
];
