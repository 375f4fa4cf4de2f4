# A Python subscriber never got Expired

**Found by:** a model that tested the clients from outside.

**Showed as:** Resuming from a time that was gone raised pyarrow's `ArrowInvalid`.

**Cause:** The pattern for a node's errors allowed no hyphen in gRPC's "out-of-range".

**Fix:** It does now.

**Test:** `test_a_subscriber_whose_time_is_gone_gets_expired` in `tests/clients/test_python_client.py`.

**Cost:** None.
