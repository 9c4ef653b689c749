package dev.surety.client;

import java.util.concurrent.Semaphore;

/** What one request holds of a client's limits while it has an attempt in flight. */
record RequestPermits(Semaphore requests, Semaphore uploads, int uploadBytes) {
  void acquirePermits() throws InterruptedException {
    // A fair semaphore would queue even a request for no permits.
    if (uploadBytes > 0) {
      uploads.acquire(uploadBytes);
    }
    try {
      requests.acquire();
    } catch (InterruptedException e) {
      uploads.release(uploadBytes);
      throw e;
    }
  }

  void releasePermits() {
    requests.release();
    uploads.release(uploadBytes);
  }
}
