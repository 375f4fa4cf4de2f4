# A sink stuck at a version that began in a standstill

**Found by:** a model that used sources and sinks as a carrier would.

**Showed as:** If its view got a new version while a table was copied, or a source reloaded, a sink that had once reconnected never delivered again: "can't be read together with ... Read a later time".
Such a sink also showed that error at once, where others wait for 9 s.

**Cause:** To pass over stopped tables, a sink that merges subscribed without naming its relation, and checked each time itself. The subscription gave the time of each switch, and the check refused it on every attempt.

**Fix:** The subscription knows that such a sink needs only its latest time. It goes straight to the version of that time, and waits there as any subscriber does. The sink's own check is gone.

**Test:** The first two in `tests/connectors/test_sinks_go_on.py`.

**Cost:** None is known. A sink that is several versions behind now takes one difference, and not one for each.
