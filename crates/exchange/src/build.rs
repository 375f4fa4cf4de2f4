//! Tells builds apart, and says which may work in one cluster.
//!
//! Nothing can prove that two builds give the same results, so they meet only if an operator has named both in an [`Upgrade`].

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A digest of the source that a program was built from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Build(pub u64);

/// An operator's word that two builds give the same results at one cluster version. Their order does not matter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upgrade([Build; 2]);

impl Upgrade {
    pub fn between(one: Build, other: Build) -> Self {
        Self([one.min(other), one.max(other)])
    }

    /// The other build, if `build` is one of the two.
    pub fn partner_of(self, build: Build) -> Option<Build> {
        self.0.iter().position(|named| *named == build).map(|position| self.0[1 - position])
    }
}

/// Names how a node evaluates SQL, and how the other build of its upgrade does, in the one number that a cluster stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Evaluation(pub u64);

impl Evaluation {
    pub(crate) fn of(evaluator: u64, build: Build, upgrade: Option<Upgrade>) -> Self {
        let half = |build: Build| u64::from((evaluator ^ build.0) as u32);
        let partner = upgrade.and_then(|upgrade| upgrade.partner_of(build)).unwrap_or(build);
        Self(half(partner) << 32 | half(build))
    }

    /// Whether results of the two can be added up: they are of one build, or either has named the other's.
    pub fn is_like(self, other: Self) -> bool {
        let names = |one: Self, other: Self| [one.0 as u32, (one.0 >> 32) as u32].contains(&(other.0 as u32));
        names(self, other) || names(other, self)
    }
}

impl fmt::Display for Build {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for Build {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let build = u64::from_str_radix(text, 16).ok().map(Self).filter(|build| build.to_string() == text);
        build.ok_or_else(|| format!("\"{text}\" is no build; `deltrie --version` prints one, as 16 hexadecimal digits"))
    }
}

impl fmt::Display for Upgrade {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{},{}", self.0[0], self.0[1])
    }
}

impl FromStr for Upgrade {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (old, new) = text.split_once(',').ok_or("name two builds, as OLD,NEW; `deltrie --version` prints each")?;
        Ok(Self::between(old.trim().parse()?, new.trim().parse()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evaluations_are_alike_only_within_a_build_or_an_upgrade() {
        let [a, b, c] = [1, 2, 3].map(Build);
        let plain = |build| Evaluation::of(7 << 8, build, None);
        let named = |build, one, other| Evaluation::of(7 << 8, build, Some(Upgrade::between(one, other)));
        for (one, other, is_alike) in [
            (plain(a), plain(a), true),
            (plain(a), plain(b), false),
            (plain(a), named(b, a, b), true),
            (named(b, a, b), plain(b), true),
            (named(b, a, b), named(c, b, c), true),
            (plain(a), named(c, a, b), false),
            (named(b, a, b), named(c, a, c), false),
            (Evaluation::of(8 << 8, a, None), named(b, a, b), false),
        ] {
            assert_eq!([one.is_like(other), other.is_like(one)], [is_alike; 2], "{one:x?} and {other:x?}");
        }
    }
}
