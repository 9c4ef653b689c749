package dev.surety.cli.operator;

import dev.surety.cli.operator.Converters.TextConverter;
import dev.surety.client.Selection;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Selects what a recovery has withheld. Selecting everything takes an option of its own. */
final class WithheldSelection {
  @Option(names = "--dry-run", description = "List what would happen, and change nothing.")
  boolean dryRun;

  @Mixin private SelectionOptions streams;

  @Option(names = "--processor", paramLabel = "ID", converter = TextConverter.class)
  private @Nullable String processorId;

  @Option(names = "--all", description = "Select everything that the recovery has withheld.")
  private boolean selectsAll;

  boolean hasSelection() {
    return selectsAll || processorId != null || streams.hasSelection();
  }

  Selection toSelection() {
    return streams.toSelection().withProcessor(processorId);
  }
}
