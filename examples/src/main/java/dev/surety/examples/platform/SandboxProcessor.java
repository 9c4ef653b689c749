package dev.surety.examples.platform;

import dev.surety.examples.platform.MeterProcessor.Usage;
import dev.surety.sdk.Event;
import dev.surety.sdk.Finding;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.Outcome;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.StartPosition;
import dev.surety.sdk.StateKey;
import dev.surety.sdk.Timer;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;

/** Creates a sandbox, bills it, and deletes it when it is closed or its lifetime is over. */
@ProcessorSpec(
    id = SandboxProcessor.ID,
    version = 2,
    start = StartPosition.EARLIEST,
    eventTypes = {"sandbox.opened", "sandbox.closed", Outcome.EVENT_TYPE, Finding.EVENT_TYPE},
    timerNames = "teardown/*")
public final class SandboxProcessor implements Processor {
  static final String ID = "platform-sandbox";
  static final long PRICE_CENTS = 25;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);
  private static final StateKey<Sandbox> SANDBOX = StateKey.of("sandbox", Sandbox.class);

  record Request(String organization, String name, String image, Duration lifetime) {
    Request {
      Objects.requireNonNull(organization, "organization");
      Objects.requireNonNull(name, "name");
      Objects.requireNonNull(image, "image");
      Objects.requireNonNull(lifetime, "lifetime");
    }
  }

  enum Stage {
    CREATING,
    CLOSED_WHILE_CREATING,
    RUNNING,
    DELETING
  }

  /** {@code id} is the provider's, and is empty until the sandbox exists. */
  record Sandbox(Request request, Stage stage, String id) {}

  @Override
  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("sandbox.opened")) {
      createSandbox(event.dataAs(Request.class), context);
    } else if (event.type().equals("sandbox.closed")) {
      context
          .get(SANDBOX.forId(event.data().required("name").asText()))
          .ifPresent(sandbox -> closeSandbox(sandbox, context));
    } else if (event.timer().isPresent()) {
      // The timer of an earlier sandbox with this name may have fired before it was cancelled.
      Timer timer = event.timer().orElseThrow();
      context
          .get(SANDBOX.forId(timer.name().substring("teardown/".length())))
          .filter(sandbox -> sandbox.id().equals(timer.dataAs(String.class)))
          .ifPresent(sandbox -> closeSandbox(sandbox, context));
    } else {
      event
          .outcome()
          .or(
              () ->
                  event.finding().filter(SandboxProcessor::resolvesCreation).map(Finding::outcome))
          .filter(outcome -> outcome.obligation().processorId().equals(ID))
          .ifPresent(outcome -> handleOutcome(outcome, event, context));
    }
  }

  private static boolean resolvesCreation(Finding finding) {
    return !finding.isCorrection() && finding.outcome().obligation().operation().equals("create");
  }

  private static void createSandbox(Request request, ProcessorContext context) {
    if (context.get(SANDBOX.forId(request.name())).isPresent()) {
      context.emitEvent("sandbox.rejected", Map.of("name", request.name()));
      return;
    }
    storeSandbox(request, Stage.CREATING, "", context);
    callProvider(
        "create", request, Map.of("name", request.name(), "image", request.image()), context);
  }

  private static void closeSandbox(Sandbox sandbox, ProcessorContext context) {
    Request request = sandbox.request();
    if (sandbox.stage() == Stage.CREATING) {
      storeSandbox(request, Stage.CLOSED_WHILE_CREATING, "", context);
    } else if (sandbox.stage() == Stage.RUNNING) {
      context.cancelTimer("teardown/" + request.name());
      storeSandbox(request, Stage.DELETING, sandbox.id(), context);
      callProvider("delete", request, Map.of("id", sandbox.id()), context);
    }
  }

  private static void handleOutcome(Outcome outcome, Event event, ProcessorContext context) {
    String name = outcome.obligation().target();
    Sandbox sandbox = context.get(SANDBOX.forId(name)).orElse(null);
    boolean isCreation = outcome.obligation().operation().equals("create");
    if (sandbox == null || (isCreation && !sandbox.id().isEmpty())) {
      return; // The finding concerns a sandbox that version 1 has reported as failed.
    }
    Request request = sandbox.request();
    if (isCreation && outcome instanceof Outcome.Fulfilled created) {
      context.emitEvent("usage.metered", new Usage(request.organization(), PRICE_CENTS));
      String id = created.result().required("id").asText();
      Duration lifetime = sandbox.stage() == Stage.CREATING ? request.lifetime() : Duration.ZERO;
      storeSandbox(request, Stage.RUNNING, id, context);
      context.setTimer("teardown/" + name, event.time().plus(lifetime), id);
    } else if (isCreation && outcome instanceof Outcome.Unknown) {
      // The sandbox may exist, so its state stays until an operator's finding.
      context.emitEvent("sandbox.unknown", Map.of("name", name));
    } else if (!isCreation && !(outcome instanceof Outcome.Fulfilled)) {
      // Deleting by id is safe to repeat, also after an unknown outcome.
      storeSandbox(request, Stage.RUNNING, sandbox.id(), context);
      context.setTimer("teardown/" + name, event.time().plus(RETRY_DELAY), sandbox.id());
    } else {
      context.remove(SANDBOX.forId(name));
      context.emitEvent(isCreation ? "sandbox.failed" : "sandbox.deleted", Map.of("name", name));
    }
  }

  private static void storeSandbox(
      Request request, Stage stage, String id, ProcessorContext context) {
    context.set(SANDBOX.forId(request.name()), new Sandbox(request, stage, id));
  }

  private static void callProvider(
      String operation, Request request, Object payload, ProcessorContext context) {
    context.recordObligation(
        Obligation.of("platform-sandboxes", request.name(), payload)
            .withOperation(operation)
            .withAccount(request.organization()));
  }
}
