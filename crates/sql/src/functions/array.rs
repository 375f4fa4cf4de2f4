//! The functions of arrays.

use std::borrow::Cow;
use std::collections::HashSet;

use repr::SqlType;

use super::Body::{Number, Rows, Test, Text};
use super::Type::{self, Array, Item, ShownArray};
use super::{BIGINT, BOOLEAN, Builtin, INTEGER, Row, TEXT, TEXTS, function};
use crate::kernel::{array, printed};
use crate::{Error, Result, SqlState};

#[rustfmt::skip]
pub(super) const FUNCTIONS: &[Builtin] = &[
    function("||", &[Array, Array], Array, Text(concatenate)).lenient().infallible().means("The items of both. A NULL array has none."),
    function("||", &[Array, Item], Array, Text(append)).lenient().infallible().means("With one more item at the end."),
    function("||", &[Item, Array], Array, Text(prepend)).lenient().infallible().means("With one more item at the start."),
    function("array_cat", &[Array, Array], Array, Text(concatenate)).lenient().infallible().means("As `\\|\\|`."),
    function("array_append", &[Array, Item], Array, Text(append)).lenient().infallible().means("The same."),
    function("array_prepend", &[Item, Array], Array, Text(prepend)).lenient().infallible().means("The same."),
    function("@>", &[Array, Array], BOOLEAN, Test(|row| contains(row, 0, 1))).strict().infallible().means("Whether the first has each item of the second."),
    function("<@", &[Array, Array], BOOLEAN, Test(|row| contains(row, 1, 0))).strict().infallible().means("Whether the second has each item of the first."),
    function("&&", &[Array, Array], BOOLEAN, Test(overlap)).strict().infallible().means("Whether they have an item in common."),
    function("cardinality", &[Array], INTEGER, Number(|row| Ok(Some(row.items(0)?.len() as i64)))).strict().infallible().means("How many items it has."),
    function("array_length", &[Array, BIGINT], INTEGER, Number(length)).infallible().means("The same in dimension 1, but NULL if it is empty."),
    function("array_upper", &[Array, BIGINT], INTEGER, Number(length)).infallible().means("The same."),
    function("array_lower", &[Array, BIGINT], INTEGER, Number(|row| Ok(length(row)?.and(Some(1))))).infallible().means("1, or NULL if it is empty."),
    function("array_ndims", &[Array], INTEGER, Number(|row| Ok(length(row)?.and(Some(1))))).infallible().means("The same."),
    function("array_dims", &[Array], TEXT, Text(|row| Ok(length(row)?.map(|length| format!("[1:{length}]").into())))).infallible().means("Its bounds, such as `[1:3]`."),
    function("array_position", &[Array, Item, BIGINT], INTEGER, Number(position)).optional(1).lenient().means("Where an item first is, from a position on. It finds NULL too."),
    function("array_positions", &[Array, Item], Type::ArrayOf(&SqlType::Int32), Text(positions)).lenient().infallible().means("All the positions of an item."),
    function("array_remove", &[Array, Item], Array, Text(remove)).lenient().infallible().means("Without the items that equal this one."),
    function("array_replace", &[Array, Item, Item], Array, Text(replace)).lenient().means("With the second item in the place of each that equals the first."),
    function("trim_array", &[Array, BIGINT], Array, Text(trim)).strict().means("Without so many items at the end."),
    function("array_to_string", &[ShownArray, TEXT, TEXT], TEXT, Text(to_string)).optional(1).lenient().means("The items with a delimiter between them. NULLs are left out, or shown as the last text."),
    function("string_to_array", &[TEXT, TEXT, TEXT], TEXTS, Text(of_string)).optional(1).lenient().means("The parts between delimiters, or the characters if that is NULL. A part that equals the last text is NULL."),
    function("string_to_table", &[TEXT, TEXT, TEXT], TEXT, Rows(split)).optional(1).lenient().means("The same as rows."),
    function("unnest", &[Array], Item, Rows(|row| row.items(0))).infallible().means("Each item. In `FROM` it takes several arrays, and gives a column for each."),
    function("generate_subscripts", &[Array, BIGINT, BOOLEAN], INTEGER, Rows(subscripts)).optional(1).infallible().means("Each position, from the last if the flag is true."),
];

type Made<'a> = Result<Option<Cow<'a, str>>>;

pub(super) fn made<T: AsRef<str>>(items: impl IntoIterator<Item = Option<T>>) -> Made<'static> {
    Ok(Some(array::of(items).into()))
}

/// Bytes that are equal just where items of the first argument are.
pub(super) fn identity<'a>(row: Row, item: Option<&'a str>) -> Result<Option<Cow<'a, [u8]>>> {
    let item_type = row.data_type(0).item().unwrap_or(row.data_type(0));
    let Some(item) = item else { return Ok(None) };
    if !item_type.has_spellings() {
        return Ok(Some(item.as_bytes().into()));
    }
    let mut key = Vec::new();
    printed::put_sort_key(item, item_type, &mut key).map(|()| Some(key.into()))
}

fn identities<'a>(row: Row, items: &'a [array::Item]) -> Result<Vec<Option<Cow<'a, [u8]>>>> {
    items.iter().map(|item| identity(row, item.as_deref())).collect()
}

/// Each item of the first argument, and whether it is the second. NULL is NULL.
fn compared(row: Row<'_>) -> Result<Vec<(array::Item<'_>, bool)>> {
    let wanted = identity(row, row.text_or_null(1))?;
    let is_wanted = |item: &array::Item| identity(row, item.as_deref()).map(|own| own == wanted);
    row.items(0)?.into_iter().map(|item| is_wanted(&item).map(|is_it| (item, is_it))).collect()
}

