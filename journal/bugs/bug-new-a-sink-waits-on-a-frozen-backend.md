# A sink waited on a frozen backend

**Found by:** a model that tested connectors and clients from outside.

**Showed as:** Its PostgreSQL backend was stopped by a signal, and it did not connect again in 150 s. Its state was `stalled`, with no error.

**Cause:** The other end's kernel, or a proxy, still acknowledges everything, so TCP notices nothing. The sink has no time limit of its own, since a statement may rightly wait for a lock or fill a large table.

**Fix:** Whenever it has waited for `tcp_user_timeout`, the sink asks on another connection what its backend is doing. It gives the first up if that backend is gone, or has been idle for as long. If there is no answer, it goes on waiting.

**Still open:** A backend that freezes within a transaction keeps its locks, and can't be ended by another, so no writer could go on. One that freezes within a statement also looks as if it were at work.
The sink then shows as `stalled`. It does so too if a proxy goes silent in the middle of a `COPY`, or of the statements with which a sink connects.

**Test:** `tests/connectors/test_sink_silence.py`. What is open is in `tests/known_bugs/test_frozen_backend.py`.

**Cost:** A short connection for every 30 s that a statement takes.
