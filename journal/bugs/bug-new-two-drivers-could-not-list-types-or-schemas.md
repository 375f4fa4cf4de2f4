# JDBC could not list user types, nor SQLAlchemy schemas

**Showed as:** After `getTypeInfo`, JDBC's `getUDTs` was refused for "too long a chain of operators". SQLAlchemy's `get_schema_names`
failed on its `LIKE ... ESCAPE '/'`.

**Cause:** The first has a `CASE` with an arm for each type, and all arms counted as one chain. The second puts `pg_catalog` in the names
of columns, which sent it to the planner for tools, where a pattern has no escape of its own.

**Fix:** Depth is measured on the tree, where arms lie side by side (`sql::statement::depth`). The engine is given such columns without their schema.

**Test:** `crates/sql/tests/sql/limits.rs`, `the_arms_of_a_case_are_no_chain`, and `tests/clients/test_drivers.py`,
`test_sqlalchemy_reflects_tables_and_views`.

**Cost:** None.
