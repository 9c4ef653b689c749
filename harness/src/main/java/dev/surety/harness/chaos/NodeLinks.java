package dev.surety.harness.chaos;

import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.PortRange;
import java.io.IOException;

/** The proxies between one node and its clients and workers, and between it and the providers. */
final class NodeLinks implements AutoCloseable {
  private final int providerProxyPort;
  private final int providerPort;
  private final LinkProxy clientProxy;
  private LinkProxy providerProxy;
  private volatile boolean clientsBlocked;
  private volatile boolean providersBlocked;

  /** Takes two spare ports from {@code firstSpareIndex}. The node needs port_redirect.c. */
  NodeLinks(LocalCluster cluster, int nodeIndex, int firstSpareIndex) throws IOException {
    PortRange ports = cluster.getOptions().ports();
    int listenPort = ports.getSparePort(firstSpareIndex);
    providerProxyPort = ports.getSparePort(firstSpareIndex + 1);
    providerPort = cluster.getMocks().getEffectPort();
    cluster.setListenPort(nodeIndex, listenPort);
    cluster
        .getNodes()
        .get(nodeIndex)
        .getSpec()
        .setEnvironment("REDIRECT_FROM_PORT", Integer.toString(providerPort))
        .setEnvironment("REDIRECT_TO_PORT", Integer.toString(providerProxyPort));
    clientProxy =
        new LinkProxy(
            ports.getHttpPort(nodeIndex), listenPort, () -> clientsBlocked, () -> clientsBlocked);
    providerProxy = openProviderProxy();
  }

  void blockClients() {
    clientsBlocked = true;
  }

  void blockProviders() {
    providersBlocked = true;
  }

  /** Sets whether the bytes that the node sends cross a {@link LossyLink}. */
  void setLossy(boolean isLossy) {
    clientProxy.setLossy(/* requests= */ false, /* replies= */ isLossy);
    providerProxy.setLossy(/* requests= */ isLossy, /* replies= */ false);
  }

  void refuseProviderConnections() throws IOException {
    providersBlocked = true;
    providerProxy.close();
  }

  /** Delivers the clients' held bytes. Held calls are dropped, because their sender reset them. */
  void healLinks() throws IOException {
    clientsBlocked = false;
    if (providersBlocked) {
      providerProxy.close();
      providersBlocked = false;
      providerProxy = openProviderProxy();
    }
  }

  @Override
  public void close() throws IOException {
    clientProxy.close();
    providerProxy.close();
  }

  private LinkProxy openProviderProxy() throws IOException {
    return new LinkProxy(
        providerProxyPort, providerPort, () -> providersBlocked, () -> providersBlocked);
  }
}
