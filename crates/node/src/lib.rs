//! A running node: its threads, and the wiring between its parts.
