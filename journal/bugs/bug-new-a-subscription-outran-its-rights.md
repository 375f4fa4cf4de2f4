# A subscription outran its rights

**Found by:** a model that tested the mended rights from outside.

**Showed as:** A subscriber to a view that was replaced while it ran got a table's rows after `REVOKE`. A user replaced her view by a harmless one, and read the old one's rows with `AFTER`. A subscription to a plain view quoted a hidden value in an error, and so did the error of a retired version.

**Cause:** Rights were judged for the version that was current at binding, though a subscription reads earlier and later ones. Each port had its own code, and neither marked errors.

**Fix:** Both ports use `session::subscription`. The node reports each version before it reads that, and its rights are needed until its last row has been given. We first meant to look the version up by each change's time, but rows can wait in a buffer until their version has left the catalog.

**Test:** `tests/security/test_subscription_rights.py`.

**Cost:** A subscriber that lags may be refused for a version slightly before it reaches that.
