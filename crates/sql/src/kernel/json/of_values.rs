//! Values of any type as JSON, as PostgreSQL's `to_json` writes them.

use std::borrow::Cow;

use arrow::array::{ArrayRef, StringArray};
use repr::{SqlType, TimeZone};

use super::put_string;
use crate::kernel::{array, printed};
use crate::{Result, Zone};

/// NULL stays NULL. Instants are shown in `zone`.
pub fn of_values(values: &ArrayRef, data_type: &SqlType, zone: &Zone) -> Result<StringArray> {
    let texts = printed::shown(values, data_type, zone)?;
    if matches!(data_type, SqlType::Json | SqlType::Jsonb) || data_type.is_exact() {
        return Ok(texts);
    }
    printed::map(&texts, |text, json| put(text, data_type, json))
}

fn put(text: &str, data_type: &SqlType, json: &mut String) -> Result<()> {
    let is_finite = text.ends_with(|last: char| last.is_ascii_digit());
    match data_type {
        SqlType::Json | SqlType::Jsonb => json.push_str(text),
        SqlType::Boolean => json.push_str(if text == "t" { "true" } else { "false" }),
        _ if data_type.is_numeric() && is_finite => json.push_str(text),
        SqlType::Timestamp(zone) => put_string(&iso_8601(text, *zone), json),
        SqlType::Array(item_type) => {
            json.push('[');
            for (index, item) in array::items(text)?.iter().enumerate() {
                json.extend((index > 0).then_some(','));
                match item {
                    Some(item) => put(item, item_type, json)?,
                    None => json.push_str("null"),
                }
            }
            json.push(']');
        }
        _ => put_string(text, json),
    }
    Ok(())
}

/// With a `T` before the time, and the minutes of an offset even if there are none.
fn iso_8601(stamp: &str, zone: TimeZone) -> Cow<'_, str> {
    let Some((date, rest)) = stamp.split_once(' ') else { return stamp.into() };
    let (time, era) = rest.split_at(rest.find(' ').unwrap_or(rest.len()));
    let lacks_minutes = zone == TimeZone::With && time.rfind(['+', '-']).is_some_and(|at| !time[at..].contains(':'));
    format!("{date}T{time}{}{era}", if lacks_minutes { ":00" } else { "" }).into()
}
