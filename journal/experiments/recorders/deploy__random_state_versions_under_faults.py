#!/usr/bin/env python3
"""Builds that migrate or rebuild replace each other in a random order, under load, with reruns and killed processes.

Each state version stores its counters in another unit, so a repeated or missing migration changes a payload.
A third of the streams have 3 MB of state, and a third have 40 KB. DEPLOY_SEED selects the order.

Expected: once the highest version runs, each event has one effect with the right count, and no stream is parked.
"""
import collections
import os
import random
import sys
import time

sys.dont_write_bytecode = True
from deploy_support import compile_build, list_pages, list_parked, scenario, start_build, wait_for_version

SOURCE = """
@ProcessorSpec(id = "ledger", start = StartPosition.EARLIEST, eventTypes = "effect.*", version = VERSION,
    stateVersion = FORMAT, onStateVersionChange = StateChange.CHANGE)
public class Ledger implements Processor {
  record Shard(long count, String padding) {}

  static final StateKey<Shard> SHARD = StateKey.of("shard", Shard.class);
  static final StateKey<Long> TOTAL = StateKey.of("total", Long.class);
  static final long UNIT = (long) Math.pow(10, FORMAT);

  public void migrateState(MigrationContext context) {
    long factor = (long) Math.pow(10, FORMAT - context.storedStateVersion());
    context.get(TOTAL).ifPresent(total -> context.set(TOTAL, total * factor));
    for (String name : context.getStateKeyNames().headSet("t")) {
      StateKey<Shard> key = StateKey.of(name, Shard.class);
      Shard shard = context.get(key).orElseThrow();
      context.set(key, new Shard(shard.count() * factor, shard.padding()));
    }
  }

  public void process(Event event, ProcessorContext context) throws Exception {
    Thread.sleep(context.isRebuilding() ? 40 : 1);
    if (event.type().equals("effect.noted")) {
      return;
    }
    int size = Integer.parseInt(event.stream().split("-")[1]) % 3;
    int shardCount = new int[] {1, 20, 1500}[size];
    long total = context.get(TOTAL).orElse(0L) + UNIT;
    if (total == UNIT) {
      for (int index = 0; index < shardCount; index++) {
        context.set(SHARD.forId("" + index), new Shard(UNIT, "x".repeat(2000)));
      }
    }
    context.set(TOTAL, total);
    long shardUnit = context.get(SHARD.forId("" + Math.floorMod(event.id().hashCode(), shardCount))).orElseThrow().count();
    long count = total % UNIT == 0 && shardUnit == UNIT ? total / UNIT : -1;
    context.recordObligation(Obligation.of("keyed", event.stream(), Map.of("event_id", event.id(), "event_count", count)));
  }

  static int getBuild() { return BUILD; }
}"""
# The version, the state version and what a higher one means. Version 5 is a revert.
BUILDS = [
    (1, 1, "REBUILD"), (2, 2, "MIGRATE"), (2, 2, "MIGRATE"), (3, 3, "REBUILD"), (3, 3, "REBUILD"),
    (4, 4, "MIGRATE"), (5, 2, "MIGRATE"), (6, 5, "MIGRATE"), (7, 5, "REBUILD"),
]  # fmt: skip
generator = random.Random(int(os.environ.get("DEPLOY_SEED", "1")))


def compile_ledger(index: int) -> str:
    source = SOURCE.replace("return BUILD", f"return {index}")
    for name, value in zip(("VERSION", "FORMAT", "CHANGE"), BUILDS[index]):
        source = source.replace(name, str(value))
    return compile_build(deployment, {"Ledger": source})


def retry_rebuilds() -> None:
    reasons = collections.Counter(item["reason"] for item in list_parked(deployment))
    print(f"parked: {dict(reasons)}", flush=True)
    for reason in reasons:
        list_pages(deployment, f"/v1/processors/ledger/retry?reason={reason}", {})


scenario.prepare_check(400)
with scenario.create_deployment() as deployment:
    builds = list(deployment.pool.map(compile_ledger, range(len(BUILDS))))
    deployment.start_nodes(deployment.provider.get_configuration("keyed"), 3)
    workers = [start_build(deployment, builds[0])]
    wait_for_version(deployment, 1)
    for stream in [f"busy-{index}" for index in range(12)]:
        deployment.append_event(stream, "note", "effect.noted")  # It has no effect, so a rerun selects it.
    loads = [scenario.Load(deployment, "busy", 20, 12), scenario.Load(deployment, "quiet", 2, 30)]
    for step in range(14):
        time.sleep(generator.uniform(1, 8))
        index = generator.randrange(min(len(BUILDS) - 1, 3 + step // 2))
        workers.append(start_build(deployment, builds[index]))
        print(f"deploy {BUILDS[index]}", flush=True)
        time.sleep(generator.uniform(0, 3))
        while len(workers) > generator.choice([1, 1, 2]):
            generator.choice([workers[0].kill, workers[0].terminate])()
            workers.pop(0)
        if generator.random() < 0.3:
            node = generator.choice(deployment.nodes)
            node["child"].kill()
            node["child"].wait()
            deployment.restart_node(node)
        if generator.random() < 0.5:
            status, _ = deployment.send_request("/v1/processors/ledger/rerun?since=2020-01-01T00:00:00Z", b"{}")
            print(f"rerun: {status}", flush=True)
        if generator.random() < 0.4:
            retry_rebuilds()
    for load in loads:
        load.stop_sending()
    for worker in workers:
        worker.kill()
    start_build(deployment, builds[-1])
    wait_for_version(deployment, 7)
    time.sleep(5)
    retry_rebuilds()
    verdict = deployment.verify_history(90)
    parked = list_parked(deployment)
    scenario.finish_check(not parked, f"{dict(verdict.count_outcomes())} parked={parked[:2]}", verdict.violations)
