package dev.surety.cli.operator;

import dev.surety.node.auth.CertificateFiles;
import dev.surety.node.auth.Secrets;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** A cluster's own certificate authority, with P-256 keys, in one directory. */
final class CertificateAuthority {
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(3650);

  /** A certificate is valid from before its creation, for machines whose clock is behind. */
  private static final Duration CLOCK_MARGIN = Duration.ofDays(365);

  private final CertificateFiles files;
  private final X509CertificateHolder certificate;
  private final PrivateKey key;

  private CertificateAuthority(
      CertificateFiles files, X509CertificateHolder certificate, PrivateKey key) {
    this.files = files;
    this.certificate = certificate;
    this.key = key;
  }

  /** Loads the directory's authority, or creates one if it has none. */
  static CertificateAuthority open(CertificateFiles files)
      throws IOException, GeneralSecurityException {
    String name = CertificateFiles.AUTHORITY_NAME;
    if (!Files.exists(files.getAuthority()) && !Files.exists(files.getKey(name))) {
      KeyPair keys = generateKeys();
      var subject = new X500Name("CN=Surety cluster authority");
      X509v3CertificateBuilder builder =
          createBuilder(subject, subject, keys, AUTHORITY_VALIDITY)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      writeFiles(files, name, signCertificate(builder, keys.getPrivate()), keys);
    }
    return new CertificateAuthority(
        files,
        readPem(files.getAuthority(), X509CertificateHolder.class),
        new JcaPEMKeyConverter().getPrivateKey(readPem(files.getKey(name), PrivateKeyInfo.class)));
  }

  /**
   * Writes a key and a certificate that serves HTTPS on {@code hosts} and authenticates to peers.
   */
  void issueCertificate(String nodeId, List<String> hosts, Duration validity)
      throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeys();
    GeneralName[] names =
        hosts.stream()
            .map(
                host ->
                    new GeneralName(
                        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName,
                        host))
            .toArray(GeneralName[]::new);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    X509v3CertificateBuilder builder =
        createBuilder(certificate.getSubject(), new X500Name("CN=" + nodeId), keys, validity)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()));
    writeFiles(files, nodeId, signCertificate(builder, key), keys);
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name issuer, X500Name subject, KeyPair keys, Duration validity)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(1, Secrets.generateBytes(16)),
            Date.from(now.minus(CLOCK_MARGIN)),
            Date.from(now.plus(validity)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static X509CertificateHolder signCertificate(
      X509v3CertificateBuilder builder, PrivateKey key) throws GeneralSecurityException {
    try {
      return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException("The authority's key must be an elliptic-curve key", e);
    }
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static void writeFiles(
      CertificateFiles files, String name, X509CertificateHolder certificate, KeyPair keys)
      throws IOException {
    writePem(files.getKey(name), "PRIVATE KEY", keys.getPrivate().getEncoded(), "rw-------");
    writePem(files.getCertificate(name), "CERTIFICATE", certificate.getEncoded(), "rw-r--r--");
  }

  private static void writePem(Path file, String type, byte[] content, String permissions)
      throws IOException {
    var text = new StringWriter();
    try (var writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    }
    Path temporary =
        Files.createTempFile(
            file.toAbsolutePath().getParent(),
            ".pem",
            null,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
    Files.writeString(temporary, text.toString());
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private static <T> T readPem(Path file, Class<T> type) throws IOException {
    if (!Files.isReadable(file)) {
      throw new IOException(file + ": cannot be read, and the authority needs it to sign");
    }
    try (var parser = new PEMParser(Files.newBufferedReader(file))) {
      Object content = parser.readObject();
      if (!type.isInstance(content)) {
        throw new IOException(file + ": expected PEM as `surety certificates` writes it");
      }
      return type.cast(content);
    }
  }
}
