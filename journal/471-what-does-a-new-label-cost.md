# What does a new label of an enum cost?

## The problem

An enum sorts in the order of its labels, and `ALTER TYPE ... ADD VALUE ... BEFORE` changes that order while tables, views, producers and
subscribers are at work. Migrations do this often, so it must not rewrite anything.

## The options

They were weighed by reading, and only the last was built.

| A value is | For | Against |
| --- | --- | --- |
| Its position | One word, which sorts as it is | A label in the middle renumbers every stored row. |
| A number of its own, with gaps | One word, and rows stay | Every way in and out needs the type to translate it, backups and subscribers that are older than a label too. |
| **Its label** | Rows, dumps, Flight and sources need nothing. Up to 16 bytes lie in a row's own words. | Order needs a sort key, which needs the labels. |

## The choice

The label. Equality, joins, groups and keys use the text, so they never see the labels.

Arrangements are named by their expressions, and those name their types. At first that included the labels, so a new one would have renamed the
arrangement of every view that so much as unnests an enum. Now only the functions that are marked `reads_labels`, and a cast from text, have them in
their names. `ADD VALUE` plans every dependent again and compares arrangements. If one would change, the statement is refused and names the view.
That is the cost: a view with `max(stage)` must be dropped first. Replacing it by a successor would lift that.

A subscription that compares by order was compiled with the old labels. It fails on a new one, where it would have put it last in silence.

## Beside it

- **`DROP TYPE ... CASCADE`** follows dependencies like any drop, and so would have dropped whole tables, where PostgreSQL drops columns. It is refused.
- **A domain** is no type here. Its column gets the base type and the constraints, and a cast, which could not enforce them, is refused.
- **Types that are only stored**, such as `tsvector`, keep the text that they are given. They could have been plain `TEXT`, but then `=` and `<` would have
  given answers that PostgreSQL does not. As a type of their own they are refused by every operator.
