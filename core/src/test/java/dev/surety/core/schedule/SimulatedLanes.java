package dev.surety.core.schedule;

import dev.surety.core.port.Permit;
import dev.surety.core.port.PermitRequest;
import dev.surety.core.port.PermitRequest.Purpose;
import dev.surety.core.port.PermitSource;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;

/** Uses permits as the reconciler does: acquire, commit, start, call, complete, and retry. */
final class SimulatedLanes {
  record Reply(Evidence evidence, double latencySeconds) {
    Reply(EvidenceKind kind, double latencySeconds) {
      this(Evidence.newBuilder().setKind(kind).build(), latencySeconds);
    }
  }

  /** Obligations that are sent one after another. */
  final class Lane {
    final int nodeIndex;
    final String stream;
    String account = "";
    String target;
    int remainingCount = 1;
    long streamOpenCount = 1;
    double recordedSeconds = time.getSeconds();
    double finishedSeconds = Double.POSITIVE_INFINITY;
    PermitSource.Ticket ticket;
    private final SimulatedProcess process;
    private Purpose purpose = Purpose.SEND;
    private int attemptCount;
    private double backoffSeconds = 0.1;

    Lane(int nodeIndex, String stream) {
      this.nodeIndex = nodeIndex;
      this.stream = stream;
      target = stream;
      process = processes.apply(nodeIndex);
      process.schedule(0, this::acquirePermit);
    }

    double getLatencySeconds() {
      return finishedSeconds - recordedSeconds;
    }

    private void acquirePermit() {
      long waitingMs = (long) ((time.getSeconds() - recordedSeconds) * 1000);
      var request =
          new PermitRequest(
              "p",
              account,
              stream,
              target,
              purpose,
              Long.MAX_VALUE,
              waitingMs,
              streamOpenCount,
              attemptCount);
      Permit permit = process.getPermits().tryAcquire(request);
      if (permit == null) {
        queuedCount++;
        ticket = process.getPermits().enqueue(request, granted -> commitAttempt(request, granted));
      } else {
        commitAttempt(request, permit);
      }
    }

    private void commitAttempt(PermitRequest request, Permit permit) {
      if (random.nextDouble() < commitFailureProbability) {
        permit.cancel();
        process.schedule(0.01, this::acquirePermit);
      } else {
        process.schedule(commitSeconds.applyAsDouble(nodeIndex), () -> startCall(request, permit));
      }
    }

    private void startCall(PermitRequest request, Permit permit) {
      permit.recordCommit();
      attemptCount++;
      if (failsToConnect.test(request) || !permit.tryStart()) {
        permit.complete(Evidence.newBuilder().setKind(EvidenceKind.EVIDENCE_KIND_NOT_SENT).build());
        process.schedule(0.025, this::acquirePermit);
        return;
      }
      Reply reply = provider.apply(request);
      double start = time.getSeconds();
      EvidenceKind kind = reply.evidence().getKind();
      log.calls()
          .add(new CallLog.Call(request, nodeIndex, start, start + reply.latencySeconds(), kind));
      process.schedule(
          reply.latencySeconds(),
          () -> {
            permit.complete(reply.evidence());
            handleReply(kind, start);
          });
    }

    private void handleReply(EvidenceKind kind, double start) {
      if (kind == EvidenceKind.EVIDENCE_KIND_UNKNOWN) {
        purpose = Purpose.DOUBT;
        backoffSeconds = Math.min(maxBackoffSeconds, backoffSeconds * 2);
        process.schedule(backoffSeconds, this::acquirePermit);
      } else if (kind != EvidenceKind.EVIDENCE_KIND_APPLIED) {
        acquirePermit();
      } else if (--remainingCount > 0) {
        purpose = Purpose.SEND;
        attemptCount = 0;
        acquirePermit();
      } else {
        finishedSeconds = start;
      }
    }
  }

  final CallLog log = new CallLog(new ArrayList<>());
  Function<PermitRequest, Reply> provider =
      request -> new Reply(EvidenceKind.EVIDENCE_KIND_APPLIED, 0.05);

  /** Such a call ends without a start of its permit, which needs an open connection. */
  Predicate<PermitRequest> failsToConnect = request -> false;

  IntToDoubleFunction commitSeconds;
  double commitFailureProbability;
  double maxBackoffSeconds = 10;

  /** Requests for which no permit was on hand. */
  int queuedCount;

  private final VirtualTime time;
  private final Random random;
  private final IntFunction<SimulatedProcess> processes;
  private int nextStreamNumber;

  SimulatedLanes(VirtualTime time, Random random, IntFunction<SimulatedProcess> processes) {
    this.time = time;
    this.random = random;
    this.processes = processes;
    commitSeconds = nodeIndex -> random.nextDouble(0.001, 0.005);
  }

  /** The caller may change the lane's fields until time advances. */
  Lane addLane(int nodeIndex, String stream) {
    return new Lane(nodeIndex, stream);
  }

  /** Adds streams with one obligation each, recorded a minute ago, in turn to the first nodes. */
  List<Lane> addBacklog(int streamCount, int nodeCount) {
    List<Lane> lanes = new ArrayList<>();
    for (int index = 0; index < streamCount; index++) {
      Lane lane = addLane(index % nodeCount, "backlog-" + nextStreamNumber++);
      lane.recordedSeconds -= 60;
      lanes.add(lane);
    }
    return lanes;
  }

  /** Adds new streams as a Poisson process. The result fills as time advances. */
  List<Lane> addArrivals(double perSecond, double seconds, int nodeCount) {
    List<Lane> lanes = new ArrayList<>();
    for (double delay = 0; delay < seconds; delay += random.nextExponential() / perSecond) {
      time.schedule(
          delay,
          () -> lanes.add(addLane(random.nextInt(nodeCount), "quiet-" + nextStreamNumber++)));
    }
    return lanes;
  }

  static double getLatencyQuantile(List<Lane> lanes, double quantile) {
    double[] latencies = lanes.stream().mapToDouble(Lane::getLatencySeconds).sorted().toArray();
    return latencies[(int) Math.ceil(quantile * latencies.length) - 1];
  }
}
