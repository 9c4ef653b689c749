package dev.surety.core.schedule;

/** Prints the share of 200/s that is used, and the most calls in a second, for each round trip. */
final class RoundTrips {
  public static void main(String[] arguments) {
    for (String layout : new String[] {"3 busy", "1 busy", "targets", "1 distant"}) {
      System.out.print("| " + layout);
      for (double seconds : new double[] {0.001, 0.05, 0.1, 0.15, 0.2, 0.4, 1}) {
        var fixture = new SchedulingFixture();
        var provider = SchedulingFixture.createProvider(200);
        if (layout.equals("targets")) {
          provider.setTargetLimit(SchedulingFixture.createRateLimit(1, 1000));
        }
        fixture.startCluster(3, provider);
        if (layout.equals("1 distant")) {
          fixture.cluster.getNode(2).delaySeconds = seconds / 2;
        } else {
          fixture.cluster.roundTripSeconds = seconds;
        }
        fixture.lanes.commitSeconds = index -> seconds + fixture.random.nextDouble(0.001, 0.005);
        for (int index = 0; index < 20_000; index++) {
          fixture.lanes.addLane(layout.startsWith("1") ? 2 : index % 3, "s" + index);
        }
        fixture.runFor(20);
        double share = fixture.runFor(60).countCalls() / 12_000.0;
        System.out.printf(" | %.2f / %d", share, fixture.lanes.log.getPeakCount(1));
      }
      System.out.println(" |");
    }
  }
}
