# Two searches of a `CITEXT` minded case

**Found by:** a model that ran the statements of PostgreSQL's regression tests on both systems.

**Showed as:** `regexp_matches` and `regexp_split_to_table` found nothing where only the case differed.

**Cause:** The other searches of a `CITEXT` are refused where a call is bound. These two give rows, and are bound elsewhere.

**Fix:** From the cluster's second version they get the flag `i`. A refusal would have set existing views aside.

**Test:** `test_citext_networks_and_other_spellings_mean_what_they_do_in_postgresql` in `tests/queries/test_user_types.py`.

**Cost:** An upgrade builds such views again.
