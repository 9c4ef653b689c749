package dev.surety.node.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.surety.node.server.SystemClock;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Each child process is stopped until after its deadline, and then continued. */
@EnabledOnOs(OS.LINUX)
class LinuxKillTimerTest {
  private static final int DEADLINE_SECONDS = 2;
  private static final int SIGKILL_STATUS = 137;
  private static final int SIGALRM = 14;

  /** Exits with status 0 as soon as its input ends. */
  static final class Child {
    private Child() {}

    public static void main(String[] arguments) throws Exception {
      var clock = new SystemClock();
      var timer = new LinuxKillTimer(clock);
      timer.open();
      timer.setDeadline(clock.getMonotonicNs() + SECONDS.toNanos(DEADLINE_SECONDS));
      if (Boolean.parseBoolean(arguments[0])) {
        timer.setDeadline(Long.MAX_VALUE);
      }
      System.out.println("ready");
      System.in.readAllBytes();
    }
  }

  @Test
  void killsAStoppedProcess() throws Exception {
    assertThat(runChild(List.of(), /* clearsDeadline= */ false)).isEqualTo(SIGKILL_STATUS);
  }

  @Test
  void sparesAStoppedProcessWithoutADeadline() throws Exception {
    assertThat(runChild(List.of(), /* clearsDeadline= */ true)).isZero();
  }

  @Test
  void endsTheFirstProcessOfAPidNamespace() throws Exception {
    String launcher = "unshare --map-root-user --pid --fork --kill-child";
    assumeTrue(runShell(launcher + " true") == 0, "This user may not create a pid namespace");

    assertThat(runChild(List.of(launcher.split(" ")), /* clearsDeadline= */ false))
        .isEqualTo(SIGALRM);
  }

  private static int runChild(List<String> launcher, boolean clearsDeadline) throws Exception {
    List<String> command = new ArrayList<>(launcher);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-XX:-UsePerfData", "--enable-native-access=ALL-UNNAMED"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(Child.class.getName(), Boolean.toString(clearsDeadline)));
    Process process = new ProcessBuilder(command).start();
    try {
      assertThat(process.inputReader(UTF_8).readLine()).isEqualTo("ready");
      long pid = process.children().findAny().orElse(process.toHandle()).pid();
      runShell("kill -s STOP " + pid);
      if (!process.waitFor(DEADLINE_SECONDS + 1, SECONDS)) {
        process.getOutputStream().close();
        runShell("kill -s CONT " + pid);
      }
      return process.onExit().get(60, SECONDS).exitValue();
    } finally {
      process.destroyForcibly();
    }
  }

  private static int runShell(String command) throws Exception {
    return new ProcessBuilder("sh", "-c", command).start().waitFor();
  }
}
