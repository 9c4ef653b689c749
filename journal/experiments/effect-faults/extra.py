import json, os, sys, time, shutil, threading, random, pathlib
import archive__load_faults_and_restores as base
from archive__load_faults_and_restores import *

class Extra(base.Steps):
    def run_save(self):
        d = self.deployment
        d.save_images()
        self.markers = {n["name"]: pathlib.Path(f"{n['directory']}-image/raft/marker").read_bytes() for n in d.nodes}
        self.wait_for_effects()

    def run_boot(self, action="none"):
        """Starts the saved images without --restore; ends the run."""
        d = self.deployment
        self.run_destroy()
        d.load_images()
        for n in d.nodes:
            (n["directory"] / "raft/marker").write_bytes(self.markers[n["name"]])
        time.sleep(3)
        d.provider.paths.clear()
        d.reboot_nodes()
        wait_until(lambda: d.wait_until_ready(0) or d.list_exited_nodes(), 60)
        time.sleep(15)
        log_message(f"exited {len(d.list_exited_nodes())}, calls {len(d.provider.paths)}, sends {sum(p.count('/') == 1 for p in d.provider.paths)}")
        for n in d.nodes:
            for line in n["child"].log_file.read_text().splitlines():
                if "WARN" in line or "ERROR" in line or "Exception" in line:
                    print("   ", line[:420])
        if not d.list_exited_nodes():
            d.run_operator("archive", "status")
            d.run_operator("providers", "list")
            if action == "enable":
                d.run_operator("archive", "enable", d.archive_url)
                time.sleep(5)
                d.run_operator("archive", "status")
        d.kill_nodes(d.nodes)
        d.start_generation(3, "--restore-from", d.archive_url)
        self.wait_until_ready()
        d.run_operator("archive", "status")
        print(d.request_json("/v1/archive")["restore"])
        self.resume_work("archive_complete" if not d.request_json("/v1/archive")["restore"]["loss_reason"] else self.lose())

    def lose(self):
        self.workload.accept_loss()
        return "history_lost"

    def run_force(self, outage="no"):
        d = self.deployment
        d.kill_nodes(d.nodes)
        self.workload.stop_producers()
        self.workload.accept_loss()
        if outage == "outage":
            d.break_archive()
        for n in d.nodes[1:]:
            shutil.rmtree(n["directory"])
        for n in d.nodes:
            if "--restore-from" in n["arguments"]:
                del n["arguments"][n["arguments"].index("--restore-from") :]
        d.nodes[0]["child"] = d.start_command([*d.nodes[0]["arguments"], "--force-recovery", "node-1"])
        all_nodes, d.nodes = d.nodes, d.nodes[:1]
        self.wait_until_ready()
        d.nodes = all_nodes
        for n in d.nodes[1:]:
            d.restart_node(n)
        self.wait_until_ready()
        if outage == "outage":
            count = len(d.provider.effects)
            d.run_operator("providers", "resume", "keyed")
            self.workload.start_producers()
            time.sleep(8)
            log_message(f"effects during the outage: {len(d.provider.effects) - count}")
            self.workload.stop_producers()
            d.repair_archive()
        d.resume_providers()
        self.workload.start_producers()
        self.wait_until_active()
        self.wait_for_effects()
        d.run_operator("archive", "verify")

    def run_noise(self):
        d = self.deployment
        d.run_operator("archive", "enable", d.archive_url, "--retention", "1s")
        self.noise = True
        padding = os.urandom(250_000).hex()
        def loop():
            while self.noise:
                events = [{"id": f"{time.monotonic_ns()}-{n}", "type": "noise", "data": padding} for n in range(4)]
                d.send_request("/v1/streams/noise/events", json.dumps(events).encode())
                time.sleep(0.05)
        threading.Thread(target=loop, daemon=True).start()

    def list_bases(self):
        return {str(p.relative_to(self.deployment.archive_directory))[:40] for p in self.deployment.archive_directory.glob("0*/base*/*/*")}

    def run_until_size(self, mib):
        d = self.deployment
        def size():
            return d.request_json("/v1/streams/noise/events?limit=1")["end_offset"] * 0.5 / 1.048
        wait_until(lambda: size() > int(mib), 200)
        log_message(f"{size()} MiB, bases {len(self.list_bases())}, {sorted(g['base_snapshot_at'] for g in d.request_json('/v1/archive')['groups'])[-2:]}")

    def run_quiet(self):
        self.noise = False
        log_message(f"{sorted(g['base_snapshot_at'] for g in self.deployment.request_json('/v1/archive')['groups'])[-2:]}")
        os.system(f"du -sh {self.deployment.archive_directory}/*")

if __name__ == "__main__":
    base.Steps = Extra
    base.run_steps(sys.argv[1:])
