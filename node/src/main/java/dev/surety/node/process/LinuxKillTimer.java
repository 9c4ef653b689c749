package dev.surety.node.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.surety.connectors.KillTimer;
import dev.surety.core.port.Clock;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A POSIX timer on 64-bit Linux that sends a fatal signal to the thread that opened it. Its clock
 * runs while the process is stopped or frozen, and while the system is suspended.
 *
 * <p>The process exits with status 137. The first process of a container exits with status 14, and
 * only when it is continued. A process in the freezer of cgroup v1 exits only when it is thawed.
 * Until then, what its socket buffers hold counts as being in the network.
 */
public final class LinuxKillTimer implements KillTimer, AutoCloseable {
  public static final boolean SUPPORTED = "Linux".equals(System.getProperty("os.name"));

  private static final int CLOCK_BOOTTIME = 7;
  private static final int TIMER_ABSTIME = 1;
  private static final int SIGEV_THREAD_ID = 4;
  private static final int SIGKILL = 9;
  private static final int SIGALRM = 14;
  private static final long NS_PER_SECOND = 1_000_000_000;
  private static final long MIN_SUSPENSION_NS = 100_000_000;

  private final Clock clock;

  /** Holds a struct sigevent, itimerspec or timespec. */
  private final MemorySegment buffer = Arena.ofAuto().allocate(JAVA_LONG, 8);

  private volatile @Nullable MemorySegment timerId;

  /** CLOCK_BOOTTIME minus the monotonic clock. It grows by the length of each suspension. */
  private long bootOffsetNs;

  private long lastResumeNs = Long.MIN_VALUE;

  public LinuxKillTimer(Clock clock) {
    this.clock = clock;
  }

  /** Creates the timer for the calling thread. */
  public void open() {
    callChecked("timer_create", this::createTimer);
    measureBootOffsetNs(); // The first call is slow, and so imprecise.
    bootOffsetNs = measureBootOffsetNs();
    setDeadline(Long.MAX_VALUE); // Links the function before the first send.
  }

  @Override
  public void setDeadline(long deadlineNs) {
    long bootTimeNs = deadlineNs == Long.MAX_VALUE ? 0 : deadlineNs + bootOffsetNs;
    buffer.fill((byte) 0);
    buffer.setAtIndex(JAVA_LONG, 2, bootTimeNs / NS_PER_SECOND); // it_value.tv_sec
    buffer.setAtIndex(JAVA_LONG, 3, bootTimeNs % NS_PER_SECOND); // it_value.tv_nsec
    MemorySegment id = Objects.requireNonNull(timerId);
    callChecked(
        "timer_settime",
        () -> (int) Libc.TIMER_SETTIME.invokeExact(id, TIMER_ABSTIME, buffer, MemorySegment.NULL));
  }

  @Override
  public boolean wasSuspendedSince(long timeNs) {
    long offsetNs = measureBootOffsetNs();
    if (offsetNs > bootOffsetNs + MIN_SUSPENSION_NS) {
      lastResumeNs = clock.getMonotonicNs();
    }
    bootOffsetNs = Math.max(bootOffsetNs, offsetNs);
    return lastResumeNs >= timeNs;
  }

  /** May be called by any thread, once the timer's own has ended. */
  @Override
  public void close() {
    MemorySegment id = timerId;
    if (id != null) {
      callChecked("timer_delete", () -> (int) Libc.TIMER_DELETE.invokeExact(id));
    }
  }

  private int createTimer() throws Throwable {
    int signal = SIGKILL;
    if (ProcessHandle.current().pid() == 1) {
      // The first process of a container ignores its own SIGKILL, but does run a handler.
      signal = SIGALRM;
      Libc.linkFunction("signal", JAVA_INT, ADDRESS).invoke(signal, Libc.findSymbol("_exit"));
    }
    buffer.setAtIndex(JAVA_INT, 2, signal); // sigev_signo
    buffer.setAtIndex(JAVA_INT, 3, SIGEV_THREAD_ID); // sigev_notify
    buffer.setAtIndex(JAVA_INT, 4, (int) Libc.GETTID.invokeExact()); // sigev_notify_thread_id
    MemorySegment output = Arena.ofAuto().allocate(ADDRESS);
    int status = (int) Libc.TIMER_CREATE.invokeExact(CLOCK_BOOTTIME, buffer, output);
    timerId = status == 0 ? output.get(ADDRESS, 0) : null;
    return status;
  }

  /** A pause between the two readings can only lower the result. */
  private long measureBootOffsetNs() {
    callChecked(
        "clock_gettime", () -> (int) Libc.CLOCK_GETTIME.invokeExact(CLOCK_BOOTTIME, buffer));
    long bootTimeNs =
        buffer.getAtIndex(JAVA_LONG, 0) * NS_PER_SECOND + buffer.getAtIndex(JAVA_LONG, 1);
    return bootTimeNs - clock.getMonotonicNs();
  }

  private interface NativeCall {
    int invoke() throws Throwable;
  }

  private static void callChecked(String name, NativeCall call) {
    int status;
    try {
      status = call.invoke();
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call " + name, e);
    }
    if (status != 0) {
      throw new IllegalStateException(name + ": expected status 0, actual " + status);
    }
  }

  /** A class of its own, so that the event loops link the functions while the node starts. */
  private static final class Libc {
    static final MethodHandle GETTID = linkFunction("gettid");
    static final MethodHandle CLOCK_GETTIME = linkFunction("clock_gettime", JAVA_INT, ADDRESS);
    static final MethodHandle TIMER_CREATE =
        linkFunction("timer_create", JAVA_INT, ADDRESS, ADDRESS);
    static final MethodHandle TIMER_SETTIME =
        linkFunction("timer_settime", ADDRESS, JAVA_INT, ADDRESS, ADDRESS);
    static final MethodHandle TIMER_DELETE = linkFunction("timer_delete", ADDRESS);

    private Libc() {}

    @SuppressWarnings("restricted")
    static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
      return Linker.nativeLinker()
          .downcallHandle(findSymbol(name), FunctionDescriptor.of(JAVA_INT, parameters));
    }

    static MemorySegment findSymbol(String name) {
      return Linker.nativeLinker().defaultLookup().findOrThrow(name);
    }
  }
}
