# pg_dump made a `CITEXT` a `TEXT`

**Found by:** a new test of tables that keep an earlier version's rules.

**Showed as:** The restored table compared with regard to case, and its check refused its own rows.

**Cause:** The catalog listed such a column as `TEXT`, for the sake of drivers.

**Fix:** It keeps that number, and has a modifier by which `format_type` gives its own name. So have `hstore` and the other types of extensions.

**Test:** `test_an_upgraded_cluster_and_its_copies_keep_the_rules` in `tests/upgrades/test_pinned_tables.py`.

**Cost:** PostgreSQL needs the extension to restore such a dump.
