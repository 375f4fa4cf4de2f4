# The end of a password was quoted as a host

**Found by:** a model that tested the guards from outside, as a user with few rights.

**Showed as:** With an `@` in a URL's password that was not percent-encoded, all after it was in the log and in `system.sources`.

**Cause:** It was taken for the start of the host, and only what had been taken for the password was hidden.

**Fix:** A host with an `@` is refused, and so is one with a `=`, which `host= password=x` gives. That is not enough, since after a further `/` the piece is a good host. So every piece between a secret's first `:` and its last `@` is hidden
in all errors, as is each item of a secret list. That holds for every connector.

**Test:** `tests/connectors/test_unreachable_servers.py`, and `no_piece_of_a_password_is_quoted_whatever_it_is_taken_for` in `crates/connectors/src/options.rs`.

**Cost:** if a URL has an `@` among its parameters, errors hide its host too.
