# `sslmode` was passed over

**Found by:** a model that tested the PostgreSQL connectors from outside. A model that listed unsafe defaults added the fallback.

**Showed as:** `sslmode=require` after a tab or a line break was dropped, and a source or sink talked in the clear. With no `sslmode`, so did any connection whose server declined TLS. `target_session_attrs` and `hostaddr` were ignored.

**Cause:** We cut TLS's parameters out of the string at spaces, and then overwrote whatever mode the library had read from the rest.

**Fix:** `postgres/connection_string.rs` splits the string by libpq's rules, and refuses it if the library still finds a mode. The library can't do it all, since it knows neither `verify-full` nor the files. The default is `require`, unless the socket's peer is a loopback address.

**Test:** That file's unit tests. `test_what_a_connection_string_demands_is_obeyed` and `test_another_host_is_reached_without_tls_only_if_sslmode_says_so` in `tests/connectors/test_postgres_connections.py`.

**Cost:** A connector to another host without TLS needs `sslmode=disable` or `prefer`. `require` does not check the certificate, as in libpq.
