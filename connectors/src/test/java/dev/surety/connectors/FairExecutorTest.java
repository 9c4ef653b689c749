package dev.surety.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FairExecutorTest {
  @Test
  void runsASmallTaskBeforeTheBacklogOfAnotherOwner() {
    var executor = new FairExecutor("test", /* coresPerThread= */ Integer.MAX_VALUE);
    var started = new CompletableFuture<Void>();
    var release = new CompletableFuture<Void>();
    executor.submitTask(
        "heavy",
        1,
        () -> {
          started.complete(null);
          release.join();
        });
    started.join();
    List<String> owners = new ArrayList<>();
    List<CompletableFuture<Void>> results = new ArrayList<>();
    for (String owner : List.of("heavy", "heavy", "heavy", "light")) {
      int byteCount = owner.equals("heavy") ? 1 << 20 : 128 << 10;
      results.add(
          CompletableFuture.runAsync(
              () -> owners.add(owner), executor.createExecutor(owner, byteCount)));
    }

    release.complete(null);
    results.forEach(CompletableFuture::join);

    assertThat(owners).containsExactly("light", "heavy", "heavy", "heavy");
  }
}
