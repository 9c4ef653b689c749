package dev.surety.harness.provider;

import java.util.List;

/** The mocks for the rest connector, and the resolver of their tokens. */
public final class RestMocks {
  /** Has keys, a lookup and an abort, and requires tokens. */
  public static final String PAYMENTS = "rest-payments";

  /** Has only a lookup. */
  public static final String CHAT = "rest-chat";

  /** Is repeatable, and requires tokens. */
  public static final String MODEL = "rest-model";

  public static final String RESOLVER = "resolver";
  public static final List<String> NAMES = List.of(PAYMENTS, CHAT, MODEL);
  public static final List<String> OPERATIONS = List.of("create", "update");

  /** Every token starts with this, so that a test can search files for it. */
  public static final String TOKEN_PREFIX = "mocktoken.";

  static final MockContract REPEATABLE = new MockContract(null, null, false, 5_000L, false, 0);

  private RestMocks() {}

  public static List<ProviderMock> createAll(MockContext.Factory contexts) {
    return List.of(
        new RestMock(contexts.create(PAYMENTS, Behavior.BALSA), MockContract.PAYMENTS, true),
        new RestMock(contexts.create(CHAT, Behavior.BALSA), MockContract.CHAT_NO_DEADLINE, false),
        new RestMock(contexts.create(MODEL, Behavior.BALSA), REPEATABLE, true),
        createResolver(contexts));
  }

  static ProviderMock createResolver(MockContext.Factory contexts) {
    return new ResolverMock(contexts.create(RESOLVER, Behavior.BALSA.withRequestsPerSecond(0)));
  }

  public static boolean isRepeatable(String provider) {
    return provider.equals(MODEL) || provider.equals(PlatformMock.MODEL);
  }
}
