#!/usr/bin/env python3
"""The key of the open invoice declares `[number]` and `lines[id]`, as the manual advises. Release 2 charges a line's
one-time fee, and stores `feeCharged` in the line. After a rollback, release 1 replaces invoice 7 by invoice 8, and
carries the line over: it changes one field of the instance that it has read. Release 2 returns and checks the fees.

Expected: one fee, because the line keeps the field or the event fails. Without the trigger, the number stays 7.
"""
import sdks_support

SOURCES = {
    "python": """
import os
from pydantic import BaseModel
from surety import StateKey, processor, run_worker

VERSION = int(os.environ["VERSION"])

class Line(BaseModel):
    id: str
    carryCount: int
    if VERSION == 2:
        feeCharged: bool = False

class Invoice(BaseModel):
    number: int
    lines: list[Line]

INVOICE = StateKey("invoice", Invoice, stable_identity=["[number]", "lines[id]"])

@processor(id="python", start="earliest", event_types=["python.*"], version=VERSION)
async def billing(event, context):
    invoice = context.get(INVOICE, Invoice(number=7, lines=[Line(id="setup", carryCount=0)]))
    line = invoice.lines[0]
    if event.type == "python.closed":
        line.carryCount += 1
        invoice = Invoice(number=event.data, lines=[line])
    elif not line.feeCharged:
        context.record_obligation(provider="payments", target="customer", payload=line.id)
        line.feeCharged = True
    context.set(INVOICE, invoice)

run_worker([billing])
""",
    "typescript": """
import { defineProcessor, defineStateKey, runWorker } from '@surety/sdk';
import { z } from 'zod';

const version = Number(process.env.VERSION);
const OldLine = z.object({ id: z.string(), carryCount: z.int() });
const Line = version === 1 ? OldLine : OldLine.extend({ feeCharged: z.boolean().optional() });
const Invoice = z.object({ number: z.int(), lines: z.array(Line) });
const INVOICE = defineStateKey('invoice', Invoice, { stableIdentity: ['[number]', 'lines[id]'] });

await runWorker([defineProcessor({
  id: 'typescript', start: 'earliest', eventTypes: ['typescript.*'], version,
  process(event, context) {
    let invoice = context.get(INVOICE) ?? { number: 7, lines: [{ id: 'setup', carryCount: 0 }] };
    const line = invoice.lines[0];
    if (event.type === 'typescript.closed') {
      line.carryCount++;
      invoice = { number: event.data, lines: [line] };
    } else if (!line.feeCharged) {
      context.recordObligation({ provider: 'payments', target: 'customer', payload: line.id });
      line.feeCharged = true;
    }
    context.set(INVOICE, invoice);
  },
})]);
""",
}
JAVA_SOURCE = """
@ProcessorSpec(id = "java", start = StartPosition.EARLIEST, version = %d, eventTypes = "java.*")
public class TestProcessor implements Processor {
  public static class Line {
    public String id = "setup";
    public int carryCount;
    %s
  }

  public record Invoice(int number, java.util.List<Line> lines) {}

  static final StateKey<Invoice> INVOICE =
      StateKey.of("invoice", Invoice.class).withStableIdentity("[number]", "lines[id]");

  @Override
  public void process(Event event, ProcessorContext context) {
    Invoice invoice = context.get(INVOICE).orElse(new Invoice(7, java.util.List.of(new Line())));
    Line line = invoice.lines().getFirst();
    if (event.type().equals("java.closed")) {
      line.carryCount++;
      invoice = new Invoice(event.data().asInt(), java.util.List.of(line));
    } %s
    context.set(INVOICE, invoice);
  }
}"""
JAVA_FEE_BRANCH = """else if (line.feeCharged == null) {
      context.recordObligation(Obligation.of("payments", "customer", line.id));
      line.feeCharged = true;
    }"""
JAVA_SOURCES = {1: JAVA_SOURCE % (1, "", ""), 2: JAVA_SOURCE % (2, "public Boolean feeCharged;", JAVA_FEE_BRANCH)}


def run_scenario(language: str) -> list[str]:
    """Returns the ids of the lines whose fees were charged."""
    projects = {it: sdks_support.Project(cluster, language, SOURCES.get(language, JAVA_SOURCES[it])) for it in (1, 2)}
    with projects[2].run_worker(2):
        error = cluster.process_event(language, language, f"{language}.checked")
        sdks_support.require_precondition(not error, f"the fee is recorded: {error}")
    with projects[1].run_worker(1):
        error = cluster.process_event(language, language, f"{language}.closed", 8 if sdks_support.HAS_TRIGGER else 7)
    print(f"{language}: after release 1: error={error}, state={cluster.get_state(language, language)}")
    if not error:
        with projects[2].run_worker(2):
            error = cluster.process_event(language, language, f"{language}.checked")
            sdks_support.require_precondition(not error, f"release 2 checks the fees: {error}")
    return cluster.list_effects(language)


with sdks_support.create_cluster() as cluster:
    results = {language: run_scenario(language) for language in (*SOURCES, "java")}
sdks_support.finish_check(
    all(result == ["setup"] for result in results.values()), f"expected one fee in each language, actual {results}"
)
