# A command ignored `--user` without `--credentials`

**Found by:** a model that reviewed the commands.

**Showed as:** On a cluster without credentials, `deltrie load --user reader` wrote to a table.

**Cause:** The name was only sent with a password, and a request that names no user is the administrator's.

**Fix:** Every command refuses another user than the administrator without `--credentials`, as the Python client does. A password is only sent over TLS.

**Test:** `test_a_command_that_names_a_user_without_credentials_does_not_act_as_the_administrator` in `tests/security/test_security.py`.

**Cost:** A script that gave `--user` or `DELTRIE_USER` to no effect now fails.
