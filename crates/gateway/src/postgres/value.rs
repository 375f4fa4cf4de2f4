//! Values between Arrow and the Postgres protocol's text and binary formats.
//!
//! Text is what PostgreSQL prints with `DateStyle = ISO` and `TimeZone = UTC`. Text from clients is not parsed here:
//! the SQL layer reads it as it reads a quoted literal, so a value means the same however it arrives.

mod decode;
mod encode;
mod numeric;

pub use decode::{decode_field, decode_parameter, decoding_bytes};
pub use encode::Column;

/// From Arrow's epoch, 1970, to Postgres's, 2000.
const EPOCH_DAYS: i32 = 10_957;
const EPOCH_MICROS: i64 = EPOCH_DAYS as i64 * MICROS_PER_DAY;
const MICROS_PER_DAY: i64 = 86_400_000_000;
/// The byte before the text of a binary `JSONB`.
const JSONB_VERSION: u8 = 1;
/// The first byte of a binary `INET` or `CIDR`.
const IPV4_FAMILY: u8 = 2;
const IPV6_FAMILY: u8 = 3;

#[cfg(test)]
mod tests {
    use pgwire::api::Type;
    use session::pg_types::{item_type, postgres_type, sql_type};
    use sql::{PLAIN_TYPES, SqlState};

    use super::*;
    use crate::postgres::wire::Format;

    #[test]
    fn clients_can_send_every_plain_type_that_they_are_sent() {
        for plain in PLAIN_TYPES.into_iter().filter(|plain| postgres_type(plain) != Type::TEXT) {
            let (postgres, array) = (postgres_type(&plain), postgres_type(&plain.clone().array()));
            assert_eq!(sql_type(&postgres), Some(plain), "`pg_types::sql_type` lacks {postgres}");
            assert!(item_type(&array).is_some(), "`pg_types::TYPES` lacks {postgres}");
            let refusal = decode_parameter(&postgres, Format::Binary, Some("".into())).err();
            assert!(
                refusal.is_none_or(|error| error.sqlstate != SqlState::FEATURE_NOT_SUPPORTED),
                "`decode` lacks {postgres}"
            );
        }
    }
}
