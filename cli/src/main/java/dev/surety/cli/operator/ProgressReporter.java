package dev.surety.cli.operator;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;

/**
 * Prints a line for each second of work if standard error is a terminal. A script that captures
 * standard error thus gets the same text at any speed.
 */
final class ProgressReporter {
  private static final long INTERVAL_NS = Duration.ofSeconds(1).toNanos();
  private static final int STANDARD_ERROR_DESCRIPTOR = 2;

  private final Output output;
  private final LongSupplier clockNs;
  private final BooleanSupplier isTerminal;
  private long intervalStartNs;

  /** Starts the first interval. */
  ProgressReporter(Output output) {
    this(output, System::nanoTime, ProgressReporter::isStandardErrorTerminal);
  }

  /** Calls {@code isTerminal} only when a line is due, so a short command links no native call. */
  ProgressReporter(Output output, LongSupplier clockNs, BooleanSupplier isTerminal) {
    this.output = output;
    this.clockNs = clockNs;
    this.isTerminal = isTerminal;
    intervalStartNs = clockNs.getAsLong();
  }

  void reportProgress(String message) {
    long nowNs = clockNs.getAsLong();
    if (nowNs - intervalStartNs < INTERVAL_NS) {
      return;
    }
    intervalStartNs = nowNs;
    if (isTerminal.getAsBoolean()) {
      output.printNotice(message);
    }
  }

  /** Calls isatty, because {@link System#console} describes only standard input and output. */
  private static boolean isStandardErrorTerminal() {
    Linker linker = Linker.nativeLinker();
    MethodHandle isatty =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("isatty"),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    IntUnaryOperator function =
        MethodHandleProxies.asInterfaceInstance(IntUnaryOperator.class, isatty);
    return function.applyAsInt(STANDARD_ERROR_DESCRIPTOR) == 1;
  }
}
