package dev.surety.core.port;

/**
 * What the archive has of a partition's log, as one leader knows it. Called on the partition's
 * thread. The node runs {@code Partition.runPending} after each change.
 */
public interface ArchivedLog {
  ArchivedLog EMPTY =
      new ArchivedLog() {
        @Override
        public long getArchivedIndex() {
          return 0;
        }

        @Override
        public long getUploadStartNs() {
          return Long.MIN_VALUE;
        }

        @Override
        public void requestUpload() {}
      };

  /** Returns an index up to which every restore of the current history has the log. */
  long getArchivedIndex();

  /**
   * Returns the monotonic time at which this process began its last completed upload, or
   * Long.MIN_VALUE. No restore had fenced the process by then.
   */
  long getUploadStartNs();

  /** Asks for an upload of everything that is committed, even if that is nothing. */
  void requestUpload();
}
