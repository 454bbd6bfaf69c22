"""fedpool_check_history against known-bad histories, and against defects planted in a real recording."""

import random
from pathlib import Path

import pytest

from harness.cli import JsonObject
from history.checks import VIOLATION_EXIT_CODE, apply_recovery_assumption, read_records, run_checker, write_records
from history.cluster import make_scenario, run_deployment
from history.recorder import MALFORMED_VALUE, RecordingClient, decode_sectors, encode_sector
from history.schedule import requires_root
from history.snapshots import ChangeList, Snapshot, find_unlisted_changes, make_snapshot_reads
from history.workload import DENSE_MIB, Workload

KINDS = {"r": "read", "w": "write", "i": "indeterminate_write"}

# Each operation is KIND START END FIRST_SECTOR VALUES, with one digit per sector. The last one decides the result.
HISTORIES = {
    "lost_write": ("w 1 2 0 1", "r 3 4 0 1", "r 3 4 0 0"),
    "stale_read": ("w 1 2 0 1, w 3 4 0 2", "r 4 6 0 1", "r 5 6 0 1"),
    "read_of_future_write": ("w 3 4 0 1", "r 1 3 0 1", "r 1 2 0 1"),
    "new_then_old": ("w 1 9 0 1, r 2 3 0 1", "r 4 5 0 1", "r 4 5 0 0"),
    "two_orders": ("w 1 2 0 1, w 1 2 0 2, r 3 4 0 1", "r 5 6 0 1", "r 5 6 0 2"),
    "torn_block": ("w 1 9 0 11", "r 2 3 0 11", "r 2 3 0 10"),
    "lost_partial_write": ("w 1 2 0 1, w 1 2 1 2", "r 3 4 0 12", "r 3 4 0 02"),
    "lost_second_block": ("w 1 2 7 11", "r 2 4 7 10", "r 3 4 7 10"),
    "trim_undone": ("w 1 2 0 1, w 3 4 0 0", "r 5 6 0 0", "r 5 6 0 1"),
    "failed_write_vanishes": ("i 1 2 0 1, r 3 4 0 1", "r 5 6 0 1", "r 5 6 0 0"),
    "failed_write_appears_late": ("i 1 2 0 1, r 3 4 0 0", "r 5 6 0 0", "r 5 6 0 1"),
    "failed_write_replaces_later_write": ("i 1 2 0 1, w 3 4 0 2", "r 5 6 0 2", "r 5 6 0 1"),
    "second_block_of_failed_write_appears_late": ("i 1 2 7 11, w 3 4 7 2, r 5 6 7 20", "r 7 8 7 20", "r 7 8 7 21"),
}


def parse_operation(text: str) -> JsonObject:
    kind, *numbers, values = text.split()
    fields = dict(zip(["start_time", "end_time", "first_sector"], map(int, numbers), strict=True))
    command = "read" if kind == "r" else "write"
    return {"kind": KINDS[kind], "command": command, "values": list(map(int, values)), **fields}


def get_exit_code(binary: Path, directory: Path, records: list[JsonObject]) -> int:
    write_records(directory / "checked.jsonl", records)
    return run_checker(binary, directory / "checked.jsonl").returncode


@pytest.mark.parametrize("name", HISTORIES)
def test_distinguishes_bad_history_from_similar_good_one(binary: Path, tmp_path: Path, name: str) -> None:
    prefix, good_read, bad_read = HISTORIES[name]
    records = list(map(parse_operation, prefix.split(",")))
    assert get_exit_code(binary, tmp_path, [*records, parse_operation(good_read)]) == 0
    assert get_exit_code(binary, tmp_path, [*records, parse_operation(bad_read)]) == VIOLATION_EXIT_CODE


