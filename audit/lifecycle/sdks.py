"""Runs the processor and the client of each SDK, installed from the distribution."""
import asyncio
import itertools
import json
import pathlib
import re
import shutil
import subprocess
import sys
import time
import zipfile

from recording.faults import FaultInjector

PROGRAM_DIRECTORY = pathlib.Path(__file__).with_name("programs")


def format_json(document):
    """Writes each string "float:TEXT", as recording.client.parse_json returns it, as that exact number."""
    return re.sub(r'"float:([^"]+)"', r"\1", json.dumps(document))


class SdkPrograms(FaultInjector):
    def __init__(self, options, directory, links):
        super().__init__(options, directory, links)
        self.worker_commands, self.sdk_clients, self.reply_queues = {}, {}, {}
        self.call_numbers = itertools.count()
        self.program_directory = directory / "programs"

    def prepare_files(self):
        super().prepare_files()
        shutil.copytree(PROGRAM_DIRECTORY, self.program_directory)
        for language in set(self.options.sdks) - {"java"}:
            package = next(self.options.distribution.glob(f"sdks/{language}/surety?sdk-*"), None)
            if not package:
                raise RuntimeError(f"--sdks: the distribution lacks the {language} package. Run sdks/{language}/build")
            if language == "python":
                zipfile.ZipFile(package).extractall(self.program_directory)
            else:
                command = ["npm", "install", "--silent", "--prefer-offline", "--prefix", ".", package, "zod@4"]
                subprocess.run(command, cwd=self.program_directory, check=True)

    def create_worker_command(self, version):
        return self.worker_commands[version]

    async def build_version(self, version, state_version, change):
        """The versions use the languages in turn. With --upgrade-from, version 1 is Java on that release."""
        old_distribution = version == 1 and self.options.upgrade_from
        language = "java" if old_distribution else self.options.sdks[(version - 1) % len(self.options.sdks)]
        if language == "java":
            source = (PROGRAM_DIRECTORY / "Pool.java.in").read_text()
            source = re.sub(r".*// 0\.4\.0\n", "", source) if old_distribution else source
            for name, value in {"VERSION": version, "STATE_VERSION": state_version, "CHANGE": change.upper()}.items():
                source = source.replace(f"@{name}@", str(value))
            classes = await asyncio.to_thread(self.compile_classes, version, {"Pool": source}, old_distribution)
            launcher = old_distribution / "bin/surety" if old_distribution else self.launcher
            command = [launcher, "worker", "--processors", classes, *([] if old_distribution else self.tracing_options)]
        else:
            interpreter, program = (sys.executable, "pool.py") if language == "python" else ("node", "pool.mjs")
            arguments = [str(version), str(state_version), change, "--build-id", f"build-{version}"]
            command = [interpreter, self.program_directory / program, *arguments]
        self.worker_commands[version] = command
        self.write_entry("build", version=version, language=language, state_version=state_version, change=change)

    def start_sdk_clients(self):
        """Each reads a call from a line of JSON, and prints each reply as one."""
        urls = ",".join(f"{self.scheme}://127.0.0.1:{self.ports.api + index}" for index in self.node_indexes)
        arguments = [urls, self.directory / "token", self.directory / "tls/ca.pem" if self.options.tls else ""]
        for language in self.options.sdks:
            if language == "java":
                sources = {"SdkClient": (PROGRAM_DIRECTORY / "SdkClient.java.in").read_text()}
                class_path = f"{self.compile_classes('client', sources)}:{self.options.distribution}/lib/*"
                command = [self.find_java_tool("java"), "-Xmx256m", "-XX:+UseSerialGC", "-cp", class_path, "SdkClient"]
            elif language == "python":
                command = [sys.executable, self.program_directory / "sdk_client.py"]
            else:
                command = ["node", self.program_directory / "sdk-client.mjs"]
            with open(self.directory / f"client-{language}.log", "wb") as log:
                child = subprocess.Popen(command + arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log)
            self.children.append(child)
            self.sdk_clients[language] = asyncio.Queue()
            self.start_task(self.exchange_lines(language, child))

    async def exchange_lines(self, language, child):
        loop, reader = asyncio.get_running_loop(), asyncio.StreamReader()
        await loop.connect_read_pipe(lambda: asyncio.StreamReaderProtocol(reader), child.stdout)
        writer, _ = await loop.connect_write_pipe(asyncio.Protocol, child.stdin)

        async def write_calls():
            while True:
                writer.write(await self.sdk_clients[language].get())

        self.start_task(write_calls())
        while line := await reader.readline():
            reply = json.loads(line)
            self.reply_queues[reply.pop("number")].put_nowait({**reply, "t1": time.time()})
        raise RuntimeError(f"the {language} client has exited. See client-{language}.log")

    def start_sdk_call(self, language, **call):
        """Returns the queue of the call's replies."""
        number = next(self.call_numbers)
        self.reply_queues[number] = asyncio.Queue()
        self.sdk_clients[language].put_nowait(format_json({"number": number, **call}).encode() + b"\n")
        return self.reply_queues[number]
