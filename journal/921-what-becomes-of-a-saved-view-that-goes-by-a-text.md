# What becomes of a saved view that goes by a text?

## The problem

[906](906-what-becomes-of-a-saved-sources-text-columns.md) left saved views comparing the texts of `money` and ranges, which is a wrong answer.

## The options

Only the last was built.

| Option | What goes wrong |
| --- | --- |
| Set the view aside when it is planned | What a source's texts stand for is learned later, and a restore would leave the view out. |
| List it among the source's unreadable tables | Each drop, replacement, reload and restore would have to keep that list. |
| **Keep it, and refuse to read it** | It is maintained for nothing until it is dropped. |

## The choice

Each node binds a view over such columns once more, with the types, and keeps the outcome for as long as the sources' notes stay. If that is refused, so is each read of the view and of those that rest on it.
Otherwise it tells which of the view's own columns stand for stored types, so a query or a view further out is treated alike. A view that sorts a column of a stored type is known without that.

Binding it as strictly as a new one would have stopped `replace(fee, '$', '')::numeric`, which is how a user got the right answer. So a saved view may give the text to `LIKE` and to
functions, but for those that the type has itself, such as `upper` of a range.

A paused source takes its note too, since a restored one is paused and its tables can be read.

## The cost

Until a source's note is committed, just after the first start or the restore, its views still answer. A dump has no sources, so after its restore such a column is an ordinary `TEXT`.
