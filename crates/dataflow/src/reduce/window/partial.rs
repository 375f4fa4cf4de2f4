//! The aggregate of some consecutive rows, in one form for every function, and its bytes in a carry.

use crate::fault::{Fault, Result};
use crate::reduce::exact::Exact;
use crate::window::Function;

/// What a function does not use keeps its default, which is the aggregate of no rows.
#[derive(Clone, Default)]
pub(super) struct Partial<'a> {
    pub count: i128,
    pub sum: Exact,
    /// In Arrow's row format, or `None` for NULL.
    pub value: Option<&'a [u8]>,
}

type Encoded<'a> = (i128, Option<&'a [u8]>, Option<&'a [u8]>);

impl<'a> Partial<'a> {
    /// For the functions whose result does not depend on the order of their rows.
    #[inline]
    pub fn add(&mut self, other: &Partial<'a>, function: &Function) {
        match function {
            Function::Min(_) => self.value = self.value.into_iter().chain(other.value).min(),
            Function::Max(_) => self.value = self.value.max(other.value),
            _ => {
                self.count += other.count;
                self.sum.add(&other.sum, 1);
            }
        }
    }

    /// Appends it to `carry`. Equal aggregates have equal bytes.
    pub fn encode(&self, carry: Vec<u8>) -> Vec<u8> {
        let sum = (!self.sum.is_zero()).then(|| self.sum.encode());
        let encoded: Encoded = (self.count, sum.as_deref(), self.value);
        postcard::to_extend(&encoded, carry).expect("bytes and integers serialise")
    }

    /// Takes one from the start of `carry`. An empty carry has only defaults.
    pub fn decode(carry: &mut &'a [u8]) -> Result<Partial<'a>> {
        if carry.is_empty() {
            return Ok(Partial::default());
        }
        let damaged = || Fault("a window's carry is damaged".into());
        let ((count, sum, value), rest) = postcard::take_from_bytes::<Encoded>(carry).map_err(|_| damaged())?;
        *carry = rest;
        Ok(Partial { count, sum: sum.map_or(Some(Exact::default()), Exact::decode).ok_or_else(damaged)?, value })
    }
}

impl PartialEq for Partial<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.count == other.count && self.value == other.value && {
            let mut difference = self.sum.clone();
            difference.add(&other.sum, -1);
            difference.is_zero()
        }
    }
}
