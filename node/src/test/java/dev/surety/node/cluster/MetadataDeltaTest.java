package dev.surety.node.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.Accounts;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.DeltaBaseException;
import dev.surety.protocol.ProviderDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node stores and sends only the accounts that have changed. */
class MetadataDeltaTest {
  @TempDir Path directory;
  private ProviderDefinition provider = ProviderDefinition.newBuilder().setName("p").build();
  private long version;

  @Test
  void storesDeltasUntilTheyOutgrowTheirLimit() throws IOException {
    Path path = directory.resolve("metadata");
    var file = new MetadataFile(path);
    file.writeMetadata(addAccounts(10));
    assertThat(listBaseFiles()).isEmpty();

    for (int round = 0; round < 2; round++) {
      file.writeMetadata(addAccounts(5000));
      List<Path> baseFiles = listBaseFiles();
      assertThat(baseFiles).containsExactly(directory.resolve("metadata.base-" + version));
      for (int step = 0; step < 3; step++) {
        ClusterMetadata written = addAccounts(1);
        file.writeMetadata(written);
        file = new MetadataFile(path);

        assertThat(file.readMetadata().equals(written)).isTrue();
        assertThat(Files.size(path)).isLessThan(1024);
        assertThat(listBaseFiles()).isEqualTo(baseFiles);
      }
    }
  }

  @Test
  void treatsACopyWithAMissingOrDamagedBaseAsMissing() throws IOException {
    Path path = directory.resolve("metadata");
    new MetadataFile(path).writeMetadata(addAccounts(5000));
    Path baseFile = listBaseFiles().getFirst();

    Files.writeString(baseFile, "damaged");
    assertThat(new MetadataFile(path).readMetadata().getVersion()).isZero();
    Files.delete(baseFile);
    assertThat(new MetadataFile(path).readMetadata().getVersion()).isZero();
  }

  @Test
  void sendsADeltaOnlyAgainstAKnownVersionAndRefusesOneOfAnotherHistory() {
    var sender = new RecentMetadata();
    var receiver = new RecentMetadata();
    var diverged = new RecentMetadata();
    ClusterMetadata base = addAccounts(5000);
    ClusterMetadata next = addAccounts(1);
    List.of(base, next).forEach(sender::addVersion);
    receiver.addVersion(base);
    diverged.addVersion(addAccounts(1).toBuilder().setVersion(base.getVersion()).build());

    ClusterMetadata encoded = sender.encodeMetadata(next, base.getVersion());

    assertThat(encoded.getSerializedSize()).isLessThan(256);
    assertThat(receiver.decodeMetadata(encoded).equals(next)).isTrue();
    assertThatThrownBy(() -> diverged.decodeMetadata(encoded))
        .isInstanceOf(DeltaBaseException.class);
    assertThat(diverged.decodeMetadata(sender.encodeMetadata(next, 0)).equals(next)).isTrue();
  }

  private ClusterMetadata addAccounts(int count) {
    version++;
    ProviderDefinition.Builder next = provider.toBuilder();
    for (int index = 0; index < count; index++) {
      next.putAccounts(
          "account-" + version + "-" + index,
          AccountDefinition.newBuilder().putSettings("token", "env:TOKEN").build());
    }
    provider = Accounts.convertToTable(next.build());
    ClusterMetadata.Builder metadata = ClusterMetadata.newBuilder().setVersion(version);
    metadata.getConfigurationBuilder().setFeatureVersion(3).addProviders(provider);
    return metadata.build();
  }

  private List<Path> listBaseFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.getFileName().toString().contains(".base-")).toList();
    }
  }
}
