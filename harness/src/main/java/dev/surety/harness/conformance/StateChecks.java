package dev.surety.harness.conformance;

import static dev.surety.harness.conformance.Operations.FAIL;
import static dev.surety.harness.conformance.Operations.INCREMENT;
import static dev.surety.harness.conformance.Operations.formatCopy;
import static dev.surety.harness.conformance.Operations.formatRemove;
import static dev.surety.harness.conformance.Operations.formatSet;
import static dev.surety.harness.conformance.Operations.formatSetInvoice;
import static dev.surety.harness.conformance.Operations.joinOperations;

import dev.surety.protocol.Delivery;
import dev.surety.protocol.StateEntry;
import java.util.List;
import java.util.stream.IntStream;

/** The checks of large and cached states, and of states that other code has written. */
final class StateChecks {
  private static final String LARGE_VALUE = "'" + "0123456789".repeat(90_000) + "'";
  private static final String PAID_INVOICE = "{'number':7,'cents':100,'paid':true}";

  private StateChecks() {}

  static void checkLargeStates(Session session) {
    session.startWorker();
    InjectedHost host = session.createHost().putState("0", LARGE_VALUE);
    // Their changes do not fit into one result.
    String[] copies =
        IntStream.range(0, 20)
            .mapToObj(index -> formatCopy(Integer.toString(index), Integer.toString(index + 1)))
            .toArray(String[]::new);
    host.runEvents(Rule.STATE_CHANGES, copies);
    host.runEvents(Rule.STATE_CHANGES, formatCopy("20", "last"));
    host.requireValue(Rule.STATE_CHANGES, "last", LARGE_VALUE);

    ClusterStream stream =
        session
            .createStream()
            .appendEvents(joinOperations(formatSet("large", LARGE_VALUE), INCREMENT));
    stream.awaitProcessed(Rule.STATE_CHANGES);
    stream.appendEvents(INCREMENT).awaitProcessed(Rule.STATE_CACHE);
    session.startWorker();
    stream.appendEvents(
        joinOperations(INCREMENT, formatCopy("large", "copy"), formatRemove("large")));
    stream.awaitState(Rule.STATE_CACHE, "{'count':3,'copy':" + LARGE_VALUE + "}");
  }

  /** {@code state_needed} is always a correct answer, so a worker without a cache passes. */
  static void checkStateCache(Session session) {
    session.startWorker();
    Rule rule = Rule.STATE_CACHE;
    InjectedHost host = session.createHost().putState("large", LARGE_VALUE).putState("count", "10");
    host.omitState();
    host.runEvents(rule, INCREMENT);
    host.requireValue(rule, "count", "11");
    host.runEvents(rule, INCREMENT, INCREMENT);
    host.requireValue(rule, "count", "13");

    // A failed event leaves nothing in the cache, as the first of its delivery or as a later one.
    String failing = joinOperations(INCREMENT, FAIL);
    host.requireFailure(Rule.FAILED_EVENT, 0, host.createDelivery(failing));
    host.requireFailure(Rule.FAILED_EVENT, 1, host.createDelivery(INCREMENT, failing));
    host.runEvents(rule, INCREMENT);
    host.requireValue(rule, "count", "15");

    // The node has not committed this result, so the next delivery has the same base_epoch.
    session.awaitSuccess(Rule.EVENTS, host.sendEvent(INCREMENT));
    host.runEvents(rule, INCREMENT);
    host.requireValue(rule, "count", "16");

    // Another worker has run the host meanwhile.
    host.putState("count", "100").runEvents(rule, INCREMENT);
    host.requireValue(rule, "count", "101");

    // An included state replaces the cached one.
    Delivery.Builder included = host.putState("count", "200").createDelivery(INCREMENT);
    Exchange exchange = session.getLink(0).injectDelivery(included);
    session.awaitSuccess(rule, exchange);
    rule.requireEqual(
        "count after an included state",
        List.of("201"),
        exchange.getResult().getStateChangesList().stream()
            .filter(change -> change.getKey().equals("count"))
            .map(change -> JsonValues.parseValue(change.getValueJson()).toString())
            .toList());

    // Epochs are unique only within a partition.
    Delivery.Builder other =
        session
            .createHost()
            .createDelivery(INCREMENT)
            .setPartition(Link.FIRST_INJECTED_PARTITION + 1)
            .setBaseEpoch(included.getEpoch())
            .setStateIncluded(false);
    rule.require(
        session.awaitResult(rule, session.getLink(0).injectDelivery(other)).getStateNeeded(),
        "no state_needed for a host that the worker has never had");
  }

