package dev.surety.cli.operator;

import dev.surety.connectors.ConfigurationException;
import dev.surety.connectors.Units;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converters of command-line arguments. */
final class Converters {
  private Converters() {}

  static final class DurationConverter implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      try {
        return Duration.ofMillis(Units.parseDurationMs(text));
      } catch (ConfigurationException e) {
        throw new TypeConversionException(e.getMessage());
      }
    }
  }

  static final class TimeConverter implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
      try {
        return Instant.parse(text.contains(":") ? text : text + "T00:00:00Z");
      } catch (DateTimeParseException e) {
        throw new TypeConversionException(
            "expected a date or an RFC 3339 timestamp such as 2027-01-31T09:30:00Z");
      }
    }
  }

  /** Refuses an argument that the JVM could not decode, because it would name something else. */
  static final class TextConverter implements ITypeConverter<String> {
    @Override
    public String convert(String text) {
      if (text.indexOf('\uFFFD') >= 0) {
        throw new TypeConversionException(
            "not valid text in this locale. Use UTF-8, for example LC_ALL=C.UTF-8");
      }
      return text;
    }
  }
}
