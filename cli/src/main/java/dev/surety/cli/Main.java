package dev.surety.cli;

import dev.surety.cli.operator.AppendCommand;
import dev.surety.cli.operator.ArchiveCommand;
import dev.surety.cli.operator.CertificatesCommand;
import dev.surety.cli.operator.ClusterCommand;
import dev.surety.cli.operator.ImportCommand;
import dev.surety.cli.operator.ObligationsCommand;
import dev.surety.cli.operator.OutcomesCommand;
import dev.surety.cli.operator.ProcessorsCommand;
import dev.surety.cli.operator.ProvidersCommand;
import dev.surety.cli.operator.ReadCommand;
import dev.surety.cli.operator.RecoveryCommand;
import dev.surety.cli.operator.StandardOutput;
import dev.surety.cli.operator.StreamsCommand;
import dev.surety.cli.operator.TailCommand;
import dev.surety.cli.operator.TimersCommand;
import dev.surety.cli.operator.TokensCommand;
import dev.surety.harness.bench.BenchCommand;
import dev.surety.harness.chaos.ChaosCommand;
import dev.surety.harness.conformance.WorkerConformanceCommand;
import dev.surety.harness.demo.DemoCommand;
import dev.surety.harness.provider.command.MockProvidersCommand;
import dev.surety.node.server.NodeCommand;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code surety} command. */
@Command(
    name = "surety",
    description = "Event streams whose processors cause side effects exactly once.",
    mixinStandardHelpOptions = true,
    versionProvider = Main.Version.class,
    usageHelpAutoWidth = true,
    scope = ScopeType.INHERIT)
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    // Numbers in JSON, in error texts that clients parse, and in records must have ASCII digits.
    Locale.setDefault(Locale.Category.FORMAT, Locale.ROOT);
    System.exit(createCommandLine(arguments).execute(arguments));
  }

  /** Returns the subcommands by name. */
  private static Map<String, Supplier<Object>> listCommands() {
    Map<String, Supplier<Object>> commands = new TreeMap<>();
    commands.put("append", AppendCommand::new);
    commands.put("import", ImportCommand::new);
    commands.put("read", ReadCommand::new);
    commands.put("tail", TailCommand::new);
    commands.put("obligations", ObligationsCommand::new);
    commands.put("outcomes", OutcomesCommand::new);
    commands.put("streams", StreamsCommand::new);
    commands.put("timers", TimersCommand::new);
    commands.put("providers", ProvidersCommand::new);
    commands.put("processors", ProcessorsCommand::new);
    commands.put("archive", ArchiveCommand::new);
    commands.put("recovery", RecoveryCommand::new);
    commands.put("cluster", ClusterCommand::new);
    commands.put("tokens", TokensCommand::new);
    commands.put("certificates", CertificatesCommand::new);
    commands.put("node", NodeCommand::new);
    // A constructor reference would load its class here, which a node's class path lacks.
    commands.put("demo", () -> new DemoCommand());
    commands.put("bench", () -> new BenchCommand());
    commands.put("mock-providers", () -> new MockProvidersCommand());
    commands.put("chaos", () -> new ChaosCommand());
    commands.put("worker-conformance", () -> new WorkerConformanceCommand());
    commands.put("test-kit", () -> new TestKitCommand());
    return commands;
  }

  /** Loads only the named subcommand if there is one, because reflection slows every start. */
  static CommandLine createCommandLine(String[] arguments) {
    Map<String, Supplier<Object>> commands = listCommands();
    if (arguments.length > 0 && commands.containsKey(arguments[0])) {
      commands.keySet().removeIf(name -> !name.equals(arguments[0]));
    }
    var commandLine = new CommandLine(new Main());
    commands.forEach((name, factory) -> commandLine.addSubcommand(name, factory.get()));
    // The launcher starts a worker by its own main class, so this entry only serves the help.
    CommandSpec worker = CommandSpec.create();
    worker.usageMessage().description("Run processors from a jar. See `surety worker --help`.");
    commandLine.addSubcommand("worker", worker);
    return commandLine
        .setOut(StandardOutput.openDescriptor())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionStrategy(Main::executeCommand)
        .setParameterExceptionHandler((error, ignored) -> reportUsageError(error))
        .setExecutionExceptionHandler((error, failed, ignored) -> reportFailure(error, failed));
  }

  /** Picocli reads -V7k or --version 7 as a request for the version, which would exit with 0. */
  private static int executeCommand(ParseResult parsed) {
    List<String> arguments = parsed.originalArgs();
    ParseResult last = parsed;
    while (last.hasSubcommand()) {
      last = last.subcommand();
    }
    boolean isExplicit =
        arguments.contains("--help")
            || (last.matchedArgs().size() == 1
                && last.unmatched().isEmpty()
                && List.of("-h", "-V", "--version").contains(arguments.getLast()));
    if ((last.isUsageHelpRequested() || last.isVersionHelpRequested()) && !isExplicit) {
      throw new ParameterException(
          last.commandSpec().commandLine(),
          "-h, -V and --version take no other argument. Put -- before a name that starts with a dash");
    }
    return new CommandLine.RunLast().execute(parsed);
  }

  private static int reportUsageError(ParameterException error) {
    CommandLine command = error.getCommandLine();
    String name = command.getCommandSpec().qualifiedName();
    command.getErr().println(name + ": " + error.getMessage());
    UnmatchedArgumentException.printSuggestions(error, command.getErr());
    command.getErr().println("Run '" + name + " --help' for the options.");
    return CommandLine.ExitCode.USAGE;
  }

  private static int reportFailure(Exception error, CommandLine command) {
    String message = error.getMessage() == null ? error.toString() : error.getMessage();
    command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + message);
    if (System.getenv("SURETY_DEBUG") != null) {
      error.printStackTrace(command.getErr());
    }
    return CommandLine.ExitCode.SOFTWARE;
  }

  /** Reads the version from the jar's manifest. */
  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"surety " + Main.class.getPackage().getImplementationVersion()};
    }
  }
}
