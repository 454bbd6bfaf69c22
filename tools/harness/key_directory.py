"""The directory of the shipped key program."""

from pathlib import Path

KEY_PROGRAM = Path(__file__).resolve().parents[2] / "packaging/fedpool-key-directory"
MARKER_NAME = ".fedpool-keys"


def create_key_directory(path: Path) -> None:
    """Follow docs/encryption.md. The directory may exist."""
    path.mkdir(parents=True, exist_ok=True)
    (path / MARKER_NAME).touch()


def list_key_files(directory: Path) -> list[Path]:
    return sorted(path for path in directory.iterdir() if path.name != MARKER_NAME)
