# Which of Connect's defaults may be a NULL?

Only a value that equals the default of an optional field. The source now stops there, until `keeps_nulls = true`.

## The problem

We had [twice](910-what-did-real-debezium-show-of-the-declarations.md#what-no-reader-can-mend) [left this](1102-were-three-stated-limits-wrong-answers.md) to the manual. Debezium 3.7.1, with its defaults, followed a table of PostgreSQL 15:

| Nullable column | Its default in the schema | A row that took the default | A row with NULL |
| --- | --- | --- | --- |
| `INT DEFAULT 7` | 7 | 7 | 7 |
| `TEXT DEFAULT 'new'` | `new` | `new` | `new` |
| `TIMESTAMPTZ DEFAULT now()` | 1970-01-01 | The time | 1970-01-01 |
| `UUID DEFAULT gen_random_uuid()` | All zeros | A new one | All zeros |

In the first two lines the NULL is gone before the topic, so no reader can both go on and be right. In the last two we stored a value that the upstream never had.

## The options

| Stop | Stops | Wrong in silence |
| --- | --- | --- |
| Never | Nothing | Every such NULL |
| At any value of a field with a default, and at any event without a schema (taken out in b3c18bb1) | Every source without schemas, and each table with `DEFAULT now()` | Only plain JSON |
| **At a value that equals the default** | A table with a nullable column whose default is constant, once a row has it. With a computed default, only a NULL that was really replaced. | Messages without schemas |

We had said that the third "would stop most tables", and had not counted. In the `structure.sql` of Lago's API, 12 of 185 tables have a nullable column with a default, and in OpenStreetMap's, 3 of 57.
Both are applications of Rails. Schemas that are written by hand may have more. It was the doubt about events without schemas that had stopped our own test of real messages, which now passes with no declaration.

The cost is that Debezium with its defaults does stop for those tables, also after an upgrade, and perhaps long after the source was made. The error has the statement to run. It already stops so at an interval and at a NULL array.

**Avro.** Confluent's converter does the same unless it has `ignore.default.for.nullables=true`, by its issue 2314 and pull request 2326. We have not run it. The default is the type's `connect.default`.
That is written otherwise than a date, a decimal or a float is translated, so such a field is doubted at any value.

**A sign that we did not use.** With the converter set, `source.snapshot` was `null` in streamed events, and otherwise `"false"`, since that field has a default too. So a streamed event can prove its converter.
Those of a snapshot can't, and they come first.

## Lines

`crates/connectors/src/kafka` had 4,433 lines at 7f0a0307, and 4,364 once it demanded what it had guessed. Altering a source and starting it anywhere then added 500, and `CHECK` 498. This rule and one repeat that was removed make it 5,466.
A search for runs of four alike lines found only a signature and lists of fields. So it is not back under 4,433, and can't be without dropping features.
