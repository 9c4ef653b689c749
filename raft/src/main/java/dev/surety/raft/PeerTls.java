package dev.surety.raft;

import java.nio.file.Path;

/**
 * PEM files for mutual TLS between nodes. A peer is accepted if {@code authorityFile} signed its
 * certificate; host names are not compared, because the handshake proves the node id.
 *
 * @param keyFile an unencrypted PKCS #8 private key
 */
public record PeerTls(Path certificateFile, Path keyFile, Path authorityFile) {}
