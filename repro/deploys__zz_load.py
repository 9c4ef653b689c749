import sys, threading, time, subprocess, os, collections
from undo_support import *
from support import wait_until

S = [f"p-{i}" for i in range(30)]
SRC = """@ProcessorSpec(id = "billing", start = StartPosition.LATEST, eventTypes = {"invoice"})
public class TestProcessor implements Processor {
  public record Account(String last, long count %s) {}
  static final StateKey<Account> K = StateKey.of("account", Account.class);
  public void process(Event event, ProcessorContext context) {
    if (event.timer().isPresent()) { context.recordObligation(Obligation.of("payments","t",Map.of("timer",event.timer().get().name()))); return; }
    long n = context.get(K).map(Account::count).orElse(0L) + 1;
    context.set(K, new Account(event.id(), n %s));
    context.setTimer(event.id(), event.time().plusSeconds(2));
    context.recordObligation(Obligation.of("payments", "c", Map.of("n", n)));
  }}"""
with support.create_deployment() as d:
    p = support.ScriptedProvider()
    d.start_nodes({"payments": p.get_configuration()}, 3)
    A = d.compile_class(SRC % ("", ""))
    B = d.compile_class(SRC % (", String note", ', "x"'))

    def start(c, old=False):
        L = blackbox.LAUNCHER
        if old:
            blackbox.LAUNCHER = "/work/w/base/cli/target/surety/bin/surety"
        w = d.start_worker(c)
        blackbox.LAUNCHER = L
        assert wait_until(lambda: w.log_file.read_text().count("Connected to") >= 2, 40)
        time.sleep(2)
        return w

    a = start(A)
    n = 0
    stop = False

    def load():
        global n
        while not stop:
            while not all(
                r["status"] == 200
                for r in d.request_json(
                    "/v1/appends", [{"stream": s, "events": [{"id": f"e{n}", "type": "invoice"}]} for s in S]
                )["results"]
            ):
                time.sleep(0.1)
            n += 1
            time.sleep(0.5)

    t = threading.Thread(target=load, daemon=True)
    t.start()
    b = start(B)
    o = start(A, True)
    b.kill()
    time.sleep(2)
    restart_node(d, d.nodes[0])
    b = start(B)
    o.kill()
    support.stop_process(a)
    time.sleep(1)
    a = start(A)
    b.kill()
    time.sleep(6)
    parked = len(d.request_json("/v1/failures?limit=1000").popitem()[1] or []) if 0 else 0
    b = start(B)
    support.stop_process(a)
    stop = True
    t.join()

    def bad():
        r = []
        for s in S:
            x = p.get_payloads(s)
            if [e["n"] for e in x if "n" in e] != list(range(1, n + 1)) or sorted(
                e["timer"] for e in x if "timer" in e
            ) != sorted(f"e{i}" for i in range(n)):
                r.append((s, len(x)))
        return r

    wait_until(lambda: not bad(), 30)
    r = bad()
    parks = sum(len(d.read_data(s, "surety.processor.parked")) for s in S)
blackbox.finish(not r, f"n={n} parks={parks} bad={r}")
