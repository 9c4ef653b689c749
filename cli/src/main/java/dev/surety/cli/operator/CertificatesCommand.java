package dev.surety.cli.operator;

import dev.surety.node.auth.CertificateFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.bouncycastle.util.IPAddress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Creates the files of {@code surety node --tls}. */
@Command(
    name = "certificates",
    description = {
      "Create a certificate authority and a certificate for each node, for `node --tls DIR`.",
      "If DIR has an authority, it signs the new certificates."
    })
public final class CertificatesCommand implements Callable<Integer> {
  private static final Pattern NODE_ID = Pattern.compile("[A-Za-z0-9._-]{1,64}");
  private static final Pattern HOST_NAME =
      Pattern.compile("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9.-]{0,252}");

  private record NodeHosts(String nodeId, List<String> hosts) {}

  @Spec private CommandSpec command;

  @Option(names = "--output", paramLabel = "DIR", required = true)
  private Path outputDirectory;

  @Option(
      names = "--validity",
      paramLabel = "DURATION",
      defaultValue = "825d",
      converter = Converters.DurationConverter.class,
      description = "Of the nodes' certificates. Default: ${DEFAULT-VALUE}.")
  private Duration validity;

  @Option(names = "--renew", description = "Replace a node's existing certificate and key.")
  private boolean renew;

  @Parameters(
      arity = "1..*",
      paramLabel = "ID=HOST,...",
      description = "A node's id, and the host names and IP addresses by which clients reach it.")
  private List<String> nodeArguments;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    var files = new CertificateFiles(outputDirectory);
    List<NodeHosts> nodes = nodeArguments.stream().map(this::parseNode).toList();
    for (NodeHosts node : nodes) {
      if (!renew && Files.exists(files.getKey(node.nodeId))) {
        throw new IOException(files.getKey(node.nodeId) + " exists. Use --renew to replace it");
      }
    }
    Files.createDirectories(outputDirectory);
    CertificateAuthority authority = CertificateAuthority.open(files);
    PrintWriter out = command.commandLine().getOut();
    for (NodeHosts node : nodes) {
      authority.issueCertificate(node.nodeId, node.hosts, validity);
      out.printf(
          "%s needs %s, %s and %s%n",
          node.nodeId,
          files.getCertificate(node.nodeId),
          files.getKey(node.nodeId),
          files.getAuthority());
    }
    out.println("Clients and workers need --ca-file " + files.getAuthority());
    out.println("Keep " + files.getKey(CertificateFiles.AUTHORITY_NAME) + " off the nodes");
    return 0;
  }

  private NodeHosts parseNode(String argument) {
    String[] parts = argument.split("=", 2);
    String nodeId = parts[0];
    List<String> hosts = List.of((parts.length == 2 ? parts[1] : "").split(",", -1));
    if (!NODE_ID.matcher(nodeId).matches()
        || !hosts.stream().allMatch(h -> IPAddress.isValid(h) || HOST_NAME.matcher(h).matches())) {
      throw new ParameterException(
          command.commandLine(),
          "expected ID=HOST,... without ports, such as node-1=10.0.0.1, actual \""
              + argument
              + '"');
    }
    if (nodeId.equalsIgnoreCase(CertificateFiles.AUTHORITY_NAME) || nodeId.endsWith("-key")) {
      throw new ParameterException(
          command.commandLine(),
          "node id \"" + nodeId + "\": its files would have the name of another file");
    }
    return new NodeHosts(nodeId, hosts);
  }
}
