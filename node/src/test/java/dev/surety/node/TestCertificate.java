package dev.surety.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.node.http.ApiOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Base64;
import java.util.List;

/** A self-signed certificate for localhost. */
public final class TestCertificate {
  private TestCertificate() {}

  public static ApiOptions.Tls createFiles(Path directory) throws Exception {
    return createFiles(directory, "secp384r1");
  }

  public static ApiOptions.Tls createFiles(Path directory, String curveName) throws Exception {
    var keytool = new ProcessBuilder(System.getProperty("java.home") + "/bin/keytool");
    keytool.command().addAll(List.of("-genkeypair", "-keyalg", "EC", "-alias", "node"));
    keytool.command().addAll(List.of("-groupname", curveName));
    keytool.command().addAll(List.of("-dname", "CN=node", "-ext", "san=dns:localhost"));
    keytool.command().addAll(List.of("-keystore", "node.p12", "-storepass", "password"));
    assertThat(keytool.directory(directory.toFile()).start().waitFor()).isZero();

    char[] password = "password".toCharArray();
    var store = KeyStore.getInstance(directory.resolve("node.p12").toFile(), password);
    byte[] certificate = store.getCertificate("node").getEncoded();
    byte[] key = store.getKey("node", password).getEncoded();
    return new ApiOptions.Tls(
        writePem(directory.resolve("node.pem"), "CERTIFICATE", certificate),
        writePem(directory.resolve("node-key.pem"), "PRIVATE KEY", key),
        directory.resolve("node.pem"));
  }

  private static Path writePem(Path file, String label, byte[] content) throws IOException {
    String text = Base64.getMimeEncoder().encodeToString(content);
    return Files.writeString(
        file, "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(label, text, label));
  }
}
