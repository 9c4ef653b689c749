package dev.surety.protocol;

/** The input limits that nodes and workers enforce. Text is measured in UTF-8 bytes. */
public final class Limits {
  /** An event's data, an obligation's payload, a timer's data, or one state value. */
  public static final int MAX_DATA_BYTES = 1 << 20;

  /** All of an event's attributes together, apart from its trace context. */
  public static final int MAX_ATTRIBUTE_BYTES = 16 << 10;

  public static final int MAX_BATCH_EVENT_COUNT = 10_000;

  /** The body of one append, and the whole output of one delivery. */
  public static final int MAX_BATCH_BYTES = 16 << 20;

  public static final int MAX_JSON_DEPTH = 256;

  /** A stream name, event id, source, type, target, account, tag, state key or timer name. */
  public static final int MAX_NAME_BYTES = 1024;

  /** One host's keys and values together. */
  public static final int MAX_STATE_BYTES = 32 << 20;

  /** The obligations, emitted events, cancellations and timer changes of one event. */
  public static final int MAX_OUTPUT_COUNT = 10_000;

  /** A provider's result. A longer one is abridged. */
  public static final int MAX_RESULT_BYTES = 1 << 20;

  /** A result that an operator enters, or any result below feature version 3. */
  public static final int MAX_SHORT_RESULT_BYTES = 64 << 10;

  /** An error or a provider's message, in characters. A longer one is truncated. */
  public static final int MAX_MESSAGE_LENGTH = 4096;

  /** A provider's code for a rejection, in characters. A longer one is truncated. */
  public static final int MAX_CODE_LENGTH = 256;

  public static final int MAX_PAGE_SIZE = 10_000;

  /** The prefix of the event types and sources that only the runtime may use. */
  public static final String RESERVED_PREFIX = "surety.";

  /** The providers' YAML text, which fits about 120,000 accounts. */
  public static final int MAX_CONFIGURATION_BYTES = 8 << 20;

  private Limits() {}
}
