"""Random schemas, queries and signed changes, run on a real cluster and compared with PostgreSQL after every change.

A seed makes one `scenario`: a few tables, a history of writes, and many `queries` over them. `trial` runs it on both
`engines`. `shrink` makes a failure small, and `slt` writes it as a `sqllogictest` file for `found/`.
"""
