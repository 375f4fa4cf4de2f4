# What was revoked stayed in reach

**Found by:** a model that listed the documents' promises and the defaults that go against them.

**Showed as:** A view went on showing a table to its creator after `REVOKE`. `REVOKE ALL ON SCHEMA` succeeded and closed nothing. A user who could create a table could advance any sequence.

**Cause:** A view's rights were checked only at its creation. `USAGE` is not kept. `nextval` asked only for a right to write to some table.

**Fix:** Each read checks that the owner of every view under it may read what that names, as PostgreSQL does. We chose that over refusing the `REVOKE`, which should never have to wait. Revoking `USAGE` is refused while the user has a right in the schema. `nextval` needs a grant on the sequence, or a right to write a table that uses it, so grants on sequences now take effect. They are saved as privileges that the last release can read.

**Test:** `test_a_view_shows_nothing_that_has_been_revoked_from_its_owner` in `tests/security/test_ways_past_rights.py`. The three tests after it have the rest.

**Cost:** A writer who uses a sequence that no default of its tables names needs a grant. For a user without `READ`, each batch of a view's answer looks for the views' owners among all users; that was not measured.
