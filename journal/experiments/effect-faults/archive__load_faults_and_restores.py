#!/usr/bin/env python3
"""Runs a list of faults and restores under load with an archive, and checks every effect by its payload.

Usage: archive__load_faults_and_restores.py [STEP[:ARGUMENT] ...]. Each step is a method run_STEP of Steps.
ARCHIVE_SEED selects the load, ARCHIVE_URL replaces the directory, and PREVIOUS_LAUNCHER names 0.3.0 for the step upgrade.
Expected: no repeated, reordered or false effect, and no outcome_unknown unless a step loses history.
"""
import json
import os
import random
import shutil
import signal
import sys
import time

sys.dont_write_bytecode = True
from archive_support import ArchiveDeployment, Workload, blackbox, log_message, scenario, support
from support import wait_until

DEFAULT_STEPS = "enable kill_node destroy restore:1 overlap:3 outage reboot images".split()


class Steps:
    def __init__(self, deployment: ArchiveDeployment, workload: Workload) -> None:
        self.deployment, self.workload = deployment, workload
        self.destruction_time = time.time()

    def require_behaviour(self, value: object, description: str) -> None:
        if not value:
            self.deployment.print_logs()
            support.report_failures([f"expected that {description}"], "")

    def wait_until_ready(self) -> None:
        wait_until(lambda: self.deployment.wait_until_ready(0) or self.deployment.list_exited_nodes(), 90)
        self.require_behaviour(self.deployment.wait_until_ready(10), "the nodes are ready within 100 s")

    def wait_until_active(self) -> None:
        is_active = wait_until(lambda: self.deployment.request_json("/v1/archive")["state"] == "active", 60)
        self.require_behaviour(is_active, "the archive is active within 60 s")

    def wait_for_effects(self) -> None:
        effect_count = len(self.deployment.provider.effects)
        has_progress = wait_until(lambda: len(self.deployment.provider.effects) > effect_count + 50, 60)
        self.require_behaviour(has_progress, "50 effects follow within 60 s")
        time.sleep(random.uniform(0.5, 3))

    def require_no_request(self, duration_s: float, description: str) -> None:
        request_count = self.deployment.provider.request_counts.total()
        time.sleep(duration_s)
        self.require_behaviour(self.deployment.provider.request_counts.total() == request_count, description)

    def resume_work(self, declaration: str) -> None:
        self.wait_until_ready()
        self.deployment.replace_worker()
        self.workload.measure_loss(self.destruction_time)
        self.require_no_request(1, "no request precedes the confirmation")
        self.deployment.submit_change("/v1/recovery/confirm", {"declaration": declaration})
        self.deployment.resume_providers()
        self.workload.start_producers()
        self.wait_until_active()
        self.wait_for_effects()

    def run_enable(self) -> None:
        self.deployment.run_operator("archive", "enable", self.deployment.archive_url)
        self.wait_until_active()
        self.wait_for_effects()

    def run_disable(self) -> None:
        self.deployment.run_operator("archive", "disable")
        self.wait_for_effects()

    def run_verify(self) -> None:
        self.require_behaviour(self.deployment.run_operator("archive", "verify").returncode == 0, "verify succeeds")

    def run_retention(self, duration: str) -> None:
        self.deployment.run_operator("archive", "enable", self.deployment.archive_url, "--retention", duration)
        self.wait_for_effects()

    def run_upgrade(self) -> None:
        self.deployment.write_providers(self.deployment.providers)
        for node in self.deployment.nodes:
            self.deployment.stop_nodes([node])
            self.deployment.restart_node(node)
            self.wait_until_ready()
        has_version = wait_until(lambda: self.deployment.request_json("/v1/cluster")["feature_version"] >= 3, 60)
        self.require_behaviour(has_version, "the feature version rises within 60 s")
        self.wait_for_effects()

    def run_deploy(self) -> None:
        self.deployment.processor_version += 1
        self.deployment.replace_worker()
        self.wait_for_effects()

    def run_kill_node(self) -> None:
        node = random.choice(self.deployment.nodes)
        self.deployment.kill_nodes([node])
        time.sleep(2)
        self.deployment.restart_node(node)
        self.wait_until_ready()
        self.wait_for_effects()

    def run_replace_disk(self) -> None:
        node = random.choice(self.deployment.nodes)
        self.deployment.kill_nodes([node])
        shutil.rmtree(node["directory"])
        self.deployment.restart_node(node)
        self.wait_until_ready()
        self.wait_for_effects()

    def run_pause_node(self) -> None:
        child = random.choice(self.deployment.nodes)["child"]
        child.send_signal(signal.SIGSTOP)
        time.sleep(3)
        child.send_signal(signal.SIGCONT)
        self.wait_for_effects()

    def run_destroy(self) -> None:
        self.destruction_time = time.time()
        self.deployment.kill_nodes(self.deployment.nodes)
        self.workload.stop_producers()
        for node in self.deployment.nodes:
            shutil.rmtree(node["directory"])

    def run_restore(self, node_count: str) -> None:
        self.deployment.start_generation(int(node_count), "--restore-from", self.deployment.archive_url)
        self.resume_work("archive_complete")

    def run_interrupted_restore(self, node_count: str) -> None:
        """Loses the disks of one restore after its fence, and kills the nodes of the next at each of its phases."""
        deployment = self.deployment
        for has_disk_loss in (True, False):
            history_count = deployment.count_histories()
            deployment.start_generation(int(node_count), "--restore-from", deployment.archive_url)
            self.require_behaviour(wait_until(lambda: deployment.count_histories() > history_count, 60), "it fences")
            for _ in range(1 if has_disk_loss else 3):
                time.sleep(random.uniform(0, 1))
                deployment.kill_nodes(deployment.nodes)
                if not has_disk_loss:
                    for node in deployment.nodes:
                        deployment.restart_node(node)
                    time.sleep(random.uniform(2, 5))
        self.resume_work("archive_complete")

    def run_overlap(self, node_count: str) -> None:
        """Restores while the old cluster runs under load."""
        old_nodes = self.deployment.nodes
        new_nodes = self.deployment.create_nodes(int(node_count), "--restore-from", self.deployment.archive_url)
        has_exited = wait_until(lambda: any(node["child"].poll() is not None for node in old_nodes), 90)
        self.require_behaviour(has_exited, "an old node exits")
        self.destruction_time = time.time()
        self.workload.stop_producers()
        self.deployment.nodes = new_nodes
        self.resume_work("archive_complete")
        self.require_behaviour(all(node["child"].poll() is not None for node in old_nodes), "every old node exits")

    def run_outage(self, duration_s: str = "8") -> None:
        self.deployment.break_archive()
        time.sleep(int(duration_s))
        self.deployment.repair_archive()
        self.wait_for_effects()

    def run_outage_and_destroy(self) -> None:
        self.deployment.break_archive()
        outage_time = time.time()
        time.sleep(7)
        self.run_destroy()
        self.destruction_time = outage_time
        self.deployment.repair_archive()

    def run_failing_writes(self) -> None:
        """Reads succeed. A node restarts meanwhile, so leaders change without an upload."""
        temporary_directory = self.deployment.archive_directory / "tmp"
        temporary_directory.rename(self.deployment.directory / "tmp")
        temporary_directory.touch()
        self.deployment.kill_nodes(self.deployment.nodes[:1])
        self.deployment.restart_node(self.deployment.nodes[0])
        time.sleep(8)
        self.deployment.run_operator("archive", "status")
        temporary_directory.unlink()
        (self.deployment.directory / "tmp").rename(temporary_directory)
        self.wait_for_effects()

    def run_damage(self) -> None:
        """Follows destroy. A restore must refuse each missing or corrupt object that it needs."""
        deployment = self.deployment
        files = deployment.list_archive_files()
        newest_history = max(path for path in deployment.archive_directory.iterdir() if path.name[0].isdigit())
        log_files = [path for path in files if path.is_relative_to(newest_history / "log")]
        chunk_file = [path for path in files if "chunks" in path.parts][-1]
        for path, is_missing in ((log_files[-5], True), (log_files[-1], False), (chunk_file, True)):
            content, history_count = path.read_bytes(), deployment.count_histories()
            path.unlink()
            if not is_missing:
                path.write_bytes(content[:-1])
            deployment.start_generation(1, "--restore-from", deployment.archive_url)
            self.require_behaviour(wait_until(deployment.list_exited_nodes, 40), f"damage to {path} is refused")
            self.require_behaviour(deployment.count_histories() == history_count, "a refusal creates no history")
            log_message(deployment.nodes[0]["child"].log_file.read_text().partition("ERROR")[2].partition("\n")[0])
            path.write_bytes(content)

    def run_reboot(self) -> None:
        self.deployment.kill_nodes(self.deployment.nodes)
        self.deployment.reboot_nodes()
        self.wait_until_ready()
        self.wait_for_effects()

    def replace_with_images(self) -> None:
        self.deployment.save_images()
        self.wait_for_effects()
        self.run_destroy()
        self.deployment.load_images()

    def run_images(self) -> None:
        """Lookups and aborts do not wait for the archive, so only sends are forbidden."""
        self.replace_with_images()
        time.sleep(3)
        paths = self.deployment.provider.paths
        paths.clear()
        self.deployment.reboot_nodes()
        self.require_behaviour(wait_until(self.deployment.list_exited_nodes, 60), "a node on an old image exits")
        time.sleep(4)
        log_message(f"the images called {paths}")
        self.require_behaviour(all(path.count("/") > 1 for path in paths), "the images make no send")
        self.deployment.kill_nodes(self.deployment.nodes)
        self.run_restore("3")

    def run_disable_on_images(self) -> None:
        """The images cannot reach the archive, so the operator disables it. Ends the run."""
        self.replace_with_images()
        self.workload.accept_loss()
        self.deployment.break_archive()
        self.deployment.reboot_nodes()
        self.wait_until_ready()
        paths = self.deployment.provider.paths
        paths.clear()
        self.deployment.run_operator("archive", "disable")
        time.sleep(20)
        effects = self.workload.list_effects()
        repeated_count = len(effects) - len(set(effects))
        send_count = sum(path.count("/") == 1 for path in paths)
        figure = f"sends={send_count} (limit 0) lookups_and_aborts={len(paths) - send_count}"
        scenario.finish_check(not send_count, figure, {"repeated_effect": repeated_count} if repeated_count else {})

    def run_copies(self) -> None:
        """Loses history. Producers do not repeat their appends, because that would repeat lost work."""
        self.replace_with_images()
        self.workload.accept_loss()
        self.deployment.reboot_nodes("--restore")
        self.wait_until_ready()
        self.deployment.resume_providers()
        self.workload.start_producers()
        self.wait_until_active()
        self.wait_for_effects()

    def run_until(self) -> None:
        end_time = time.strftime("%FT%TZ", time.gmtime())
        self.wait_for_effects()
        self.run_destroy()
        self.workload.accept_loss()
        self.deployment.start_generation(3, "--restore-from", self.deployment.archive_url, "--restore-until", end_time)
        self.wait_until_ready()
        refusal = self.deployment.run_operator("recovery", "confirm", "--archive-complete")
        self.require_behaviour(refusal.returncode, "--archive-complete is refused")
        self.resume_work("history_lost")

    def run_lost(self) -> None:
        self.run_disable()
        self.run_destroy()
        self.workload.accept_loss()
        self.deployment.start_generation(3, "--restore-from", self.deployment.archive_url)
        self.resume_work("history_lost")

    def run_abandoned_restore(self) -> None:
        """Follows destroy. The second restore must report the times that the unconfirmed first one reported."""
        end_times = []
        for _ in range(2):
            self.deployment.kill_nodes(self.deployment.nodes)
            self.deployment.start_generation(1, "--restore-from", self.deployment.archive_url)
            self.wait_until_ready()
            self.wait_until_active()
            end_times.append(self.deployment.request_json("/v1/archive")["restore"]["groups"])
        log_message(f"end times: {end_times[0][-1]}, and then {end_times[1][-1]}")
        self.workload.violations["end_time_advanced"] += end_times[0] != end_times[1]
        self.resume_work("archive_complete")

    def run_old_cluster_enables(self) -> None:
        """The old cluster has disabled its archive, so the restore does not stop it."""
        self.run_disable()
        old_nodes = self.deployment.nodes
        self.deployment.kill_nodes(old_nodes)
        self.workload.stop_producers()
        self.workload.accept_loss()
        self.deployment.start_generation(1, "--restore-from", self.deployment.archive_url)
        self.wait_until_ready()
        new_nodes, self.deployment.nodes = self.deployment.nodes, old_nodes
        for node in old_nodes:
            self.deployment.restart_node(node)
        self.wait_until_ready()
        self.deployment.run_operator("archive", "enable", self.deployment.archive_url)
        self.deployment.nodes = new_nodes
        self.require_behaviour(not wait_until(self.deployment.list_exited_nodes, 12), "the restored cluster runs on")
        self.deployment.kill_nodes(old_nodes)
        self.resume_work("history_lost")

    def run_long_outage(self) -> None:
        """Appends 600 MB while the archive is unreachable, and restarts a node."""
        self.deployment.break_archive()
        padding = os.urandom(250_000).hex()
        for index in range(150):
            events = [
                {"id": f"{time.monotonic_ns()}-{number}", "type": "noise", "data": padding} for number in range(8)
            ]
            self.deployment.request_json(f"/v1/streams/noise-{index % 3}/events", events)
        self.deployment.kill_nodes(self.deployment.nodes[:1])
        self.deployment.restart_node(self.deployment.nodes[0])
        self.wait_until_ready()
        self.deployment.repair_archive()
        self.wait_for_effects()
        has_caught_up = wait_until(
            lambda: all(
                group["lag_ms"] in range(1000) for group in self.deployment.request_json("/v1/archive")["groups"]
            ),
            90,
        )
        self.require_behaviour(has_caught_up, "the archive catches up within 90 s")

    def run_tokens(self) -> None:
        """Destroys the disks right after a revocation, and restores."""
        deployment = self.deployment
        tokens = {
            name: deployment.run_command(
                "tokens", "create", name, "--scopes", "read,admin", "--stream-prefix", "stream-1"
            ).stdout.strip()
            for name in ("kept", "revoked")
        }
        deployment.secrets += tokens.values()
        deployment.run_operator("tokens", "revoke", "revoked")
        self.run_destroy()
        self.run_restore("3")
        for name, path, body, expected_status in (
            ("kept", "/v1/streams/stream-1/events", None, 200),
            ("kept", "/v1/streams/stream-2/events", None, 403),
            ("kept", "/v1/archive", None, 403),
            ("kept", "/v1/archive/verify", b"{}", 403),
            ("kept", "/v1/recovery/confirm", b'{"declaration": "history_lost"}', 403),
            ("revoked", "/v1/streams/stream-1/events", None, 401),
        ):
            client = blackbox.Cluster({"nodes": deployment.nodes, "workers": [], "token": tokens[name]})
            status = client.send_request(path, body)[0]
            log_message(f"token {name}, {path}: expected {expected_status}, actual {status}")
            self.workload.violations["wrong_access"] += status != expected_status

    def run_test_copy(self) -> None:
        """Follows destroy."""
        deployment = self.deployment
        time.sleep(3)
        files, request_count = deployment.list_archive_files(), deployment.provider.request_counts.total()
        deployment.start_generation(1, "--restore-from", deployment.archive_url, "--test-copy")
        self.wait_until_ready()
        deployment.replace_worker()
        deployment.submit_change("/v1/recovery/confirm", {"declaration": "archive_complete"})
        deployment.run_operator("providers", "resume", "keyed")
        deployment.run_operator("archive", "enable", deployment.archive_url)
        time.sleep(3)
        deployment.kill_nodes(deployment.nodes)
        self.require_behaviour(deployment.provider.request_counts.total() == request_count, "a copy sends nothing")
        self.require_behaviour(deployment.list_archive_files() == files, "a copy writes nothing")


