# A hot key's pieces held copies of texts that no view used

**Showed as:** With one hot key, three views of counts took 4 MiB of tables to 187 MiB.

**Cause:** A join copied the other side's whole rows to each piece of the key.

**Fix:** Texts and bytes that the join's flow does not read are empty in the copies.

**Test:** `crates/dataflow/tests/limits.rs`,
`the_pieces_of_a_hot_key_get_only_those_texts_of_the_other_side_that_the_join_uses`
