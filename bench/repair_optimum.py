#!/usr/bin/env python3
"""Compute the shortest possible repair for a fleet state that `slo_benchmark --fleet-state` wrote. Needs SciPy.

The integer program chooses each lost replica's destination and divides its reads among the survivors. It keeps the
rack and capacity limits and moves no other replica. It ignores IOPS grants and control latency, so it is a lower bound.
"""

import argparse
import json
from collections import defaultdict
from collections.abc import Hashable
from pathlib import Path
from typing import Any

from scipy.optimize import LinearConstraint, milp
from scipy.sparse import dok_array

IO_UNIT_BYTES = 16384
SOLVER_OPTIONS = {"time_limit": 5, "mip_rel_gap": 0.05}

Servers = dict[str, dict[str, Any]]


class Program:
    """Minimizes the variable "time" over non-negative variables. Rows and variables have arbitrary keys."""

    def __init__(self) -> None:
        self.rows: dict[Hashable, dict[Hashable, float]] = defaultdict(dict)
        self.upper_limits: dict[Hashable, float] = defaultdict(float)
        self.integer_variables: set[Hashable] = set()

    def solve_lower_bound(self) -> float | None:
        """Return None if the solver finds no solution."""
        variables = dict.fromkeys(variable for row in self.rows.values() for variable in row)
        columns = {variable: index for index, variable in enumerate(variables)}
        matrix = dok_array((len(self.rows), len(columns)))
        for row_index, row in enumerate(self.rows.values()):
            for variable, coefficient in row.items():
                matrix[row_index, columns[variable]] = coefficient
        result = milp(
            [variable == "time" for variable in variables],
            integrality=[variable in self.integer_variables for variable in variables],
            constraints=LinearConstraint(matrix, ub=[self.upper_limits[key] for key in self.rows]),
            options=dict(SOLVER_OPTIONS),
        )
        return None if result.mip_dual_bound is None else float(result.mip_dual_bound)


def make_program(servers: Servers) -> Program:
    program = Program()
    survivors = {name: server for name, server in servers.items() if not server["is_failed"]}
    sources_by_shard = defaultdict(list)
    for name, server in survivors.items():
        program.rows["device", name]["time"] = -server["idle_iops"]
        granted_bytes = sum(replica["capacity_bytes"] for replica in server["replicas"])
        program.upper_limits["capacity", name] = 1 - granted_bytes / server["capacity_bytes"]
        for replica in server["replicas"]:
            sources_by_shard[replica["shard"]].append(name)

    lost_replicas = [replica for server in servers.values() if server["is_failed"] for replica in server["replicas"]]
    for index, replica in enumerate(lost_replicas):
        shard, units = replica["shard"], replica["used_bytes"] / IO_UNIT_BYTES
        occupied_racks = {survivors[name]["rack"] for name in sources_by_shard[shard]}
        destinations = [name for name, server in survivors.items() if server["rack"] not in occupied_racks]
        for operation, names in (("read", sources_by_shard[shard]), ("write", destinations)):
            program.rows[operation, index] = {(operation, index, name): -1 for name in names}
            program.upper_limits[operation, index] = -1
            for name in names:
                program.rows["device", name][operation, index, name] = units
        for name in destinations:
            variable, server = ("write", index, name), survivors[name]
            program.integer_variables.add(variable)
            program.rows["capacity", name][variable] = replica["capacity_bytes"] / server["capacity_bytes"]
            program.rows["rack", shard, server["rack"]][variable] = 1
            program.upper_limits["rack", shard, server["rack"]] = 1
    return program


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleet_states", type=Path, nargs="+")
    for path in parser.parse_args().fleet_states:
        time_s = make_program(json.loads(path.read_text())).solve_lower_bound()
        print(path, "infeasible, or the solver timed out" if time_s is None else f"placement_bound_s={time_s:.2f}")


if __name__ == "__main__":
    main()
