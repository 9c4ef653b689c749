package dev.surety.sdk.json;

import dev.surety.sdk.Json;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The steps of compare-with-release.sh: {@code generate DIRECTORY SEED} and {@code payloads}. */
public class ReleaseComparison {
  public static void main(String[] arguments) throws Exception {
    if (arguments[0].equals("generate")) {
      for (var each : ClassGenerator.generateClasses(Long.parseLong(arguments[2]), 300)) {
        Files.writeString(Path.of(arguments[1], each.name() + ".java"), each.source());
      }
      return;
    }
    for (int index = 0; index < 300; index++) {
      var factory = Class.forName("Generated" + index).getMethod("createValues");
      for (Object value : (List<?>) factory.invoke(null)) {
        System.out.println(new String(Json.encode("payload", value), StandardCharsets.UTF_8));
      }
    }
  }
}
