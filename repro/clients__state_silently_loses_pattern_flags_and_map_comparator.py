#!/usr/bin/env python3
"""A processor stores a blocked address in a case-insensitive Pattern or TreeMap. The next event has that address in upper case.

Expected: storing the value fails the event, or no message is sent. Without the trigger, the next event has the same letter case.
"""
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

SOURCE = """
import java.util.regex.Pattern;

@ProcessorSpec(id = "mail", start = StartPosition.EARLIEST, eventTypes = {"pattern", "map", "send"})
public class MailProcessor implements Processor {
  static final StateKey<Pattern> PATTERN = StateKey.of("pattern", Pattern.class);
  static final StateKey<Map<String, Long>> MAP = StateKey.of("map", new TypeReference<>() {});

  public void process(Event event, ProcessorContext context) {
    String address = event.data().asText();
    if (event.type().equals("pattern")) {
      context.set(PATTERN, Pattern.compile(address, Pattern.CASE_INSENSITIVE));
    } else if (event.type().equals("map")) {
      Map<String, Long> blocked = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
      blocked.put(address, 1L);
      context.set(MAP, blocked);
    } else if (!context.get(MAP).orElse(Map.of()).containsKey(address)
        && context.get(PATTERN).filter(pattern -> pattern.matcher(address).matches()).isEmpty()) {
      context.recordObligation(Obligation.of("mail", address, Map.of()));
    }
  }
}"""
provider = support.ScriptedProvider()
failures = []
with support.create_deployment() as deployment:
    deployment.start_nodes({"mail": provider.get_configuration()})
    deployment.start_worker(deployment.compile_class(SOURCE))
    for kind in ("pattern", "map"):
        deployment.append_event(kind, "1", kind, "ann@example.com")
        deployment.wait_until_processed(kind)
        deployment.append_event(kind, "2", "send", "ANN@example.com" if HAS_TRIGGER else "ann@example.com")
        deployment.wait_until_processed(kind)
        if support.wait_until(lambda: provider.get_payloads(kind), 3):
            failures.append(f"the address that the {kind} blocks got a message")
support.report_failures(failures, "no blocked address got a message")
