"""How a worker or a client reaches a cluster."""

import contextlib
import functools
import os
import re
import ssl
from collections.abc import Sequence
from pathlib import Path
from urllib.parse import urlsplit

from surety._validation import require_texts

FilePath = str | os.PathLike[str]


class Endpoints:
    def __init__(
        self, nodes: Sequence[str], token_file: FilePath | None, token: str | None, ca_file: FilePath | None
    ) -> None:
        for url in require_texts(nodes, "nodes"):
            if not is_node_url(url):
                raise ValueError(f"nodes: expected http://HOST:PORT or https://HOST:PORT, actual {url!r}")
        self.urls = list(dict.fromkeys(url.rstrip("/") for url in nodes))
        if not self.urls:
            raise ValueError("nodes: expected at least one URL")
        if ca_file is not None and not all(url.startswith("https:") for url in self.urls):
            raise ValueError("nodes: expected only https URLs with ca_file")
        if (token_file is None) == (token is None):
            raise ValueError("expected either token_file or token")
        self._token_file = token_file
        self.token = _require_token(token or "", "token") if token_file is None else _read_token(token_file)
        if ca_file is not None:
            try:
                self.tls_context = ssl.create_default_context(cadata=Path(ca_file).read_text("ascii", "ignore") or " ")
            except ssl.SSLError as error:
                raise ValueError(f"ca_file: {ca_file} has no PEM certificate") from error

    @functools.cached_property
    def tls_context(self) -> ssl.SSLContext:
        """Without `ca_file`, it trusts the system's certificates."""
        return ssl.create_default_context()

    def reload_token(self) -> None:
        """Keeps the previous token while the file is unreadable, as during its replacement."""
        if self._token_file is not None:
            with contextlib.suppress(OSError, ValueError):
                self.token = _read_token(self._token_file)


def is_node_url(url: str) -> bool:
    try:
        parts = urlsplit(url)
        return bool(re.fullmatch(r"https?://[^?#\s@]+", url, re.ASCII) and parts.hostname) and parts.port != 0
    except ValueError:
        return False


def _read_token(token_file: FilePath) -> str:
    line = Path(token_file).read_text("utf-8").strip().partition("\n")[0]
    return _require_token(line.strip(), f"token_file {token_file}")


def _require_token(token: str, name: str) -> str:
    if not re.fullmatch("[!-~]+", token):
        raise ValueError(f"{name}: expected a token of printable ASCII without spaces")
    return token
