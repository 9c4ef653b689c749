package dev.surety.examples.platform;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.examples.platform.InvoiceProcessor.Subscription;
import dev.surety.examples.platform.MeterProcessor.Usage;
import dev.surety.examples.platform.ReviewProcessor.PullRequest;
import dev.surety.sdk.Event;
import dev.surety.testkit.Effect;
import dev.surety.testkit.FakeProvider;
import dev.surety.testkit.ProcessorTestKit;
import dev.surety.testkit.Reply;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PlatformTest {
  private static final String ORGANIZATION = "organization/acme";
  private static final String PROJECT = "project/1";
  private static final Duration PERIOD = Duration.ofDays(30);
  private static final Duration LIFETIME = Duration.ofHours(1);

  private final ProcessorTestKit kit =
      ProcessorTestKit.create(
          Instant.parse("2027-01-01T00:00:00Z"),
          List.of(
              MeterProcessor::new,
              InvoiceProcessor::new,
              SandboxProcessor::new,
              ReviewProcessor::new));
  private final FakeProvider payments = kit.addProvider("platform-payments");
  private final FakeProvider sandboxes = kit.addProvider("platform-sandboxes");
  private final FakeProvider model = kit.addProvider("platform-model");
  private final FakeProvider comments = kit.addProvider("platform-comments");

  @BeforeEach
  void startSubscription() {
    kit.append(ORGANIZATION, "subscription.started", new Subscription(PERIOD));
  }

  @Test
  void chargesPooledUsageOncePerPeriod() {
    payments.enqueueReplies(Reply.applied().afterLostResponse());

    kit.append(PROJECT, "usage.metered", new Usage(ORGANIZATION, 100));
    kit.advanceTime(PERIOD.minusDays(1));
    kit.append("project/2", "usage.metered", new Usage(ORGANIZATION, 20));
    kit.evict();
    kit.advanceTime(Duration.ofDays(2));

    assertThat(listCharges()).containsExactly(120L);
    assertThat(payments.getEffects()).extracting(Effect::account).containsExactly(ORGANIZATION);
  }

  @Test
  void addsDeclinedChargeToNextInvoice() {
    payments.enqueueReplies(Reply.declined("insufficient funds"));

    kit.append(PROJECT, "usage.metered", new Usage(ORGANIZATION, 100));
    kit.advanceTime(PERIOD.plusDays(1));
    kit.append(PROJECT, "usage.metered", new Usage(ORGANIZATION, 20));
    kit.advanceTime(PERIOD);

    assertThat(listCharges()).containsExactly(120L);
  }

  @Test
  void doesNotRepeatUnknownCharge() {
    payments.enqueueReplies(Reply.neverAnswered());

    kit.append(PROJECT, "usage.metered", new Usage(ORGANIZATION, 100));
    kit.advanceTime(PERIOD.multipliedBy(3));

    assertThat(listTypes(ORGANIZATION))
        .containsOnlyOnce("invoice.unknown", "surety.obligation.recorded");
  }

  @Test
  void ignoresUsageThatNoProjectHasSent() {
    kit.append(ORGANIZATION, "usage.reported", new Usage(ORGANIZATION, 100));
    kit.advanceTime(PERIOD.multipliedBy(2));

    assertThat(payments.getCallCount()).isZero();
  }

  @Test
  void billsSandboxAndDeletesItAfterItsLifetime() {
    openSandbox(createSandboxReply().afterLostResponse());
    kit.advanceTime(LIFETIME.minusMinutes(1));
    assertThat(listOperations()).containsExactly("create");
    kit.advanceTime(PERIOD.plusDays(1));

    assertThat(listOperations()).containsExactly("create", "delete");
    assertThat(sandboxes.getEffects().getLast().payload().path("id").asText()).isEqualTo("sb_1");
    assertThat(listCharges()).containsExactly(SandboxProcessor.PRICE_CENTS);
  }

  @Test
  void deletesSandboxThatWasClosedWhileBeingCreated() {
    openSandbox(createSandboxReply().afterPending(Duration.ofSeconds(30)));
    kit.append(PROJECT, "sandbox.closed", Map.of("name", "preview"));
    kit.advanceTime(Duration.ofMinutes(5));

    assertThat(listOperations()).containsExactly("create", "delete");
  }

  @Test
  void repeatsDeclinedDeletion() {
    openSandbox(createSandboxReply(), Reply.declined("busy"));
    kit.append(PROJECT, "sandbox.closed", Map.of("name", "preview"));
    kit.advanceTime(Duration.ofMinutes(1));

    assertThat(listOperations()).containsExactly("create", "delete");
    assertThat(kit.getTimers(PROJECT)).isEmpty();
  }

  @Test
  void neitherBillsNorDeletesDeclinedSandbox() {
    openSandbox(Reply.declined("no capacity"));
    kit.advanceTime(PERIOD.multipliedBy(2));

    assertThat(listTypes(PROJECT)).contains("sandbox.failed");
    assertThat(listOperations()).isEmpty();
    assertThat(listCharges()).isEmpty();
  }

  @Test
  void billsAndDeletesUnknownSandboxOnceItIsFound() {
    openSandbox(Reply.neverAnswered());
    kit.advanceTime(Duration.ofDays(2));
    assertThat(listTypes(PROJECT)).contains("sandbox.unknown").doesNotContain("sandbox.failed");

    kit.resolveAsFulfilled(kit.getOutcomes(PROJECT).getFirst().obligation(), Map.of("id", "sb_1"));
    kit.advanceTime(PERIOD.multipliedBy(2));

    assertThat(listTypes(PROJECT)).containsOnlyOnce("sandbox.deleted");
    assertThat(listCharges()).containsExactly(SandboxProcessor.PRICE_CENTS);
  }

  @Test
  void reportsUnknownSandboxAsFailedOnceItIsDenied() {
    openSandbox(Reply.neverAnswered());
    kit.advanceTime(Duration.ofDays(2));

    kit.resolveAsExpired(kit.getOutcomes(PROJECT).getFirst().obligation());

    assertThat(listTypes(PROJECT)).containsSubsequence("sandbox.unknown", "sandbox.failed");
  }

  @Test
  void doesNotReportUnknownCommentAsFailed() {
    model.enqueueReplies(Reply.applied(Map.of("text", "Add a test.")));
    comments.enqueueReplies(Reply.neverAnswered());

    kit.append(PROJECT, "pull_request.opened", new PullRequest(ORGANIZATION, "shop", 7, "+x"));
    kit.advanceTime(Duration.ofDays(2));

    assertThat(listTypes(PROJECT)).contains("review.unknown").doesNotContain("review.failed");
  }

  @Test
  void postsResultOfModelOnce() {
    model.enqueueReplies(Reply.applied(Map.of("text", "Add a test.")));
    comments.enqueueReplies(Reply.applied().afterLostResponse());

    kit.append(PROJECT, "pull_request.opened", new PullRequest(ORGANIZATION, "shop", 7, "+x"));
    kit.advanceTime(Duration.ofMinutes(1));

    assertThat(comments.getEffects())
        .extracting(effect -> effect.payload().at("/comment/body").asText())
        .containsExactly("Add a test.");
    assertThat(listTypes(PROJECT)).containsOnlyOnce("review.posted");
  }

  @Test
  void postsNothingIfModelDeclines() {
    model.enqueueReplies(Reply.declined("too long"));

    kit.append(PROJECT, "pull_request.opened", new PullRequest(ORGANIZATION, "shop", 7, "+x"));

    assertThat(comments.getCallCount()).isZero();
    assertThat(listTypes(PROJECT)).containsOnlyOnce("review.failed");
  }

  private static Reply createSandboxReply() {
    return Reply.applied(Map.of("id", "sb_1"));
  }

  private void openSandbox(Reply... replies) {
    sandboxes.enqueueReplies(replies);
    kit.append(
        PROJECT,
        "sandbox.opened",
        new SandboxProcessor.Request(ORGANIZATION, "preview", "ubuntu", LIFETIME));
  }

  private List<Long> listCharges() {
    return payments.getEffects().stream().map(it -> it.payload().path("cents").asLong()).toList();
  }

  private List<String> listOperations() {
    return sandboxes.getEffects().stream().map(Effect::operation).toList();
  }

  private List<String> listTypes(String stream) {
    return kit.getEvents(stream).stream().map(Event::type).toList();
  }
}