  static void checkMigration(Session session) {
    session.startWorker();
    Rule rule = Rule.MIGRATION;
    InjectedHost host = session.createHost().putState("legacy", "1").putState("large", LARGE_VALUE);
    host.omitState();
    host.requireFailure(rule, 0, host.createDelivery(FAIL).setMigrateFromStateVersion(1));
    // The cache has no change of the failed migration.
    host.runEvents(rule, formatCopy("legacy", "before"));
    host.requireSuccess(
        rule,
        host.createDelivery(
                joinOperations(formatCopy("migrated_from", "after"), formatSet("legacy", "2")),
                formatRemove("large"))
            .setMigrateFromStateVersion(1));
    host.requireState(rule, "{'before':1,'migrated_from':1,'after':1,'legacy':2}");

    InjectedHost other = session.createHost().putState("legacy", "1");
    other.requireSuccess(rule, other.createDelivery(INCREMENT).setMigrateFromStateVersion(1));
    other.requireState(rule, "{'migrated_from':1,'count':1}");
  }

  static void checkUnknownFields(Session session) {
    session.startWorker();
    requireInvoice(session, "stable", 8, "{'number':8,'cents':200,'paid':true}");
    requireInvoice(session, "numbered", 7, "{'number':7,'cents':200,'paid':true}");
    requireInvoice(session, "numbered", 8, "{'number':8,'cents':200}");
    requireInvoice(session, "removed", 7, "{'number':7,'cents':200}");

    Rule rule = Rule.UNKNOWN_FIELDS;
    InjectedHost host = session.createHost().putState("plain", PAID_INVOICE);
    host.runEvents(rule, "{'op':'keep_invoice','key':'plain'}");
    host.requireValue(rule, "plain", PAID_INVOICE);
    host.requireFailure(rule, 0, host.createDelivery(formatSetInvoice("plain", 8, 200)));
    // A new object with equal fields can be another entity.
    host.requireFailure(rule, 0, host.createDelivery(formatSetInvoice("plain", 7, 100)));

    host.putState("plain", "{'number':7,'cents':100,'paid':null}");
    host.runEvents(rule, formatSetInvoice("plain", 8, 200));
    rule.require(!host.getState().path("plain").hasNonNull("paid"), "a null field has got a value");
  }

  static void checkRollback(Session session) {
    Rule rule = Rule.UNKNOWN_FIELDS;
    session.startWorker(2);
    requireWriterVersion(session, "plain", 1, "{'number':7,'cents':200}");
    requireWriterVersion(session, "stable", 1, "{'number':7,'cents':200,'paid':true}");
    requireWriterVersion(session, "stable", 2, "{'number':7,'cents':200,'paid':true}");
    ClusterStream declared = session.createStream().appendEvents(formatSet("stable", PAID_INVOICE));
    ClusterStream undeclared =
        session.createStream().appendEvents(formatSet("plain", PAID_INVOICE));
    declared.awaitProcessed(Rule.EVENTS);
    undeclared.awaitProcessed(Rule.EVENTS);

    session.startWorker(1);
    declared.appendEvents(formatSetInvoice("stable", 7, 200));
    undeclared.appendEvents(formatSetInvoice("plain", 8, 200));
    declared.awaitState(rule, "{'stable':{'number':7,'cents':200,'paid':true}}");
    session.waitUntil(
        rule, "result of an event", () -> undeclared.hasFailure() || undeclared.isProcessed());
    undeclared.requireState(rule, "{'plain':" + PAID_INVOICE + "}");
    rule.require(
        undeclared.hasFailure(),
        "an event has changed an object with an unknown field, and not failed");
  }

  private static void requireInvoice(Session session, String key, int number, String expected) {
    InjectedHost host = session.createHost().putState(key, PAID_INVOICE);
    host.runEvents(Rule.UNKNOWN_FIELDS, formatSetInvoice(key, number, 200));
    host.requireValue(Rule.UNKNOWN_FIELDS, key, expected);
  }

  private static void requireWriterVersion(
      Session session, String key, int writerVersion, String expected) {
    InjectedHost host =
        session
            .createHost()
            .putState(
                StateEntry.newBuilder()
                    .setKey(key)
                    .setValueJson(JsonValues.encodeLiteral(PAID_INVOICE))
                    .setWriterVersion(writerVersion));
    host.runEvents(Rule.UNKNOWN_FIELDS, formatSetInvoice(key, 7, 200));
    Rule.UNKNOWN_FIELDS.requireEqual(
        "a value with writer_version " + writerVersion + " after a change by version 2",
        JsonValues.parseLiteral(expected),
        host.getState().path(key));
  }
}
