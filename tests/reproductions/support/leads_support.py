"""A private mount namespace, a FUSE data file with I/O error injection, and NBD helpers. The first two need root."""

import ctypes
import errno
import mmap
import os
import signal
import stat
import struct
import sys
import traceback

import nbd

import loopback_fleet
from loopback_fleet import MIB, log_message, make_block

IS_CONTROL = os.environ.get("CONTROL") == "1"
BLOCK_BYTES = 4096
LIBC = ctypes.CDLL(None, use_errno=True)
CLONE_NEWNS, MS_REC, MS_PRIVATE, MNT_DETACH = 0x20000, 0x4000, 0x40000, 2


def check_result(result, description):
    if result != 0:
        raise OSError(ctypes.get_errno(), f"{description}: {os.strerror(ctypes.get_errno())}")


def mount_file_system(file_system_type, target, options):
    check_result(
        LIBC.mount(b"test", target.encode(), file_system_type.encode(), 0, options.encode()), f"mount {target}"
    )


def enter_mount_namespace():
    """Gives this process and its children their own mounts and an empty /dev/shm."""
    check_result(LIBC.unshare(CLONE_NEWNS), "unshare")
    check_result(LIBC.mount(None, b"/", None, MS_REC | MS_PRIVATE, None), "make the mounts private")
    mount_file_system("tmpfs", "/dev/shm", "size=4g")


