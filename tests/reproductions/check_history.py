"""Runs a fleet under load and overlapping faults, records what clients get, and checks the record against the promises.

Needs root, unshare, ip and nft. Exit code: 0 if the promises hold, 1 if one is broken, 2 on a set-up error.
"""

import argparse
import collections
import glob
import os
import sys

from history_checker import check_record, load_record, run_self_test
from history_recorder import Recorder
from history_support import log_message, run_in_namespaces

FAULTS = (
    "restart,restart,reboot,pause,power_loss,slow_disk,isolation,split,server_cut,gateway_cut,gateway_cut,gateway_fault,gateway_fault,"
    "drain,retirement,destruction,rack_loss,old_disk,copy_change,volume_churn,failed_writes,failed_writes,maintenance,target_change,empty_disk,port_change"
)


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument(
        "--seed", type=int, default=1, help="selects the faults and requests; their timing is not reproducible"
    )
    parser.add_argument(
        "--duration", type=float, default=120, help="seconds after which no further episode of faults starts"
    )
    parser.add_argument("--racks", type=int, default=4)
    parser.add_argument("--servers-per-rack", type=int, default=2)
    parser.add_argument(
        "--copies",
        type=lambda text: [int(count) for count in text.split(",")],
        default=[2, 3],
        help="one pool per count",
    )
    parser.add_argument("--volume-mib", type=int, default=8)
    parser.add_argument(
        "--spread", type=int, default=1, help="scatter the data over a volume that is larger by this factor"
    )
    parser.add_argument(
        "--iops", type=int, default=2000, help="target of each pool; below --rate, requests exceed the budget"
    )
    parser.add_argument("--p99", default="60s", help="target of each pool; a low one causes hedged writes to standbys")
    parser.add_argument("--disk-mib", type=int, default=96)
    parser.add_argument(
        "--full", action="store_true", help="fill the volumes first, and accept that a repair may lack space"
    )
    parser.add_argument(
        "--bursts", action="store_true", help="instead of a steady load, alternate failed writes, partitions and reads"
    )
    parser.add_argument("--rate", type=float, default=250, help="requests per second and pool")
    parser.add_argument(
        "--faults", type=lambda text: text.split(","), default=FAULTS, help="a repeated name is drawn more often"
    )
    parser.add_argument(
        "--rapid-fraction", type=float, default=0.5, help="share of the episodes that have many short faults"
    )
    parser.add_argument(
        "--outage-fraction",
        type=float,
        default=0.2,
        help="share of the episodes in which racks stay absent while others restart",
    )
    parser.add_argument(
        "--outage-faults",
        type=lambda text: text.split(","),
        default="power_loss,power_loss,reboot,reboot,restart,gateway_fault",
    )
    parser.add_argument("--log-level", default="info")
    parser.add_argument(
        "--output-directory",
        help="for the record and the logs; not under /dev/shm (default: /tmp/fedpool-history-SEED)",
    )
    parser.add_argument("--check-only", action="store_true", help="check the record in the output directory")
    parser.add_argument(
        "--self-test",
        action="store_true",
        help="corrupt the record in the output directory, and expect each check to fail",
    )
    options = parser.parse_args()
    options.output_directory = os.path.abspath(options.output_directory or f"/tmp/fedpool-history-{options.seed}")
    return options


def check_output(options):
    record = load_record(glob.glob(options.output_directory + "/*.jsonl"))
    if options.self_test:
        results = run_self_test(record)
        for name, is_detected in results.items():
            print("detected:" if is_detected else "MISSED:  ", name)
        return 0 if all(results.values()) else 1
    findings, counts = check_record(record)
    log_message(
        f"episodes={len(record['episode'])} faults={len(record['fault'])} scans={len(record['scan'])}",
        dict(sorted(counts.items())),
    )
    printed_counts = collections.Counter()
    for severity, promise, text in findings:
        printed_counts[severity, promise] += 1
        if printed_counts[severity, promise] <= 6:
            log_message(severity.upper(), promise, text[:900])
    log_message("findings:", dict(printed_counts))
    severities = {severity for severity, _ in printed_counts}
    return 1 if "broken" in severities else 2 if "error" in severities else 0


def record_and_check(options):
    os.makedirs(options.output_directory, exist_ok=True)
    for path in glob.glob(options.output_directory + "/*.jsonl") + glob.glob(options.output_directory + "/logs/*"):
        os.unlink(path)
    Recorder(options).run_recording()
    return check_output(options)


if __name__ == "__main__":
    arguments = parse_options()
    if arguments.check_only or arguments.self_test:
        sys.exit(check_output(arguments))
    run_in_namespaces(lambda: record_and_check(arguments))
