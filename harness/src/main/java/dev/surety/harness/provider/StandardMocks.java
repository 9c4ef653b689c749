package dev.surety.harness.provider;

import java.util.List;

/** The mocks that speak the http connector's protocol. */
public final class StandardMocks {
  public static final String PAYMENTS = "payments";
  public static final String SANDBOXES = "sandboxes";
  public static final String REVIEWS = "reviews";
  public static final String CHAT = "chat";

  /** Like chat, without enforces_deadline. */
  public static final String CHAT_NO_DEADLINE = "chat-no-deadline";

  public static final String INSTANT = "instant";
  public static final long INSTANT_KEY_RETENTION_MS = 300_000;

  private StandardMocks() {}

  public static List<ProviderMock> createAll(MockContext.Factory contexts) {
    return List.of(
        create(contexts, PAYMENTS, MockContract.PAYMENTS),
        create(contexts, SANDBOXES, MockContract.SANDBOXES),
        create(contexts, REVIEWS, MockContract.REVIEWS),
        create(contexts, CHAT, MockContract.CHAT),
        create(contexts, CHAT_NO_DEADLINE, MockContract.CHAT_NO_DEADLINE),
        new InstantMock(contexts.create(INSTANT, Behavior.INSTANT)));
  }

  private static ProviderMock create(
      MockContext.Factory contexts, String name, MockContract contract) {
    return new ContractMock(contexts.create(name, Behavior.BALSA), contract);
  }
}
