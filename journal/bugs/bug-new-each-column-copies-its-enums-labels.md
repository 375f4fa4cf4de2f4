# Each column copies its enum's labels

**Found by:** a model that tested the limits and guards from outside.

**Showed as:** 280 empty tables with ten columns of an enum of 5,000 labels took a node past `--memory`, and it stayed down after a restart.

**Cause:** `EnumType::metadata` puts all labels into every field, and the catalog's limit counts only statements. That was read from the code.

**Fix:** A limit. A statement is refused if it would take the labels of all columns past 32 MiB. Arrow's fields own their metadata, so the labels can't be shared. Catalogs and backups that have more still open.

**Test:** `the_columns_of_large_enums_have_a_limit` in `crates/sql/tests/sql/limits.rs`.

**Cost:** That enum can have 156 columns. One of 250 countries' codes can have over 30,000.
