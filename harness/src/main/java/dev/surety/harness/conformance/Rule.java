package dev.surety.harness.conformance;

import java.util.Arrays;

/** A rule of docs/reference/worker-protocol.md, with the anchor of its section. */
enum Rule {
  CONNECT("connection", "A worker keeps one connection to each node, and reconnects"),
  FRAMING("connection", "Each message follows its length, and a checksum has to match"),
  FEATURE_VERSION("connection", "A worker sends no hello below feature version 3"),
  TOKEN("connection", "After a 401, a worker reads its token again, or exits if never accepted"),
  LOST_CONNECTION("connection", "A worker drops the deliveries of a connection that has ended"),
  HELLO("hello", "The first message has hello, which declares the processors"),
  NODE_URLS("hello", "A worker connects to each of node_urls"),
  REFUSAL("hello", "A refused worker exits with an error"),
  HEARTBEATS("heartbeats", "A worker sends a message every 200 ms, also while a processor runs"),
  SILENCE("heartbeats", "A worker closes a connection on which no byte has arrived for 3 s"),
  ONE_RESULT("deliveries", "Each delivery gets one result, on the same connection"),
  RESULT_FORMAT("deliveries", "A result has one of the forms in the table of cases"),
  EVENTS("deliveries", "A worker calls the processor for the events in order"),
  STATE_CHANGES("deliveries", "A result has the net state changes of its processed events"),
  FAILED_EVENT("deliveries", "A result has an error for a failed event, and nothing else of it"),
  ONE_AT_A_TIME("deliveries", "A delivery waits while another of its host runs"),
  EVENT_TIMEOUT("deliveries", "A worker fails an event at its timeout, and discards its call"),
  ENDANGERS_WORKER(
      "deliveries", "A worker sets endangers_worker, or bounds a host's timed-out calls"),
  REBUILDING("deliveries", "The processor learns of a rebuild, and its output is omitted"),
  MIGRATION("deliveries", "A migration is a part of the first event"),
  UNKNOWN_FIELDS("deliveries", "An unknown field stays, goes or fails the event, as declared"),
  OUTPUTS("outputs", "An event's output has what the processor recorded, emitted and set"),
  IGNORES_STATE("outputs", "Only a call that read no state sets ignores_state"),
  RUNTIME_EVENTS("timers-and-outcomes", "A processor gets its fired timers and the outcomes"),
  EXACT_NUMBERS("numbers", "A number keeps its value, or the event fails"),
  STATE_CACHE("caching-states", "An omitted state is the cached one whose epoch is base_epoch"),
  QUEUEING("queueing", "Deliveries above max_concurrency wait, and start in order of arrival"),
  START_TIMEOUT("queueing", "A worker declines a delivery at its start_timeout_ms"),
  STARTED("isolation", "A worker writes started before it calls an isolated delivery's processor"),
  SERIAL("isolation", "Isolated deliveries run one at a time, and others beside a serial one"),
  EXCLUSIVE("isolation", "An exclusive delivery runs alone, and others are declined meanwhile"),
  CRASH("isolation", "A crash is a failure of only the event that caused it"),
  DRAINING("draining", "A stopping worker sends draining, answers until drained, and exits");

  private static final int MAX_TEXT_LENGTH = 400;

  private final String anchor;
  private final String statement;

  Rule(String anchor, String statement) {
    this.anchor = anchor;
    this.statement = statement;
  }

  String getAnchor() {
    return anchor;
  }

  String describeRule() {
    return statement + " (docs/reference/worker-protocol.md#" + anchor + ")";
  }

  /** Throws a violation of this rule unless {@code condition} is true. */
  void require(boolean condition, String detail) {
    if (!condition) {
      throw new RuleViolation(this, detail);
    }
  }

  /** The message shows long values from just before their first difference. */
  void requireEqual(String subject, Object expected, Object actual) {
    if (expected.equals(actual)) {
      return;
    }
    String expectedText = expected.toString();
    String actualText = actual.toString();
    int differenceIndex = Arrays.mismatch(expectedText.toCharArray(), actualText.toCharArray());
    int startIndex = Math.max(0, differenceIndex - MAX_TEXT_LENGTH / 4);
    String prefix = startIndex == 0 ? "" : "...";
    throw new RuleViolation(
        this,
        "%s: expected %s, actual %s"
            .formatted(
                subject,
                prefix + abridgeText(expectedText.substring(startIndex)),
                prefix + abridgeText(actualText.substring(startIndex))));
  }

  /** Returns the start of the value's text, on one line. */
  static String abridgeText(Object value) {
    String text = String.join(" ", value.toString().lines().map(String::strip).toList());
    return text.length() <= MAX_TEXT_LENGTH ? text : text.substring(0, MAX_TEXT_LENGTH) + "...";
  }
}
