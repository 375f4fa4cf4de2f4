# Avro's values changed on their way through Arrow

**Found by:** a model that tested Kafka sources from outside. Another tried the situations of other systems' bug reports.

**Showed as:** 12345.67 under `decimal(5, 2)` became 123.45, the float 2147483648 became 2147483600, and UUIDs in an array became bytes. A field of type `null`, an empty record or a recursive one rejected its message, though no column took it.

**Cause:** `arrow-avro` made Arrow's types of every field, and Arrow printed those as JSON. Each step had limits of its own.

**Fix:** One pass turns Avro into JSON and judges nothing, so only the table's exact conversion refuses a value. A float is written as its column needs it. Arrow has no recursive types, so more exceptions around the library could not have mended all of it. We did not try another library.

**Test:** `test_avros_numbers_and_uuids_keep_their_values` and the two after it, in `tests/connectors/test_kafka_decoding.py`.

**Cost:** About 350 lines of our own in place of a dependency. Its speed was not measured. The `float` 0.1 in a `DOUBLE PRECISION` is now 0.10000000149011612, as in a load.
