package dev.surety.harness.conformance;

/** Literals of the conformance processor's operations. An event is a comma-separated list. */
final class Operations {
  static final String PROCESSOR_ID = "conformance";
  static final String EVENT_TYPE = "conformance.run";
  static final int MAX_CONCURRENCY = 4;

  static final String INCREMENT = "{'op':'add','key':'count','amount':1}";
  static final String FAIL = "{'op':'fail','message':'requested failure'}";
  static final String CRASH = "{'op':'crash'}";

  private Operations() {}

  static String joinOperations(String... operations) {
    return String.join(",", operations);
  }

  static String formatSet(String key, String value) {
    return "{'op':'set','key':'%s','value':%s}".formatted(key, value);
  }

  static String formatRemove(String key) {
    return "{'op':'remove','key':'%s'}".formatted(key);
  }

  static String formatCopy(String sourceKey, String key) {
    return "{'op':'copy','from':'%s','key':'%s'}".formatted(sourceKey, key);
  }

  static String formatSetInvoice(String key, int number, int cents) {
    return "{'op':'set_invoice','key':'%s','number':%d,'cents':%d}".formatted(key, number, cents);
  }

  /** {@code options} is empty, or further fields after a comma. */
  static String formatRecord(String tag, String payload, String options) {
    return "{'op':'record','provider':'instant','target':'%s','tag':'%s','payload':%s%s}"
        .formatted("target-" + tag, tag, payload, options);
  }

  static String formatCancel(String supersedeKey) {
    return "{'op':'cancel','supersede_key':'%s'}".formatted(supersedeKey);
  }

  static String formatEmit(String type, String data) {
    return "{'op':'emit','type':'%s','data':%s}".formatted(type, data);
  }

  static String formatSetTimer(String name, long dueAtMs, String data) {
    return "{'op':'set_timer','name':'%s','due_at_ms':%d,'data':%s}".formatted(name, dueAtMs, data);
  }

  static String formatCancelTimer(String name) {
    return "{'op':'cancel_timer','name':'%s'}".formatted(name);
  }

  static String formatCompute(long durationMs) {
    return "{'op':'compute','duration_ms':%d}".formatted(durationMs);
  }
}
