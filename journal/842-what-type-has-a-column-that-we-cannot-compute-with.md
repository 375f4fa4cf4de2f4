# What type has a column that we can't compute with?

## The problem

A source made `TEXT` of every type that it had no twin for. So `upper(valid)` changed a range's case, and $9 was more than $100.

## The choice

Such a column gets the stored type of its name, as in any table. All others, such as composites, arrays of domains and unknown extensions' types, get one more stored type, `opaque`. A stored type for each upstream name
would have needed a kind of object in the catalog, in dumps and in backups, only to print another word in an error. A sink treats `opaque` as it does text.

We thought that stored types refused all that could be wrong. They did not refuse `ORDER BY`, `min`, `max` or `greatest`, which went by the text. Those are refused in queries and new views.

## What is saved

A saved view that sorts so is still planned, and restored from a backup, since refusing it would lose it.

A saved source keeps its `TEXT` columns. Changing their type would break the views that use them, and end the sinks. It gets the new types when it is created again.
