package com.example;

import dev.surety.sdk.connector.*;
import java.time.Duration;
import java.util.List;

/** Calls a ledger that honors an idempotency key for 24 hours, and can look one up. */
public final class LedgerConnector implements Connector {
  @Override
  public String getName() {
    return "ledger";
  }

  @Override
  public List<Setting> getSettings() {
    return List.of(Setting.required("token").asSecret());
  }

  @Override
  public Contract declareContract(Contract configured) {
    return Contract.builder().keyRetention(Duration.ofHours(24)).lookupLag(Duration.ZERO).build();
  }

  @Override
  public Exchange buildSend(Call call) {
    ProviderRequest request =
        ProviderRequest.post("/customers/" + ProviderRequest.encodeComponent(call.target()) + "/entries")
            .setHeader("Authorization", "Bearer " + call.getSetting("token"))
            .setHeader("Idempotency-Key", call.idempotencyKey())
            .setJsonBody(call.parsePayload());
    return new Exchange(request, response -> switch (response.getStatus()) {
      case 201 -> Evidence.applied(response.getJson().required("entry"));
      case 422 -> Evidence.invalid(response.getBody());
      default -> Evidence.fromStatus(response.getStatus(), response.getBody());
    });
  }

  @Override
  public Exchange buildLookup(Call call) {
    ProviderRequest request =
        ProviderRequest.get("/entries/" + call.idempotencyKey())
            .setHeader("Authorization", "Bearer " + call.getSetting("token"));
    return new Exchange(request, response -> {
      if (response.getStatus() != 200) {
        return Evidence.fromStatus(response.getStatus(), response.getBody());
      }
      // A body without "entry" throws, which counts as unknown.
      var entry = response.getJson().required("entry");
      return entry.isNull() ? Evidence.absent() : Evidence.applied(entry);
    });
  }
}
