package dev.surety.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.surety.protocol.WorkerHello;
import dev.surety.worker.host.HostRunner;
import dev.surety.worker.host.StateCache;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compiles and packages processors as a user would. */
class ProcessorFinderTest {
  private static final String SPEC = "@ProcessorSpec(id = \"a\", start = StartPosition.LATEST)";
  private static final String METHOD = "public void process(Event e, ProcessorContext c) {}";

  @TempDir Path directory;
  private final List<String> sourceFiles = new ArrayList<>();

  @Test
  void findsProcessorInJarAndInDirectory() throws IOException {
    addClass("user", "Base", "public abstract class Base implements Processor {" + METHOD + "}");
    addClass("user", "A", SPEC + " public class A extends Base {}");

    for (Path path : List.of(buildJar(), directory.resolve("classes"))) {
      assertThat(loadHello(path).getProcessorsList())
          .singleElement()
          .satisfies(definition -> assertThat(definition.getId()).isEqualTo("a"));
    }
  }

  @Test
  void indexFileReplacesTheScanAndItsOmissionsAreReported() throws IOException {
    addClass("user", "A", SPEC + " public class A implements Processor {" + METHOD + "}");
    addClass("user", "B", SPEC + " public class B implements Processor {" + METHOD + "}");
    Path services = Files.createDirectories(directory.resolve("classes/META-INF/services"));
    Files.writeString(
        services.resolve("dev.surety.sdk.Processor"), "\uFEFF# Ours\r\n\r\nuser.A \r\n");
    List<Path> jars = List.of(buildJar());

    assertThat(loadHello(jars.getFirst()).getProcessorsCount()).isEqualTo(1);
    assertThat(ProcessorFinder.findIndexOmissions(jars, ProcessorFinder.createClassLoader(jars)))
        .singleElement()
        .asString()
        .startsWith("user.B does not run");
  }

