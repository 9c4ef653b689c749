package dev.surety.simulation.mutant;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/**
 * One change of the production source that {@code detector} has to find.
 *
 * @param className relative to dev.surety, such as core.effect.EffectRules
 * @param original occurs exactly once in that class; a space matches any amount of whitespace
 */
record Mutant(
    String name, String className, String original, String replacement, Detector detector) {

  /** Returns the directory of the module that holds {@code className}, relative to dev.surety. */
  static Path getModuleDirectory(String className) {
    return Path.of("..", className.substring(0, className.indexOf('.')));
  }

  void compileInto(Path outputDirectory) throws IOException {
    Path originalFile =
        getModuleDirectory(className)
            .resolve("src/main/java/dev/surety/" + className.replace('.', '/') + ".java");
    Path mutatedFile = outputDirectory.resolve(originalFile.getFileName());
    Files.writeString(mutatedFile, mutateSource(Files.readString(originalFile)));
    String[] arguments = {
      "-cp",
      System.getProperty("java.class.path"),
      "-d",
      outputDirectory.toString(),
      mutatedFile.toString()
    };
    int exitCode = ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments);
    assertThat(exitCode).as("compiler exit code for " + name).isZero();
  }

  private String mutateSource(String source) {
    String pattern =
        Arrays.stream(original.split(" ")).map(Pattern::quote).collect(Collectors.joining("\\s*"));
    Matcher matcher = Pattern.compile(pattern).matcher(source);
    assertThat(matcher.results().count()).as("%s: matches of %s", name, original).isEqualTo(1);
    return matcher.replaceFirst(Matcher.quoteReplacement(replacement));
  }
}
