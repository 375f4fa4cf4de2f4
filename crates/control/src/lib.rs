//! Ticks, generations and placement.
