//! `@>` of `JSONB`. Each nested item of one array is compared with each of the other, so the work is counted as it is done.

use std::collections::HashSet;

use crate::kernel::json::scan::{self, Kind};
use crate::kernel::json::{Json, key_order};
use crate::{Error, Result, SqlState, budget};

/// To look at a value takes as long as to go through so much text.
const VALUE_BYTES: usize = 40;
const BYTES_PER_CHECK: usize = 64 << 10;

/// Only at the top does an array contain a scalar.
pub(super) fn contains(whole: &str, part: &str) -> Result<Option<bool>> {
    let mut search = Search { unchecked_bytes: 0 };
    if Kind::of(part) == Kind::Object {
        return search.has_within(whole, part).map(Some);
    }
    match (Json::read(whole)?, Json::read(part)?) {
        (whole @ Json::Array(_), scalar) if scalar.is_scalar() => {
            search.has_all_of(&whole, &Json::Array(vec![scalar])).map(Some)
        }
        (whole, part) => search.has_all_of(&whole, &part).map(Some),
    }
}

struct Search {
    unchecked_bytes: usize,
}

impl Search {
    /// As [`Self::has_all_of`], but only arrays and numbers are read. Any other value has one text, with its keys in one order.
    fn has_within(&mut self, whole: &str, part: &str) -> Result<bool> {
        match Kind::of(part) {
            kind if kind != Kind::of(whole) => Ok(false),
            _ if whole == part => Ok(true),
            Kind::Array | Kind::Number => self.has_all_of(&Json::read(whole)?, &Json::read(part)?),
            Kind::Object => {
                let mut members = scan::members(whole);
                for (key, wanted) in scan::members(part) {
                    let Some((_, value)) = members.find(|(own, _)| *own == key) else { return Ok(false) };
                    self.spend(value.len() + wanted.len())?;
                    if !self.has_within(value, wanted)? {
                        return Ok(false);
                    }
                }
                Ok(true)
            }
            Kind::Null | Kind::Boolean | Kind::String => Ok(false),
        }
    }

    fn has_all_of(&mut self, whole: &Json, part: &Json) -> Result<bool> {
        self.spend(0)?;
        match (whole, part) {
            (Json::Object(members), Json::Object(wanted)) => {
                for (name, part) in wanted {
                    self.spend(name.len())?;
                    let Ok(index) = members.binary_search_by(|(own, _)| key_order(own, name)) else { return Ok(false) };
                    if !self.has_all_of(&members[index].1, part)? {
                        return Ok(false);
                    }
                }
                Ok(true)
            }
            (Json::Array(items), Json::Array(wanted)) => self.has_items(items, wanted),
            (Json::String(own), Json::String(wanted)) => {
                self.spend(own.len().min(wanted.len())).map(|()| own == wanted)
            }
            // A whole number has one spelling.
            (Json::Number(own), Json::Number(wanted)) if is_digits(own) && is_digits(wanted) => {
                self.spend(own.len() + wanted.len()).map(|()| own == wanted)
            }
            _ => Ok(whole.is_scalar() && part.is_scalar() && self.key(whole)? == self.key(part)?),
        }
    }

    fn has_items(&mut self, items: &[Json], wanted: &[Json]) -> Result<bool> {
        // A value contains its equal, so two long lists of the same things need no search.
        let hashes_all = wanted.len() > 1;
        let is_hashed = |item: &Json| hashes_all || item.is_scalar();
        let hashed = items.iter().filter(|item| is_hashed(item));
        let hashed = hashed.map(|item| self.key(item)).collect::<Result<HashSet<_>>>()?;
        self.spend(items.len())?;
        for part in wanted {
            let has_equal = is_hashed(part) && hashed.contains(&self.key(part)?);
            if !has_equal && (part.is_scalar() || !self.any_has_all_of(items, part)?) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn any_has_all_of(&mut self, items: &[Json], part: &Json) -> Result<bool> {
        for item in items {
            if self.has_all_of(item, part)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn key(&mut self, value: &Json) -> Result<Vec<u8>> {
        let mut key = Vec::new();
        value.put_inner_key(&mut key);
        self.spend(key.len()).map(|()| key)
    }

    /// Pays for one value, and its text.
    fn spend(&mut self, text_bytes: usize) -> Result<()> {
        self.unchecked_bytes += VALUE_BYTES + text_bytes;
        if self.unchecked_bytes >= BYTES_PER_CHECK {
            self.unchecked_bytes = 0;
            budget::check()?;
        }
        count(VALUE_BYTES + text_bytes)
    }
}

fn is_digits(number: &str) -> bool {
    number.bytes().all(|byte| byte.is_ascii_digit())
}

fn count(bytes: usize) -> Result<()> {
    match dataflow::count_work(bytes) {
        true => Ok(()),
        false => Err(Error::new(SqlState::LIMIT_EXCEEDED, "two JSONB values take too long to compare")),
    }
}
