package dev.surety.archive;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** Lets a test wait for a writer's reports. */
public final class RecordingListener implements ArchiveWriter.Listener {
  private static final int TIMEOUT_SECONDS = 90;

  private final BlockingQueue<Upload> uploads = new LinkedBlockingQueue<>();
  private final AtomicInteger retryCount = new AtomicInteger();
  private final CountDownLatch fence = new CountDownLatch(1);

  @Override
  public void onUpload(Upload upload) {
    uploads.add(upload);
  }

  @Override
  public void onRetry(Exception cause) {
    retryCount.incrementAndGet();
  }

  @Override
  public void onFenced(ArchiveException cause) {
    fence.countDown();
  }

  public Upload awaitUpload() throws InterruptedException {
    Upload upload = uploads.poll(TIMEOUT_SECONDS, SECONDS);
    assertThat(upload).as("an upload").isNotNull();
    return upload;
  }

  public void awaitArchivedIndex(int group, long index) throws InterruptedException {
    long archivedIndex = 0;
    while (archivedIndex < index) {
      archivedIndex = awaitUpload().archivedIndexes().getOrDefault(group, 0L);
    }
  }

  public void awaitFence() throws InterruptedException {
    assertThat(fence.await(TIMEOUT_SECONDS, SECONDS)).as("the writer is fenced").isTrue();
  }

  public int getRetryCount() {
    return retryCount.get();
  }
}
