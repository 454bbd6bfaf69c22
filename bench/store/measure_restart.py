"""Measure the time from the start of a killed server to the first read, with every block in its own extent.

tools/ must be on PYTHONPATH. The device is created under TMPDIR.
"""

import argparse
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd

from harness.local_cluster import run_local_cluster

FILL_FRACTION = 0.85
RESTART_COUNT = 3


def write_random_blocks(uri: str, size_gib: int, *options: str) -> None:
    command = ["fio", "--name=fill", "--ioengine=nbd", f"--uri={uri}", f"--size={size_gib}g", "--rw=randwrite"]
    subprocess.run([*command, "--bs=4k", "--iodepth=256", *options], check=True, stdout=subprocess.DEVNULL)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--data-gib", type=int, default=20)
    arguments = parser.parse_args()
    capacity_flag = f"--capacity={round(arguments.data_gib * 1024 / FILL_FRACTION)}MiB"
    with run_local_cluster(arguments.binary, 1, 1, "--uncapped", capacity_flag) as cluster:
        uri = cluster.create_volume("pool", f"{arguments.data_gib}GiB", copies=1)
        write_random_blocks(uri, arguments.data_gib)
        connection = nbd.NBD()
        connection.connect_uri(uri)
        for _ in range(RESTART_COUNT):
            # Varies the length of the journal.
            write_random_blocks(uri, arguments.data_gib, "--io_size=700m", "--randrepeat=0")
            expected = connection.pread(4096, 0)
            cluster.kill_processes(*cluster.server_names)
            start_time = time.monotonic()
            with ThreadPoolExecutor() as executor:
                start = executor.submit(cluster.start_processes)
                if connection.pread(4096, 0) != expected:
                    raise RuntimeError("block_index=0 changed across the restart")
                print(f"first read after {time.monotonic() - start_time:.2f} s", flush=True)
                start.result()


if __name__ == "__main__":
    main()