def run_steps(step_names: list[str]) -> None:
    scenario.prepare_check(900)
    random.seed(os.environ.get("ARCHIVE_SEED", "1"))
    with ArchiveDeployment.create_deployment() as deployment:
        workload = Workload(deployment, os.environ.get("ARCHIVE_SEED", "1"))
        steps = Steps(deployment, workload)
        current_launcher = deployment.launcher
        if "upgrade" in step_names:
            deployment.launcher = os.environ["PREVIOUS_LAUNCHER"]
            (deployment.directory / "providers.yaml").write_text(json.dumps({"providers": deployment.providers}))
        deployment.start_generation(3)
        deployment.launcher = current_launcher
        steps.wait_until_ready()
        deployment.replace_worker()
        workload.start_producers()
        if "upgrade" not in step_names:  # the worker waits for the new feature version
            steps.wait_for_effects()
        for step in step_names:
            log_message(f"step {step}, after {len(deployment.provider.effects)} effects")
            name, *arguments = step.split(":")
            getattr(steps, f"run_{name}")(*arguments)
            if name not in ("destroy", "outage_and_destroy", "test_copy", "damage"):
                steps.require_behaviour(not deployment.list_exited_nodes(), "no node exits")
        violations, outcomes = workload.check_history()
        violations["secret_in_archive"] = deployment.count_archived_secrets()
        scenario.finish_check(True, f"outcomes={dict(outcomes)}", dict(+violations))


if __name__ == "__main__":
    run_steps([argument for argument in sys.argv[1:] if not argument.startswith("--")] or DEFAULT_STEPS)
