package dev.surety.simulation.cluster;

import com.google.protobuf.ByteString;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StartPosition;
import dev.surety.protocol.StateChange;
import dev.surety.sdk.Event;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.Outcome;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.StateKey;
import dev.surety.worker.host.LoadedProcessor;
import java.util.List;
import java.util.stream.Stream;

/**
 * Two processors through whose states an event has effects. The first deduplicates orders, and
 * carries some cancelled ones forward to its next charge. The second compensates for other
 * cancelled orders, at once or at the next invoice. Each obligation's tag lists its orders.
 *
 * @param areVersionsCompatible whether all versions take the carried orders at the same events
 */
record InvoicingProcessors(int version, String provider, boolean areVersionsCompatible) {
  static final String ID = "invoicing";
  static final String COLLECTOR_ID = "collector";
  static final String TYPE = "invoice";

  /** The orders that the processor will add to its next charge, each followed by a comma. */
  private static final StateKey<String> UNPAID = StateKey.of("unpaid", String.class);

  /** What happens to an order whose charge has expired. The first version ignores a coupon. */
  private enum Policy {
    NONE,
    CARRIED,
    COMPENSATED,
    COLLECTED_LATER;

    static Policy of(String order) {
      return values()[Integer.parseInt(order) % values().length];
    }
  }

  record Invoice(String order, boolean hasCoupon) {}

  static List<LoadedProcessor> loadProcessors(
      int version, String provider, boolean areVersionsCompatible) {
    var code = new InvoicingProcessors(version, provider, areVersionsCompatible);
    ProcessorDefinition.Builder definition =
        ProcessorDefinition.newBuilder()
            .setVersion(version)
            .setStateVersion(1)
            .setStartPosition(StartPosition.START_POSITION_EARLIEST)
            .setOnStateVersionChange(StateChange.STATE_CHANGE_REBUILD)
            .addEventTypes(TYPE)
            .addEventTypes(Outcome.EVENT_TYPE);
    return List.of(
        new LoadedProcessor(definition.setId(ID).build(), code::chargeOrders),
        new LoadedProcessor(definition.setId(COLLECTOR_ID).build(), code::collectOrders));
  }

  static boolean isOwner(String processorId) {
    return processorId.equals(ID) || processorId.equals(COLLECTOR_ID);
  }

  static ByteString encodeInvoice(int order, boolean mayHaveCoupon) {
    boolean hasCoupon = mayHaveCoupon && Policy.of(Integer.toString(order)) == Policy.NONE;
    return ByteString.copyFromUtf8(
        "{\"order\":\"%d\",\"hasCoupon\":%b}".formatted(order, hasCoupon));
  }

  static Stream<String> parseOrders(String tag) {
    return Stream.of(tag.split(",", -1)).filter(order -> !order.isEmpty());
  }

  private void chargeOrders(Event event, ProcessorContext context) {
    String unpaid = context.get(UNPAID).orElse("");
    if (event.outcome().isPresent()) {
      context.set(UNPAID, unpaid + selectExpiredOrders(event, Policy.CARRIED));
      return;
    }
    Invoice invoice = event.dataAs(Invoice.class);
    StateKey<Boolean> charged = StateKey.of("charged", Boolean.class).forId(invoice.order());
    if (context.get(charged).isEmpty() && !(invoice.hasCoupon() && version == 1)) {
      context.set(charged, true);
      boolean addsUnpaid = !areVersionsCompatible || Policy.of(invoice.order()) != Policy.NONE;
      context.set(UNPAID, addsUnpaid ? "" : unpaid);
      recordCharge(context, ID, (addsUnpaid ? unpaid : "") + invoice.order());
    }
  }

  /** Stores nothing until it has to, so that it does not prevent every rerun. */
  private void collectOrders(Event event, ProcessorContext context) {
    String unpaid = context.get(UNPAID).orElse("");
    if (event.outcome().isPresent()) {
      recordCharge(context, COLLECTOR_ID, selectExpiredOrders(event, Policy.COMPENSATED));
      String added = selectExpiredOrders(event, Policy.COLLECTED_LATER);
      if (!added.isEmpty()) {
        context.set(UNPAID, unpaid + added);
      }
    } else if (!unpaid.isEmpty()) {
      context.remove(UNPAID);
      recordCharge(context, COLLECTOR_ID, unpaid);
    }
  }

  private void recordCharge(ProcessorContext context, String target, String orders) {
    if (!orders.isEmpty()) {
      context.recordObligation(Obligation.of(provider, target, 0).withTag(orders));
    }
  }

  private static String selectExpiredOrders(Event event, Policy policy) {
    return event.outcome().orElseThrow() instanceof Outcome.Expired expired
            && expired.obligation().processorId().equals(ID)
        ? parseOrders(expired.obligation().tag())
            .filter(order -> Policy.of(order) == policy)
            .reduce("", (orders, order) -> orders + order + ",")
        : "";
  }
}
