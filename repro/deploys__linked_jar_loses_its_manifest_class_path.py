#!/usr/bin/env python3
"""A worker no longer starts if its jar is a symbolic link, and the manifest's Class-Path names a library beside the link.

Expected: the processor registers, as on c278b74. With --without-trigger, the jar is a regular file.
"""
import pathlib
import sys
import zipfile

sys.dont_write_bytecode = True
from undo_support import HAS_TRIGGER, blackbox, find_processor, support
from support import require_precondition, wait_until

SOURCE = """
class Base {}

@ProcessorSpec(id = "billing", start = StartPosition.LATEST, eventTypes = "invoice")
public class TestProcessor extends Base implements Processor {
  public void process(Event event, ProcessorContext context) {}
}"""

with support.create_deployment() as deployment:
    deployment.start_nodes({})
    class_directory = pathlib.Path(deployment.compile_class(SOURCE))
    jar_path = deployment.directory / "billing.jar"
    target_path = class_directory / "billing-1.jar" if HAS_TRIGGER else jar_path
    with zipfile.ZipFile(target_path, "w") as jar:
        jar.writestr("META-INF/MANIFEST.MF", "Manifest-Version: 1.0\nClass-Path: library.jar\n")
        jar.write(class_directory / "TestProcessor.class", "TestProcessor.class")
    with zipfile.ZipFile(deployment.directory / "library.jar", "w") as jar:
        jar.write(class_directory / "Base.class", "Base.class")
    if HAS_TRIGGER:
        jar_path.symlink_to(target_path)
    worker = deployment.start_worker(str(jar_path))
    require_precondition(
        wait_until(lambda: worker.poll() is not None or find_processor(deployment), 60), "the worker registers or exits"
    )
    error = worker.log_file.read_text().strip() if worker.poll() is not None else None
blackbox.finish(error is None, f"expected a running worker; actual error {error}")
