# A sink came to need PostgreSQL 13

**Found by:** a model that tested the connectors, as a lead.

**Showed as:** On PostgreSQL 12, a sink with a `numeric` column was created, and then failed for ever for lack of `trim_scale`.

**Cause:** The table's checksum used that function. The manual named no oldest server for a sink.

**Fix:** The same text is made with `rtrim`. Our other checks need 12, so the manual says so, and an older server is refused by name.

**Test:** None of its own, since the tests have only 15 and 18. `DELTRIE_TEST_POSTGRES_15` can name the programs of 12, on which `test_columns_with_lengths_and_scales_are_updated_in_place` fails without the fix. The refusal has not been tried.

**Cost:** A sink into 11 or earlier, which the first release did not refuse, now shows an error.
