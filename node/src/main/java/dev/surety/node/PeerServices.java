package dev.surety.node;

/** The service ids of the requests between nodes. */
public final class PeerServices {
  public static final int FORWARD_REQUESTS = 16;
  public static final int SUBMIT_METADATA_COMMAND = 18;
  public static final int EXCHANGE_GOSSIP = 19;
  public static final int PROBE_SENDER = 21;
  public static final int INSTALL_CHANGES = 22;
  public static final int RELAY_REQUEST = 25;
  public static final int SCRUB_RANGE = 28;
  public static final int FETCH_METADATA = 29;
  public static final int PERMITS = 32;

  private PeerServices() {}
}
