# The Python client took a slow link for a dead node

**Found by:** a model that tested the clients from outside.

**Showed as:** Over 2 Mbit/s, a query of 5.6 MB began again and again, and ended in `Unavailable`.

**Cause:** A ping had one second, and its answer waited behind the rows.

**Fix:** After two connections in a row are lost that way, pings get 8 s, and then 64 s. So one dead node is still left after a second.

**Test:** `test_an_answer_crosses_a_link_on_which_pings_wait_behind_it` in `tests/clients/test_python_client.py`.

**Cost:** The first two tries are wasted. A connection keeps its patience, and so is slower to leave a node that dies later.
