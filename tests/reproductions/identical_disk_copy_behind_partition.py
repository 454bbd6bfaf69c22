"""As disk_copy_behind_partition.py, but both hosts also report the same storage identity. Needs root."""

from disk_copy_at_same_address import IdenticalStorageFleet
from disk_copy_behind_partition import main

from replication_support import run_main

run_main(lambda: main(IdenticalStorageFleet))
