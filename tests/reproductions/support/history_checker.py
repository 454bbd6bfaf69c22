"""Checks a record of history_recorder against fedpool's promises. Each check returns (severity, promise, text)
findings.

Severity "broken" is a violation. Severity "lead" may fall under a documented exception and needs a manual review.
"""

import bisect
import collections
import copy
import itertools
import json
import random

from history_support import CORRUPT

MAX_CONFIGURATION_COUNT = 30000
# Rules for a write without an acknowledgment: it may take effect until the next successful request, the next
# acknowledged write, or forever.
UNTIL_NEXT_REQUEST, UNTIL_NEXT_WRITE, UNBOUNDED = range(3)
AVAILABILITY_WINDOW_S = 15
Operation = collections.namedtuple("Operation", "start end is_write is_optional values request")


def load_record(paths):
    record = collections.defaultdict(list)
    for path in paths:
        with open(path) as record_file:
            for line in record_file:
                entry = json.loads(line)
                record[entry["kind"]].append(entry)
    return record


def split_requests(requests):
    """Returns {(pool, block_index): operations}. In `values`, None marks a cell outside the request."""
    blocks = collections.defaultdict(list)
    for request in requests:
        is_write, is_ok = request["command"] in ("write", "trim", "zero"), request["result"] == "ok"
        if not is_write and not is_ok:
            continue
        begin, end = request["cells"]
        for index, block_index in enumerate(range(begin // 8, (end + 7) // 8)):
            value = request["id"] if is_write else request["values"][index]
            if value is None:
                continue
            values = value if isinstance(value, list) else [value] * 8
            if begin > block_index * 8 or end < block_index * 8 + 8:
                values = [
                    cell_value if begin <= block_index * 8 + cell < end else None
                    for cell, cell_value in enumerate(values)
                ]
            blocks[request["pool"], block_index].append(
                Operation(request["start"], request["end"], is_write, not is_ok, tuple(values), request)
            )
    return blocks


def find_violation(operations, rule):
    """Searches for a linearization. Returns None, "undecided", or the operation at whose response none remains."""
    last_read_starts = {}
    for operation in operations:
        if not operation.is_write:
            for cell, value in enumerate(operation.values):
                if value:
                    last_read_starts[cell, value] = max(last_read_starts.get((cell, value), 0), operation.start)

    def is_unread(operation):
        return operation.request["id"] and not any(key in last_read_starts for key in enumerate(operation.values))

    operations = [operation for operation in operations if not (operation.is_optional and is_unread(operation))]
    masks = [
        sum(1 << cell for cell, value in enumerate(operation.values) if value is not None) for operation in operations
    ]
    unread = {index for index, operation in enumerate(operations) if operation.is_write and is_unread(operation)}
    events = sorted(
        [(operation.start, 0, index) for index, operation in enumerate(operations)]
        + [(operation.end, 1, index) for index, operation in enumerate(operations) if not operation.is_optional]
    )
    pending, optional, configurations = set(), set(), {((0,) * 8, frozenset())}

    def list_expired(index):
        operation = operations[index]
        if (
            not optional
            or operation.is_optional
            or rule == UNBOUNDED
            or (rule == UNTIL_NEXT_WRITE and not operation.is_write)
        ):
            return []
        return [
            other
            for other in optional
            if operations[other].end < operation.start and (rule == UNTIL_NEXT_REQUEST or masks[other] & masks[index])
        ]

    def is_matching(state, values):
        return state == values or all(
            value is None or value == current for value, current in zip(values, state, strict=False)
        )

    def apply_reads(state, done):
        reads = [
            index
            for index in pending
            if index not in done
            and not operations[index].is_write
            and is_matching(state, operations[index].values)
            and done.issuperset(list_expired(index))
        ]
        return state, done.union(reads) if reads else done

    for event_time, is_response, index in events:
        if not is_response:
            pending.add(index)
            if operations[index].is_optional:
                optional.add(index)
            continue
        stack = list({apply_reads(*configuration) for configuration in configurations})
        visited, configurations = set(stack), set()
        finished = {index, *list_expired(index)}
        while stack:
            state, done = stack.pop()
            if index in done:
                configurations.add((state, done - finished))
                continue
            for candidate in pending - done:
                values, added = operations[candidate].values, [candidate, *list_expired(candidate)]
                if operations[candidate].is_write:
                    if any(
                        value is not None and last_read_starts.get((cell, state[cell]), 0) > event_time
                        for cell, value in enumerate(values)
                    ):
                        continue
                    added += [
                        other
                        for other in pending & unread
                        if not masks[other] & ~masks[candidate] and done.issuperset(list_expired(other))
                    ]
                    next_state = tuple(
                        current if value is None else (None if candidate in unread else value)
                        for value, current in zip(values, state, strict=False)
                    )
                elif is_matching(state, values):
                    next_state = state
                else:
                    continue
                successor = apply_reads(next_state, done.union(added))
                if successor not in visited:
                    visited.add(successor)
                    stack.append(successor)
            if len(visited) > MAX_CONFIGURATION_COUNT:
                return "undecided"
        if not configurations:
            return operations[index]
        pending -= finished
        optional -= finished
    return None


def find_stale_read(operations):
    """A necessary condition that costs no search: a read of a value that an acknowledged write had replaced, or that
    was not yet written."""
    for cell in range(8):
        writes = sorted(
            (operation for operation in operations if operation.is_write and operation.values[cell] is not None),
            key=lambda write: write.end,
        )
        by_id = {write.values[cell]: write for write in writes}
        acknowledged = [write for write in writes if not write.is_optional]
        end_times, latest_starts = [write.end for write in acknowledged], [0]
        for write in acknowledged:
            latest_starts.append(max(latest_starts[-1], write.start))
        for read in operations:
            if not read.is_write and read.values[cell]:
                source = by_id.get(read.values[cell])
                if (
                    not source
                    or source.start > read.end
                    or (
                        not source.is_optional and latest_starts[bisect.bisect_left(end_times, read.start)] > source.end
                    )
                ):
                    return read
    return None


def describe_request(request):
    return (
        f"{request['command']} id={request['id']} pool={request['pool']} gateway={request['gateway']} "
        f"cells={request['cells']} "
        f"time=[{request['start']:.4f}, {request['end']:.4f}] result={request['result']}"
    )


def check_linearizability(record, counts):
    findings = []
    for (_pool, block_index), operations in split_requests(record["request"]).items():
        counts["checked_block_operations"] += len(operations)
        corrupt = next((operation for operation in operations if CORRUPT in operation.values), None)
        if corrupt:
            findings.append(
                (
                    "broken",
                    "D5/D6",
                    f"block={block_index} has contents that no client wrote: {describe_request(corrupt.request)}",
                )
            )
            continue
        violation = find_violation(operations, UNTIL_NEXT_REQUEST)
        promise = "D7 (late failed write)"
        if violation == "undecided":
            counts["blocks_with_only_the_stale_read_check"] += 1
            violation, promise = find_stale_read(operations), "B2/B3/D1/D2"
        elif violation:
            for rule, next_promise in (
                (UNTIL_NEXT_WRITE, "D7 (failed write replaces an acknowledged write)"),
                (UNBOUNDED, "B2/B3/D1/D2/N3/N4"),
            ):
                next_violation = find_violation(operations, rule)
                if next_violation in (None, "undecided"):
                    break
                violation, promise = next_violation, next_promise
        if violation:
            episode = get_episode(record, violation.end)
            is_excused = (
                promise == "D7 (late failed write)"
                and episode
                and any(fault.get("loses_memory") for fault in list_faults(record, episode["start"], violation.end))
            )
            findings.append(
                (
                    "lead" if is_excused else "broken",
                    promise,
                    f"block={block_index} has no linearization at {describe_request(violation.request)} "
                    f"values={violation.values}",
                )
            )
    return findings


def get_episode(record, at_time):
    return max(
        (episode for episode in record["episode"] if episode["start"] <= at_time),
        key=lambda episode: episode["start"],
        default=None,
    )


def check_copies(record, counts):
    """The last write of a block, if whole and acknowledged before a scan, must be on the disks of enough racks."""
    findings = []
    writes = split_requests(request for request in record["request"] if request["command"] in ("write", "trim", "zero"))
    for scan in record["scan"]:
        shortfalls = collections.defaultdict(list)
        for (pool, block_index), operations in writes.items():
            earlier = [operation for operation in operations if operation.start < scan["end"]]
            last = max(earlier, key=lambda operation: operation.start, default=None)
            if (
                not last
                or last.is_optional
                or last.end > scan["start"]
                or not last.request["id"]
                or None in last.values
            ):
                continue
            if any(operation.end > last.start for operation in earlier if operation is not last):
                continue
            counts["scanned_writes"] += 1
            servers = scan["holders"][pool].get(f"{block_index}:{last.request['id']}", [])
            if len({server.split("s")[0] for server in servers}) < scan["copies"][pool]:
                shortfalls[pool].append(f"block={block_index} on {servers}: {describe_request(last.request)}")
        for pool, texts in shortfalls.items():
            findings.append(
                (
                    "broken",
                    "M1" if scan["is_healthy"] else "B1/D1/D8/O1",
                    f"scan at {scan['start']:.1f}: {len(texts)} writes are in fewer than "
                    f"{scan['copies'][pool]} racks, such as {texts[0]}",
                )
            )
    return findings


def list_faults(record, start, end):
    return [fault for fault in record["fault"] if fault["start"] < end and fault["end"] > start]


def check_availability(record, counts):
    """Judges a failed request by the faults of its last AVAILABILITY_WINDOW_S. Each rack holds at most one replica of a
    shard."""
    groups, rack_count = collections.defaultdict(list), record["shape"][0]["rack_count"]
    for request in record["request"]:
        counts[f"{request['command']}:{request['result']}"] += 1
        if request["result"] in ("ok", "closed", "abandoned"):
            continue
        episode, faults = (
            get_episode(record, request["end"]),
            list_faults(record, request["end"] - AVAILABILITY_WINDOW_S, request["end"]),
        )
        if not episode or any(request["gateway"] in fault.get("gateways", ()) for fault in faults):
            continue
        racks = {
            server.split("s")[0]
            for fault in faults
            if fault.get("only_gateway") in (None, request["gateway"])
            for server in fault.get("servers", ())
        }
        min_copies, max_copies = episode["copies"][request["pool"]]
        earlier_faults = list_faults(record, episode["start"], request["end"])
        is_read = request["command"] in ("read", "status")
        if len(racks) > (min_copies - 1) // 2 and not (len(racks) == 1 and rack_count > max_copies):
            continue
        if not is_read and rack_count - len(racks) < max_copies:
            continue
        is_exact = (
            len(earlier_faults) <= 1
            or (not racks and not faults)
            or (
                is_read
                and 2 * len(racks) < min_copies
                and not any(fault.get("loses_memory") or fault.get("moves_data") for fault in earlier_faults)
            )
        )
        groups[
            "broken" if is_exact else "lead",
            "B6/A1" if is_read else "A2/A6",
            request["pool"],
            episode["start"],
            request["result"],
            tuple(sorted(racks)),
        ].append(request)
    return [
        (
            severity,
            promise,
            f"{len(requests)} requests failed with impaired racks={racks}, from "
            f"{describe_request(requests[0])} until {requests[-1]['end']:.1f}",
        )
        for (severity, promise, _, _, _, racks), requests in groups.items()
    ]


def check_reports(record, counts):
    findings = {}
    failures = [request for request in record["request"] if request["result"] in ("EIO", "ENOSPC")]
    outages = [fault for fault in record["fault"] if fault.get("is_silent")]
    for sample in record["sample"]:
        episode = get_episode(record, sample["start"])
        key = episode and episode["start"]
        silent = {
            server
            for fault in outages
            if fault["start"] < sample["start"] - 15 and fault["end"] > sample["end"]
            for server in fault["servers"]
        }
        faults = list_faults(record, sample["start"] - 25, sample["end"] + 5)
        is_partitioned = any(fault.get("is_partition") for fault in faults)
        for server in sample["servers"]:
            counts["server_samples"] += 1
            if (
                any(server["granted"][name] > server["advertised"][name] for name in ("capacity_bytes", "iops"))
                or server["used_bytes"] > server["advertised"]["capacity_bytes"]
            ):
                findings.setdefault(("B4/R1", server["name"]), ("broken", f"at {sample['start']:.1f}: {server}"))
            if server["name"] in silent and server["state"] == "up":
                findings.setdefault(
                    ("M4", key), ("lead", f"at {sample['start']:.1f}: {server['name']} is up after 15 s of silence")
                )
        for pool in sample["pools"]:
            counts["pool_samples:" + pool["state"]] += 1
            prefix = (
                f"at {sample['start']:.1f}: pool={pool['name']} is {pool['state']} (warnings={pool['warnings']} "
                f"reasons={pool['reasons']})"
            )
            if pool["state"] == "healthy":
                replicas = silent & set(pool["members"]) - set(pool["standbys"])
                if (
                    replicas
                    or pool["min_copy_count"] < pool["target"]["copies"]
                    or pool["granted"]["capacity_bytes"] < pool["target"]["capacity_bytes"] * pool["target"]["copies"]
                ):
                    findings.setdefault(
                        ("B5/M1", key, pool["name"]),
                        (
                            "broken",
                            f"{prefix} with silent replicas={replicas} "
                            f"min_copy_count={pool['min_copy_count']} granted={pool['granted']} "
                            f"target={pool['target']}",
                        ),
                    )
                blocked = next(
                    (
                        request
                        for request in failures
                        if request["pool"] == pool["name"]
                        and request["start"] < sample["start"] - 15
                        and request["end"] > sample["end"] + 2
                    ),
                    None,
                )
                if blocked:
                    findings.setdefault(
                        ("B5/M1 (blocked request)", key, pool["name"]),
                        ("lead" if is_partitioned else "broken", f"{prefix} during {describe_request(blocked)}"),
                    )
            elif not pool["reasons"]:
                findings.setdefault(("M2", key, pool["name"]), ("broken", f"{prefix} without a reason"))
            if pool["state"] == "degraded" and not is_partitioned:
                blocked = next(
                    (
                        request
                        for request in failures
                        if request["pool"] == pool["name"]
                        and request["command"] == "read"
                        and request["start"] < sample["start"] - 15
                        and request["end"] > sample["end"] + 2
                    ),
                    None,
                )
                if blocked:
                    findings.setdefault(
                        ("M3 (degraded but unreadable)", key, pool["name"]),
                        ("lead", f"{prefix} during {describe_request(blocked)}"),
                    )
    for sweep in record["sweep"]:
        counts["full_reads"] += 1
        states = [
            (pool["state"], pool["reasons"])
            for sample in record["sample"]
            if sweep["start"] - 10 < sample["start"] < sweep["end"] + 10
            for pool in sample["pools"]
            if pool["name"] == sweep["pool"]
        ]
        if len(states) > 5 and all(
            state == "unavailable" and not any("no voter" in reason for reason in reasons) for state, reasons in states
        ):
            episode = get_episode(record, sweep["start"])
            findings.setdefault(
                ("M3 (unavailable but readable)", episode and episode["start"], sweep["pool"]),
                ("lead", f"{sweep} with reasons={states[0][1]}"),
            )
    return [(severity, key[0], text) for key, (severity, text) in findings.items()]


def check_record(record):
    counts = collections.Counter()
    findings = [
        (entry["severity"], entry["promise"], f"at {entry['time']:.1f}: {entry['text']}") for entry in record["finding"]
    ]
    for check in (check_linearizability, check_copies, check_availability, check_reports):
        findings += check(record, counts)
    return findings, counts


def run_self_test(record):
    """Corrupts copies of a passing record in several ways. Returns {corruption: whether the checker reports it}."""
    generator, results = random.Random(1), {}
    blocks = split_requests(record["request"])

    def find_triple(is_suitable_second):
        """Returns a block with two successive whole writes and a later whole read of the second, none concurrent with
        another write."""
        for key in generator.sample(sorted(blocks), len(blocks)):
            writes = sorted(
                (operation for operation in blocks[key] if operation.is_write), key=lambda write: write.start
            )
            if any(write.is_optional or None in write.values for write in writes) or any(
                a.end > b.start for a, b in itertools.pairwise(writes)
            ):
                continue
            for first, second, third in zip(writes, writes[1:], writes[2:], strict=False):
                reads = sorted(
                    (
                        read
                        for read in blocks[key]
                        if not read.is_write
                        and None not in read.values
                        and read.request["command"] == "read"
                        and second.end < read.start
                        and read.end < third.start
                    ),
                    key=lambda read: read.start,
                )
                if first.values[0] and len(reads) > 1 and reads[0].end < reads[-1].start and is_suitable_second(second):
                    return key, first, second, third, reads
        raise RuntimeError("the record is too short for the self-test")

    def check_requests(name, promise, key, edit):
        requests = {id(operation.request): copy.deepcopy(operation.request) for operation in blocks[key]}

        def set_value(read, value):
            requests[id(read.request)]["values"][key[1] - read.request["cells"][0] // 8] = value

        edit(requests, set_value)
        findings = check_linearizability({**record, "request": list(requests.values())}, collections.Counter())
        results[name] = any(promise in finding[1] and finding[2].startswith(f"block={key[1]} ") for finding in findings)

    key, first, second, _, reads = find_triple(lambda write: write.values[0])
    check_requests("stale read", "B3", key, lambda _, set_value: set_value(reads[-1], first.values[0]))
    check_requests("lost write reads as zeros or as a hole", "B3", key, lambda _, set_value: set_value(reads[-1], 0))
    check_requests(
        "torn block",
        "B3",
        key,
        lambda _, set_value: set_value(reads[-1], [first.values[0]] * 4 + [second.values[0]] * 4),
    )
    check_requests(
        "corrupt cell", "D5", key, lambda _, set_value: set_value(reads[-1], [CORRUPT] + [second.values[0]] * 7)
    )
    check_requests(
        "late failed write",
        "D7 (late",
        key,
        lambda requests, set_value: (
            requests[id(second.request)].update(result="EIO"),
            [set_value(read, first.values[0]) for read in reads if read.start <= reads[0].end],
        ),
    )
    check_requests(
        "failed write replaces an acknowledged write",
        "replaces",
        key,
        lambda requests, set_value: (
            requests[id(first.request)].update(result="EIO", start=second.start - 2e-7, end=second.start - 1e-7),
            [
                requests.pop(id(read.request))
                for read in blocks[key]
                if not read.is_write and read.end > first.start and read.start < second.end
            ],
            [
                set_value(read, first.values[0])
                for read in blocks[key]
                if not read.is_write and id(read.request) in requests and second.values[0] in read.values
            ],
        ),
    )
    key, first, second, _third, reads = find_triple(lambda write: not write.values[0])
    check_requests("lost trim", "B3", key, lambda _, set_value: set_value(reads[-1], first.values[0]))

    corrupted = {**record, "scan": copy.deepcopy(record["scan"][-1:])}
    for holders in corrupted["scan"][0]["holders"].values():
        holders.update(
            {name: [server for server in servers if not server.startswith("r0")] for name, servers in holders.items()}
        )
    results["copy missing from a rack"] = bool(check_copies(corrupted, collections.Counter()))
    read = next(request for request in reversed(record["request"]) if request["command"] == "read")
    corrupted = {**record, "fault": [], "request": [{**read, "result": "EIO"}]}
    results["failed read without a fault"] = any(
        finding[0] == "broken" for finding in check_availability(corrupted, collections.Counter())
    )
    sample = copy.deepcopy(
        next(
            sample
            for sample in record["sample"]
            if sample["servers"] and sample["pools"] and sample["pools"][0]["state"] == "healthy"
        )
    )
    sample["servers"][0]["granted"]["iops"] = sample["servers"][0]["advertised"]["iops"] + 1
    sample["pools"][0]["min_copy_count"] = 1
    promises = {finding[1] for finding in check_reports({**record, "sample": [sample]}, collections.Counter())}
    results["grant above the advertised IOPS"], results["healthy with one copy"] = (
        "B4/R1" in promises,
        "B5/M1" in promises,
    )
    return results
