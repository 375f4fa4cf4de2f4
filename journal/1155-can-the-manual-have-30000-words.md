# Can the manual have 30,000 words?

Not without losing limits that still hold. **The aim is missed:** with the README it had 48,274 words by `wc -w`, and this pass left 45,567.

| Pages | Words |
| --- | --- |
| The README, both tutorials and the concepts, which are all that a new user needs | 3,315 |
| Eight guides to tasks | 8,729 |
| Guarantees, limits, results and known issues | 7,117 |
| Sources and sinks | 6,823 |
| The generated list of functions | 3,755 |
| The rest of the reference | 15,828 |

We expected to find mostly repetition and a clause for each old bug. Locks, restores and retractions were indeed each told in two or three places, and are now told once. Timers that a user can neither see nor set are left to the
code. But most clauses are a refusal, a limit or a format that someone can meet. The first cut lost six statements that [the list of promises](../tests/PROMISES.md) has, which reading that list against the pages brought back.

| Option | |
| --- | --- |
| Drop the rare refusals, and let their errors explain them | Not done. A user would learn of a limit only after building on it. |
| Move the reference out of `docs/` | Not done. It lowers only the count. |
| **Cut repetition and internals, and give long lists headings** | 2,700 words fewer |

So a shorter manual needs a simpler product. These rules still take more than three sentences, and are where to begin: which defaults a retraction may leave out; when a file counts as loaded; which queries refuse negative counts;
what `CASE` guards in a view; whose names a resumed subscriber or producer uses; when a PostgreSQL source copies a table again; and when a slow machine is shed.

## Following it as a new user

With a release build of 65699153 and a new PostgreSQL 15, the README led to a live view. A wrong `wal_level`, a missing publication and a wrong password each gave an error with the right hint.
The tutorials of 7f0a0307, and its examples for the README's SQL, Python and ADBC, ran unchanged. Only a second `deltrie load` of one file prints other words, as the changelog says.

| What misled | |
| --- | --- |
| Sizing said to add up `live_bytes` in the status, which has each for a worker and again for its arrangements | It now gives a query. |
| Three nodes on one computer with three `--host`s are one machine. `deltrie init` says "It is ready", though writes are refused, and `deltrie restore` then tries for five minutes in silence. | The page on installing now says so. The two commands are unchanged. |
| The guide to late events showed none | It now does, and a test runs it. |
| The example of a function read a table that it had not made | Mended |

A CSV file and one of JSON lines were also written again in 124 ways, as spreadsheets and people do. None was misread. Of the 41 that were refused, three are ordinary, and their errors name an option: an extra column,
`3.125` between semicolons, and empty rows at the end.
