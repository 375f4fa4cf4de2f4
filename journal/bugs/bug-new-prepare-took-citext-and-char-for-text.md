# `PREPARE` took `CITEXT` and `CHAR(n)` for `TEXT`

**Found by:** a model that tested transactions and changes of schema from outside.

**Showed as:** A prepared `DELETE` missed rows that differed only in case, or in blanks at the end.

**Cause:** The declared types went through a query's constants and PostgreSQL's numbers, which lose both.

**Fix:** At first the built-in texts were kept as they were declared, which left out domains. The binder now resolves a declared type as it does a cast's, and any type that has no number of its own is kept. A comparison with PostgreSQL showed that this also mends enums, which were compared as texts, and `VARCHAR[]`. A domain's digits now round the argument too. `NAME` keeps a line of its own, since here it is stored as a `VARCHAR` and must be compared as a `TEXT`.

**Test:** `tests/transactions/test_session_differences.py`.

**Cost:** `PREPARE` asks the cluster for its catalog. An argument that is too long for a domain over `VARCHAR(n)` is taken as it is, where PostgreSQL refuses it.
