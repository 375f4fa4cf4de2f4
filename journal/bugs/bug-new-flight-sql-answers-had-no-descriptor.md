# Arrow's own client could not read the answers of Flight SQL

**Showed as:** `pyarrow.flight` raised "Client sent UNKNOWN descriptor type" for each `GetFlightInfo` that had succeeded. So no query could be
fetched, and a write that had taken effect seemed to have failed. ADBC's driver was not affected.

**Cause:** The answer left out the descriptor, which the protocol has it repeat.

**Fix:** It repeats the request's.

**Test:** `tests/clients/test_flight.py`, `test_arrows_own_client_can_read_the_answers_of_flight_sql`.

**Cost:** The answer is longer by the statement and its parameters.
