# A host with a leading dot matched any certificate beneath it

**Found by:** a comparison with libpq, which had left it.

**Showed as:** With `host=.test` and `hostaddr`, `verify-full` took a certificate for any name that ends in `.test`.

**Cause:** That is what a leading dot means to OpenSSL.

**Fix:** Such a host is refused.

**Test:** `tests/connectors/test_unreachable_servers.py`.

**Cost:** none.
