import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Prints the AES-GCM throughput on TLS-sized records, for each second of thread CPU time. */
public class CipherSpeed {
  public static void main(String[] arguments) throws Exception {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    var key = new SecretKeySpec(new byte[32], "AES");
    for (int round = 0; round < 3; round++) {
      long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      for (int index = 0; index < 6400; index++) {
        cipher.init(Cipher.ENCRYPT_MODE, key, new GCMParameterSpec(128, ByteBuffer.allocate(12).putInt(round).putInt(index).array()));
        cipher.doFinal(new byte[16384]);
      }
      System.out.println(100_000_000_000L / (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs) + " MiB/s");
    }
  }
}
