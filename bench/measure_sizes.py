"""Measures how the cost of each operation grows with the stored data, on real processes under open-loop NBD load.

Prints a table of all figures last, and exits with 1 if a figure misses its target or a case fails.
"""

import argparse
import sys
import traceback
from pathlib import Path
from typing import Any

from size import gateway_cases, repair_cases, server_cases, wide_pool_cases
from size.report import Report
from size.suite import GB, Options, Suite

SUITES: list[Suite[Any]] = [server_cases.SUITE, repair_cases.SUITE, wide_pool_cases.SUITE, gateway_cases.SUITE]


def parse_arguments() -> argparse.Namespace:
    case_names = [name for suite in SUITES for name in suite.cases]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="fedpool, in one directory with nbd_load and store_inflater")
    parser.add_argument("--sizes", nargs="+", type=float, default=[15, 150, 1500], metavar="GB", help="data per server")
    parser.add_argument("--cases", nargs="+", choices=case_names, default=case_names)
    parser.add_argument("--real-data", action="store_true", help="write every block instead of synthesizing indexes")
    parser.add_argument("--log-directory", type=Path, help="keep the logs of servers and gateways here")
    return parser.parse_args()


def run_suite(suite: Suite[Any], case_names: list[str], options: Options, report: Report) -> None:
    """Run the cases in order. One that fails may have broken the fixture, so the next gets a new one."""
    remaining_names = [name for name in suite.cases if name in case_names]
    while remaining_names:
        has_started = False
        try:
            with suite.start_fixture(options) as fixture:
                has_started = True
                while remaining_names:
                    report.add_figures(
                        remaining_names[0], options.stored_bytes, suite.cases[remaining_names[0]](fixture)
                    )
                    remaining_names.pop(0)
        except Exception as error:
            traceback.print_exc()
            report.add_failure(remaining_names.pop(0) if remaining_names else "cleanup", options.stored_bytes, error)
            if not has_started:
                return


def main() -> int:
    arguments = parse_arguments()
    report = Report()
    for size_gb in arguments.sizes:
        options = Options(arguments.binary.resolve(), int(size_gb * GB), arguments.real_data, arguments.log_directory)
        for suite in SUITES:
            run_suite(suite, arguments.cases, options, report)
    print(report.format_table())
    return 0 if report.meets_targets() else 1


if __name__ == "__main__":
    sys.exit(main())
