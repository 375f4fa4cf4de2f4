"""A node's folder has nothing that is enough to sign in with. `test_samples` checks those of earlier releases."""

from harness.users import has_salted_password


def test_a_new_password_is_kept_only_as_a_verifier(start_cluster):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    node.sql("CREATE USER clerk PASSWORD 'her words'")
    node.connect(user="clerk", password="her words").close()
    assert not has_salted_password(node.dir, "her words")
