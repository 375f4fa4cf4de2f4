# A wildcard that libpq takes was refused

**Found by:** a model that checked another fix.

**Showed as:** `verify-full` refused `*.internal` for `db.internal`, and `*.db.test` for `a_b.db.test`.

**Cause:** OpenSSL's wildcards are narrower than libpq's, and we applied libpq's only to the common name.

**Fix:** They apply to the DNS names too.

**Test:** `test_a_wildcard_stands_for_any_one_label` in `tests/connectors/test_postgres_tls.py`
