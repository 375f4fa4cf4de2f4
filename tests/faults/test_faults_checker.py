"""The audit's checker is itself tested: a true record passes, and each way of doctoring it is caught."""

import audit
import pytest
from harness.forgeries import (
    FORGERIES,
)

pytestmark = pytest.mark.slow


def test_the_checker_catches_every_forgery_of_a_true_record(audited, subtests):
    with audited() as run:
        run.recorder.add_keyed_clients()
        run.serve(3)
        run.do("kill", victim := run.follower())
        run.serve(3)
        run.do("start", victim)
    for forge, check in FORGERIES.items():
        with subtests.test(forge.__name__):
            forge(events := audit.load(run.path))
            assert check in {violation.check for violation in audit.check(events)}
