# A transaction's grant fell on another table

**Found by:** a model that tested transactions and rights from outside.

**Showed as:** If tables were swapped by renames before its commit, a `GRANT` opened the other table, and a `REVOKE` left its own open. `ON ALL TABLES` took in tables that were created later.

**Cause:** The statement is run again by its names at the commit, and its footprint left out rights.

**Fix:** Each step keeps what it first named (`catalog/deferred/granted.rs`), and gets SQLSTATE 40001 if that differs. `ALL TABLES` just leaves newcomers alone, so that it does not conflict with every `CREATE`.

**Test:** `tests/security/test_deferred_grants.py`.

**Cost:** Such a transaction must be run again.
