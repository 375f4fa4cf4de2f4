"""Benchmarks of SQL views on a real cluster. Each checks its answers; `docs/sql-benchmarks.md` says how to run them."""
