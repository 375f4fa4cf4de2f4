# What becomes of a saved source's text columns?

## The problem

A source that 7f0a0307 made has `TEXT` for `money`, ranges and the like ([842](842-what-type-has-a-column-that-we-cannot-compute-with.md)). After the upgrade `fee > '50'` still compared texts, in any new query.

## The options

| | Why not |
| --- | --- |
| Alter the columns' types | The views that use them would have to be dropped. |
| Stop such tables | An upgrade would end every view and sink of them, though most only pass the column on, or leave it alone. |
| **Keep the text, and bind what is new as if it had the type** | Chosen |

None of the others was built.

## The choice

When a source starts, it notes in the catalog which of its `TEXT` columns a new source would give a stored type. A statement sees them cast to it, and so is refused exactly as with a new source.

A view must mean the same whenever it is planned again, and a saved one can't be told from a new one then. So each is planned with the text. A new one is bound once more with the types, and refused if that fails or
gives other types. The hint says to write `column::text`, or to create the source again.

## The cost

A saved view that compares such a column goes on comparing texts, and the columns that saved views pass on are `TEXT`. A source that is paused or stopped has no such note until it runs.
[921](921-what-becomes-of-a-saved-view-that-goes-by-a-text.md) ends these.
