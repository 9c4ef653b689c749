package dev.surety.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.surety.client.Transport.Reply;
import dev.surety.client.Transport.Response;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one request, on the caller's thread. A retry follows a failure. A hedge is a copy
 * for another node while every unanswered attempt is on a suspected node or a deposed leader. The
 * first success wins, and a failure is reported only once no attempt is unanswered.
 *
 * <p>Times are in milliseconds since the request's start.
 */
final class RequestExecution<T> {
  private static final long PROBE_DELAY_MS = 150;
  private static final long CHECK_INTERVAL_MS = 50;
  private static final long MAX_BACKOFF_MS = 1000;
  private static final int MAX_UNANSWERED_ATTEMPTS = 3;
  private static final long UPLOAD_BYTES_PER_TIMEOUT = 1 << 20;

  /**
   * @param activityMs when it was sent, or when the last part of its response arrived
   * @param progressMs the start of its timeout
   */
  private record Attempt<T>(
      String url,
      boolean sentToLeader,
      AtomicLong activityMs,
      AtomicLong progressMs,
      CompletableFuture<HttpResponse<Reply<T>>> response) {}

  private final Transport transport;
  private final NodeDirectory nodes;
  private final Request request;
  private final Transport.BodyType<T> bodyType;
  private final long startNs;
  private final CommandDeadline deadline;
  private final List<Attempt<T>> unanswered = new ArrayList<>(1);
  private final Semaphore completions = new Semaphore(0);

  /** By node URL: the end of the Retry-After of its 503. */
  private final Map<String, Long> retryTimesMs = new HashMap<>();

  /** The nodes that have failed since the request last went round all of them. */
  private final Set<String> failedUrls = new HashSet<>();

  /** The addresses at which a server other than a node has answered. */
  private final Set<String> foreignUrls = new HashSet<>();

  private @Nullable AttemptFailure failure;
  private long nextAttemptMs;
  private long timeoutMs;
  private long retryTimeoutMs;
  private int failureCount;
  private boolean ambiguous;
  private boolean refused;

  RequestExecution(
      Transport transport, Request request, Transport.BodyType<T> bodyType, long startNs) {
    this.transport = transport;
    this.nodes = transport.getNodes();
    this.request = request;
    this.bodyType = bodyType;
    this.startNs = startNs;
    deadline = new CommandDeadline(transport);
    timeoutMs = transport.getRequestTimeoutMs();
    retryTimeoutMs = transport.getRetryTimeoutMs();
  }

  /** Hedges share their request's permit, because a silent node may be holding all the others. */
  Response<T> runAttempts(Semaphore permits, UploadLimiter uploads) throws InterruptedException {
    try {
      return repeatAttempts(permits, uploads);
    } finally {
      deadline.waitForAbandonedAttempts();
    }
  }

  private Response<T> repeatAttempts(Semaphore permits, UploadLimiter uploads)
      throws InterruptedException {
    while (true) {
      Response<T> response =
          request.isLarge() ? runLimitedAttempt(permits, uploads) : runAttempt(permits);
      if (response != null) {
        return response;
      }
      if (selectNode() == null) {
        long nowMs = getElapsedMs();
        long firstRetryMs =
            retryTimesMs.values().stream().filter(ms -> ms > nowMs).min(Long::compare).orElse(0L);
        nextAttemptMs = Math.max(nextAttemptMs, firstRetryMs);
      }
      if (!canRepeat()) {
        throw new SuretyException(
            Objects.requireNonNull(failure), ambiguous && !request.method().equals("GET"));
      }
      Thread.sleep(Math.max(0, nextAttemptMs - getElapsedMs()));
    }
  }

  private @Nullable Response<T> runLimitedAttempt(Semaphore permits, UploadLimiter uploads)
      throws InterruptedException {
    String stream = request.stream();
    UploadLimiter.Permit permit =
        uploads.acquirePermit(
            () -> stream == null ? NodeDirectory.UNKNOWN_PARTITION : nodes.findPartition(stream),
            transport::startPartitionCountLookup,
            request.body().bytes.length);
    // The wait for uploads that succeed is no failure of this request.
    retryTimeoutMs += NANOSECONDS.toMillis(permit.progressNs);
    Response<T> response = null;
    try {
      if (failure == null && getElapsedMs() > retryTimeoutMs + timeoutMs) {
        throw new SuretyException(
            0,
            "Not sent, because earlier large requests kept failing for the retry timeout",
            false,
            null);
      }
      response = failure == null || canRepeat() ? runAttempt(permits) : null;
      return response;
    } finally {
      permit.release(response != null);
    }
  }

