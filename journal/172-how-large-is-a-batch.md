# How large is a batch?

**The problem.** At f0d07c3 a batch was weighed as it arrived. Two columns of 33 million NULLs have no bytes, and took a node of
512 MiB past its limit on becoming `BIGINT`. An LZ4 buffer that claimed 8 bytes was decompressed to 900 MB: Arrow stops ZSTD at
the claimed length, but not LZ4. Runs, dictionaries, views, long defaults, absent columns in `COPY`, arrays as parameters and
binary `NUMERIC`s all grow in the same way.

**Options.** A fixed limit on the grown size is either too small for a large node or too large for a small one, and says nothing
of many streams at once. Converting in slices does not help Flight, where a batch takes effect whole.

**The choice.** Work out what each step will allocate, without allocating, and wait for that memory first. Flight batches take
turns for it, as they do for their bytes on the wire. `COPY`, ingest and parameters charge the memory for queries. An LZ4 frame is
decompressed twice, first into nothing, which was simpler than writing Arrow's header again. Nested encodings are refused.

**What we guessed wrong.** We added 32 bytes for each row's way through a tick. That refused six million `BIGINT`s on a node of
512 MiB, where five million had peaked at 160 MiB (a debug build, one node). It was taken out.
