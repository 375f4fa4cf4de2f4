//! The functions of `INET` and `CIDR`.

use std::borrow::Cow;

use repr::SqlType;

use super::Body::{Number, Test, Text};
use super::{BOOLEAN, Builtin, INTEGER, Row, TEXT, Type, function};
use crate::kernel::Network;
use crate::{Error, Result, SqlState};

const INET: Type = Type::Is(&SqlType::Inet);
const CIDR: Type = Type::Is(&SqlType::Cidr);

#[rustfmt::skip]
pub(super) const FUNCTIONS: &[Builtin] = &[
    function("<<", &[INET, INET], BOOLEAN, Test(|row| both(row, |a, b| b.covers(a) && !a.covers(b)))).strict().means("Whether the first's network is a part of the second's."),
    function("<<=", &[INET, INET], BOOLEAN, Test(|row| both(row, |a, b| b.covers(a)))).strict().means("Or is the same."),
    function(">>", &[INET, INET], BOOLEAN, Test(|row| both(row, |a, b| a.covers(b) && !b.covers(a)))).strict().means("Whether the second's network is a part of the first's."),
    function(">>=", &[INET, INET], BOOLEAN, Test(|row| both(row, Network::covers))).strict().means("Or is the same."),
    function("&&", &[INET, INET], BOOLEAN, Test(|row| both(row, |a, b| a.covers(b) || b.covers(a)))).strict().means("Whether either has the other."),
    function("host", &[INET], TEXT, Text(|row| Ok(Some(network(row, 0)?.to_string().into())))).strict().means("The address alone."),
    function("text", &[INET], TEXT, Text(with_prefix)).strict().means("The address and the length of its prefix, as a cast gives them."),
    function("masklen", &[INET], INTEGER, Number(|row| Ok(Some(network(row, 0)?.prefix_bits.into())))).strict().means("The length of the prefix."),
    function("family", &[INET], INTEGER, Number(|row| Ok(Some(if network(row, 0)?.address.is_ipv4() { 4 } else { 6 })))).strict().means("4 or 6."),
    function("network", &[INET], CIDR, Text(masked)).strict().means("With zeros after the prefix."),
    function("set_masklen", &[INET, INTEGER], INET, Text(with_masklen)).strict().means("With a prefix of that length. -1 stands for the whole address."),
];

fn network(row: Row, argument: usize) -> Result<Network> {
    Network::parse(row.text(argument), &SqlType::Inet)
}

fn both(row: Row, test: fn(Network, Network) -> bool) -> Result<Option<bool>> {
    Ok(Some(test(network(row, 0)?, network(row, 1)?)))
}

pub(super) fn with_prefix(row: Row<'_>) -> Result<Option<Cow<'_, str>>> {
    Ok(Some(network(row, 0)?.text(&SqlType::Cidr).into()))
}

pub(super) fn masked(row: Row<'_>) -> Result<Option<Cow<'_, str>>> {
    Ok(Some(network(row, 0)?.masked().text(&SqlType::Cidr).into()))
}

fn with_masklen(row: Row<'_>) -> Result<Option<Cow<'_, str>>> {
    let whole = Network::host(network(row, 0)?.address);
    let prefix_bits = match row.bigint(1) {
        -1 => whole.prefix_bits,
        bits if (0..=whole.prefix_bits.into()).contains(&bits) => bits as u8,
        bits => return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, format!("invalid mask length: {bits}"))),
    };
    Ok(Some(Network { prefix_bits, ..whole }.text(&SqlType::Inet).into()))
}