  @Test
  void bundledLibraryWinsOverTheWorkersOwn() throws IOException {
    addClass("com.google.protobuf", "Any", "public class Any { public static void userOnly() {} }");
    addClass(
        "user",
        "A",
        SPEC
            + " public class A implements Processor {"
            + " public A() { com.google.protobuf.Any.userOnly(); }"
            + METHOD
            + "}");

    assertThat(loadHello(buildJar()).getProcessorsCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          public class A {}                                        | has no class that implements
          public class A implements Processor { METHOD }           | user.A: has no id and no start position
          SPEC public class A {}                                   | does not implement
          SPEC class A implements Processor { METHOD }             | expected a public, concrete class
          SPEC public class A implements Processor { public A(int x) {} METHOD } | constructor without parameters
          SPEC public class A implements Processor { public A() { throw new Error("x"); } METHOD } | its constructor threw java.lang.Error: x
          SPEC public class A implements Processor { static int x = Integer.parseInt("y"); METHOD } | NumberFormatException
          SPEC public class A implements Processor { METHOD SPEC public static class B extends A {} } | declared by both user.A
          @ProcessorSpec(id = "", start = StartPosition.LATEST) public class A implements Processor { METHOD } | user.A: id: is required
          @ProcessorSpec(id = "a", start = StartPosition.LATEST, eventTypes = "*.b") public class A implements Processor { METHOD } | only at the end
          """)
  void namesTheMistake(String source, String expectedError) throws IOException {
    addClass("user", "A", source.replace("SPEC", SPEC).replace("METHOD", METHOD));
    Path jar = buildJar();

    assertThatThrownBy(() -> loadHello(jar)).hasMessageContaining(expectedError);
  }

  @Test
  void followsLinkedClassAndPackageDirectories() throws IOException {
    addClass("user", "A", SPEC + " public class A implements Processor {" + METHOD + "}");
    buildJar();
    Path release = Files.createDirectory(directory.resolve("release"));
    Files.createSymbolicLink(release.resolve("user"), directory.resolve("classes/user"));
    Path current = Files.createSymbolicLink(directory.resolve("current"), release);

    assertThat(loadHello(current).getProcessorsCount()).isEqualTo(1);
  }

  @Test
  void skipsALinkCycleAndKeepsTheDirectoryOfALinkedJar() throws IOException {
    addClass("user", "A", SPEC + " public class A implements Processor {" + METHOD + "}");
    List<Path> link = List.of(Files.createSymbolicLink(directory.resolve("link.jar"), buildJar()));
    Path classes = directory.resolve("classes");
    Files.createSymbolicLink(classes.resolve("current"), classes);

    assertThat(loadHello(classes).getProcessorsCount()).isEqualTo(1);
    assertThat(ProcessorFinder.resolveLinks(link)).isEqualTo(link);
  }

  @Test
  void keepsLoadingFromTheFirstTargetOfALink() throws Exception {
    addClass("user", "A", "public class A {}");
    buildJar();
    Path link =
        Files.createSymbolicLink(directory.resolve("current"), directory.resolve("classes"));
    ClassLoader loader = ProcessorFinder.createClassLoader(List.of(link));

    Files.delete(link);

    assertThat(loader.loadClass("user.A").getName()).isEqualTo("user.A");
  }

  @Test
  void namesASubclassThatInheritsTheInterfaceAndLacksTheAnnotation() throws IOException {
    addClass("user", "Base", "public abstract class Base implements Processor {" + METHOD + "}");
    addClass("user", "Middle", "public abstract class Middle extends Base {}");
    addClass("user", "A", SPEC + " public class A extends Base {}");
    addClass("user", "B", "public class B extends Middle {}");
    Path jar = buildJar();

    assertThatThrownBy(() -> loadHello(jar)).hasMessageContaining("user.B: has no id");
  }

  @Test
  void refusesTwoBuildsOfOneProcessor() throws IOException {
    addClass("user", "A", SPEC + " public class A implements Processor {" + METHOD + "}");
    Path oldJar = Files.copy(buildJar(), directory.resolve("old.jar"));
    List<Path> paths = List.of(oldJar, directory.resolve("user.jar"));
    assertThat(ProcessorFinder.findProcessors(paths, ProcessorFinder.createClassLoader(paths)))
        .hasSize(1);
    addClass("user", "A", SPEC + " public class A implements Processor { int x;" + METHOD + "}");
    Files.delete(directory.resolve("user.jar"));
    buildJar();

    assertThatThrownBy(
            () -> ProcessorFinder.findProcessors(paths, ProcessorFinder.createClassLoader(paths)))
        .hasMessageContainingAll("user.A", "old.jar", "user.jar");
  }

  @Test
  void showsTheSharedJacksonModulesToTheServiceLoader() throws IOException {
    assertThat(ObjectMapper.findModules(ProcessorFinder.createClassLoader(List.of(directory))))
        .extracting(module -> module.getClass().getSimpleName())
        .containsExactlyInAnyOrder("JavaTimeModule", "Jdk8Module");
  }

  @Test
  void buildIdDependsOnlyOnTheClassFiles() throws IOException {
    addClass("user", "A", SPEC + " public class A implements Processor {" + METHOD + "}");
    long firstId = loadHello(buildJar()).getBuildIdsOrThrow("a");
    Path classes = directory.resolve("classes");
    assertThat(loadHello(classes).getBuildIdsOrThrow("a")).isEqualTo(firstId).isNotZero();

    addClass("user", "Account", "record Account(long total) {}");
    buildJar();

    assertThat(loadHello(classes).getBuildIdsOrThrow("a")).isNotEqualTo(firstId);
  }

  @Test
  void namesFileThatIsNoJar() throws IOException {
    Path file = Files.writeString(directory.resolve("broken.jar"), "text");

    assertThatThrownBy(() -> loadHello(file)).hasMessageContaining("cannot read " + file);
  }

  private static WorkerHello loadHello(Path path) throws IOException {
    ClassLoader loader = ProcessorFinder.createClassLoader(List.of(path));
    return new HostRunner(ProcessorFinder.findProcessors(List.of(path), loader), new StateCache(0))
        .createHello("test");
  }

  private void addClass(String packageName, String name, String declaration) throws IOException {
    String source = "package " + packageName + "; import dev.surety.sdk.*; " + declaration;
    sourceFiles.add(Files.writeString(directory.resolve(name + ".java"), source).toString());
  }

  private Path buildJar() {
    String classes = directory.resolve("classes").toString();
    Path jar = directory.resolve("user.jar");
    List<String> arguments = new ArrayList<>(List.of("-proc:none", "-d", classes));
    arguments.addAll(sourceFiles);
    runTool("javac", arguments.toArray(String[]::new));
    runTool("jar", "-cf", jar.toString(), "-C", classes, ".");
    return jar;
  }

  private static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
