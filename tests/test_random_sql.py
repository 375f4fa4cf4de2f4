"""Random queries agree with PostgreSQL after every change, and what they once found stays fixed.

For more seeds than these, see `random_sql/__main__.py`.
"""

import contextlib
from pathlib import Path

import pytest
from harness import require
from random_sql import engines, scenario, slt
from random_sql.shrink import shrink
from random_sql.trial import Rig

FOUND = sorted(Path(slt.__file__).parent.glob("found/*.slt"))
SEEDS, QUERIES = range(12), 30


@pytest.fixture(scope="session")
def postgres():
    require("PostgreSQL's server", bool(engines.postgres_programs()))
    with engines.postgres() as address:
        yield address


@pytest.mark.parametrize("seeds", [SEEDS[first::4] for first in range(4)], ids=str)
def test_random_queries_agree_with_postgresql_after_every_change(postgres, tmp_path, seeds):
    with contextlib.closing(Rig(tmp_path, postgres)) as rig:
        for seed in seeds:
            whole = scenario.make(seed, QUERIES)
            for failure in rig.run(whole):
                print(failure.kind, failure.detail)
                pytest.fail(slt.write(postgres, *shrink(rig, whole, failure), f"Seed {seed}"), pytrace=False)
    assert rig.counts["queries"] > 0.8 * QUERIES * len(seeds)
    assert rig.counts["answers with rows"] > 0.3 * rig.counts["answers"]


@pytest.mark.parametrize("path", FOUND, ids=lambda path: path.stem)
def test_what_was_found_stays_fixed(cluster, path):
    with contextlib.closing(engines.connect(cluster[0])) as db:
        slt.run(path.read_text(), db)
