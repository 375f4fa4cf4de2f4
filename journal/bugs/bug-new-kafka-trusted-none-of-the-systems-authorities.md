# Kafka trusted none of the system's authorities

**Found by:** a model that tested what the program assumes of things outside it.

**Showed as:** Without `tls_ca`, every broker with a public certificate was refused.

**Cause:** OpenSSL is linked in, and looked in `/usr/local/ssl`.

**Fix:** Each client is given the authorities that connections to PostgreSQL trust. The library's `ssl.ca.location=probe` would have ignored `SSL_CERT_FILE`.

**Test:** `tests/connectors/test_kafka_authorities.py`.

**Cost:** Each new client reads the system's certificates. That was not timed.
