# A script that failed kept its `DROP SOURCE`

**Found by:** a model that tested clients and connectors from outside.

**Showed as:** `DROP SOURCE s CASCADE; CREATE SOURCE s ...` with a typing error, sent as one text, left no source, table or views.

**Cause:** A connector's statement acts on another system too, and so commits at once. It was refused after a script's other changes, but not before them.

**Fix:** A `DROP` of a source, a sink or a secret is refused unless it is the text's last statement, before any of the text runs.

**Still open:** A `CREATE` or an `ALTER` stays if a later statement fails. PostgreSQL refuses its like statements in such a text. We did not, since a secret, a source and its views are commonly sent together, which the first release allows.

**Test:** `test_a_script_that_fails_has_dropped_no_source` in `tests/connectors/test_kafka_decoding.py`. What is open is in `tests/known_bugs/test_connector_scripts.py`.

**Cost:** A text that drops a connector and creates it again, which the first release ran, must be sent in two parts.
