import os
import time

from namespace_fleet import Cluster, run_test


def test_closed_log_pipe():
    """The reader of the manager's stderr pipe exits. Expected: the server survives its next log message."""
    pipes = {f"s{index}": os.pipe() for index in range(5)}
    cluster = Cluster(
        5, 5, overrides={name: {"stderr": write_descriptor} for name, (_, write_descriptor) in pipes.items()}
    )
    cluster.create_volume("p", 16).start_load()
    name = cluster.get_pool("p")["manager"]
    os.close(pipes[name][0])
    cluster.show_command("pool set p --iops 900")
    time.sleep(5)
    cluster.verify_cluster()


run_test(test_closed_log_pipe)
