# A compressed batch lied about its size

**Showed as:** A buffer that claimed 8 bytes was decompressed to 900 MB, on a node of 512 MiB (case 31).

**Cause:** Arrow stops ZSTD at the claimed length, but not LZ4.

**Fix:** An LZ4 frame is first decompressed into nothing, and held to its claim. See [172](../172-how-large-is-a-batch.md).

**Test:** `crates/gateway/src/flight/ipc.rs`, `a_compressed_buffer_is_held_to_the_length_that_it_claims`.

**Cost:** LZ4 is decompressed twice.
