"""Starts nodes on loopback, optionally with a preloaded library that injects disk faults into one data directory."""
import contextlib
import http.client
import json
import mmap
import os
import pathlib
import secrets
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from typing import Any, Iterator, NoReturn, Optional

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
import blackbox
import support
from support import require_precondition, wait_until

HAS_TRIGGER = "--without-trigger" not in sys.argv
FAULT_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

static volatile struct { long total_bytes, is_full, is_sync_blocked, unreadable_inode; } *control;
static const char *directory;

__attribute__((constructor)) static void map_control_file(void) {
  directory = getenv("FAULT_DIRECTORY");
  int descriptor = open(getenv("FAULT_CONTROL_FILE"), O_RDONLY);
  control = mmap(NULL, 4096, PROT_READ, MAP_SHARED, descriptor, 0);
  close(descriptor);
}

static int is_data_file(int descriptor, struct stat *status) {
  char link[40], path[1024] = "";
  sprintf(link, "/proc/self/fd/%d", descriptor);
  return !fstat(descriptor, status) && readlink(link, path, sizeof path - 1) > 0
      && !strncmp(path, directory, strlen(directory));
}

/* A full disk refuses a write that extends a file. */
static int refuse_write(int descriptor, size_t count, off_t offset) {
  struct stat status;
  if (!control || !control->is_full || !is_data_file(descriptor, &status)
      || (offset >= 0 && offset + (off_t) count <= status.st_size)) return 0;
  errno = ENOSPC;
  return 1;
}

static int refuse_read(int descriptor) {
  struct stat status;
  if (!control || !control->unreadable_inode || !is_data_file(descriptor, &status)
      || status.st_ino != control->unreadable_inode || !status.st_size) return 0;
  errno = EIO;
  return 1;
}

static int sync_file(long call, int descriptor) {
  struct stat status;
  while (control && control->is_sync_blocked && is_data_file(descriptor, &status)) usleep(10000);
  return syscall(call, descriptor);
}

ssize_t write(int d, const void *b, size_t n) { return refuse_write(d, n, -1) ? -1 : syscall(SYS_write, d, b, n); }
ssize_t pwrite(int d, const void *b, size_t n, off_t o) { return refuse_write(d, n, o) ? -1 : syscall(SYS_pwrite64, d, b, n, o); }
ssize_t pwrite64(int d, const void *b, size_t n, off64_t o) { return pwrite(d, b, n, o); }
ssize_t read(int d, void *b, size_t n) { return refuse_read(d) ? -1 : syscall(SYS_read, d, b, n); }
ssize_t pread(int d, void *b, size_t n, off_t o) { return refuse_read(d) ? -1 : syscall(SYS_pread64, d, b, n, o); }
ssize_t pread64(int d, void *b, size_t n, off64_t o) { return pread(d, b, n, o); }
int fsync(int d) { return sync_file(SYS_fsync, d); }
int fdatasync(int d) { return sync_file(SYS_fdatasync, d); }

