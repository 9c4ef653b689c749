import hashlib
import os
import sys
from pathlib import Path

_DEPENDENCY_FILES = ("pyproject.toml", "requirements.txt", "uv.lock", "poetry.lock", "Pipfile.lock", "pylock.toml")
_MAX_FILE_COUNT = 50_000


def compute_build_hash(build_id: str | None, module_names: list[str]) -> bytes:
    """Hashes `build_id`, or else the source files around the modules with `module_names`."""
    if build_id == "":
        raise ValueError("build_id: must not be empty")
    digest = hashlib.sha256((build_id or "").encode())
    if build_id is None:
        roots = [_find_root(name) for name in module_names]
        for root in dict.fromkeys(roots):
            for path in _list_source_files(root):
                digest.update(f"\0{path.relative_to(root).as_posix()}\0".encode() + path.read_bytes())
    return digest.digest()


def _find_root(module_name: str) -> Path:
    """Returns the directory of the module's project, or else of its top-level package, or else of its file."""
    file = getattr(sys.modules.get(module_name), "__file__", None)
    if file is None or not os.path.isfile(file):
        raise ValueError(f"build_id: is required, because the module {module_name} has no source file")
    root = Path(file).resolve().parent
    while (root.parent / "__init__.py").exists():
        root = root.parent
    for directory in (root, *root.parents):
        if directory.name in ("site-packages", "dist-packages"):
            break
        if (directory / "pyproject.toml").exists():
            return directory
    return root


def _list_source_files(root: Path) -> list[Path]:
    paths, file_count = [], 0
    for directory, subdirectories, names in os.walk(root):
        if directory != str(root) and ("pyvenv.cfg" in names or "conda-meta" in subdirectories):
            subdirectories.clear()
            continue
        subdirectories[:] = [it for it in subdirectories if it[0] != "." and it not in ("__pycache__", "node_modules")]
        file_count += len(names) + len(subdirectories)
        if file_count > _MAX_FILE_COUNT:
            raise ValueError(f"build_id: is required, because {root} has more than {_MAX_FILE_COUNT} files")
        paths += [Path(directory, name) for name in names if name.endswith(".py") or name in _DEPENDENCY_FILES]
    return sorted(paths)
