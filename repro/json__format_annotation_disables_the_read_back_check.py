#!/usr/bin/env python3
"""Any @JsonSerialize or @JsonFormat on a class or field turns off the read-back check of data, also for what it does not format.

docs/writing-processors.md#json refuses "a private field without a getter", "a null that @JsonInclude omits" and "a boxed 0".

Each stream emits an invoice, and then charges what it reads back. In "private", a class with a bare @JsonSerialize loses a private discount.
In "null" and "zero", a fee that is written as a string is omitted, and comes back as its initial value of 100.

Expected: each stream charges 400, or parks because the write throws. Without the trigger, those annotations are left out, and each write throws.
"""
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST)
public class BillingProcessor implements Processor {
  %s
  static class Discounted {
    public long cents = 500;
    private long discount;
  }

  static class NullFee {
    @JsonInclude(JsonInclude.Include.NON_NULL) %s public Long fee = 100L;
  }

  static class ZeroFee {
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) %s public Long fee = 100L;
  }

  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("requested")) {
      var discounted = new Discounted();
      discounted.discount = 100;
      var nullFee = new NullFee();
      nullFee.fee = null;
      var zeroFee = new ZeroFee();
      zeroFee.fee = 0L;
      context.emitEvent("emitted", Map.of("private", discounted, "null", nullFee, "zero", zeroFee).get(event.stream()));
      return;
    }
    long cents = switch (event.stream()) {
      case "private" -> event.dataAs(Discounted.class).cents - event.dataAs(Discounted.class).discount;
      case "null" -> 400 + Objects.requireNonNullElse(event.dataAs(NullFee.class).fee, 0L);
      default -> 400 + event.dataAs(ZeroFee.class).fee;
    };
    context.recordObligation(Obligation.of("payments", "customer", cents));
  }
}""" % (
    ("@com.fasterxml.jackson.databind.annotation.JsonSerialize", *["@JsonFormat(shape = JsonFormat.Shape.STRING)"] * 2)
    if HAS_TRIGGER
    else ("", "", "")
)
EXPECTED_CHARGES = {"private": 400, "null": 400, "zero": 400}

failures = []
provider = support.ScriptedProvider()
with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": provider.get_configuration()})
    deployment.start_worker(deployment.compile_class(SOURCE))
    for stream in EXPECTED_CHARGES:
        deployment.append_event(stream, "1", "requested")
    for stream, cents in EXPECTED_CHARGES.items():
        if failure := deployment.wait_until_processed(stream)["failure"]:
            if "would be changed" not in failure["error"]:
                failures.append(f"{stream}: parked: {failure['error'][:200]}")
        elif (payloads := support.wait_until(lambda: provider.get_payloads(stream), 30)) != [cents]:
            failures.append(f"{stream}: expected the charge [{cents}], actual {payloads}")
support.report_failures(failures, "each stream charged the right amount, or its write threw")
