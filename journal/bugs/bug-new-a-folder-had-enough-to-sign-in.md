# A node's folder had enough to sign in as any user

**Found by:** reading the manual's caveats, which admitted it.

**Showed as:** The consensus log had each user's salted password, from which a SCRAM client makes its proofs. With an administrator's, a reader of one disk could also have had the sealed secrets sent to a server of its own.

**Cause:** The library that served SCRAM takes only the salted password.

**Fix:** The catalog keeps the stored key and the server key of RFC 5802, as PostgreSQL does, and `session/access/scram.rs` checks proofs against those. It checks the nonce too.
Sealing the salted passwords would have been less code, but a wrong key would then shut every user out. Those of earlier releases are converted at the start, and
[erased from the log](../852-how-are-secrets-sealed.md). A connection knows its user by the salt, which stays, so none is cut off by that.

**Test:** `tests/security/test_stored_passwords.py`, and the folders of `tests/upgrades/test_samples.py`.

**Independent check (by a model):** Read against RFC 5802, the keys, the signed text, the binding and the nonce are right, and [the first message was taken too freely](bug-new-scram-ignored-a-request-to-act-as-another.md).
The exchange printed in RFC 7677 is a test. libpq, asyncpg and JDBC signed in with the password `päss,=w`.
