package dev.surety.worker;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Base64;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;

/** A temporary token and certificate, so that a training run covers TLS. */
final class TrainingCredentials implements AutoCloseable {
  private static final String PASSWORD = "training";
  private static final String KEYTOOL_OPTIONS =
      "-genkeypair -keyalg EC -groupname secp256r1 -storepass " + PASSWORD;

  private final Path directory = Files.createTempDirectory("surety-training");
  private final Path keyFile = directory.resolve("key.p12");
  final Path tokenFile = directory.resolve("token");
  final Path caFile = directory.resolve("ca.pem");

  TrainingCredentials() throws IOException {
    Files.writeString(tokenFile, "none");
  }

  /**
   * Creates a key, writes the certificate of its issuer to {@link #caFile}, and listens on
   * loopback.
   */
  ServerSocket openServerSocket()
      throws IOException, GeneralSecurityException, InterruptedException {
    createKey("-alias issuer -dname CN=issuer -ext bc:c");
    createKey(
        "-alias node -signer issuer -dname CN=training -ext san=ip:127.0.0.1 -ext eku=serverAuth");
    KeyStore keys = KeyStore.getInstance(keyFile.toFile(), PASSWORD.toCharArray());
    Files.writeString(
        caFile,
        "-----BEGIN CERTIFICATE-----\n"
            + Base64.getMimeEncoder().encodeToString(keys.getCertificate("issuer").getEncoded())
            + "\n-----END CERTIFICATE-----\n");
    keys.deleteEntry("issuer");
    var keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keyManagers.init(keys, PASSWORD.toCharArray());
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keyManagers.getKeyManagers(), null, null);
    return context
        .getServerSocketFactory()
        .createServerSocket(0, 1, InetAddress.getByAddress(new byte[] {127, 0, 0, 1}));
  }

  private void createKey(String options) throws IOException, InterruptedException {
    var keytool = new ProcessBuilder(System.getProperty("java.home") + "/bin/keytool").inheritIO();
    keytool.command().addAll(List.of((KEYTOOL_OPTIONS + " " + options).split(" ", -1)));
    keytool.command().addAll(List.of("-keystore", keyFile.toString()));
    int status = keytool.start().waitFor();
    if (status != 0) {
      throw new IOException("keytool: expected exit status 0, actual " + status);
    }
  }

  @Override
  public void close() throws IOException {
    for (Path path : List.of(keyFile, tokenFile, caFile, directory)) {
      Files.deleteIfExists(path);
    }
  }
}
