# A read that failed once counted as damage for good

**Showed as:** a disk's reads failed for 0.2 s in a takeover. Its copy was the last one, and whole, but the cluster waited for ever.

**Cause:** the store did not tell a failed read from a wrong checksum, and never read either again.

**Fix:** what can't be read still leaves the holdings at once, so that a bad sector is repaired from other copies. But the file
remembers the failure. While ticks stand still it is read again every second, and whatever is sound is claimed again.

**Test:** `crates/store/src/tests/cases.rs`, `what_failed_reads_took_from_the_holdings_is_back_once_it_can_be_read` and the two after it.
