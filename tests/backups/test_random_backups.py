"""Random tables and views are proved by a backup, and come back from it with the same rows."""

import contextlib
import os

import pytest
from harness import deltrie
from random_sql import engines, scenario
from random_sql.trial import CREATE_FUNCTIONS, CREATE_MOOD, writing

SEEDS = range(int(os.environ.get("DELTRIE_BACKUP_SEEDS", "3")))


def contents(node):
    with contextlib.closing(engines.connect(node)) as db:
        names = db.must("SELECT name FROM pg_definitions WHERE kind IN ('r', 'm')")
        answers = {name: db.run(f'SELECT * FROM "{name}"') for (name,) in names}
    return {name: bool(answer.code) or sorted(answer.rows, key=repr) for name, answer in answers.items()}


@pytest.mark.parametrize("seed", SEEDS)
def test_random_views_come_back_after_their_tables_were_altered(start_cluster, tmp_path, seed):
    old, new = (start_cluster(name, nodes=1, workers=1, flags=["--copies", 1])[0] for name in ("old", "new"))
    made = scenario.make(seed, 30)
    with contextlib.closing(engines.connect(old)) as db:
        for statement in [CREATE_MOOD, *CREATE_FUNCTIONS, *(sql for table in made.tables for sql in table.definitions())]:
            db.must(statement)
        db.must(writing(made, made.steps[0]))
        for watch in made.watches:
            db.run(f"CREATE {'' if watch.way == 'select' else 'MATERIALIZED'} VIEW {watch.name} AS {watch.query.sql()}")
        for change in ["t0 RENAME i TO top", "t1 ADD later INT", 't1 RENAME TO "T 1"'][: seed % 4]:
            db.run(f"ALTER TABLE {change}")
    for command, node in [("backup", old), ("restore", new)]:
        done = deltrie(command, tmp_path / "backup", "--at", node.address)
        assert done.returncode == 0, done.stderr
    assert contents(new) == contents(old) and len(contents(new)) > 15
