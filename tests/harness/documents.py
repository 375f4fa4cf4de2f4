"""Rows with large texts."""


def documents(node, rows, row_bytes):
    """Two of them are the same."""
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, body TEXT)")
    at_once = max(1, (4 << 20) // row_bytes)
    for first in range(0, rows, at_once):
        ids = f"generate_series({first}, {min(rows, first + at_once) - 1}) id"
        node.sql(f"INSERT INTO t SELECT id, repeat(md5(greatest(id, 1)::TEXT), {row_bytes // 32}) FROM {ids}")
