# Decoy salts showed which users exist

**Showed as:** An unknown user's salt differed from node to node, and a real user's did not.

**Cause:** Each process drew its own key for them.

**Fix:** They are derived from the administrator's salted password, which all nodes share.

**Test:** `tests/security/test_ways_in.py`, `test_every_node_gives_an_unknown_user_the_same_salt_as_it_would_a_real_one`.
