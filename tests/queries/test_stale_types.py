"""A query that names a type, but no relation."""


def test_a_query_sees_a_type_as_another_node_has_just_left_it(cluster, db):
    db.execute("CREATE TYPE e AS ENUM ('a')")
    with cluster[1].connect() as second, cluster[2].connect() as third:
        connections = [db, second, third]
        for turn in range(600):
            writer, reader = connections[turn % 3], connections[(turn + 1) % 3]
            labels = ("a", "b") if turn % 2 else ("b", "a")
            writer.execute(f"DROP TYPE e; CREATE TYPE e AS ENUM {labels}")
            assert reader.execute("SELECT least('a'::e, 'b'::e)").fetchone() == labels[:1]
