package dev.surety.harness.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkspaceWorkloadTest {
  private static final int EVENT_COUNT = 5_000;
  private static final Workload SOURCE =
      RelayWorkload.createSampled(1, StreamSet.createUniform("s", 10), "instant", 1);

  @Test
  void statesAreLogUniformWithOnePercentOfLargeOnes() throws IOException {
    List<Integer> sizes =
        listValues(WorkspaceWorkload.createStates(2, SOURCE), "files").stream()
            .map(String::length)
            .sorted()
            .toList();
    List<Integer> largeSizes = sizes.stream().filter(size -> size > 8192).toList();

    assertThat(sizes.getFirst()).isEqualTo(256);
    assertThat(sizes.get(EVENT_COUNT / 2)).isBetween(1300, 1650);
    assertThat(largeSizes).hasSizeBetween(30, 70).containsOnly(65_536);
  }

  @Test
  void aFifthOfTheEventsBlock() throws IOException {
    List<String> values = listValues(WorkspaceWorkload.createProduction(2, SOURCE), "block_ms");

    assertThat(values).containsOnly("0", "50");
    assertThat(Collections.frequency(values, "50")).isBetween(900, 1100);
  }

  private static List<String> listValues(Workload workload, String field) throws IOException {
    var json = new ObjectMapper();
    List<String> values = new ArrayList<>();
    for (int index = 0; index < EVENT_COUNT; index++) {
      values.add(json.readTree(workload.createEvent(index).data()).required(field).toString());
    }
    return values;
  }
}
