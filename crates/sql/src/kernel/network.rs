//! `INET` and `CIDR`: an address, and how many of its first bits name its network.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use repr::SqlType;

use super::text;
use crate::{Error, Result, SqlState};

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Network {
    pub address: IpAddr,
    pub prefix_bits: u8,
}

impl Network {
    /// The last bytes of an IPv4 address may be left out if the prefix does not need them.
    pub fn parse(text: &str, data_type: &SqlType) -> Result<Self> {
        let read = || {
            let (address, prefix) = text.split_once('/').map_or((text, None), |(address, bits)| (address, Some(bits)));
            let (address, given_bits) = match address.contains(':') {
                true => (IpAddr::V6(address.parse().ok()?), u128::BITS as u8),
                false => {
                    let mut bytes = address.splitn(4, '.').map(digits).collect::<Option<Vec<_>>>()?;
                    let given_bits = 8 * bytes.len() as u8;
                    bytes.resize(4, 0);
                    (IpAddr::from(<[u8; 4]>::try_from(bytes).ok()?), given_bits)
                }
            };
            let whole = Self::host(address);
            let prefix_bits = prefix.map_or(Some(whole.prefix_bits), digits)?;
            let is_covered = prefix_bits / 8 <= given_bits / 8 || *data_type == SqlType::Cidr && prefix.is_some();
            (is_covered && prefix_bits <= whole.prefix_bits).then_some(Self { address, prefix_bits })
        };
        let network = read().ok_or_else(|| text::invalid(text, data_type))?;
        if *data_type == SqlType::Cidr && network != network.masked() {
            let error = Error::new(SqlState::INVALID_TEXT, format!("invalid cidr value: \"{text:.100}\""));
            return Err(error.with_detail("It has bits set to the right of its mask."));
        }
        Ok(network)
    }

    pub fn host(address: IpAddr) -> Self {
        Self { address, prefix_bits: if address.is_ipv4() { u32::BITS } else { u128::BITS } as u8 }
    }

    /// The address, from the highest bit down.
    fn bits(self) -> u128 {
        match self.address {
            IpAddr::V4(address) => u128::from(address.to_bits()) << (u128::BITS - u32::BITS),
            IpAddr::V6(address) => address.to_bits(),
        }
    }

    /// With zeros after the prefix.
    pub fn masked(self) -> Self {
        let bits = self.bits() & !u128::MAX.unbounded_shr(self.prefix_bits.into());
        let address = match self.address {
            IpAddr::V4(_) => Ipv4Addr::from_bits((bits >> (u128::BITS - u32::BITS)) as u32).into(),
            IpAddr::V6(_) => Ipv6Addr::from_bits(bits).into(),
        };
        Self { address, ..self }
    }

    /// Whether all of `other`'s network is in this one.
    pub fn covers(self, other: Self) -> bool {
        self.prefix_bits <= other.prefix_bits && Self { address: other.address, ..self }.masked() == self.masked()
    }

    /// As it is held. Only a `CIDR` shows a prefix that is the whole address.
    pub fn text(self, data_type: &SqlType) -> String {
        let shows_prefix = *data_type == SqlType::Cidr || self != Self::host(self.address);
        if shows_prefix { format!("{self}/{}", self.prefix_bits) } else { self.to_string() }
    }

    pub fn put_sort_key(self, key: &mut Vec<u8>) {
        key.push(self.address.is_ipv6().into());
        key.extend(self.masked().bits().to_be_bytes());
        key.push(self.prefix_bits);
        key.extend(self.bits().to_be_bytes());
    }
}

fn digits(text: &str) -> Option<u8> {
    text.parse().ok().filter(|_| !text.starts_with('+'))
}

/// The address alone.
impl fmt::Display for Network {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.address {
            IpAddr::V6(address) if matches!(address.segments(), [0, 0, 0, 0, 0, 0, 1..=u16::MAX, _]) => {
                write!(f, "::{}", Ipv4Addr::from_bits(address.to_bits() as u32))
            }
            address => address.fmt(f),
        }
    }
}
