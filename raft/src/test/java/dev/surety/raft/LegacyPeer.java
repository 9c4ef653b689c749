package dev.surety.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.surety.raft.proto.HandshakeMessage;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** One end of a connection in the wire format of release 0.1.0, which has no frame checksums. */
record LegacyPeer(Socket socket, String nodeId, String secret, boolean isDialer) {
  private static final byte REPLY = -1;
  private static final int HEADER_BYTES = Byte.BYTES + Long.BYTES;

  /** Exchanges greetings, sends the proof and {@code body} in one write, and returns the reply. */
  byte[] sendFirstRequest(int serviceId, byte[] body) throws IOException, GeneralSecurityException {
    var input = new DataInputStream(socket.getInputStream());
    var output = new BufferedOutputStream(socket.getOutputStream());
    byte[] greeting =
        HandshakeMessage.newBuilder().setFormatVersion(1).setNodeId(nodeId).build().toByteArray();
    output.write(prependLength(greeting));
    output.flush();
    ByteString proof = computeProof(greeting, input.readNBytes(input.readInt()));
    output.write(
        prependLength(HandshakeMessage.newBuilder().setProof(proof).build().toByteArray()));
    ByteBuffer request = ByteBuffer.allocate(HEADER_BYTES + body.length);
    output.write(prependLength(request.put((byte) serviceId).putLong(1).put(body).array()));
    output.flush();
    input.skipNBytes(input.readInt()); // The other side's proof.
    byte[] payload;
    do {
      payload = input.readNBytes(input.readInt());
    } while (payload[0] != REPLY);
    return Arrays.copyOfRange(payload, HEADER_BYTES, payload.length);
  }

  private ByteString computeProof(byte[] greeting, byte[] peerGreeting)
      throws GeneralSecurityException {
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(secret.getBytes(UTF_8), mac.getAlgorithm()));
    mac.update((byte) (isDialer ? 1 : 0));
    mac.update(prependLength(greeting));
    return ByteString.copyFrom(mac.doFinal(prependLength(peerGreeting)));
  }

  private static byte[] prependLength(byte[] bytes) {
    return ByteBuffer.allocate(Integer.BYTES + bytes.length)
        .putInt(bytes.length)
        .put(bytes)
        .array();
  }
}
