# A `CHAR` literal was cut to one character

**Showed as:** `SELECT CHAR 'abc'` gave `a`. PostgreSQL gives `abc`.

**Cause:** A literal after a type's name was bound as a cast, and in a cast `CHAR` means `CHAR(1)`.

**Fix:** There it has no limit unless one is written.

**Test:** `crates/sql/tests/sql/answers/blanks.txt`, the query with `CHAR 'abc'`.

**Cost:** None.
