"""Help, usage errors and the configuration file. No test here needs a cluster."""

import re
import stat
import subprocess
from pathlib import Path

import pytest

from harness.cli import Cli
from harness.ports import reserve_ports

TARGET = "--capacity 1GiB --iops 100 --p99 10ms"


def test_every_command_has_help_and_a_manual_section(cli: Cli) -> None:
    commands = re.findall(r"^  ([a-z]+ [a-z-]+)  ", cli.run("--help"), re.MULTILINE)
    manual = subprocess.run(
        ["man", "--warnings", "-l", "-"],
        input=cli.run("generate", "man-page"),
        text=True,
        capture_output=True,
        check=True,
    )
    assert "pool create" in commands
    assert "warning" not in manual.stderr
    for command in commands:
        assert f"Usage: fedpool {command}" in cli.run(*command.split(), "-h")
        assert f"fedpool {command}" in manual.stdout


@pytest.mark.parametrize(
    ("words", "expected"), [("po", "pool"), ("server dr", "drain"), ("pool create db --wr", "--write-percent")]
)
def test_bash_completion(cli: Cli, words: str, expected: str) -> None:
    script = f'COMP_WORDS=(fedpool {words}); COMP_CWORD={len(words.split())}; _fedpool; echo "${{COMPREPLY[@]}}"'
    assert (
        subprocess.check_output(["bash", "-c", cli.run("generate", "completion") + script], text=True).strip()
        == expected
    )


@pytest.mark.parametrize(
    ("command", "expected_message"),
    [
        ("", "missing command"),
        ("secret", "missing command: expected one of create, rotate, token (see 'fedpool secret --help')"),
        ("pool craete db", "unknown command 'craete': expected one of create, set,"),
        ("pool list --jsno", "unknown option '--jsno'"),
        ("pool delete db list", "unexpected argument 'list'"),
        ("pool create db --iops 5", "missing --capacity, --p99"),
        ("pool create db --iops", "--iops requires a value"),
        (f"pool create db {TARGET} --iops 5", "--iops is given more than once"),
        (f"pool create d/b {TARGET}", "'d/b' is not a valid name"),
        (f"pool create db {TARGET} --copies 6", "--copies: '6' exceeds the maximum of 5"),
        ("pool set db --capacity=40T", "--capacity: '40T' is ambiguous"),
        ("pool set db --p99 10", "--p99: '10' is ambiguous"),
        ("pool set db --iops=-5", "--iops: '-5' is not a count"),
        ("pool set db --iops 0", "--iops: '0' must be greater than 0"),
        ("volume create disk --size 1GiB", "'disk' does not have the form POOL/VOLUME"),
        ("pool list", "missing --join"),
        ("pool show pool", "missing --join"),
        ("pool list --join localhost", "'localhost' is not HOST:PORT"),
        ("pool list --join localhost:65536", "port outside 1 to 65535"),
        ("secret token", "missing --secret-file"),
        ("gateway run", "missing --nbd-socket"),
    ],
)
def test_usage_error_names_its_cause(cli: Cli, command: str, expected_message: str) -> None:
    result = cli.run_unchecked(*command.split())
    assert (result.returncode, result.stdout) == (2, "")
    assert expected_message in result.stderr


def test_secret_is_private_and_never_overwritten(cli: Cli, tmp_path: Path) -> None:
    path = tmp_path / "secret"
    cli.run("secret", "create", path)
    secret = path.read_bytes()
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    assert cli.run_unchecked("secret", "create", path).returncode == 1
    assert path.read_bytes() == secret


def test_unreachable_cluster_is_a_failed_operation(cli: Cli, tmp_path: Path) -> None:
    cli.run("secret", "create", tmp_path / "secret")
    with reserve_ports(1) as port:
        result = cli.run_unchecked(f"--join=127.0.0.1:{port}", "pool", "list", "--secret-file", tmp_path / "secret")
    assert result.returncode == 1
    assert f"127.0.0.1:{port}" in result.stderr


def test_flag_overrides_environment_overrides_config_file(cli: Cli, tmp_path: Path) -> None:
    tokens = {}
    for name in ("file", "environment", "flag"):
        cli.run("secret", "create", tmp_path / name)
        tokens[name] = cli.run("secret", "token", "--secret-file", tmp_path / name)
    (tmp_path / "config.toml").write_bytes(b'\xef\xbb\xbf# Saved on Windows.\r\nSecret_File = "file"\r\n')
    cli.environment["FEDPOOL_CONFIG"] = str(tmp_path / "config.toml")
    assert cli.run("secret", "token") == tokens["file"]
    cli.environment["FEDPOOL_SECRET_FILE"] = str(tmp_path / "environment")
    assert cli.run("secret", "token") == tokens["environment"]
    assert cli.run("secret", "token", "--secret-file", tmp_path / "flag") == tokens["flag"]


@pytest.mark.parametrize(
    ("contents", "expected_message"),
    [
        ("\njoim = 'a:1'", "config.toml:2: 'joim': unknown key at the top level"),
        ("[sever]", "config.toml:1: 'sever': unknown table"),
        ("[server.a]\ncapacity = '4T'", "config.toml:2: 'capacity': '4T' is ambiguous"),
        ("[server.a]\ncapacity = 4TB", "config.toml:2: "),
        ("[server.a]\ncapacity = 3.10", "config.toml:2: 'capacity': '3.10'"),
        ("[gateway.a]", "config.toml:1: 'a': unknown table"),
        ("[server.b]", "has no table 'server.a'"),
    ],
)
def test_config_error_names_its_line(cli: Cli, tmp_path: Path, contents: str, expected_message: str) -> None:
    (tmp_path / "config.toml").write_text(contents)
    result = cli.run_unchecked("server", "run", "--instance=a", "--config", tmp_path / "config.toml")
    assert result.returncode == 2
    assert expected_message in result.stderr
