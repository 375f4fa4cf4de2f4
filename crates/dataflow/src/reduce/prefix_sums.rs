//! Weights in a Fenwick tree: changing one, summing those before a position, and finding the position at which that sum
//! reaches an amount each take logarithmic time.

use super::task::Meter;

/// A weight is below 2^95 and there are fewer than 2^32, so no sum overflows.
#[derive(Default)]
pub(super) struct PrefixSums {
    /// Entry `i - 1` is the sum of the weights that end with position `i - 1`, as many as the lowest set bit of `i`.
    tree: Vec<u128>,
}

impl PrefixSums {
    /// Makes it so many weights of zero.
    pub async fn reset(&mut self, len: usize, meter: &mut Meter) {
        meter.reset(&mut self.tree, len).await;
    }

    #[inline]
    pub fn add(&mut self, mut position: usize, gain: i128) {
        while let Some(sum) = self.tree.get_mut(position) {
            *sum = sum.wrapping_add_signed(gain);
            position |= position + 1;
        }
    }

    /// The sum of the weights before `position`.
    #[inline]
    pub fn before(&self, mut position: usize) -> u128 {
        let mut sum = 0;
        while position > 0 {
            sum += self.tree[position - 1];
            position &= position - 1;
        }
        sum
    }

    /// The first position whose weight takes the sum past `amount`, or else the length.
    pub fn find(&self, mut amount: u128) -> usize {
        let mut position = 0;
        let mut stride = self.tree.len().next_power_of_two();
        while stride > 0 {
            if let Some(&sum) = self.tree.get(position + stride - 1).filter(|&&sum| sum <= amount) {
                amount -= sum;
                position += stride;
            }
            stride /= 2;
        }
        position
    }

    /// The first position from `start` on whose weight is not zero, or else the length.
    pub fn next_nonzero(&self, start: usize) -> usize {
        self.find(self.before(start))
    }
}
