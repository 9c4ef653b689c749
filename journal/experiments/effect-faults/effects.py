#!/usr/bin/env python3
"""Adds account changes, backlogs and repeated appends to the archive's fault steps."""
import collections, datetime, http.client, json, os, pathlib, random, shutil, signal, subprocess, sys, threading, time
sys.dont_write_bytecode = True
import archive_support
import archive__load_faults_and_restores as base
from archive_support import ArchiveDeployment, Workload, blackbox, log_message, scenario, support
from extra import Extra
from support import wait_until

OLD_ROOT = os.environ["PREVIOUS_DISTRIBUTION"]  # cli/target/surety of 0.3.0
ACCOUNTS = [f"a{index}" for index in range(5)] + ["zz-9"]
FILLER_COUNT = int(os.environ.get("FILLER_COUNT", "3000"))
NODE_OPTIONS = os.environ.get("NODE_OPTIONS", "--partitions 3").split()
SOURCE = archive_support.SOURCE.replace('{"work.requested",', '{"work.requested", "bulk.requested",').replace(
    "    } else {\n", """    } else if (event.type().equals("bulk.requested")) {
      var data = event.data();
      for (int index = 0; index < data.get("count").asInt(); index++) {
        var item = create(data.get("provider").asText(), event.id() + "-" + index / data.get("depth").asInt(), event.id() + "/" + index, false);
        if (data.has("ttl_ms")) item = item.withTtl(Duration.ofMillis(data.get("ttl_ms").asLong() + (index * 7919L) % data.get("spread_ms").asLong()));
        if (data.has("not_before_ms")) item = item.withNotBefore(Instant.ofEpochMilli(data.get("not_before_ms").asLong() + (index * 7919L) % data.get("spread_ms").asLong()));
        context.recordObligation(item);
      }
    } else {
""").replace("""      if (data.get("ttl_ms").asLong() > 0)""", """      if (data.has("account")) obligation = obligation.withAccount(data.get("account").asText());
      if (data.get("ttl_ms").asLong() > 0)""")
archive_support.SOURCE = SOURCE
blackbox.CONTRACTS.update(bulk={"key_retention": "24h"}, later={"key_retention": "24h"})
if "KEYLESS_BULK" in os.environ:
    blackbox.CONTRACTS.update(bulk=blackbox.CONTRACTS["keyless"])
LOAD_PROVIDERS = ["keyed", "abortable", "keyless"]
FINDINGS = collections.Counter()
EVENTS = {}  # by id: its account, and the account's acknowledged state when the event was created


def add_finding(kind, detail):
    FINDINGS[kind] += 1
    if FINDINGS[kind] <= 4:
        log_message(f"FINDING {kind}: {detail}")


class TenantHandler(archive_support.UnthrottledHandler):
    """/NAME~ACCOUNT~GENERATION is a vendor account with its own secret and its own keys."""

    def parse_request(self):
        if not blackbox.ProviderHandler.parse_request(self):
            return False
        _, first, *rest = self.path.split("/")
        name, _, self.tenant = first.partition("~")
        expected = f"secret-{first}" if self.tenant else archive_support.PROVIDER_SECRET
        if self.headers["Authorization"] != f"Bearer {expected}":
            add_finding("wrong_secret", f"{self.path} {self.headers['Authorization']}")
        if rest:
            rest[0] = f"{first}:{rest[0]}"
        elif self.headers["Idempotency-Key"]:
            self.headers.replace_header("Idempotency-Key", first + ":" + self.headers["Idempotency-Key"].strip('"'))
        self.provider_name, self.path = name, "/".join(["", name, *rest])
        self.server.paths.append(self.path)
        return True

    def read_body(self):
        body = super().read_body()
        if self.path.count("/") == 1:
            work_id = json.loads(body)["payload"]["id"]
            self.server.first_send_times.setdefault(work_id, time.time())
            account, _, generation = self.tenant.partition("~")
            event = EVENTS.get(work_id, {"account": ""})
            if account != event["account"]:
                add_finding("wrong_account", f"{work_id} {event} {self.tenant}")
            elif account:
                state = self.server.accounts.states[self.provider_name, account]
                if int(generation) < event["min_generation"]:
                    add_finding("stale_settings" if event["age_s"] > 3 else "info_stale_settings", f"{work_id} {event} {self.tenant}")
                if event["pause_id"] and event["pause_id"] == state["pause_id"]:
                    add_finding("send_while_paused" if event["pause_age_s"] > 3 else "info_send_while_paused", f"{work_id} {event}")
        return body


