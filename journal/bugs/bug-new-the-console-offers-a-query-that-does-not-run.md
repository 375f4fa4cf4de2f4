# The console offers a query that does not run

**Found by:** a model that tried the product as a new user.

**Showed as:** For a view outside `public`, the SQL tab offered `SELECT * FROM "mart.late"`, and that relation does not exist.

**Cause:** `quoted` in `gateway/src/http/console/sql.js` quotes the schema and the name as one identifier. This was read from the code.

**Fix:** None yet.

**Test:** None yet.
