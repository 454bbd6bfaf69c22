"""The Debian package."""

import subprocess
from pathlib import Path

import pytest

from background_load import run_fio_pass
from harness.cli import Cli, CommandError
from harness.local_cluster import run_local_cluster


@pytest.fixture(scope="module")
def package_root(binary: Path, tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("package")
    subprocess.run(["cpack", "--config", binary.with_name("CPackConfig.cmake"), "-B", directory], check=True)
    (package_path,) = directory.glob("fedpool_*.deb")
    subprocess.run(["dpkg-deb", "--raw-extract", package_path, directory / "root"], check=True)
    return directory / "root"


@pytest.mark.parametrize(
    "path",
    [
        "DEBIAN/conffiles",
        "lib/systemd/system/fedpool-gateway.service",
        "lib/systemd/system/fedpool-server@.service",
        "usr/share/bash-completion/completions/fedpool",
        "usr/share/doc/fedpool/install.md",
        "usr/share/fedpool/alerts.yml",
        "usr/share/man/man1/fedpool.1.gz",
    ],
)
def test_package_contains_file(package_root: Path, path: str) -> None:
    assert (package_root / path).stat().st_size > 0


def test_package_passes_lintian(package_root: Path) -> None:
    subprocess.run(["lintian", "--fail-on=error,warning", *package_root.parent.glob("fedpool_*.deb")], check=True)


def test_guests_stop_before_a_server(package_root: Path) -> None:
    """Units stop in the reverse of their order, but only active ones pass that order on."""
    server, target = (
        set((package_root / f"lib/systemd/system/fedpool-server{name}").read_text().splitlines())
        for name in ("@.service", "-ready@.target")
    )
    assert "Before=fedpool-server-ready@%i.target" in server
    assert "ExecStartPost=-+/bin/systemctl --no-block start fedpool-server-ready@%i.target" in server
    assert any(line.startswith("Before=") and "libvirt-guests.service" in line for line in target)


def test_boot_does_not_wait_for_a_server(package_root: Path) -> None:
    """A target waits for the units that it wants, unless they lack the default dependencies (systemd.target(5))."""
    lines = (package_root / "lib/systemd/system/fedpool-server@.service").read_text().splitlines()
    assert {"DefaultDependencies=no", "Conflicts=shutdown.target", "Before=shutdown.target"} <= set(lines)


def test_socket_directory_outlives_the_gateway_and_has_no_secret(package_root: Path) -> None:
    lines = (package_root / "lib/systemd/system/fedpool-gateway.service").read_text().splitlines()
    settings = dict(line.split("=", 1) for line in lines if "=" in line)
    secret_path = settings["ExecStart"].split("--secret-file ")[1]
    assert not secret_path.startswith("%t/fedpool/")
    assert secret_path in settings["ExecStopPost"].split()
    assert settings["RuntimeDirectoryPreserve"] == "yes"


def test_packaged_config_file_is_valid_and_lacks_only_site_values(package_root: Path) -> None:
    with pytest.raises(CommandError, match=r"exited 2: fedpool: missing --rack \("):
        Cli(package_root / "usr/bin/fedpool").run(
            "server", "run", "--instance=disk0", "--config", package_root / "etc/fedpool/fedpool.toml"
        )


def test_packaged_binary_serves_a_volume(package_root: Path) -> None:
    with run_local_cluster(package_root / "usr/bin/fedpool", 4, 4) as cluster:
        run_fio_pass(cluster.create_volume("db"), seed=1)
