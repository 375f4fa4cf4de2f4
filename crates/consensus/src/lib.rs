//! A replicated log that stays right when a disk goes back in time.
