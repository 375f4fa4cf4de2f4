# The audit ended before a slow client was served

**Showed as:** On a very busy machine a fault test failed in `every_client_was_served`: a teller "only ever got errors".

**Cause:** the test. The load ended as soon as any write, read and subscription had been served after the last fault. A teller's
transaction takes several ticks, and one in ten is rolled back on purpose, so its few tries could all miss with no promise broken.
The clients that create views or run isolated transactions could miss in the same way, and so could a reader that gives up after 3 s.

**Fix:** The load goes on until each of these, and every reader, has succeeded once. That must happen within the minute that service has to return, or
`service_returns` fails, now also for one that met no error. `every_client_was_served` judges as before.

**Test:** Every fault test. With a teller or a reader that is always refused, both checks fail. A reader that is refused until the load is about to end
no longer fails them.

**Cost:** A fault test may run a little longer.
