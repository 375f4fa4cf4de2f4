# A Python subscriber that merged fell behind

**Found by:** a model that tested the clients from outside.

**Showed as:** With `merge`, a subscriber that was 300 times behind got each of them.

**Cause:** A node merges only what it has not sent, and gRPC's buffers hold megabytes.

**Fix:** A thread takes each time as it arrives, and adds it to those that wait. Subscribing again when behind would need history that the node has let go.

**Test:** `test_a_subscriber_that_merges_gets_the_net_changes_of_all_that_has_arrived` in `tests/clients/test_python_client.py`.

**Cost:** A thread for each such subscriber, and memory for the net changes that it has yet to take.
