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
