# Which stored defaults can be trusted?

**Problem.** [830](830-how-does-a-retraction-keep-up-with-a-default.md) scanned only tables that are known to be of the first version, and took the rest for a corner. A model that checked it
restored the project's own sample: a cluster that went from the first version to the second, and was then backed up. Every dump and backup of such a cluster says "second version", so none of its
tables was scanned, and a retraction missed its row. That is the usual history of an old table.

| Option | Ends it? | |
| --- | --- | --- |
| Follow more traces, such as the cluster's history of versions | No | A dump has none. |
| Trust a statement that is not in the form that an `ALTER` prints | Yes | The printed form is what many people type. What a table refuses would depend on its spaces. |
| A retraction that leaves such a column out must find its row | Yes | A read under a lock for each batch, as in 830. |
| **Scan every table from before the third version** | Yes | Chosen. It deletes the test of a table's age. |

We built only the last.

**Cost.** A column whose default was never altered is marked too, if some row holds another value. A writer that retracts without it is then refused, though 7f0a0307 took that. This concerns
tables without a primary key, and defaults within a key. What the data can't say, the owner can: `ALTER TABLE t ALTER c HAD NO OTHER DEFAULT` takes the mark away, so a producer that can't be changed goes on.
A false word brings the miss back. A restore also reads a table's rows once more, until each default has been seen to differ.

**A wrong guess.** We feared that `DROP DEFAULT` in the first version left no trace, so that every nullable column would need the scan. It leaves `DEFAULT NULL`, which is scanned like any default.
