# A checkpoint read a whole shard from disk at once

**Found by:** a model that read the code while it mended another bug of memory.

**Showed as:** In a unit test, one step of a snapshot took all of a large batch that was on disk. It was not seen on a node.

**Cause:** A step was measured in fuel, and a chunk that needs no merging costs next to none. So a step could have 4,000 chunks, and read them all before it wrote any.

**Fix:** A step takes at most about 4 MiB of cold chunks.

**Test:** `a_large_cold_batch_is_saved_a_few_megabytes_at_a_time` in `crates/trace/tests/model/cold.rs`.

**Cost:** None known.
