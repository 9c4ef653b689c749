package dev.surety.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.connectors.ConnectionPool.Waiter;
import org.junit.jupiter.api.Test;

class ConnectionWaitersTest {
  private final ConnectionWaiters waiters = new ConnectionWaiters();
  private final Waiter first = addWaiter("busy");
  private final Waiter second = addWaiter("busy");
  private final Waiter other = addWaiter("quiet");

  @Test
  void streamKeepsItsPositionWhenACallTimesOut() {
    waiters.remove(first);

    assertThat(waiters.findNext(stream -> true)).isSameAs(second);
  }

  @Test
  void servedStreamGoesToTheEndOfTheRound() {
    waiters.remove(first);
    waiters.endTurn("busy");

    assertThat(waiters.findNext(stream -> true)).isSameAs(other);
  }

  private Waiter addWaiter(String stream) {
    var waiter =
        new Waiter() {
          @Override
          public String getStream() {
            return stream;
          }

          @Override
          public boolean tryUseConnection(PooledConnection connection) {
            throw new AssertionError("Unexpected connection");
          }

          @Override
          public void onConnectionFailure(String message) {
            throw new AssertionError(message);
          }
        };
    waiters.add(waiter);
    return waiter;
  }
}
