"""The CA certificate and the token of a client."""

import os
from dataclasses import dataclass, field
from pathlib import Path


@dataclass(frozen=True)
class Credentials:
    """Each new connection reads the files again."""

    ca_file: str | os.PathLike[str]
    token: str = field(repr=False)
    # Not an argument, so that a copy with another token does not fall back to this file.
    token_file: str | os.PathLike[str] | None = field(default=None, init=False)

    @classmethod
    def load_files(
        cls, ca_file: str | os.PathLike[str], token_file: str | os.PathLike[str]
    ) -> "Credentials":
        credentials = cls(ca_file, Path(token_file).read_text())
        object.__setattr__(credentials, "token_file", token_file)
        return credentials

    @classmethod
    def load_directory(cls, directory: str | os.PathLike[str]) -> "Credentials":
        return cls.load_files(Path(directory, "ca.crt"), Path(directory, "token"))
