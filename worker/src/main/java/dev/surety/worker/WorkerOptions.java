package dev.surety.worker;

import dev.surety.protocol.OtlpEndpoints;
import dev.surety.worker.fields.FieldOption;
import dev.surety.worker.host.LoadedProcessor;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The command line of a worker. Parsed without a library, because start-up time matters. */
public record WorkerOptions(
    List<URI> nodeUrls,
    Path tokenFile,
    @Nullable Path caFile,
    List<Path> processorPaths,
    Duration eventTimeout,
    Duration idleTimeout,
    long memoryBudgetBytes,
    @Nullable InetSocketAddress healthAddress,
    @Nullable URI otlpEndpoint,
    Map<String, List<String>> fieldOptions) {
  static final String USAGE =
      """
      Usage: surety worker --nodes URL,... --token-file FILE --processors JAR [OPTIONS]
             surety worker --prepare [--processors JAR]
      Runs processors. SIGTERM drains the worker. SIGKILL is safe too.

        --nodes URL,...        Nodes to connect to. The worker discovers the others.
        --token-file FILE      A token with the scope worker. Read again at each reconnect.
        --processors JAR,...   Jars or class directories with the processors and their libraries.
        --ca-file FILE         PEM certificates to trust for https. Default: the JDK's.
        --event-timeout TIME   Fails an event that takes longer. Default: 30s.
        --idle-timeout TIME    Evicts the cached state of an idle host. Default: 5m.
        --memory-budget SIZE   Bounds the cached state of all hosts. Default: 256MiB. It gets
                               at most a third of the heap.
        --health-listen HOST:PORT
                               Serves /health/live and /health/ready. Default: no port.
        --otlp-endpoint URL    Exports a span for each traced event to this OpenTelemetry collector.
        --removed-fields PROCESSOR:KEY:PATH
                               Drops a stored state field that the code lacks. Repeatable.
        --stable-identity PROCESSOR:KEY:PATH
                               Keeps such fields in the object at PATH. Repeatable. In both
                               options, KEY is a name or a prefix that ends in *.
        --prepare              Builds the start-up cache and exits, for use in an image build.
      """;

  private static final List<String> NAMES =
      List.of(
          "--nodes",
          "--token-file",
          "--processors",
          "--ca-file",
          "--event-timeout",
          "--idle-timeout",
          "--memory-budget",
          "--health-listen",
          "--otlp-endpoint");
  private static final List<String> REPEATABLE_NAMES =
      List.of(FieldOption.REMOVED_FIELDS, FieldOption.STABLE_IDENTITY);
  private static final Pattern QUANTITY = Pattern.compile("(\\d{1,9}) ?([A-Za-z]+)");
  private static final Map<String, Long> TIME_UNITS =
      Map.of("ms", 1L, "s", 1000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
  private static final Map<String, Long> SIZE_UNITS =
      Map.of("B", 1L, "KiB", 1L << 10, "MiB", 1L << 20, "GiB", 1L << 30);

  /** Throws IllegalArgumentException with a message that names the option. */
  public static WorkerOptions parse(List<String> arguments) {
    Map<String, List<String>> repeatedValues = new HashMap<>();
    Map<String, String> values = parseValues(arguments, repeatedValues);
    List<URI> nodeUrls = new ArrayList<>();
    for (String text : getRequired(values, "--nodes").split(",", -1)) {
      nodeUrls.add(parseNodeUrl(text.strip()));
    }
    List<Path> processorPaths = parsePaths(getRequired(values, "--processors"));
    String caFile = values.get("--ca-file");
    if (caFile != null && !nodeUrls.stream().allMatch(Credentials::usesTls)) {
      throw new IllegalArgumentException("--nodes: expected only https URLs with --ca-file");
    }
    String endpoint = values.get("--otlp-endpoint");
    return new WorkerOptions(
        nodeUrls,
        Path.of(getRequired(values, "--token-file")),
        caFile == null ? null : Path.of(caFile),
        processorPaths,
        Duration.ofMillis(parseQuantity(values, "--event-timeout", "30s", TIME_UNITS)),
        Duration.ofMillis(parseQuantity(values, "--idle-timeout", "5m", TIME_UNITS)),
        parseQuantity(values, "--memory-budget", "256MiB", SIZE_UNITS),
        parseHealthAddress(values.get("--health-listen")),
        endpoint == null ? null : OtlpEndpoints.parseEndpoint(endpoint),
        repeatedValues);
  }

  /** Throws IllegalArgumentException if an option is malformed, or names none of the processors. */
  List<LoadedProcessor> applyFieldOptions(List<LoadedProcessor> processors) {
    List<String> ids = processors.stream().map(loaded -> loaded.definition().getId()).toList();
    List<FieldOption> parsed = new ArrayList<>();
    fieldOptions.forEach(
        (name, texts) ->
            texts.forEach(text -> parsed.add(FieldOption.parseOption(name, text, ids))));
    return processors.stream().map(loaded -> loaded.withFieldOptions(parsed)).toList();
  }

  /** Returns the value of --processors, or an empty list. */
  static List<Path> parseProcessorPaths(List<String> arguments) {
    String value = parseValues(arguments, new HashMap<>()).get("--processors");
    return value == null ? List.of() : parsePaths(value);
  }

  private static @Nullable InetSocketAddress parseHealthAddress(@Nullable String text) {
    if (text == null) {
      return null;
    }
    int colonIndex = text.lastIndexOf(':');
    try {
      return new InetSocketAddress(
          text.substring(0, colonIndex), Integer.parseInt(text.substring(colonIndex + 1)));
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new IllegalArgumentException(
          "--health-listen: expected HOST:PORT, actual \"" + text + '"', e);
    }
  }

  private static List<Path> parsePaths(String value) {
    List<Path> processorPaths = new ArrayList<>();
    for (String text : value.split(",", -1)) {
      if (text.isEmpty()) {
        throw new IllegalArgumentException("--processors: contains an empty path");
      }
      processorPaths.add(Path.of(text));
    }
    return processorPaths;
  }

  static URI parseNodeUrl(String text) {
    String error =
        "--nodes: expected http://HOST:PORT or https://HOST:PORT, actual \"" + text + '"';
    URI url;
    try {
      url = URI.create(text.endsWith("/") ? text.substring(0, text.length() - 1) : text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(error, e);
    }
    if (url.getHost() == null
        || url.getPort() > 65_535
        || url.getRawUserInfo() != null
        || !url.getRawPath().isEmpty()
        || !("http".equals(url.getScheme()) || Credentials.usesTls(url))) {
      throw new IllegalArgumentException(error);
    }
    return url;
  }

  private static Map<String, String> parseValues(
      List<String> arguments, Map<String, List<String>> repeatedValues) {
    Map<String, String> values = new HashMap<>();
    for (var iterator = arguments.iterator(); iterator.hasNext(); ) {
      String[] parts = iterator.next().split("=", 2);
      boolean isRepeatable = REPEATABLE_NAMES.contains(parts[0]);
      if (!isRepeatable && !NAMES.contains(parts[0])) {
        throw new IllegalArgumentException("unknown option \"" + parts[0] + '"');
      }
      if (parts.length == 1 && !iterator.hasNext()) {
        throw new IllegalArgumentException(parts[0] + ": requires a value");
      }
      String value = parts.length == 2 ? parts[1] : iterator.next();
      if (isRepeatable) {
        repeatedValues.computeIfAbsent(parts[0], unused -> new ArrayList<>()).add(value);
      } else if (values.put(parts[0], value) != null) {
        throw new IllegalArgumentException(parts[0] + ": is given twice");
      }
    }
    return values;
  }

  private static String getRequired(Map<String, String> values, String name) {
    String value = values.get(name);
    if (value == null) {
      throw new IllegalArgumentException(name + ": is required");
    }
    return value;
  }

  private static long parseQuantity(
      Map<String, String> values, String name, String defaultText, Map<String, Long> units) {
    String text = values.getOrDefault(name, defaultText);
    Matcher matcher = QUANTITY.matcher(text);
    Long unit = matcher.matches() ? units.get(matcher.group(2)) : null;
    if (unit == null || Long.parseLong(matcher.group(1)) == 0) {
      throw new IllegalArgumentException(
          "%s: expected a positive integer with one of the units %s, actual \"%s\""
              .formatted(name, units.keySet().stream().sorted().toList(), text));
    }
    return Long.parseLong(matcher.group(1)) * unit;
  }
}
