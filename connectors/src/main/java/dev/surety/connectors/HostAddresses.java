package dev.surety.connectors;

import io.netty.channel.EventLoop;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/**
 * Resolves every address of a host, and orders them by their failures. Confined to one event loop.
 */
final class HostAddresses {
  private static final int MAX_FAILED_COUNT = 1_024;

  /** The JDK's resolver blocks. Vert.x's does not, but gives one address of a hosts file. */
  private static final Executor RESOLVER_THREADS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("surety-resolver", true));

  private final EventLoop eventLoop;
  private final Map<String, Future<List<InetAddress>>> resolutions = new HashMap<>();

  /** The address whose failure is the oldest comes first. */
  private final LinkedHashSet<InetSocketAddress> failedAddresses = new LinkedHashSet<>();

  HostAddresses(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  Future<List<InetAddress>> resolveHost(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    if (literal != null) {
      return eventLoop.newSucceededFuture(List.of(literal));
    }
    resolutions.values().removeIf(Future::isDone);
    return resolutions.computeIfAbsent(host, this::startResolution);
  }

  /** A silent address can use up a whole call, so the next call has to start with another. */
  List<InetSocketAddress> sortAddresses(List<InetAddress> resolved, int port) {
    List<InetSocketAddress> addresses =
        resolved.stream().map(address -> new InetSocketAddress(address, port)).toList();
    return Stream.concat(
            addresses.stream().filter(address -> !failedAddresses.contains(address)),
            failedAddresses.stream().filter(addresses::contains))
        .toList();
  }

  void recordSuccess(InetSocketAddress address) {
    failedAddresses.remove(address);
  }

  void recordFailure(InetSocketAddress address) {
    failedAddresses.addLast(address);
    if (failedAddresses.size() > MAX_FAILED_COUNT) {
      failedAddresses.removeFirst();
    }
  }

  private Future<List<InetAddress>> startResolution(String host) {
    Promise<List<InetAddress>> result = eventLoop.newPromise();
    RESOLVER_THREADS.execute(
        () -> {
          try {
            result.setSuccess(List.of(InetAddress.getAllByName(host)));
          } catch (UnknownHostException | RuntimeException e) {
            result.setFailure(e);
          }
        });
    return result;
  }
}