fn concatenate(row: Row<'_>) -> Made<'_> {
    if row.is_null(0) && row.is_null(1) { Ok(None) } else { made(row.items(0)?.into_iter().chain(row.items(1)?)) }
}

fn append(row: Row<'_>) -> Made<'_> {
    made(row.items(0)?.into_iter().chain([row.text_or_null(1).map(Cow::Borrowed)]))
}

fn prepend(row: Row<'_>) -> Made<'_> {
    made([row.text_or_null(0).map(Cow::Borrowed)].into_iter().chain(row.items(1)?))
}

/// For each item of the argument `part`, whether `whole` has it. Nothing has a NULL.
fn found(row: Row, whole: usize, part: usize) -> Result<Vec<bool>> {
    /// If one array is no longer, comparing all pairs is quicker than hashing.
    const MAX_SEARCHED: usize = 8;
    let (whole, part) = (row.items(whole)?, row.items(part)?);
    let (whole, part) = (identities(row, &whole)?, identities(row, &part)?);
    let hashed = (whole.len().min(part.len()) > MAX_SEARCHED).then(|| HashSet::<_>::from_iter(&whole));
    let is_present = |item| hashed.as_ref().map_or_else(|| whole.contains(item), |hashed| hashed.contains(item));
    Ok(part.iter().map(|item| item.is_some() && is_present(item)).collect())
}

fn contains(row: Row, whole: usize, part: usize) -> Result<Option<bool>> {
    Ok(Some(!found(row, whole, part)?.contains(&false)))
}

fn overlap(row: Row) -> Result<Option<bool>> {
    Ok(Some(found(row, 0, 1)?.contains(&true)))
}

fn length(row: Row) -> Result<Option<i64>> {
    let is_first_dimension = row.count() == 1 || row.bigint(1) == 1;
    Ok(Some(row.items(0)?.len() as i64).filter(|&length| length > 0 && is_first_dimension))
}

fn places(row: Row) -> Result<Vec<i64>> {
    Ok(compared(row)?.into_iter().zip(1..).filter_map(|((_, is_it), place)| is_it.then_some(place)).collect())
}

fn position(row: Row) -> Result<Option<i64>> {
    let places = places(row)?;
    let start = match row.count() {
        3 if !row.is_null(2) => row.bigint(2),
        3 if !row.items(0)?.is_empty() && (!row.is_null(1) || !places.is_empty()) => {
            return Err(Error::new(SqlState::new(b"22004"), "the position to start from can't be NULL"));
        }
        _ => 1,
    };
    Ok(places.into_iter().find(|&place| place >= start))
}

fn positions(row: Row<'_>) -> Made<'_> {
    if row.is_null(0) { Ok(None) } else { made(places(row)?.iter().map(|place| Some(place.to_string()))) }
}

fn remove(row: Row<'_>) -> Made<'_> {
    let kept = compared(row)?.into_iter().filter_map(|(item, is_it)| (!is_it).then_some(item));
    if row.is_null(0) { Ok(None) } else { made(kept) }
}

fn replace(row: Row<'_>) -> Made<'_> {
    let (items, other) = (compared(row)?, row.text_or_null(2));
    require_modest_growth(items.iter().filter(|(_, is_it)| *is_it).count(), other)?;
    let items = items.into_iter().map(|(item, is_it)| if is_it { other.map(Cow::Borrowed) } else { item });
    if row.is_null(0) { Ok(None) } else { made(items) }
}

/// A text that is repeated for each item could make a huge value of two small ones.
pub(super) fn require_modest_growth(copies: usize, text: Option<&str>) -> Result<()> {
    let bytes = text.map_or(0, str::len);
    crate::kernel::Room::ONE_OFF.clone().grow(bytes, 0, copies.saturating_mul(bytes))
}

fn trim(row: Row<'_>) -> Made<'_> {
    let items = row.items(0)?;
    let kept = usize::try_from(row.bigint(1)).ok().and_then(|dropped| items.len().checked_sub(dropped));
    let message = || format!("the number of items to trim must be from 0 to {}", items.len());
    let kept = kept.ok_or_else(|| Error::new(SqlState::new(b"2202E"), message()))?;
    made(items.into_iter().take(kept))
}

fn to_string(row: Row<'_>) -> Made<'_> {
    let (Some(_), Some(delimiter)) = (row.text_or_null(0), row.text_or_null(1)) else { return Ok(None) };
    let items = row.items(0)?;
    require_modest_growth(items.len(), Some(delimiter))?;
    require_modest_growth(items.iter().filter(|item| item.is_none()).count(), row.text_or_null(2))?;
    let shown = Vec::from_iter(items.iter().filter_map(|item| item.as_deref().or(row.text_or_null(2))));
    Ok(Some(shown.join(delimiter).into()))
}

fn split(row: Row<'_>) -> Result<Vec<array::Item<'_>>> {
    let parts = match (row.text_or_null(0), row.text_or_null(1)) {
        (None | Some(""), _) => Vec::new(),
        (Some(text), None) => text.split_inclusive(|_| true).collect(),
        (Some(text), Some("")) => vec![text],
        (Some(text), Some(delimiter)) => text.split(delimiter).collect(),
    };
    Ok(parts.into_iter().map(|part| (Some(part) != row.text_or_null(2)).then_some(part.into())).collect())
}

fn of_string(row: Row<'_>) -> Made<'_> {
    if row.is_null(0) { Ok(None) } else { made(split(row)?) }
}

fn subscripts(row: Row<'_>) -> Result<Vec<array::Item<'_>>> {
    let mut places = Vec::from_iter((1..=length(row)?.unwrap_or(0)).map(|place| Some(place.to_string().into())));
    if row.boolean_or(2, false) {
        places.reverse();
    }
    Ok(places)
}
