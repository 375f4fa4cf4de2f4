# Does everything hold at once?

**The problem.** Spilling, tails, the short path, `ALTER`, sources, sinks and backups each had fault tests of their own. No run had them together, and the list of promises
([641](641-which-of-the-first-promises-were-kept.md)) was older than all of them. [The new list](../tests/audit/PROMISES.md) and the full audit are by a model that wrote none of the engine.

## How the audit was extended

One option was a test for each pair of features, with invariants such as "the balances add up". Those miss an answer that is consistent but stale. We instead turn each new
output into one of the two events that the checker already compares with SQLite:

- A sink's table, and every view of a restored backup, is a read of a past time.
- A sink's topic is a subscriber.
- A replaced view names its version in each row, and the checker puts that into the query.

Only sources, lists and lookups needed checks of their own, since no client learns the time of their writes or reads. Each new check has a forgery of a true record that it must catch.
