package dev.surety.node.auth;

import java.nio.file.Path;

/** The names of the PEM files in a certificate directory. */
public record CertificateFiles(Path directory) {
  /** The authority's files are named like those of a node with this id. */
  public static final String AUTHORITY_NAME = "ca";

  public Path getAuthority() {
    return getCertificate(AUTHORITY_NAME);
  }

  public Path getCertificate(String nodeId) {
    return directory.resolve(nodeId + ".pem");
  }

  public Path getKey(String nodeId) {
    return directory.resolve(nodeId + "-key.pem");
  }
}
