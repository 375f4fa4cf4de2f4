# A sink goes on after an unclean election has cut its topic

**Found by:** a model that tested clients and connectors from outside.

**Showed as:** The topic lacked a change, and the sink said `running`.

**Cause:** The sink counts its messages, but not where each partition ended. The marks of transactions take offsets too, so the count shows only a large loss.

**Fix:** None yet. Each progress message would have to say where every partition ends, and in which leader's epoch. There was no time for that. Consumers that count messages against the progress topic do see the loss.

**Test:** `tests/known_bugs/test_unclean_elections.py`, which is expected to fail.

**Cost:** None yet.
