# What does a newcomer trip over?

A type was once spread over 19 to 35 files, and the aim was eight. To see whether the layout now serves a stranger, a model that had written none of the code
made three trials. It had the repository, and did not read this journal.

## A function

`set_masklen(inet, integer)` took one entry and ten lines, in one file. Two more files are generated, and the comparison with PostgreSQL took it up unasked.

| What was hard | Mend |
| --- | --- |
| `text.rs` and `number.rs` are the first files that one opens, and most of their entries have no body there. | CONTRIBUTING.md names an example, and says where the other bodies are. |
| One section said that a new function needs only an entry, and another that it needs a version. Only the history showed that no version has been released. | It now says so. |
| Its command was `cargo test -p sql`, which builds DataFusion again after `./test`. | The commands name the workspace. |

## A column type

`MACADDR`, held as its text, took **seven files** and 27 lines, and two lines in an eighth for its tests. With those, it and its arrays had PostgreSQL's bytes in results, parameters and
three formats of `COPY`. It passed through Flight and three formats of dumps, and views joined and grouped by it.

The compiler listed seven of the twelve places, in five files. It said nothing of the other five, all of them lists or matches on something else:

| Place | If it is forgotten |
| --- | --- |
| The list of plain types in `sql_type.rs` | The column silently becomes `TEXT`. |
| Its spelling in `types.rs` | The type does not exist. |
| `pg_types::sql_type` | Its text is sent as if it were the binary form. |
| `pg_types::TYPES` | Its arrays are sent as text. |
| `decode.rs` | Binary parameters are refused. |

Three small tests now check these for every plain type. The first finds the enum's variants through serde, so it needs no list of its own.
One table for both directions of `pg_types` would have been shorter, but it would be searched for each column of each answer, and the compiler would list one place fewer.

The type was taken out again; the commit "Try adding a column type: MACADDR" has it. Its parser took spellings that PostgreSQL refuses, and it had no operators. Worse, `macaddr` is
already a type that is only stored, and to take its name off that list would have changed the type of columns that exist. CONTRIBUTING.md now warns of that.

## An update and a failure

Both were followed from ARCHITECTURE.md, through the driver, recovery and the openings of the other modules that it names. All those exist, and its figures matched the constants.

| What was hard or untrue | Mend |
| --- | --- |
| Five of the steps named only a crate, though `dataflow` has 100 files. | They name modules. A test now checks those names, and the order of the crates. |
| Fourteen paragraphs on other things stood under "One update". | They have their own heading. |
| It said that tails are extended twice a second. A busy worker extends none. | It says so. |
| The first paragraph of `node` named a module that had been renamed. The diagram of `dataflow` said "key hash hot keys", which a script had made of "place hot keys". | Rewritten |

## What was dead or doubled

A search for six equal lines found 15 pairs in 1,194 files, and 198 more that are alike only in shape. Five of the 15 are in the engine, and none is logic worth sharing: fields, flags, variants,
a trait's methods, and the first lines of two state machines. A search by name found two public functions that nothing calls, and two dependencies that nothing uses. They are gone.
The longest file, with 1,153 lines of the coordinator's tests, gave those of cut links a file of their own. Outside tests, the longest has about 600.
