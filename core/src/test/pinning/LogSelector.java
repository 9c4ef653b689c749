package dev.surety.core.replay;

import dev.surety.core.replay.PinnedLog.Digests;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.MetadataCommand;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.jacoco.agent.rt.RT;
import org.jacoco.cli.internal.core.data.ExecutionData;
import org.jacoco.cli.internal.core.tools.ExecFileLoader;

/**
 * Selects recorded logs by a greedy set cover of JaCoCo's probes, computes their digests with the
 * classes on the class path, and writes a new archive. Arguments: the input directory, the archive.
 */
final class LogSelector {
  /** How many logs of a source cover each probe. A simulation's log is far longer than a test's. */
  private static final Map<String, Integer> COVER_COUNTS =
      new TreeMap<>(Map.of("unit", 2, "simulation", 1));

  private record Candidate(Path file, BitSet probes, long byteCount) {}

  private final Map<String, Integer> probeOffsets = new HashMap<>();
  private int probeCount;

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    Map<String, Integer> entryCounts = new TreeMap<>();
    try (var archive =
        new ZipOutputStream(
            Files.newOutputStream(Path.of(arguments[1]), StandardOpenOption.CREATE_NEW))) {
      for (String source : COVER_COUNTS.keySet()) {
        for (Path file : new LogSelector().selectFiles(directory.resolve(source))) {
          PinnedLog log = computeDigests(file);
          archive.putNextEntry(new ZipEntry(source + "/" + log.name()));
          archive.write(log.encodeLog());
          entryCounts.merge(source + " logs", 1, Integer::sum);
          for (PinnedLog.Entry entry : log.entries()) {
            entryCounts.merge(describeVersion(log, entry), 1, Integer::sum);
          }
        }
      }
    }
    System.out.println("Selected: " + entryCounts);
  }

  private List<Path> selectFiles(Path directory) throws IOException {
    List<Candidate> candidates = new ArrayList<>();
    try (var files = Files.list(directory)) {
      for (Path file : files.sorted().toList()) {
        RT.getAgent().reset();
        try {
          String version = describeLastVersion(computeDigests(file));
          candidates.add(new Candidate(file, readProbes(version), Files.size(file)));
        } catch (RuntimeException e) {
          // A test can apply an entry that must be refused, or prepare the store without a log.
          System.out.println("Skipped " + file + ": " + e);
        }
      }
    }
    System.out.println(directory + ": " + candidates.size() + " candidates");
    List<Path> selected = new ArrayList<>();
    for (int round = 0; round < COVER_COUNTS.get(directory.getFileName().toString()); round++) {
      var uncovered = new BitSet();
      candidates.forEach(candidate -> uncovered.or(candidate.probes()));
      while (!uncovered.isEmpty()) {
        Candidate best =
            Collections.max(candidates, Comparator.comparingDouble(c -> getGain(c, uncovered)));
        uncovered.andNot(best.probes());
        candidates.remove(best);
        selected.add(best.file());
      }
    }
    return selected;
  }

  /** Returns the newly covered probes per byte. The constant favors few logs over tiny ones. */
  private static double getGain(Candidate candidate, BitSet uncovered) {
    var probes = (BitSet) candidate.probes().clone();
    probes.and(uncovered);
    return probes.cardinality() / (candidate.byteCount() + 20_000.0);
  }

  /** A probe counts separately for each feature version. */
  private BitSet readProbes(String version) throws IOException {
    var loader = new ExecFileLoader();
    loader.load(new ByteArrayInputStream(RT.getAgent().getExecutionData(false)));
    var result = new BitSet();
    for (ExecutionData data : loader.getExecutionDataStore().getContents()) {
      boolean[] probes = data.getProbes();
      int offset =
          probeOffsets.computeIfAbsent(
              version + data.getName(), key -> (probeCount += probes.length) - probes.length);
      for (int index = 0; index < probes.length; index++) {
        result.set(offset + index, probes[index]);
      }
    }
    return result;
  }

  private static PinnedLog computeDigests(Path file) throws IOException {
    PinnedLog log = PinnedLog.decodeLog(file.getFileName().toString(), Files.readAllBytes(file));
    var replayer = new LogReplayer();
    List<PinnedLog.Entry> entries = new ArrayList<>();
    for (PinnedLog.Entry entry : log.entries()) {
      Digests digests;
      if (log.isMetadata()) {
        digests = LogReplayer.applyMetadataCommand(entry);
      } else {
        int results = replayer.applyBatch(entry);
        digests = new Digests(replayer.flushChanges(), results);
      }
      entries.add(new PinnedLog.Entry(entry.index(), entry.metadata(), entry.data(), digests));
    }
    return new PinnedLog(log.name(), entries);
  }

  private static String describeLastVersion(PinnedLog log) throws IOException {
    return describeVersion(log, log.entries().getLast());
  }

  private static String describeVersion(PinnedLog log, PinnedLog.Entry entry) throws IOException {
    return log.isMetadata()
        ? "metadata version " + MetadataCommand.parseFrom(entry.data()).getFeatureVersion()
        : "partition version " + CommandBatch.parseFrom(entry.data()).getFeatureVersion();
  }
}