  /** Returns null if the attempt and its hedges have failed. */
  private @Nullable Response<T> runAttempt(Semaphore permits) throws InterruptedException {
    if (transport.isClosed()) {
      throw new SuretyException(0, "The client is closed", ambiguous, null);
    }
    permits.acquire();
    try {
      sendAttempt(selectFirstNode());
      return waitForAttempts();
    } finally {
      permits.release();
      unanswered.forEach(this::cancelAttempt);
    }
  }

  /** A request that cannot be hedged goes to a node that has just answered a probe. */
  private String selectFirstNode() throws InterruptedException {
    String url;
    // The only eligible node may have left the cluster during the backoff.
    while ((url = selectNode()) == null) {
      Thread.sleep(CHECK_INTERVAL_MS);
    }
    if (request.repetition() != Request.Repetition.CONCURRENT) {
      for (int count = 1; count < MAX_UNANSWERED_ATTEMPTS && !nodes.confirmNode(url); count++) {
        url = Objects.requireNonNullElse(selectNode(), url);
      }
      // Every node seems silent to a slow client, so the first one that answers is the choice.
      while (nodes.getHealth(url).isSilent() && getElapsedMs() < timeoutMs) {
        Thread.sleep(CHECK_INTERVAL_MS);
        url = Objects.requireNonNullElse(selectNode(), url);
      }
    }
    return url;
  }

  private @Nullable String selectNode() {
    long nowMs = getElapsedMs();
    Predicate<String> isEligible =
        url ->
            retryTimesMs.getOrDefault(url, 0L) <= nowMs
                && unanswered.stream().noneMatch(attempt -> attempt.url.equals(url));
    String untried =
        nodes.selectNode(request.stream(), isEligible.and(url -> !failedUrls.contains(url)));
    if (failedUrls.isEmpty() || (untried != null && !nodes.getHealth(untried).isSuspected())) {
      return untried;
    }
    failedUrls.clear();
    return nodes.selectNode(request.stream(), isEligible);
  }

  private void sendAttempt(String url) throws InterruptedException {
    Request sent;
    try {
      sent = request.isCommand() ? deadline.addDeadline(url, request, timeoutMs) : request;
    } catch (ExecutionException | TimeoutException e) {
      recordFailure(
          url,
          AttemptFailure.fromException(url, e.getCause() == null ? e : e.getCause()).asUnsent());
      return;
    }
    boolean sentToLeader = url.equals(nodes.findLeader(request.stream()));
    var progressMs = new AtomicLong(getElapsedMs());
    var activityMs = new AtomicLong(getElapsedMs());
    Runnable onProgress =
        () -> {
          activityMs.set(getElapsedMs());
          progressMs.set(getElapsedMs());
        };
    var response = transport.sendRequest(url, sent, bodyType, onProgress);
    unanswered.add(new Attempt<>(url, sentToLeader, activityMs, progressMs, response));
    response.whenComplete((value, error) -> completions.release());
  }

  /** Returns null once every attempt has failed. */
  private @Nullable Response<T> waitForAttempts() throws InterruptedException {
    while (true) {
      long waitStartMs = getElapsedMs();
      var unused = completions.tryAcquire(CHECK_INTERVAL_MS, MILLISECONDS);
      extendUploadTimeouts(getElapsedMs() - waitStartMs);
      for (Attempt<T> attempt : List.copyOf(unanswered)) {
        // HttpRequest's own timeout would not cover a stalled body.
        if (attempt.response.isDone() || getElapsedMs() - attempt.progressMs.get() >= timeoutMs) {
          unanswered.remove(attempt);
          Response<T> response = finishAttempt(attempt);
          if (response != null) {
            return response;
          }
        }
      }
      if (unanswered.isEmpty()) {
        return null;
      }
      hedgeRequest();
    }
  }

  /**
   * Uploads share the link, and the kernel keeps sending an abandoned one. So only a share of
   * {@code intervalMs} counts while many bytes are in flight, as long as that leaves time for a
   * repeat.
   */
  private void extendUploadTimeouts(long intervalMs) {
    long byteCount = transport.getUnansweredBytes();
    if (byteCount > UPLOAD_BYTES_PER_TIMEOUT
        && request.body().bytes.length > 0
        && !request.isCommand()
        && getElapsedMs() < getExtensionEndMs(timeoutMs, retryTimeoutMs)) {
      long extensionMs = intervalMs - intervalMs * UPLOAD_BYTES_PER_TIMEOUT / byteCount;
      unanswered.forEach(attempt -> attempt.progressMs.addAndGet(extensionMs));
    }
  }

