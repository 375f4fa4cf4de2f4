# `FETCH FIRST` took no expression

**Found by:** a model that tested clients from outside.

**Showed as:** SQLAlchemy's `select().fetch(2)` was a syntax error.

**Cause:** The parser takes only a literal or a bare parameter there.

**Fix:** `FETCH FIRST (...) ROWS ONLY` is read as `LIMIT (...)`, except in a definition, which the last release must parse too.

**Test:** `test_sqlalchemy_fetches_the_first_rows` in `tests/clients/test_drivers.py`.

**Cost:** One more pass over a statement's tokens.
