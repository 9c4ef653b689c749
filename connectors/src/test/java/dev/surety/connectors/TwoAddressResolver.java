package dev.surety.connectors;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.stream.Stream;

/** Gives {@link #HOST} two loopback addresses. A test server listens only on the second. */
public final class TwoAddressResolver extends InetAddressResolverProvider {
  static final String HOST = "provider.localhost";

  @Override
  public InetAddressResolver get(Configuration configuration) {
    InetAddressResolver builtin = configuration.builtinResolver();
    return new InetAddressResolver() {
      @Override
      public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
          throws UnknownHostException {
        return host.equals(HOST)
            ? Stream.of(
                InetAddress.getByAddress(new byte[] {127, 0, 0, 2}),
                InetAddress.getLoopbackAddress())
            : builtin.lookupByName(host, policy);
      }

      @Override
      public String lookupByAddress(byte[] address) throws UnknownHostException {
        return builtin.lookupByAddress(address);
      }
    };
  }

  @Override
  public String name() {
    return HOST;
  }
}
