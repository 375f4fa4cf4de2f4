# `encodings` could not name every column

**Found by:** a model that checked the declarations with messages from Debezium 3.7.1.

**Showed as:** The statement in a source's error was refused if a column's name had a comma, or a blank at its end.

**Cause:** The option was split at every comma, and had no quoting.

**Fix:** A name may be in double quotes, and the error writes it so.

**Test:** `test_any_column_can_be_named_in_the_statement_that_an_error_has` in `tests/connectors/test_kafka_declarations.py`.

**Cost:** None.