def test_recovery_excuses_only_reads_of_unacknowledged_writes(binary: Path, tmp_path: Path) -> None:
    prefix = "w 1 2 7 11, i 11 12 7 2, r 13 14 7 21, r 21 22 7 11"
    for read, expected_code in {"r 15 16 7 11": 0, "r 15 16 7 10": VIOLATION_EXIT_CODE}.items():
        records = list(map(parse_operation, [*prefix.split(","), read]))
        assert get_exit_code(binary, tmp_path, apply_recovery_assumption(records, [range(10, 20)])) == expected_code


@pytest.mark.parametrize(
    ("data_value", "log_value", "is_valid"),
    [(2, 0, True), (3, 0, True), (3, 4, True), (0, 0, False), (2, 4, False), (5, 4, False)],
)
def test_snapshot_of_two_volumes_must_have_one_instant(
    binary: Path, tmp_path: Path, data_value: int, log_value: int, is_valid: bool
) -> None:
    histories = {"data": "w 1 2 0 2, w 11 12 0 3, w 21 22 0 5", "log": "w 13 14 0 4"}
    records = {name: list(map(parse_operation, text.split(","))) for name, text in histories.items()}
    values = {"data": data_value, "log": log_value}
    snapshots = [Snapshot(name, "first", 10, 20, values={0: [value]}) for name, value in values.items()]
    reads = make_snapshot_reads(snapshots, [*records["data"], *records["log"]])
    exit_codes = {get_exit_code(binary, tmp_path, [*records[name], *reads[name]]) for name in histories}
    assert max(exit_codes) == (0 if is_valid else VIOLATION_EXIT_CODE)


def test_change_list_must_have_each_different_or_written_block() -> None:
    base = Snapshot("disk", "old", 1, 2, values={0: [2] * 32})
    snapshot = Snapshot("disk", "new", 8, 9, values={0: [3, *[2] * 31]})
    writes = list(map(parse_operation, ["w 3 4 8 2", "w 1 4 16 2", "w 7 9 24 2"]))
    assert find_unlisted_changes(ChangeList(base, snapshot, [range(4)]), writes) == [0, 1]
    assert find_unlisted_changes(ChangeList(base, snapshot, [range(2, 4)]), writes) == []


def test_misplaced_and_damaged_sectors_are_malformed() -> None:
    data = encode_sector(4, 7) + encode_sector(4, 7) + encode_sector(6, 7)[:-1] + b"\x01" + bytes(511) + b"\x01"
    assert decode_sectors(4, data) == [7, MALFORMED_VALUE, MALFORMED_VALUE, MALFORMED_VALUE]


@requires_root
def test_finds_one_rolled_back_sector_in_a_real_recording(binary: Path, tmp_path: Path) -> None:
    path = tmp_path / "recorded.jsonl"
    with run_deployment(make_scenario(1, 3, [3], DENSE_MIB), binary, tmp_path) as deployment, path.open("wb") as output:
        client = RecordingClient(deployment.gateways[0].make_uri("copies-3"), "client", output)
        workload = Workload(client.get_sector_count(), is_read_only=False, start_time_s=0)
        for _ in range(300):
            assert not client.run_requests([workload.draw_dense_request() for _ in range(4)])
    records = read_records(path)
    assert get_exit_code(binary, tmp_path, records) == 0

    def find_overwritten_value(read: JsonObject) -> int:
        writes = [
            write
            for write in records
            if write["kind"] == "write"
            and write["end_time"] < read["start_time"]
            and 0 <= read["first_sector"] - write["first_sector"] < len(write["values"])
        ]
        return int(writes[0]["values"][0]) if writes and writes[0]["end_time"] < writes[-1]["start_time"] else 0

    reads = [record for record in records if record["kind"] == "read" and find_overwritten_value(record)]
    for read in random.sample(reads, 30):
        stale_read = read | {"values": [find_overwritten_value(read), *read["values"][1:]]}
        assert get_exit_code(binary, tmp_path, [*records, stale_read]) == VIOLATION_EXIT_CODE
