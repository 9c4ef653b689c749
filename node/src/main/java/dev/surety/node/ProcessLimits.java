package dev.surety.node;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.surety.core.memory.NodeMemory;
import java.lang.management.ManagementFactory;

/** The limits of this process, and the division of its descriptors. */
public final class ProcessLimits {
  public static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
  public static final NodeMemory MEMORY = new NodeMemory(HEAP_BYTES);

  /** For jars, selectors, log segments and the connections to peers. */
  private static final int FIXED_DESCRIPTOR_COUNT = 224;

  private static final int SHARED_DESCRIPTOR_COUNT =
      Math.clamp(readDescriptorLimit() - FIXED_DESCRIPTOR_COUNT, 128, 1 << 20);

  /** An idle connection, with its TLS session. */
  private static final int CONNECTION_BYTES = 16 << 10;

  /** A request line and headers of the maximum size, and the buffers of TLS. */
  private static final int ANONYMOUS_CONNECTION_BYTES = 128 << 10;

  public static final int API_CONNECTION_COUNT =
      (int) Math.min(SHARED_DESCRIPTOR_COUNT * 6L / 16, HEAP_BYTES / 3 / CONNECTION_BYTES);

  public static final int ANONYMOUS_CONNECTION_COUNT =
      (int) (MEMORY.anonymousConnectionBytes / ANONYMOUS_CONNECTION_BYTES);

  /** Tails and workers are never evicted, so they must leave connections for requests. */
  public static final int TAIL_COUNT = Math.min(20_000, API_CONNECTION_COUNT / 2);

  public static final int WORKER_COUNT = Math.min(4096, API_CONNECTION_COUNT / 4);
  public static final int STORAGE_FILE_COUNT = SHARED_DESCRIPTOR_COUNT * 5 / 16;
  public static final int PROVIDER_CONNECTION_COUNT = SHARED_DESCRIPTOR_COUNT * 4 / 16;
  public static final int PEER_HANDSHAKE_COUNT = Math.min(256, SHARED_DESCRIPTOR_COUNT / 16);

  private ProcessLimits() {}

  private static long readDescriptorLimit() {
    return ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getMaxFileDescriptorCount();
  }
}
