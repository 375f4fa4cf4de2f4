# An impostor got the upstream's password

**Showed as:** With the default `sslmode`, a source or a sink signed in to a server with any certificate.

**Cause:** The default was `require`.

**Fix:** It is `verify-full` beyond loopback, by libpq's rules. See [841](../841-who-checks-postgresqls-certificate.md).

**Test:** `tests/connectors/test_postgres_tls.py`

**Cost:** A server with an authority of its own needs `sslrootcert`.
