# A password's hash became the password

**Showed as:** After `CREATE USER` or `ALTER USER` with `PASSWORD 'SCRAM-SHA-256$4096:...'` or `'md5...'`, as scripts for PostgreSQL
have it, the real password was refused, and whoever had seen the hash could sign in with it.

**Cause:** Every text was taken for the password itself.

**Fix:** A hash is refused. It can't be used, since signing in needs the salted password, which PostgreSQL's hash does not hold.

**Test:** `tests/security/test_security.py`, `test_a_hash_does_not_become_a_password`.

**Cost:** No new password may look like a hash. Those that were set before are as they were.
