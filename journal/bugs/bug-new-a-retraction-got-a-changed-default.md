# A retraction got a default that had changed

**Found by:** a model that tested SQL.

**Showed as:** After `ADD c INT DEFAULT 5` and `DROP DEFAULT`, an older producer's retraction was acknowledged, and its row stayed.

**Cause:** It got the present default. Only those that vary by themselves were refused.

**Fix:** A column remembers that its default has been altered, which dumps and backups write as `HAD OTHER DEFAULT`. It then counts as one that varies. No value can be filled in instead, since rows may have been written under either default.

**Test:** `tests/test_changed_defaults.py`.

**Cost:** A producer must give such a column to retract, even if no row has the old default. A change at the cluster's first version is not remembered, as its older nodes would not keep that.