class Deployment(ArchiveDeployment):
    def __init__(self, directory):
        super().__init__(directory)
        self.provider.RequestHandlerClass = TenantHandler
        self.provider.first_send_times = {}
        self.provider.accounts = self.accounts = AccountChanger(self)
        self.providers["keyed"]["accounts"] = {f"filler-{index}": {"rate_limit": f"{index + 1}/s"} for index in range(FILLER_COUNT)}
        for name in ("bulk", "later"):
            self.providers[name].update(concurrency=48, call_timeout="5s")
        self.write_providers(self.providers)
        self.is_old = False
        global DEPLOYMENT
        DEPLOYMENT = self

    def create_nodes(self, node_count, *options):
        self.is_old = self.launcher.startswith(OLD_ROOT)
        return super().create_nodes(node_count, *NODE_OPTIONS, *options)

    def send_method(self, method, path, document=None, node=None):
        connection = http.client.HTTPConnection((node or random.choice(self.nodes))["url"][7:], timeout=30)
        try:
            connection.request(method, path, None if document is None else json.dumps(document),
                               {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"})
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, str(error).encode()
        finally:
            connection.close()

    def replace_worker(self):
        if not self.is_old:
            return super().replace_worker()
        get_class_path, launcher = support.get_class_path, self.launcher
        support.get_class_path, self.launcher = lambda: f"{OLD_ROOT}/lib/*", f"{OLD_ROOT}/bin/surety"
        self.builds[1] = self.compile_class(SOURCE.replace("VERSION", "1").replace('timerNames = "event-*",', ""))
        self.worker = self.start_worker(self.builds[1])
        support.get_class_path, self.launcher = get_class_path, launcher

    def resume_providers(self):
        for name in blackbox.CONTRACTS:
            if name != "bulk":
                self.submit_change(f"/v1/providers/{name}/resume", {})

    def close(self):
        target = pathlib.Path(os.environ["LOG_DIRECTORY"])
        shutil.rmtree(target, ignore_errors=True)
        target.mkdir()
        for child in self.children:
            shutil.copy(child.log_file, target)
        super().close()


class AccountChanger:
    def __init__(self, deployment):
        self.deployment, self.pending, self.count, self.statuses = deployment, None, 0, collections.Counter()
        self.states = {(provider, account): dict(generation=0, min_generation=0, changed_at=0, pause_id=0, paused_at=0, is_listed=False, is_paused=False)
                       for provider in LOAD_PROVIDERS for account in ACCOUNTS}

    def plan_change(self, key, action):
        state, path = self.states[key], f"/v1/providers/{key[0]}/accounts/{key[1]}"
        if action == "set":
            state["generation"] += 1
            tenant = f"{key[0]}~{key[1]}~{state['generation']}"
            (self.deployment.directory / tenant).write_text(f"secret-{tenant}")
            entry = {"url": f"http://127.0.0.1:{support.PROVIDER_PORT}/{tenant}", "token": f"file:{self.deployment.directory}/{tenant}"}
            self.pending = key, ("PUT", path, entry), dict(min_generation=state["generation"], is_listed=True), "changed_at"
        elif action == "remove":
            self.pending = key, ("DELETE", path), dict(min_generation=state["generation"] + 1, is_listed=False), "changed_at"
        elif action == "pause":
            self.pending = key, ("POST", path + "/pause", {}), dict(pause_id=self.count + 1, is_paused=True), "paused_at"
        else:
            state["pause_id"] = 0
            self.pending = key, ("POST", path + "/resume", {}), dict(is_paused=False), "paused_at"

    def submit_pending(self):
        key, request, changes, time_field = self.pending
        status, body = self.deployment.send_method(*request)
        self.statuses[request[0], status] += 1
        if status in (200, 204) or (status == 404 and request[0] == "DELETE"):
            self.states[key].update({time_field: time.time(), **changes})
            self.pending, self.count = None, self.count + 1
        elif status not in (0, 503, 429):
            log_message(f"account change {request[:2]}: {status} {body[:300]}")
            self.pending = None

    def change_account(self):
        if not self.pending:
            key = random.choice(list(self.states))
            state = self.states[key]
            if not state["is_listed"]:
                self.plan_change(key, "set")
            elif state["is_paused"]:
                self.plan_change(key, random.choice(["resume", "resume", "resume", "set"]))
            else:
                self.plan_change(key, random.choice(["set"] * 6 + ["pause"] + ["remove"] * ("NO_REMOVE" not in os.environ)))
        self.submit_pending()

    def enable_all(self, is_forced=False):
        while self.pending:
            self.submit_pending()
        for key, state in self.states.items():
            for action in ["set"] * (is_forced or not state["is_listed"]) + ["resume"] * (is_forced or state["is_paused"]):
                self.plan_change(key, action)
                while self.pending:
                    self.submit_pending()

    def check_listing(self):
        for node in self.deployment.nodes:
            status, body = self.deployment.send_method("GET", "/v1/providers/export", node=node)
            text = body.decode()
            for (provider, account), state in self.states.items():
                if f"/{provider}~{account}~{state['generation']}" not in text:
                    add_finding("export_lacks_account", f"{node['name']} {status} {provider} {account} {state}")
            if text.count("filler-") != FILLER_COUNT:
                add_finding("export_lacks_fillers", text.count("filler-"))


class Load(Workload):
    def __init__(self, deployment, seed):
        super().__init__(deployment, seed)
        self.appended, self.offsets, self.repeat_count, self.bulk_events = collections.defaultdict(list), {}, 0, {}
        self.has_loss = False

    def create_event(self, stream):
        event = super().create_event(stream)
        data = event["data"]
        data["provider"] = random.choice(LOAD_PROVIDERS)
        if int(stream.split("-")[1]) % 4:
            data["account"] = account = ACCOUNTS[int(stream.split("-")[1]) % len(ACCOUNTS)]
            state = dict(self.deployment.accounts.states[data["provider"], account])
            EVENTS[event["id"]] = dict(account=account, min_generation=state["min_generation"], pause_id=state["pause_id"],
                                       age_s=time.time() - state["changed_at"], pause_age_s=time.time() - state["paused_at"])
        return event

    def change_accounts(self):
        while not self.stop_signal.wait(0.2) and not self.deployment.is_closed:
            self.deployment.accounts.change_account()

    def repeat_appends(self):
        """Streams are created throughout the run, so some begin before feature version 3."""
        while not self.stop_signal.wait(0.04) and not self.deployment.is_closed:
            number = random.randrange(3 + int(time.monotonic() - archive_support.START_TIME) // 6)
            stream, known = f"ids-{number}", self.appended[f"ids-{number}"]
            events = random.sample(known, min(len(known), random.choice([0, 0, 1, 3]))) + known[-1:] * (random.random() < 0.4)
            for _ in range(random.choice([0, 1, 1, 3])):
                count = len(known)
                event_id = [str(count), f"{count:08}", f"{random.getrandbits(32):x}", "x" * 100 + "y" * (count // 3) + str(count % 3),
                            random.choice("\uffee\U0001f600\u00e9z") + f"{count:05}"][number % 5]
                source = random.choice(["/a", "/b"])
                known.append({"id": event_id, "source": source, "type": "noise", "data": event_id})
                events.append(known[-1])
            events = list({(event["source"], event["id"]): event for event in events}.values())
            random.shuffle(events)
            path = blackbox.get_events_path(stream) + random.choice(["", "", "?import=true"])
            status, body = self.deployment.send_request(path, json.dumps(events).encode())
            if status == 200:
                for event, offset in zip(events, json.loads(body)["offsets"]):
                    key = stream, event["source"], event["id"]
                    self.repeat_count += key in self.offsets
                    if self.offsets.setdefault(key, offset) != offset:
                        add_finding("repeat_got_other_offset", f"{key} {offset} {self.offsets[key]}")
            elif status not in (0, 503, 429):
                add_finding("append_refused", f"{status} {body[:200]}")

    def start_producers(self):
        self.offsets.clear()  # a restore may have lost the last appends
        if self.has_loss or not self.deployment.accounts.count:
            self.deployment.accounts.enable_all(self.has_loss)
            self.has_loss = False
        super().start_producers()
        for target in (self.change_accounts, self.repeat_appends):
            self.threads.append(threading.Thread(target=target, daemon=True))
            self.threads[-1].start()

    def accept_loss(self):
        self.has_loss = True
        self.lost_history_ids.update(self.bulk_events)
        super().accept_loss()

    def list_effects(self):
        return [name for name in super().list_effects() if not name.startswith("bulk-")]

    def check_backlog(self):
        deployment = self.deployment
        def count_open():
            providers = deployment.request_json("/v1/providers")["providers"]
            return {item["name"]: item["open_count"] for item in providers if item["name"] in ("bulk", "later")}
        deployment.submit_change("/v1/providers/bulk/resume", {})
        last, change_time = None, time.time()
        while any((counts := count_open()).values()) and time.time() - change_time < 100:
            if counts != last:
                last, change_time = counts, time.time()
            time.sleep(10)
            log_message(f"open: {counts}")
        names = Workload.list_effects(self)
        counts, indexes = collections.Counter(names), {name: index for index, name in enumerate(names)}
        parse_time = lambda text: datetime.datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()
        delays, outcomes, seen_counts = collections.defaultdict(list), collections.Counter(), collections.Counter()
        for stream in {stream for stream, _ in self.bulk_events.values()}:
            records = deployment.read_stream(stream)
            settled = {item["event"]["data"]["obligation_id"]: item for item in records if item["event"]["type"] == support.SETTLED}
            last_indexes, due_times = {}, {}
            for item in (record["event"]["data"] for record in records if record["event"]["type"] == support.RECORDED):
                name, record = item["payload"]["id"], settled.get(item["obligation_id"])
                seen_counts[name.partition("/")[0]] += 1
                outcome = (record["event"]["data"].get("reason") or record["event"]["data"]["outcome"]) if record else "open"
                outcomes[outcome] += 1
                if outcome == "open" or counts[name] > 1 or (outcome == "outcome_unknown" and not self.is_exempt(name)) or (
                        outcome != "outcome_unknown" and counts[name] != (outcome == "fulfilled")):
                    add_finding(f"bulk_{outcome}_{counts[name]}", item)
                if name in indexes:
                    if indexes[name] < last_indexes.get(item["target"], -1):
                        add_finding("bulk_reordered", item)
                    last_indexes[item["target"]] = indexes[name]
                if record and record["event"]["data"]["outcome"] == "expired":
                    delays["expiry"].append(parse_time(record["committed_at"]) - parse_time(item["expires_at"]))
                if item.get("not_before") and name in deployment.provider.first_send_times:
                    due_times[item["target"]] = max(due_times.get(item["target"], 0), parse_time(item["not_before"]))
                    delays["not_before"].append(deployment.provider.first_send_times[name] - due_times[item["target"]])
        for event_id, (_, event) in self.bulk_events.items():
            if seen_counts[event_id] != event["data"]["count"]:
                add_finding("bulk_count", f"{event_id} {seen_counts[event_id]}")
        for kind, values in delays.items():
            values.sort()
            log_message(f"{kind} delay: count {len(values)} min {values[0]:.2f} p50 {values[len(values) // 2]:.2f} p99 {values[len(values) * 99 // 100]:.2f} max {values[-1]:.2f}")
            if values[0] < -0.05:
                add_finding(f"early_{kind}", values[0])
        log_message(f"backlog: {dict(outcomes)}")

    def check_history(self):
        self.stop_producers()
        self.deployment.accounts.enable_all(self.has_loss)
        if self.bulk_events:
            self.check_backlog()
        violations, outcomes = super().check_history()
        if violations["unsettled"]:
            print(json.dumps(self.deployment.request_json("/v1/obligations?limit=6"), indent=1)[:7000])
        self.deployment.accounts.check_listing()
        for stream in self.appended:
            records = self.deployment.read_stream(stream)
            stored = {(stream, record["event"]["source"], record["event"]["id"]): record["offset"] for record in records}
            if len(stored) != len(records):
                add_finding("duplicate_event", stream)
            if any(stored.get(key) != offset for key, offset in self.offsets.items() if key[0] == stream):
                add_finding("lost_event", stream)
        log_message(f"account changes {self.deployment.accounts.count} {dict(self.deployment.accounts.statuses)}, repeats {self.repeat_count}, {dict(FINDINGS)}")
        violations.update({kind: count for kind, count in FINDINGS.items() if not kind.startswith("info")})
        return violations, outcomes


class Steps(Extra):
    def run_backlog(self, plain="20", expiring="60", scheduled="10", due_s="60"):
        """The counts are in thousands. The provider "bulk" stays paused until the end."""
        self.deployment.submit_change("/v1/providers/bulk/pause", {})
        due_ms = int(due_s) * 1000
        kinds = [{"provider": "bulk"}] * int(plain) + [{"provider": "bulk", "ttl_ms": due_ms, "spread_ms": 90_000}] * int(expiring)
        kinds += [{"provider": "later", "not_before_ms": int(time.time() * 1000) + due_ms, "spread_ms": 130_000}] * int(scheduled)
        random.shuffle(kinds)
        for data in kinds:
            event = {"id": f"bulk-{len(self.workload.bulk_events)}", "type": "bulk.requested", "data": {"count": 1000, "depth": random.choice([1, 1, 4]), **data}}
            stream = f"bulk-{random.randrange(12)}"
            self.workload.bulk_events[event["id"]] = stream, event
            self.deployment.request_json(blackbox.get_events_path(stream), event)
        for stream in {stream for stream, _ in self.workload.bulk_events.values()}:
            self.deployment.wait_until_processed(stream)

    def run_sleep(self, duration_s):
        time.sleep(int(duration_s))

    def run_upgrade(self, mode="plain"):
        deployment = self.deployment
        self.wait_for_effects()
        old_file = (deployment.directory / "providers.yaml").read_text()
        for node in deployment.nodes:
            deployment.write_providers(deployment.providers)
            deployment.stop_nodes([node])
            deployment.restart_node(node)
            if node is not deployment.nodes[-1]:
                self.wait_until_ready()
                time.sleep(5)
                log_message(f"upgraded {node['name']}, {len(deployment.provider.effects)} effects")
            if mode == "back" and node is deployment.nodes[1]:
                (deployment.directory / "providers.yaml").write_text(old_file)
                for launcher in (f"{OLD_ROOT}/bin/surety", blackbox.LAUNCHER):
                    deployment.launcher = launcher
                    deployment.kill_nodes([node])
                    deployment.restart_node(node)
                    self.wait_until_ready()
                    time.sleep(5)
                    deployment.write_providers(deployment.providers)
        deployment.is_old = False
        self.require_behaviour(wait_until(lambda: deployment.request_json("/v1/cluster")["feature_version"] >= 3, 90), "the version rises")
        log_message("feature version 3")
        if mode == "kill":
            for nodes in ([deployment.nodes[0]], deployment.nodes):
                time.sleep(random.uniform(1, 2))
                deployment.kill_nodes(nodes)
                for node in nodes:
                    deployment.restart_node(node)
                if len(nodes) == 1:
                    continue
        self.wait_until_ready()
        if mode != "fast":
            self.wait_for_effects()

    def run_lag_node(self, duration_s="25"):
        node = random.choice(self.deployment.nodes)
        self.deployment.kill_nodes([node])
        time.sleep(int(duration_s))
        self.deployment.restart_node(node)
        self.wait_until_ready()
        other = random.choice([each for each in self.deployment.nodes if each is not node])
        self.deployment.stop_nodes([other])
        self.wait_for_effects()
        self.deployment.restart_node(other)
        self.wait_until_ready()

    def run_toggle(self):
        """Enables and disables the archive at several intervals. Each enable must succeed."""
        deployment = self.deployment
        for delay_s in (0, 0.02, 0.05, 0.1, 0.2, 0.3, 0.5, 1, 0, 0.1):
            results = []
            for method, path, document in self.list_toggle_requests():
                status, body = deployment.send_method(method, path, document)
                results.append(status if status == 200 else (status, body[:300]))
                time.sleep(delay_s)
            log_message(f"delay {delay_s}: {results}, histories {deployment.count_histories()}")
            time.sleep(1.5)

    def list_toggle_requests(self):
        return [("PUT", "/v1/archive", {"url": self.deployment.archive_url}), ("DELETE", "/v1/archive", None)]

    def start_until_exit(self, description, *options):
        deployment = self.deployment
        time.sleep(3)
        deployment.provider.paths.clear()
        deployment.reboot_nodes(*options)
        wait_until(lambda: len(deployment.list_exited_nodes()) == len(deployment.nodes), 35)
        sends = sum(path.count("/") == 1 for path in deployment.provider.paths)
        log_message(f"{description}: exited {len(deployment.list_exited_nodes())}, calls {len(deployment.provider.paths)}, sends {sends}")
        for node in deployment.nodes:
            for line in node["child"].log_file.read_text().splitlines():
                if "ERROR" in line or "WARN" in line and "paused" in line:
                    print("   ", line[:420])
        if sends:
            add_finding("send_from_old_disks", description)

    def run_resume_bulk(self):
        self.deployment.submit_change("/v1/providers/bulk/resume", {})

    def run_old_images(self):
        """Follows save and upgrade. Boots the images of 0.3.0 with this build, and then restores them."""
        deployment = self.deployment
        self.run_destroy()
        self.workload.accept_loss()
        deployment.load_images()
        for node in deployment.nodes:
            (node["directory"] / "raft/marker").write_bytes(self.markers[node["name"]])
        self.start_until_exit("images of 0.3.0")
        deployment.run_operator("providers", "list")
        deployment.run_operator("archive", "enable", deployment.archive_url)
        deployment.stop_nodes(deployment.nodes)
        deployment.reboot_nodes("--restore")
        self.wait_until_ready()
        deployment.replace_worker()
        deployment.resume_providers()
        self.workload.start_producers()
        self.wait_for_effects()

    def run_plain_copies(self):
        """Copies with new inodes, without --restore. They must exit, and leave the archive exact."""
        deployment = self.deployment
        self.replace_with_images()
        for node in deployment.nodes:
            os.rename(node["directory"], f"{node['directory']}-old")
            shutil.copytree(f"{node['directory']}-old", node["directory"])
            shutil.rmtree(f"{node['directory']}-old")
        self.start_until_exit("copies")
        deployment.kill_nodes(deployment.nodes)
        self.run_restore("3")


def run_steps(step_names):
    scenario.prepare_check(900)
    seed = os.environ.get("ARCHIVE_SEED", "1")
    random.seed(seed)
    with Deployment.create_deployment() as deployment:
        workload = Load(deployment, seed)
        steps = Steps(deployment, workload)
        if any(name.startswith("upgrade") for name in step_names):
            deployment.launcher = f"{OLD_ROOT}/bin/surety"
            (deployment.directory / "providers.yaml").write_text(json.dumps({"providers": deployment.providers}))
        deployment.start_generation(int(os.environ.get("NODE_COUNT", "3")))
        deployment.launcher = blackbox.LAUNCHER
        steps.wait_until_ready()
        deployment.replace_worker()
        workload.start_producers()
        steps.wait_for_effects()
        for step in step_names:
            log_message(f"step {step}, after {len(deployment.provider.effects)} effects")
            name, *arguments = step.split(":")
            getattr(steps, f"run_{name}")(*arguments)
            if name not in ("destroy", "outage_and_destroy", "test_copy", "damage"):
                steps.require_behaviour(not deployment.list_exited_nodes(), "no node exits")
        violations, outcomes = workload.check_history()
        scenario.finish_check(True, f"outcomes={dict(outcomes)}", dict(+violations))


if __name__ == "__main__":
    run_steps(sys.argv[1:])
