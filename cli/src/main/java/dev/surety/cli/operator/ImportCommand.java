package dev.surety.cli.operator;

import dev.surety.client.NewEvent;
import dev.surety.client.SuretyClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;

/** Appends a file of events as history. */
@Command(
    name = "import",
    description = {
      "Import history that builds state and causes no effects.",
      "The input is that of `append`. Running the command again stores nothing twice."
    })
public final class ImportCommand extends AppendCommand {
  @Override
  CompletableFuture<List<Long>> sendBatch(
      SuretyClient client, String streamName, List<NewEvent> events) {
    return CompletableFuture.supplyAsync(
        () -> client.getAdmin().importEvents(streamName, events), Thread::startVirtualThread);
  }
}
