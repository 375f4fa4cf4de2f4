# What type has a column that we can't compute with?

## The problem

A source made `TEXT` of every type that it had no twin for. So `upper(valid)` changed a range's case, and $9 was more than $100.

## The choice

Such a column gets the stored type of its name, as in any table. All others, such as composites, arrays of domains and unknown extensions' types, get one more stored type, `opaque`. A stored type for each upstream name
would have needed a kind of object in the catalog, in dumps and in backups, only to print another word in an error. A sink treats `opaque` as it does text.

We thought that stored types refused all that could be wrong. They did not refuse `ORDER BY`, `min`, `max` or `greatest`, which went by the text. Those are refused in queries and new views.

## What is saved

A saved view that sorts so is still planned, and restored from a backup, since refusing it would lose it.

A saved source keeps its `TEXT` columns. Changing their type would break the views that use them, and end the sinks. It gets the new types when it is created again. Until then, see [906](906-what-becomes-of-a-saved-sources-text-columns.md).

## An independent check, by a model

About 70 statements put stored types into operators, aggregates, windows, joins, indexes and definitions. Two kinds went by the text, and are refused:

- `@>`, `<@`, `&&`, `array_position`, `array_positions`, `array_remove` and `array_replace`. A search for NULL is still taken.
- `greatest` and `least` in a new table's default, check or generated column. A saved table with one opens, and can be altered.

`GROUP BY`, `DISTINCT`, `INTERSECT` and `EXCEPT` go by the text, as groups are documented to. A folder and a dump of 7f0a0307 with views that sort and search stored types opened, and gave their rows.

A sink still trusts an extension's type with a text, and that can round: `1.23456789` became the `seg` `1.23457`. To demand the same spelling back would hold up every `geometry` that is given as WKT, and to demand the same numbers every
`vector` that is printed from doubles, where rounding is what the column is for. So it stays, and the manual says that it may round.
