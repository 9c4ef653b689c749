"""Starts, stops and supervises the processes of a cluster."""
import asyncio
import os
import pathlib
import secrets
import shutil
import signal
import ssl
import struct
import subprocess
import tempfile
import time

from recording.client import PROGRESS_TIMEOUT_S, Client, wait_until

ZONE_COUNT = 3


class Cluster(Client):
    """A subclass provides create_worker_command(version), and writes providers.yaml."""

    def __init__(self, options, directory):
        super().__init__(options, directory)
        (directory / "token").touch(0o600)
        (directory / "token").write_text(self.token)
        self.nodes, self.workers, self.children, self.held_nodes = {}, [], [], set()
        self.launcher = str(options.distribution / "bin/surety")
        self.node_options, self.clock_variables, self.has_clock_offset = [], {}, False
        self.scheme = "https" if options.tls else "http"
        self.witness_directory = tempfile.mkdtemp(prefix="audit-", dir="/dev/shm")
        for index in self.node_indexes:
            os.mkdir(f"{self.witness_directory}/{index}")
        # The start-up cache is off, because its training process would outlive the run.
        self.environment = {"SURETY_JAVA_OPTS": "-XX:ActiveProcessorCount=4", **os.environ, "SURETY_CACHE_DIR": ""}

    def close(self):
        self.log.close()
        for child in self.children:
            child.kill()
            child.wait()
        shutil.rmtree(self.witness_directory)
        for path in self.directory.glob("copy-*"):
            shutil.rmtree(path)

    def start_process(self, name, command, variables=None):
        with open(self.directory / f"{name}.log", "ab") as log:
            child = subprocess.Popen(command, env={**self.environment, **(variables or {})}, stdout=log, stderr=log)
        self.children.append(child)
        return child

    def find_java_tool(self, name):
        script = 'source "$1/bin/find-java.sh" && find_java_home javac && echo "$java_home"'
        java_home = subprocess.check_output(["bash", "-c", script, "bash", self.options.distribution], text=True)
        return f"{java_home.strip()}/bin/{name}"

    def compile_classes(self, name, sources, distribution=None):
        """Compiles sources, by class name, and returns the directory of the classes."""
        output_directory = self.directory / f"classes-{name}"
        output_directory.mkdir()
        for class_name, source in sources.items():
            (output_directory / f"{class_name}.java").write_text(source)
        class_path = f"{distribution or self.options.distribution}/lib/*"
        command = [self.find_java_tool("javac"), "-proc:none", "-cp", class_path, *output_directory.glob("*.java")]
        subprocess.run(command, check=True)
        return output_directory

    def prepare_files(self):
        self.rotate_secret()
        if self.options.tls:
            hosts = ",".join(["127.0.0.1", *(f"127.0.1.{index + 1}" for index in self.node_indexes)])
            names = [f"node-{index}={hosts}" for index in self.node_indexes]
            command = [self.launcher, "certificates", "--output", self.directory / "tls", *names]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL, env=self.environment)
            self.tls_context = ssl.create_default_context(cafile=self.directory / "tls/ca.pem")
        if "clock" in self.options.faults:
            library_file = self.directory / "clock_offset.so"
            source_file = pathlib.Path(__file__).with_name("clock_offset.c")
            subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library_file, source_file, "-ldl"], check=True)
            self.set_clock_offset(0)
            self.clock_variables[0] = {"LD_PRELOAD": library_file, "CLOCK_OFFSET_FILE": self.directory / "clock_offset"}

    def rotate_secret(self):
        """Every value is valid, for the same account."""
        (self.directory / "secret.new").write_text(secrets.token_hex(8))
        (self.directory / "secret.new").rename(self.directory / "secret")

    def set_clock_offset(self, offset_s):
        self.has_clock_offset = offset_s != 0
        descriptor = os.open(self.directory / "clock_offset", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, struct.pack("q", offset_s))
        os.close(descriptor)

    def list_common_node_options(self, index):
        """Returns the options that release 0.3.0 has too."""
        peers = ",".join(
            f"node-{other}={'127.0.0.1' if other == index else f'127.0.1.{index + 1}'}:{self.ports.peer + other}"
            for other in self.node_indexes
        )
        return [
            *("--id", f"node-{index}", "--data", self.directory / f"data-{index}", "--peers", peers),
            *("--listen", f"127.0.0.1:{self.ports.api + index}", "--token-file", self.directory / "token"),
            *("--advertise-url", f"{self.scheme}://127.0.0.1:{self.ports.worker_proxy + index}"),
            *("--witness-directory", f"{self.witness_directory}/{index}"),
            *("--replace-after", self.options.replace_after, "--partitions", str(self.options.partitions)),
            *(["--tls", self.directory / "tls"] if self.options.tls else []),
        ]

    def create_node_command(self, index):
        return [
            *(self.launcher, "node", *self.list_common_node_options(index), *self.node_options),
            *("--config", self.directory / "providers.yaml", "--replicas", str(self.options.replicas)),
            *(["--zone", f"zone-{index % ZONE_COUNT}"] if self.options.zones else []),
        ]

    def start_node(self, index):
        command = self.create_node_command(index)
        self.nodes[index] = self.start_process(f"node-{index}", command, self.clock_variables.get(index))

    def list_connection_options(self):
        urls = [f"{self.scheme}://127.0.0.1:{self.ports.worker_proxy + index}" for index in self.node_indexes]
        return [
            *("--nodes", ",".join(urls), "--token-file", self.directory / "token"),
            *(["--ca-file", self.directory / "tls/ca.pem"] if self.options.tls else []),
        ]

    def start_worker(self, version):
        command = [
            *self.create_worker_command(version),
            *self.list_connection_options(),
            *("--idle-timeout", self.random.choice(["2s", "5m"])),
            *("--memory-budget", self.random.choice(["1MiB", "256MiB"])),
        ]
        child = self.start_process("workers", command)
        child.version = version
        self.workers.append(child)
        self.write_entry("worker_start", t0=time.time(), version=version)

    async def start_cluster(self):
        """Starts the nodes, and two workers of version 1."""

        async def are_workers_connected():
            cluster = await self.repeat_request("GET", "/v1/cluster")
            return len(cluster["workers"]) >= 2 and cluster["processors"]

        for index in self.node_indexes:
            self.start_node(index)
        await self.require_ready()
        self.start_worker(1)
        self.start_worker(1)
        self.start_task(self.supervise_processes())
        if not await wait_until(are_workers_connected):
            raise RuntimeError(f"two workers are not connected after {PROGRESS_TIMEOUT_S} s")

    async def require_ready(self):
        if not await self.wait_until_ready(PROGRESS_TIMEOUT_S):
            raise RuntimeError(f"the nodes are not ready after {PROGRESS_TIMEOUT_S} s")

    async def wait_until_ready(self, timeout_s):
        deadline = time.monotonic() + timeout_s
        while time.monotonic() < deadline:
            replies = await asyncio.gather(
                *(self.send_request("GET", "/health/ready", node=index, timeout_s=3) for index in self.node_indexes)
            )
            if all(entry["status"] == 200 for entry, _ in replies):
                return True
            await asyncio.sleep(0.3)
        self.write_entry(
            "not_ready", t0=time.time(), timeout_s=timeout_s, details=[entry.get("detail") for entry, _ in replies]
        )
        return False

    async def supervise_processes(self):
        while True:
            await asyncio.sleep(0.3)
            for index, child in self.nodes.items():
                if index not in self.held_nodes and child.poll() is not None:
                    self.write_entry("exit", t0=time.time(), process=f"node-{index}", code=child.returncode)
                    self.start_node(index)
            for child in list(self.workers):
                if child.poll() is not None:
                    self.write_entry("exit", t0=time.time(), process="worker", code=child.returncode)
                    self.workers.remove(child)
                    self.start_worker(child.version)

    async def stop_nodes(self, indexes, signal_number):
        self.held_nodes.update(indexes)
        for index in indexes:
            self.nodes[index].send_signal(signal_number)
        start = time.time()
        while any(self.nodes[index].poll() is None for index in indexes):
            await asyncio.sleep(0.02)
            if time.time() > start + 60:
                for index in indexes:
                    self.nodes[index].kill()
        if signal_number == signal.SIGTERM:
            self.write_entry(
                "terminated",
                t0=start,
                t1=time.time(),
                codes=[self.nodes[index].returncode for index in indexes],
                nodes=indexes,
            )

    def restart_nodes(self, indexes):
        for index in indexes:
            self.start_node(index)
        self.held_nodes.difference_update(indexes)
