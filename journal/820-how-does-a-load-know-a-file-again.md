# How does a load know a file again?

## The problem

[A load was named](146-how-does-a-load-know-where-it-stopped.md) by its file's name and first row, so that a file could be corrected
after a bad row and go on. Each way to change a file then doubled it, and each was answered with one more sample of its rows. At
7f0a0307 `files/identity` had 1,508 lines, and erred both ways: a file with another's single row was refused, and one in which
every column had changed was doubled. No sample can tell a new file with like rows from an old one with other bytes.

## The options

| A load is | What goes wrong |
| --- | --- |
| Name, first row and samples (7f0a0307) | As above. |
| Its checksum alone | A file that has grown is loaded whole again. Two days with equal sales are one. |
| Its path and checksum | A folder that is moved, or mounted elsewhere, is doubled. |
| **Its label, by default its name, and its checksum** | A renamed file is another file. Namesakes need a rule. |

That rule leaves three questions.

**What of a bad row?** A corrected file has other bytes under a used label. To let it go on takes hashes of what is in, by some
spelling that outlasts an `ALTER`, which was `stops.rs` and `fragments.rs`. Instead the file is converted once before any of it is
sent. A bad row then leaves nothing, and any correction is a first load.

**Where does a killed load go on?** The cluster knows how many batches are in, but their sizes followed from the table's types, so
`former.rs` stored the table's definition and converted the file again by that. To cut by the file's bytes alone would tie every
later release to today's readers, and a wide default can make such a batch too large. One size for all batches makes a few huge
rows slow a whole file. So the first pass finds stretches of rows with one size of batch, usually one stretch, and the cluster keeps
them. Batch *k* is then the same rows for ever, and those that are in are skipped unsent.

**What of `may/part-0.csv` and `june/part-0.csv`?** A label takes another checksum if the run also has every file that holds it: then
none of them is an older version of the new one. It also does in an empty table, which keeps a daily `TRUNCATE` and load working.
On paper, a user who followed a refusal's advice could never load that folder again, or doubled the file by doing so. So a finished
load also counts under its file's own name.

## Earlier releases

7f0a0307 marked each file by name and checksum, which is looked up exactly. A file that it stopped in is found by name and first row,
and goes on as it did then, with the cluster comparing each batch. Any other is new, with a remark, since that release kept no names alone.

Releases before it kept only a hash that depends on the table's columns and defaults of the day. Where that is not found, 7f0a0307 searched
the table for the file's rows. We demand a label instead, in tables that hold such loads.

## The cost

`deltrie/files` went from 5,959 lines to about 5,020. Identity takes 368 of them, of which 170 are for earlier releases, and the first pass and the cuts 130.

CPU seconds of the command for a CSV file of 3 million rows and three columns, in three alternating runs of each development build against
one cluster. The load average was 90, so the times on the clock, of 2 to 4 s, say nothing.

| Table | 7f0a0307 | With labels |
| --- | --- | --- |
| Without a key | 2.15, 2.33, 2.35 | 2.06, 2.17, 2.62 |
| With a primary key | 1.21, 1.26, 1.31 | 2.11, 2.19, 2.23 |

The samples took a pass of their own, but not for a file that gave the key. That case now costs 1.7 times the CPU, and its first row arrives only
after the first pass, which converts on one thread.

## An independent check by a model

It found four faults, all mended: [a file's other names](bugs/bug-new-a-file-was-doubled-by-its-other-name.md),
[two loads into an empty table](bugs/bug-new-two-loads-shared-a-label-in-an-empty-table.md),
[a load that went on after a `TRUNCATE`](bugs/bug-new-a-load-went-on-without-its-first-rows.md), and
[a file that changed during its load](bugs/bug-new-a-load-mixed-two-versions-of-its-file.md).

These held:

- Two runs at once over a folder of four namesakes with 2 million rows, killed eight times, with a node killed in four of them, and with
  renames and a change of type in between. The count and the sum were right.
- Four runs of one file at once. One finished it, and three failed. Then three spellings of its path, and its folder, added nothing to the renamed table.
- What 7f0a0307 had loaded wholly, with namesakes and twins, added nothing, and a grown file was refused. What it was killed in was finished,
  also after `ADD COLUMN`, and refused after a change of type or a `TRUNCATE`.

A file that 7f0a0307 had loaded came in again if it had since been sorted anew, or had been given a label then and none now. The load remarks that it takes it as new.
To refuse those would take a label for every new file of such a table, for ever. [We chose that after all](bugs/bug-new-an-earlier-releases-file-was-loaded-again.md).

It also loaded 119 variants of a CSV and a JSON file, as spreadsheets and people save them, twice each. None was doubled or misread, and 41 were refused with their cause.