  /**
   * An attempt expires within {@code timeoutMs} of its last extension. Its repeat only has to start
   * within {@code retryTimeoutMs}, so a quarter of that is enough of a reserve.
   */
  static long getExtensionEndMs(long timeoutMs, long retryTimeoutMs) {
    return retryTimeoutMs - timeoutMs - Math.min(timeoutMs, retryTimeoutMs / 4);
  }

  private void hedgeRequest() throws InterruptedException {
    if (request.repetition() == Request.Repetition.CONCURRENT
        && canRepeat()
        && getElapsedMs() >= nextAttemptMs
        && unanswered.stream().allMatch(this::isStalled)) {
      String url = selectNode();
      if (url != null && !nodes.getHealth(url).isSuspected()) {
        sendAttempt(url);
      }
    }
  }

  private boolean isStalled(Attempt<T> attempt) {
    if (getElapsedMs() - attempt.activityMs.get() < PROBE_DELAY_MS) {
      return false;
    }
    String leader = nodes.findLeader(request.stream());
    return nodes.detectFailure(attempt.url)
        || (attempt.sentToLeader && !leader.isEmpty() && !leader.equals(attempt.url));
  }

  private @Nullable Response<T> finishAttempt(Attempt<T> attempt) throws InterruptedException {
    String url = attempt.url;
    try {
      HttpResponse<Reply<T>> response = attempt.response.get(0, MILLISECONDS);
      T body = response.body().body();
      if (body != null) {
        response
            .headers()
            .firstValueAsLong("surety-partition-count")
            .ifPresent(count -> nodes.setPartitionCount((int) count));
        return new Response<>(url, response.headers(), body, ambiguous || !unanswered.isEmpty());
      }
      recordFailure(
          url,
          AttemptFailure.fromResponse(
              url, response.statusCode(), response.headers(), response.body().problem()));
    } catch (ExecutionException | TimeoutException e) {
      cancelAttempt(attempt);
      if (e instanceof TimeoutException && request.isLarge()) {
        // The kernel's send buffer hides whether an upload is still moving.
        timeoutMs *= 2;
      }
      recordFailure(
          url, AttemptFailure.fromException(url, e.getCause() == null ? e : e.getCause()));
    }
    return null;
  }

  private void recordFailure(String url, AttemptFailure newFailure) {
    int status = newFailure.status();
    if (newFailure.ambiguous()) {
      deadline.abandonAttempt();
    }
    failedUrls.add(url);
    if (newFailure.foreign()) {
      foreignUrls.add(url);
    }
    if (status == 0 || status >= 500 || newFailure.foreign()) {
      nodes.getHealth(url).recordFailure();
    }
    if (status == 0 || newFailure.foreign()) {
      // A node that fails at once causes no wait, and so no other probe.
      nodes.getHealth(url).startProbe();
    }
    if (failure == null || !refused) {
      failure = newFailure;
      refused =
          newFailure.foreign()
              ? nodes.selectNode(null, other -> !foreignUrls.contains(other)) == null
              : !SuretyException.isRetryable(status);
    }
    // An operator's command can be refused because of a change that followed its earlier attempt.
    ambiguous =
        (ambiguous || newFailure.ambiguous())
            && (request.isCommand() || !failure.appliesToAllCopies());
    long nowMs = getElapsedMs();
    long retryMs = nowMs + addJitter(newFailure.retryAfterMs());
    retryTimesMs.put(url, retryMs);
    long backoffMs = addJitter(Math.min(MAX_BACKOFF_MS, 10L << Math.min(failureCount++, 16)) / 2);
    // A 503 concerns one node. A 429 may concern the leader, to which every node would forward.
    nextAttemptMs =
        Math.max(nextAttemptMs, Math.max(nowMs + backoffMs, status == 429 ? retryMs : 0));
  }

  /** Adds up to half of {@code delayMs}, so that refused clients do not return together. */
  static long addJitter(long delayMs) {
    return delayMs + ThreadLocalRandom.current().nextLong(delayMs / 2 + 1);
  }

  private boolean canRepeat() {
    return !refused
        && !(ambiguous && request.repetition() == Request.Repetition.NEVER)
        && Math.max(nextAttemptMs, getElapsedMs()) <= retryTimeoutMs;
  }

  private void cancelAttempt(Attempt<T> attempt) {
    attempt.response.cancel(true);
    attempt.response.thenAccept(
        response -> {
          T body = response.body().body();
          if (body != null) {
            bodyType.discardBody().accept(body);
          }
        });
  }

  private long getElapsedMs() {
    return NANOSECONDS.toMillis(System.nanoTime() - startNs);
  }
}
