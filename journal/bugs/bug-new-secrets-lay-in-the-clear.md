# Connectors' secrets lay in the nodes' folders in the clear

**Showed as:** A sink's password could be read from each voter's consensus log.

**Cause:** Secrets and options were ordinary text in the catalog.

**Fix:** [They are sealed under a key from the credentials](../852-how-are-secrets-sealed.md), and their former copies are erased.

**Test:** `tests/security/test_sealed_secrets.py`.
