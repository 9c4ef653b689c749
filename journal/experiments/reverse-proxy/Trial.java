import dev.surety.client.NewEvent;
import dev.surety.client.SuretyClient;

/** Appends 9 MB at once, and then one event a second beside a tail that is idle for 70 s. */
void main() throws Exception {
  Path tokenFile = Path.of(System.getenv("SURETY_TOKEN_FILE"));
  try (var client = SuretyClient.builder(System.getenv("SURETY_NODES")).tokenFile(tokenFile).build();
      var tail = client.tail("java/idle", 0)) {
    var record = CompletableFuture.supplyAsync(tail::readNext);
    IntStream.range(0, 300)
        .mapToObj(i -> client.appendAsync("java/" + i % 3, NewEvent.of("" + i, "t", "x".repeat(30_000))))
        .toList()
        .forEach(CompletableFuture::join);
    long maxMs = 0;
    for (int index = 0; index < 70; index++) {
      long startMs = System.currentTimeMillis();
      client.append("java/slow", NewEvent.of("" + index, "t", 1));
      maxMs = Math.max(maxMs, System.currentTimeMillis() - startMs);
      Thread.sleep(1000);
    }
    client.append("java/idle", NewEvent.of("last", "t", 1));
    IO.println("tail: " + record.get(30, TimeUnit.SECONDS).type() + ", longest append: " + maxMs + " ms");
  }
}
