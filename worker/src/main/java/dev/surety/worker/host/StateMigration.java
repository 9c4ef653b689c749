package dev.surety.worker.host;

import dev.surety.protocol.Delivery;
import dev.surety.sdk.MigrationContext;
import dev.surety.worker.fields.UnknownFields;

/** Collects the changes of the migration that precedes the first event of a delivery. */
final class StateMigration extends StateTransaction implements MigrationContext {
  private final Delivery delivery;

  StateMigration(LoadedProcessor loaded, HostState state, Delivery delivery) {
    super(
        state,
        new UnknownFields(loaded.definition(), loaded.fieldOptions(), /* isMigration= */ true),
        delivery.getEvents(0).getOffset());
    this.delivery = delivery;
  }

  @Override
  public String stream() {
    return delivery.getStream();
  }

  @Override
  public int storedStateVersion() {
    return delivery.getMigrateFromStateVersion();
  }
}
