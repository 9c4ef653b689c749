package dev.surety.raft.jraft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * JRaft's transport, found by its service loader. It only sends: requests reach a node through
 * direct calls, so none of JRaft's own servers or administration requests are exposed.
 */
@SPI(priority = 10)
public final class PeerRpcFactory implements RaftRpcFactory {
  /** Sends one replica's requests. */
  public interface Sender {
    /** Must not run {@code callback} on the calling thread, which holds JRaft's locks. */
    void sendRequest(String nodeId, Message request, Duration timeout, InvokeCallback callback);
  }

  @Override
  public void registerProtobufSerializer(String className, Object... arguments) {}

  @Override
  public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
    return new Client();
  }

  @Override
  public RpcServer createRpcServer(Endpoint endpoint, ConfigHelper<RpcServer> helper) {
    throw new UnsupportedOperationException("requests arrive through PeerTransport");
  }

  /** Claims that every peer is connected, so that JRaft never blocks to connect. */
  private static final class Client implements RpcClient {
    private volatile @Nullable Sender sender;

    @Override
    public boolean init(RpcOptions options) {
      sender = ((JRaftOptions) options).getSender();
      return true;
    }

    @Override
    public void invokeAsync(
        Endpoint endpoint,
        Object request,
        InvokeContext context,
        InvokeCallback callback,
        long timeoutMillis) {
      Objects.requireNonNull(sender)
          .sendRequest(
              endpoint.getIp(), (Message) request, Duration.ofMillis(timeoutMillis), callback);
    }

    @Override
    public Object invokeSync(
        Endpoint endpoint, Object request, InvokeContext context, long timeoutMillis) {
      throw new UnsupportedOperationException("JRaft blocks only to connect");
    }

    @Override
    public boolean checkConnection(Endpoint endpoint) {
      return true;
    }

    @Override
    public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
      return true;
    }

    @Override
    public void closeConnection(Endpoint endpoint) {}

    @Override
    public void registerConnectEventListener(ReplicatorGroup replicatorGroup) {}

    @Override
    public void shutdown() {}
  }
}
