#!/usr/bin/env python3
"""Data that 0.2.0 emits parks its stream, although an annotation chooses the null that it is read back with.

docs/writing-processors.md#json: data "keeps the format that its annotations choose".

Stream "type-id" has an EXISTING_PROPERTY type id with Jackson's default name. Stream "read-only" has a renamed property
that @JsonIgnoreProperties(allowGetters) makes read-only. Stream "content" omits a map whose only value is null.

Expected: no stream parks, as on 0.2.0. Without the trigger, the annotation names the type id, the field has its property's name,
and the map is empty. All three have the same JSON as with it.
"""
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST)
public class BillingProcessor implements Processor {
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.EXISTING_PROPERTY%s)
  @JsonTypeName("card")
  record Card(@JsonProperty("@type") String type, String number) {}

  @JsonIgnoreProperties(value = "total", allowGetters = true)
  static class Invoice {
    @JsonProperty("total") public Long %s;
    Invoice() {}
    Invoice(long cents) { %s = cents; }
  }

  record Update(
      @JsonInclude(value = JsonInclude.Include.NON_EMPTY, content = JsonInclude.Include.NON_NULL)
      java.util.Map<String, String> labels) {}

  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("requested")) {
      context.emitEvent("emitted", switch (event.stream()) {
        case "type-id" -> new Card("card", "1");
        case "read-only" -> new Invoice(5);
        default -> new Update(java.util.Collections.%s);
      });
    }
  }
}""" % (
    ("", "sum", "sum", 'singletonMap("note", null)')
    if HAS_TRIGGER
    else (', property = "@type"', "total", "total", "emptyMap()")
)
STREAMS = ("type-id", "read-only", "content")

failures = []
with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": support.ScriptedProvider().get_configuration()})
    deployment.start_worker(deployment.compile_class(SOURCE))
    for stream in STREAMS:
        deployment.append_event(stream, "1", "requested")
    for stream in STREAMS:
        if failure := deployment.wait_until_processed(stream)["failure"]:
            failures.append(f"{stream}: parked: {failure['error'].splitlines()[0][:170]}")
support.report_failures(failures, "every stream has emitted its data")
