# Many senders of one key take its owner past its memory

**Found by:** a model that tried the suspects from a reading of the core.

**Showed as:** A producer at each of 12 nodes of 320 MiB sent 24 MB for the same new key. Its owner reached over 400 MiB. The same rows under many keys stayed within the limit.

**Cause:** `Quota::bytes_for` in `node/src/write/admission.rs` lets every node spend the same room of the fullest node. Nothing divides it among the senders, and the key is spread only after that tick. This was read from the code.

**Fix:** None yet.

**Test:** `tests/known_bugs/test_past_memory.py`, `test_no_node_passes_its_memory_when_many_producers_send_one_key_at_once`, which is expected to fail.