class FaultyFile:
    """Mounts a FUSE file of `size_bytes` at `path`. `contents` has what was written successfully."""

    def __init__(self, path, size_bytes, uses_page_cache=False):
        os.makedirs(os.path.dirname(path), exist_ok=True)
        open(path, "w").close()
        self.path, self.contents, self.uses_page_cache = path, mmap.mmap(-1, size_bytes), uses_page_cache
        self.read_faults = mmap.mmap(-1, size_bytes // BLOCK_BYTES)  # 1 for each block whose reads fail with EIO.
        self.write_faults = mmap.mmap(-1, size_bytes // BLOCK_BYTES)
        self.fails_tenant_writes = mmap.mmap(-1, 1)  # If 1, each write that contains a block of make_block() fails.
        descriptor = os.open("/dev/fuse", os.O_RDWR)
        mount_file_system("fuse", path, f"fd={descriptor},rootmode={stat.S_IFREG:o},user_id=0,group_id=0")
        self.process_id = os.fork()
        if self.process_id == 0:
            try:
                LIBC.prctl(1, signal.SIGKILL)  # PR_SET_PDEATHSIG
                self.serve_requests(descriptor)
            finally:
                os._exit(0)
        os.close(descriptor)
        os.truncate(path, size_bytes)  # With a write-back cache, the kernel ignores the size in GETATTR.

    def set_read_outage(self, is_active):
        self.read_faults[:] = bytes([is_active]) * len(self.read_faults)

    def set_write_outage(self, is_active):
        self.write_faults[:] = bytes([is_active]) * len(self.write_faults)

    def unmount_file(self):
        LIBC.umount2(self.path.encode(), MNT_DETACH)
        os.kill(self.process_id, signal.SIGKILL)

    def serve_requests(self, descriptor):
        while True:
            request = os.read(descriptor, 2 * MIB)
            _, opcode, unique = struct.unpack_from("<IIQ", request)
            if opcode not in (2, 36, 42):  # FORGET, INTERRUPT and BATCH_FORGET have no reply.
                reply = self.handle_request(opcode, request[40:])
                error_code, payload = (-reply, b"") if isinstance(reply, int) else (0, reply)
                try:  # noqa: SIM105
                    os.write(descriptor, struct.pack("<IiQ", 16 + len(payload), error_code, unique) + payload)
                except FileNotFoundError:
                    pass  # The request was aborted.

    def handle_request(self, opcode, body):
        """Returns the payload of the reply, or an errno."""
        if opcode == 26:  # INIT, with ASYNC_READ, BIG_WRITES, ASYNC_DIO, WRITEBACK_CACHE and MAX_PAGES.
            flags = 1 | 1 << 5 | 1 << 15 | self.uses_page_cache << 16 | 1 << 22
            return struct.pack("<IIIIHHIIHH32x", 7, 31, 0, flags, 64, 48, MIB, 1, 256, 0)
        if opcode in (3, 4):  # GETATTR, SETATTR
            return struct.pack(
                "<QII6Q10I",
                3600,
                0,
                0,
                1,
                len(self.contents),
                len(self.contents) // 512,
                0,
                0,
                0,
                0,
                0,
                0,
                stat.S_IFREG | 0o600,
                1,
                0,
                0,
                0,
                BLOCK_BYTES,
                0,
            )
        if opcode == 14:  # OPEN, with FOPEN_KEEP_CACHE.
            return struct.pack("<QII", 0, 2, 0)
        if opcode == 17:  # STATFS
            return struct.pack("<5Q4I24x", 1 << 30, 1 << 30, 1 << 30, 1, 1, BLOCK_BYTES, 255, BLOCK_BYTES, 0)
        if opcode in (15, 16):  # READ, WRITE
            _, offset, length = struct.unpack_from("<QQI", body)
            blocks = slice(offset // BLOCK_BYTES, -(-(offset + length) // BLOCK_BYTES))
            if 1 in (self.read_faults if opcode == 15 else self.write_faults)[blocks]:
                return errno.EIO
            if opcode == 15:
                return self.contents[offset : offset + length]
            if self.fails_tenant_writes[0] and b"BLOCKTAG" in body:
                return errno.EIO
            self.contents[offset : offset + length] = body[40 : 40 + length]
            return struct.pack("<II", length, 0)
        return b"" if opcode in (18, 20, 25) else errno.ENOSYS  # RELEASE, FSYNC, FLUSH


class LeadsFleet(loopback_fleet.Fleet):
    """The servers in `faulty_names` run on a FaultyFile. `overrides[name]` replaces flags of `server run`."""

    def __init__(self, rack_count, servers_per_rack, capacity_mib=256, faulty_names=(), **options):
        self.capacity_mib, self.faulty_names, self.faulty_files, self.overrides = capacity_mib, faulty_names, {}, {}
        self.shared_memory_paths = set()
        super().__init__(rack_count, servers_per_rack, capacity=f"{capacity_mib}MiB", **options)

    def start_process(self, name, *arguments):
        if name in self.faulty_names and name not in self.faulty_files:
            self.faulty_files[name] = FaultyFile(f"{self.directory}/{name}/device", self.capacity_mib * MIB)
        arguments = list(arguments)
        for flag, value in self.overrides.get(name, {}).items():
            arguments[arguments.index(flag) + 1] = value
        super().start_process(name, *arguments)

    def stop_processes(self, names, signal_number=signal.SIGKILL):
        for name in names:
            if name in self.processes and self.processes[name].poll() is None:
                with open(f"/proc/{self.processes[name].pid}/maps") as maps_file:
                    self.shared_memory_paths |= {line.split()[5] for line in maps_file if "/dev/shm/fedpool-" in line}
        super().stop_processes(names, signal_number)

    def log_command(self, *arguments):
        result = self.run_command(*arguments)
        log_message(
            f"fedpool {' '.join(map(str, arguments))}: exit code {result.returncode}: "
            f"{(result.stdout + result.stderr).strip()}"
        )
        return result

    def add_servers(self, names):
        self.servers += names
        self.start_servers(names)
        assert self.wait_until_up(names), f"{names} are not up"

    def wait_until_up(self, names, timeout_s=60):
        return loopback_fleet.wait_until(
            lambda: set(names) <= {server["name"] for server in self.list_servers() if server["state"] == "up"},
            timeout_s,
        )

    def clean_up(self):
        self.stop_processes(list(self.processes))
        for faulty_file in self.faulty_files.values():
            faulty_file.unmount_file()
        super().clean_up()
        for path in filter(os.path.exists, self.shared_memory_paths):
            os.unlink(path)


def connect_export(socket_path, export_name):
    handle = nbd.NBD()
    handle.set_export_name(export_name)
    handle.connect_unix(socket_path)
    return handle


def make_blocks(generation, offset, length):
    return b"".join(make_block(generation, offset + index) for index in range(0, length, BLOCK_BYTES))


def write_range(handle, generation, begin_offset, end_offset):
    for offset in range(begin_offset, end_offset, MIB):
        handle.pwrite(make_blocks(generation, offset, min(MIB, end_offset - offset)), offset)


def run_main(main):
    """Exits with the result of main(), or with 2 on an exception."""
    try:
        exit_code = main()
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)