int statvfs64(const char *path, struct statvfs64 *result) {
  int status = ((int (*)(const char *, struct statvfs64 *)) dlsym(RTLD_NEXT, "statvfs64"))(path, result);
  if (!status && control && !strncmp(path, directory, strlen(directory))) {
    if (control->total_bytes) result->f_blocks = control->total_bytes / result->f_frsize;
    if (control->is_full) result->f_bfree = result->f_bavail = 0;
  }
  return status;
}
int statvfs(const char *path, struct statvfs *result) { return statvfs64(path, (void *) result); }
"""
CONTROL_FIELDS = ("total_bytes", "is_full", "is_sync_blocked", "unreadable_inode")


class Node:
    def __init__(self, cluster: "Cluster", index: int) -> None:
        self.cluster = cluster
        self.name = f"node-{index + 1}"
        self.port = support.API_PORT + index
        self.data_directory = cluster.directory / f"data-{index + 1}"
        self.witness_directory = cluster.directory / f"witness-{index + 1}"
        self.witness_directory.mkdir()
        self.log_file = cluster.directory / f"{self.name}.log"
        self.control_file = cluster.directory / f"control-{index + 1}"
        self.control_file.write_bytes(bytes(4096))
        with self.control_file.open("r+b") as file:
            self.control = mmap.mmap(file.fileno(), 4096)
        self.peers = support.format_peers(cluster.node_count)
        self.process: Optional[subprocess.Popen] = None

    def set_disk_fault(self, **values: int) -> None:
        for name, value in values.items():
            struct.pack_into("q", self.control, 8 * CONTROL_FIELDS.index(name), value)

    def start_process(self, *options: str) -> None:
        cluster = self.cluster
        environment = {**os.environ, "SURETY_CACHE_DIR": ""}
        if cluster.library:
            environment.update(
                LD_PRELOAD=str(cluster.library),
                FAULT_DIRECTORY=str(self.data_directory),
                FAULT_CONTROL_FILE=str(self.control_file),
            )
        peers = ["--peers", self.peers] if cluster.node_count > 1 else []
        with self.log_file.open("ab") as log:
            self.process = subprocess.Popen(
                [
                    blackbox.LAUNCHER,
                    "node",
                    "--id",
                    self.name,
                    "--data",
                    str(self.data_directory),
                    "--listen",
                    f"127.0.0.1:{self.port}",
                    "--token-file",
                    str(cluster.token_file),
                    "--witness-directory",
                    str(self.witness_directory),
                    "--config",
                    str(cluster.configuration_file),
                    "--partitions",
                    str(cluster.partition_count),
                    *peers,
                    *options,
                ],
                env=environment,
                stdout=log,
                stderr=subprocess.STDOUT,
            )

    def kill_process(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()

    def stop_process(self) -> int:
        self.process.terminate()
        return self.process.wait(60)

    def has_exited(self) -> bool:
        return self.process.poll() is not None

    def send_request(self, path: str, document: Any = None, timeout_s: float = 8) -> tuple[int, Any]:
        """Returns status 0 if there is no response."""
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout_s)
        try:
            connection.request(
                "GET" if document is None else "POST",
                path,
                None if document is None else json.dumps(document),
                {"Authorization": f"Bearer {self.cluster.token}", "Content-Type": "application/json"},
            )
            response = connection.getresponse()
            body = response.read()
            return response.status, json.loads(body) if body.startswith(b"{") else body.decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, str(error)
        finally:
            connection.close()

    def request_json(self, path: str, document: Any = None, timeout_s: float = 40) -> Any:
        deadline = time.monotonic() + timeout_s
        while (result := self.send_request(path, document))[0] != 200:
            require_precondition(time.monotonic() < deadline, f"{self.name} answers {path}, actual {result}")
            time.sleep(0.1)
        return result[1]

    def append_event(self, stream: str, event_id: str, data: Any = None, event_type: str = "note") -> int:
        return self.request_json(f"/v1/streams/{stream}/events", {"id": event_id, "type": event_type, "data": data})[
            "offsets"
        ][0]

    def is_ready(self) -> bool:
        return self.send_request("/health/ready", timeout_s=2)[0] == 200

    def find_log_line(self, text: str) -> str:
        """Returns the start of the last line that contains text, or an empty string."""
        lines = [line for line in self.log_file.read_text(errors="replace").splitlines() if text in line]
        return lines[-1].replace(str(self.cluster.directory), "")[:330] if lines else ""


class Cluster:
    def __init__(self, directory: pathlib.Path, node_count: int, partition_count: int, has_disk_faults: bool) -> None:
        self.directory = directory
        self.node_count = node_count
        self.partition_count = partition_count
        self.token = secrets.token_urlsafe(32)
        self.token_file = directory / "token"
        self.token_file.touch(0o600)
        self.token_file.write_text(self.token)
        self.configuration_file = directory / "providers.yaml"
        self.write_providers(
            {
                "keyed": {
                    "connector": "http",
                    "url": f"http://127.0.0.1:{support.PROVIDER_PORT}/effects",
                    "contract": {"key_retention": "24h"},
                }
            }
        )
        self.library = directory / "disk_fault.so" if has_disk_faults else None
        if self.library:
            subprocess.run(
                ["cc", "-O2", "-shared", "-fPIC", "-x", "c", "-", "-o", str(self.library), "-ldl"],
                input=FAULT_SOURCE.encode(),
                check=True,
            )
        self.nodes = [Node(self, index) for index in range(node_count)]
        self.workers: list[subprocess.Popen] = []

    def write_providers(self, providers: dict[str, Any]) -> None:
        self.configuration_file.write_text(blackbox.format_providers(providers))

    def start_nodes(self) -> None:
        for node in self.nodes:
            node.start_process()
        require_precondition(wait_until_ready(self.nodes, 60), "the nodes are ready within 60 s")

    def start_worker(self) -> None:
        self.workers.append(
            subprocess.Popen(
                [
                    blackbox.LAUNCHER,
                    "worker",
                    "--nodes",
                    ",".join(f"http://127.0.0.1:{node.port}" for node in self.nodes),
                    "--token-file",
                    str(self.token_file),
                    "--processors",
                    f"{support.get_distribution_directory()}/examples/surety-examples.jar",
                ],
                env={**os.environ, "SURETY_CACHE_DIR": ""},
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
        )


def wait_until_ready(nodes: list[Node], timeout_s: float) -> bool:
    return wait_until(lambda: all(node.is_ready() for node in nodes), timeout_s)


def finish_check(expected: str, actual: str, has_passed: bool) -> NoReturn:
    blackbox.finish(has_passed, f"expected: {expected}; actual: {actual}")


@contextlib.contextmanager
def create_cluster(node_count: int, partition_count: int, has_disk_faults: bool = False) -> Iterator[Cluster]:
    """Kills its child processes and deletes its directory at exit, on SIGTERM, or after 230 s."""
    require_precondition(os.access(blackbox.LAUNCHER, os.X_OK), f"{blackbox.LAUNCHER} exists")
    subprocess.run([blackbox.LAUNCHER, "--version"], stdout=subprocess.DEVNULL)  # builds a checkout
    signal.signal(signal.SIGTERM, support.exit_on_signal)
    signal.signal(signal.SIGALRM, support.exit_on_signal)
    signal.alarm(230)
    with tempfile.TemporaryDirectory(prefix="repro-") as directory:
        cluster = None
        try:
            cluster = Cluster(pathlib.Path(directory).resolve(), node_count, partition_count, has_disk_faults)
            yield cluster
        except Exception:
            traceback.print_exc()
            print("the check could not run")
            sys.exit(2)
        finally:
            signal.alarm(0)
            for node in cluster.nodes if cluster else []:
                node.kill_process()
                if "--print-logs" in sys.argv and node.log_file.exists():
                    print(f"{node.name}:\n{node.log_file.read_text(errors='replace')}")
            for worker in cluster.workers if cluster else []:
                worker.kill()
                worker.wait()
