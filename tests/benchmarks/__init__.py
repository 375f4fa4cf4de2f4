"""Benchmarks of SQL views on a real cluster. Each checks its answers; `docs/sql-benchmarks.md` and
`docs/hot-keys.md` say how to run them."""
