# What keeps real views out?

## The problem

Of the views of two applications that we had not tuned to, [81% went in](610-what-do-postgresqls-tools-need.md), against an aim of 85%. Their answers were not compared, and the script was not kept.

## The method

`python -m real_schemas structure.sql` loads a dump into PostgreSQL 15 and a node, and counts what PostgreSQL takes. That server had no PostGIS. It materializes each plain view too, and compares both forms on random rows, three times, with deletions between.
Rows are few and random, so a view with narrow filters stays empty.

Dumps were unchanged, but for these, to save time. Restyaboard's lost its rows. SAPI's, Ekylibre's and HMIS's lost their indexes, of which two had over 21,000. HMIS's lost its foreign keys and comments too, as did Renalware's second run, with its indexes.
SAPI's lost 2,062 generated copies of one table and view, and its generated child tables.

## Six that we mended for

All their 1,095 tables went in.

| | Views | Before | After | What is left |
| --- | --- | --- | --- | --- |
| Restyaboard | 29 | 27 | 29 | |
| Chado 1.0 | 31 | 31 | 31 | |
| Ekylibre | 4 | 4 | not run | |
| Trase | 35 | 28 | 28 | Text search, `intarray` |
| African Elephant Database | 141 | 88 | 115 | Stacks of plain views are too complex. |
| SAPI | 67 | 26 | 40 | Its own functions, composite types, recursion, and too complex |
| | 307 | 66% | 80% | |

| Change | Views that it let in |
| --- | --- |
| `to_char` of a number | 20 |
| `hstore -> key` | 17 |
| `regexp_split_to_array` | 7. Another 26 then met the next blocker. |
| `array_to_json(array_agg(t.*))` | 1 |
| `settings` as an alias | 1 |

Comparing the answers mattered more than counting. It found [a wrong answer](bugs/bug-new-a-whole-row-of-a-subquery-was-null.md), and that [no dump's padded `CHAR(n)` would load](bugs/bug-new-padded-text-did-not-load-into-a-char.md).

## Four that we had never tried

| | Tables | Views, untuned | After mending for them | With rows | What is left |
| --- | --- | --- | --- | --- | --- |
| AACT | 115 of 115 | 39 of 39 | 39 | 34 | |
| Simple | 85 of 85 | 13 of 23 | 18 | 4 | A series up to `now()`, `ltree`, arrays of two dimensions |
| Renalware | 328 of 329 | 36 of 52 | 36 | 17 | A function of its own, chains of `LATERAL`, ranges, recursion |
| HMIS Warehouse | 1,013 of 1,015 | 98 of 113 | 111 | 93 | PostgreSQL's statistics |
| | 99.8% | **82%** | 90% | | |

**Untuned, the aim is missed again.** The first three were chosen first, and alone give 77%. Simple needed `(SELECT current_setting('TIMEZONE'))`, as a key of groups too. Three tables had a generated column that calls the application's own function.
Such a column now takes values, with a warning, so all the tables go in. Three views show `now()`, and so can't be materialized. We also loaded BETYdb's 57 tables, but PostgreSQL took none of its views.

## Views that still differ

- Two of Chado's, in the padding of a `CHAR(n)`. The last release documents that there is none, so it stays.
- Fifteen, in the order within an aggregate that has none or has ties.
- Three where SQL leaves a choice: a `row_number` and a `DISTINCT ON` with ties, and a `jsonb_object_agg` with a key twice.
- One of SAPI's reads a view that was refused. pg_dump first makes some views as a row of NULLs, and that stays. SAPI's first count has three of those. One of Ekylibre's stayed so in PostgreSQL.

## Not built

An application's own functions are now the commonest blocker, and many are PL/pgSQL. Next is size: each `LEFT JOIN LATERAL` may copy all that is to its left, so seven in a row are too complex.
Taking its outer values from just the tables that it names would mend that, but would change the plans of existing views.
