# A mistaken type kept a table out of a restore

**Found by:** a model that tested backups, loads and upgrades from outside.

**Showed as:** a4d8d79 had given a column an enum in place of a domain of the same name. No row of that table could be restored.

**Cause:** Rows were tried beforehand only against checks and generated columns, and a type that exists was never left out.

**Fix:** They are tried against enums and domains of text too. If the bare table refuses them, such columns become `TEXT`, and get back each type that fits.

**Test:** `test_a_type_that_the_last_release_mistook_keeps_no_rows_out` in `tests/backups/test_failing_definitions.py`.

**Cost:** A restore reads such tables once more.
