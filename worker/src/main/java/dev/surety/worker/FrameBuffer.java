package dev.surety.worker;

/** The array for the frames of one direction of a connection. Not thread-safe. */
final class FrameBuffer {
  private static final int MIN_BYTES = 16 << 10;

  /** A worker keeps two for each node, so a larger frame gets an array of its own. */
  private final long maxKeptBytes =
      Math.max(128 << 10, Math.min(512 << 10, Runtime.getRuntime().maxMemory() / 1000));

  private byte[] kept = new byte[MIN_BYTES];

  /** Returns an array of at least {@code length} bytes, which the next call may return again. */
  byte[] getArray(int length) {
    if (length > kept.length) {
      if (length > maxKeptBytes) {
        return new byte[length];
      }
      kept = new byte[(int) Math.min(maxKeptBytes, 2L * length)];
    }
    return kept;
  }
}
