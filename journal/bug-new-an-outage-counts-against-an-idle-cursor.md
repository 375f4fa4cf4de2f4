# An outage counts against an idle cursor

**Open.** It came with [the fix that holds a view's first rows back](bug-new-a-read-was-refused-when-its-view-was-computed-again.md).

**Shows as:** A cursor on a view has fetched one row, and another owner is still scanning. While the cursor is idle for 15 s, two nodes of three are paused for 8 or 14 s.
The cluster is ready again and has taken a write, yet the next `FETCH` fails at once with 57P03, "ticks have been standing still". No answer is wrong.

With the pause of 14 s, 1e53fc6 gave the rest of the answer, and so does this build if the cursor is on a table. A pause of 3 s did no harm. Each of these is one run.

**Cause:** `first_rows_held` lets the rows go after 100 ms, in the middle of a wait for the next answer. That wait stays open while the reader is away, so
the request is charged with an outage that it never waited for. It is refused if it has then lasted 13 s, and ticks stood still for half of that time, or for 13 s.

**Tried:** Nothing. The open wait would have to end when the rows are let go.

**To avoid it:** Run the query again.

**Test:** `crates/node/src/read/gather.rs`, `a_read_does_not_wait_while_its_reader_is_away`, which is expected to fail. It shows the open wait, and not the refusal.
