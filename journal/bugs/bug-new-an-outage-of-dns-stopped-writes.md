# An outage of DNS stopped writes

**Showed as:** Three healthy nodes could no longer look up each other's names. After a scan 50 s later, generation followed generation,
and no write was acknowledged. A node's death in such an outage did the same.

**Cause:** Every new connection needed a lookup. Since [84a](bug-084a-a-cut-that-no-tick-crossed.md) a read that can't dial starts a generation,
which makes all its links afresh.

**Fix:** If a lookup fails or takes over 200 ms, the name's last answer is used (`exchange::names`). A read does not report a link
whose name has never had one. A node still needs DNS to dial a peer for the first time. At most 64 lookups of known names are
under way, since each that hangs keeps a thread that the disk's work also needs.

**Test:** `crates/exchange/src/names.rs`; `tests/faults/test_faults_network.py`,
`test_reads_writes_and_recovery_go_on_while_no_name_can_be_looked_up`.
