# A role without LOGIN could sign in

**Showed as:** `CREATE ROLE r PASSWORD '...'` made a user who could sign in and read every table. In PostgreSQL it can't sign in.
`NOLOGIN` was a syntax error, except that `CREATE USER login NOLOGIN PASSWORD '...'` made a user named `nologin`.

**Cause:** `ROLE` was taken for `USER`, and the word `LOGIN` was passed over.

**Fix:** `NOLOGIN`, and `CREATE ROLE` without `LOGIN`, are refused as not supported.

**Test:** `tests/security/test_security.py`, `test_a_role_without_login_is_not_given_one`.

**Cost:** A script with such a `CREATE ROLE` must add `LOGIN`. Roles that were made before can still sign in.
