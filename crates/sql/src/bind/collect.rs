//! The aggregates that collect values into an array or into JSON.
//!
//! Arrays and JSON are held as text. So each of these is a `string_agg` of its items' texts, which is then enclosed.

use repr::SqlType;

use super::Binder;
use super::function::no_function;
use crate::functions::Internal;
use crate::logical_plan::Direction;
use crate::scalar::{Scalar, build};
use crate::{Error, Result, SqlState, types};

pub const COLLECTING: [&str; 5] = ["array_agg", "json_agg", "jsonb_agg", "json_object_agg", "jsonb_object_agg"];

/// How the joined texts become the aggregate's value.
pub struct Collection {
    ends: [&'static str; 2],
    /// The type of what is enclosed.
    enclosed: SqlType,
    /// With `DISTINCT`, an array is enclosed, and then sorted.
    distinct_order: Option<Direction>,
    result: SqlType,
    zone: Option<String>,
}

impl Binder<'_> {
    /// Also gives the arguments of the `string_agg`. `is_row` says whether the argument stands for a whole row.
    pub(super) fn collection(
        &mut self,
        name: &str,
        args: Vec<Scalar>,
        is_row: bool,
        distinct_order: Option<Direction>,
    ) -> Result<(Collection, Vec<Scalar>)> {
        let json = if name.starts_with("jsonb") { SqlType::Jsonb } else { SqlType::Json };
        let zone = self.zone_for(args.iter().map(Scalar::data_type).filter(|_| name != "array_agg"));
        let own = args[0].data_type().or_plain_text();
        let (function, delimiter, ends, enclosed) = match (name.ends_with("object_agg"), args.len()) {
            _ if distinct_order.is_some() && (!types::has_equality(&own) || args.len() > 1) => {
                let message = format!("DISTINCT in {name}() needs one value that can be compared, such as a JSONB");
                return Err(Error::new(SqlState::UNDEFINED_FUNCTION, message));
            }
            (true, 2) => (Internal::JsonMember, ", ", ["{ ", " }"], json.clone()),
            (false, 1) if name == "array_agg" || distinct_order.is_some() => {
                if own.item().is_some() {
                    return Err(Error::unsupported("an array of several dimensions"));
                }
                (
                    Internal::ArrayItem,
                    ",",
                    ["{", "}"],
                    if name == "array_agg" && distinct_order.is_none() {
                        self.type_of_collected(&args[0])
                    } else {
                        own.array()
                    },
                )
            }
            (false, 1) => {
                let delimiter = if is_row || own.item().is_some() { ", \n " } else { ", " };
                (Internal::JsonItem, delimiter, ["[", "]"], json.clone())
            }
            _ => return Err(no_function(name, &args)),
        };
        let text = build::in_zone_if_named(function, args, SqlType::Text, zone.clone());
        let result = if name == "array_agg" { enclosed.clone() } else { json };
        Ok((Collection { ends, enclosed, distinct_order, result, zone }, vec![text, build::literal(delimiter)]))
    }
}

impl Collection {
    pub fn of(self, joined: Scalar) -> Scalar {
        let [start, end] = self.ends.map(build::literal);
        let enclosed = build::internal(Internal::Enclose, vec![start, joined, end], self.enclosed.clone());
        let Some(Direction { descending, nulls_first }) = self.distinct_order else { return enclosed };
        let args = vec![enclosed, build::boolean(descending), build::boolean(nulls_first)];
        let sorted = build::internal(Internal::SortDistinct, args, self.enclosed);
        if self.result.item().is_some() {
            return sorted;
        }
        build::cast(build::in_zone_if_named(Internal::SpacedJson, vec![sorted], SqlType::Json, self.zone), &self.result)
    }
}
