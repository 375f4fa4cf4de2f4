"""A node whose disks are small."""

from .network import shell

DISK_MB = 150
TABLE = "CREATE TABLE t (id INT PRIMARY KEY, pad TEXT)"


def node_with_small_disks(tmp_path, start_cluster, disk_mb=DISK_MB):
    shell("ip", "link", "set", "lo", "up")
    for index in range(2):
        (disk := tmp_path / f"cluster/node-{index}").mkdir(parents=True)
        shell("mount", "-t", "tmpfs", "-o", f"size={disk_mb}m", "disk", disk)
    node = start_cluster(nodes=2, workers=1, flags=["--memory", "512MiB"])[0]
    node.sql(TABLE)
    return node
