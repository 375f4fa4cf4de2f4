# A subscriber that read steadily was taken for stalled

**Showed as:** A subscriber that read 10,000 rows a second got 72000 after one large change.

**Cause:** Its lease is renewed when it comes for the next batch, and a poll's answer was one batch of up to 16 MiB.

**Fix:** Changes are handed over in pieces of about 512 KiB, as a snapshot's rows are.

**Test:** `crates/node/src/read/stalls.rs`, `any_part_of_a_large_answer_is_handed_over_in_pieces_that_keep_little_alive`

**Cost:** Rows of a poll's answer of over 512 KiB are copied once more.
