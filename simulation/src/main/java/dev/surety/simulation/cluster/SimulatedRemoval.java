package dev.surety.simulation.cluster;

import dev.surety.core.metadata.RegistrationPolicy;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StartPosition;
import java.util.List;

/**
 * Registers a processor without workers, rolls it back and removes it, while clients append the
 * types of both versions. The run settles only if the removal leaves no stream behind.
 */
final class SimulatedRemoval {
  private static final String ID = "retired";
  private static final List<String> TYPES = List.of("retired.created", "retired.voided");

  private final SimulatedCluster cluster;
  private final SimulatedClients clients;
  private final Timeline timeline;
  private int eventCount;

  SimulatedRemoval(SimulatedCluster cluster, SimulatedClients clients) {
    this.cluster = cluster;
    this.clients = clients;
    timeline = cluster.timeline;
    ProcessorDefinition newer =
        ProcessorDefinition.newBuilder()
            .setId(ID)
            .setVersion(2)
            .setStateVersion(1)
            .setStartPosition(
                timeline.drawItem(
                    List.of(
                        StartPosition.START_POSITION_EARLIEST,
                        StartPosition.START_POSITION_LATEST)))
            .addAllEventTypes(TYPES)
            .build();
    submitRegistration(RegistrationPolicy.createRegistration(List.of(newer)));
    long stepMs = cluster.scenario.faultDurationMs() / 4;
    timeline.schedule(
        timeline.drawNs(stepMs),
        () -> {
          rollBack(newer);
          timeline.schedule(timeline.drawNs(stepMs), () -> cluster.removeProcessor(ID));
        });
    timeline.repeatWhile(cluster::hasFaults, stepMs / 2, this::appendEvent);
  }

  private void rollBack(ProcessorDefinition newer) {
    ProcessorDefinition older =
        newer.toBuilder().setVersion(1).clearEventTypes().addEventTypes(TYPES.getFirst()).build();
    MetadataCommand.Builder command =
        RegistrationPolicy.createRegistration(List.of(older)).toBuilder();
    command.getRegisterProcessorsBuilder().addRolledBack(newer);
    submitRegistration(command.build());
  }

  private void submitRegistration(MetadataCommand command) {
    PromiseChecker.require(cluster.tryRegister(command), "registration is refused", command);
  }

  private void appendEvent() {
    AppendRequest.Builder request = AppendRequest.newBuilder();
    request.addEventsBuilder().setId(ID + "-" + eventCount++).setType(timeline.drawItem(TYPES));
    clients.appendToAnyStream(request.build());
  }
}
