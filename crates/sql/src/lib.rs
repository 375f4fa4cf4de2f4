//! SQL in, plan out.
