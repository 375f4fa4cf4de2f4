# How does a retraction keep up with a default?

**Problem.** A writer may leave a column to its default, in a retraction too. If the default has changed between a row and its retraction, the two never cancel. A mark on the column refuses
such retractions, but two tests still showed a miss. The first version set no marks. And a retraction that comes before its row is already stored when the mark is set.

| Option | Ends both? | What it costs |
| --- | --- | --- |
| Every retraction gives every column | Yes, and deletes the marks | A producer stops at its first retraction after `ADD COLUMN`. That is the commonest migration. |
| A retraction that leaves a column out must find its row | Yes, and deletes the marks | A read under a lock for each such batch, and the order of arrival would matter. |
| Mark every default of the first version | The first | Stops all its producers that leave a column out, though most defaults were never altered. |
| **Scan once** | Yes | One scan under the `ALTER`, and one for each old table. |

We built only the last, and timed none.

**Under the `ALTER`.** One predicate says whether some default comes to vary, whatever the statement was. If so, the table is scanned for negative counts after writers are shut out: under the
lock of a change in place, or the claim of a rewrite. The owners filter, so no rows travel. This replaced a check of the rows that a rewrite copies, which came too early.

**At the upgrade.** A scan can't be part of the change that raises the version, and a retraction between the two could miss. So that change makes the defaults *doubtful*, which refuses such
retractions with an error that clients try again. The first member then scans. If every row holds the default, no row got another, and the doubt is dropped. If not, the column is marked. The scan ends
early once every column is. A restore reads the table's files beforehand instead, with the same function, and writes the marks into its statement.

**The limit.** Only tables that are known to be of the first version are scanned: in its folders, dumps and backups, and in folders that have gone on to the second. A table that the second
version restored has lost that trace, and so has one that it rewrote, unless a younger relation of the first version is left. We weighed scanning every table of the second version too. But a
column whose rows hold several values is the usual case, so nearly every default of a table without a key would be marked, in clusters whose records are right. [900](900-which-stored-defaults-can-be-trusted.md) chose that after all.

**A wrong guess.** We took the ways to alter a default to be known. A first probe found another: `SET (timezone = ...)` reads a default's literal anew.

**An independent check, by a model.** It found the limit wider than stated, and [a gap while a default is in doubt](bugs/bug-new-a-doubtful-default-could-be-altered-unchecked.md). These held:

- 32 pairs of a default and a change, with the retraction before and after its row: domains, zones, scales, `CITEXT`, intervals, and a column that is dropped and added again. Each cancelled or was refused, but for a `USING` that gave the written column itself other values.
- A retraction in an open transaction or an open `COPY` while the `ALTER` commits fails with 40001.
- 85 changes beside three retracting producers each stranded nothing.
- `SET DEFAULT` on 4 million rows without a key took 0.03 s, once, on a busy machine. A table on disk was not tried.
- The scanning node was killed three times during an upgrade's scan of 30 tables. No retraction was taken that could miss, and every doubt ended.
