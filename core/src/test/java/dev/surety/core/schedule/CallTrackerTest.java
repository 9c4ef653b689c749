package dev.surety.core.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.port.PermitRequest;
import dev.surety.protocol.AccountCalls;
import dev.surety.protocol.AccountId;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import java.util.List;
import org.junit.jupiter.api.Test;

class CallTrackerTest {
  private final CallTracker tracker = new CallTracker();
  private long nowNs = Timing.SECOND_NS;

  /** Each status asks for the failing accounts of the previous one, as the nodes' statuses do. */
  @Test
  void statusStaysBoundedWhileThousandsOfAccountsFail() {
    List<AccountId> failingIds = List.of();
    for (int index = 0; index < 4_000; index++) {
      recordCalls("account-" + index, EvidenceKind.EVIDENCE_KIND_UNKNOWN);
      if (index % 16 == 15) {
        nowNs += 250 * Timing.MILLISECOND_NS;
        failingIds =
            tracker.listAccountCalls(failingIds, nowNs).stream()
                .filter(AccountCalls::hasFailing)
                .map(AccountCalls::getId)
                .toList();
      }
    }

    assertThat(failingIds)
        .hasSize(256)
        .contains(createId("account-3999"), createId("account-3744"));
  }

  @Test
  void listsARequestedAccountThatSucceedsBesideManyFailingOnes() {
    for (int index = 0; index < 1_000; index++) {
      recordCalls("account-" + index, EvidenceKind.EVIDENCE_KIND_UNKNOWN);
    }
    recordCalls("healthy", EvidenceKind.EVIDENCE_KIND_APPLIED);

    assertThat(tracker.listAccountCalls(List.of(createId("healthy")), nowNs + Timing.SECOND_NS))
        .hasSize(17)
        .filteredOn(AccountCalls::hasSuccessful)
        .extracting(AccountCalls::getId)
        .containsExactly(createId("healthy"));
  }

  private void recordCalls(String account, EvidenceKind kind) {
    for (int index = 0; index < 5; index++) {
      String stream = account + '-' + index;
      var request =
          new PermitRequest(
              "p", account, stream, stream, PermitRequest.Purpose.SEND, Long.MAX_VALUE, 0, 1, 0);
      tracker.recordStart(request, nowNs);
      tracker.recordEnd(request, Evidence.newBuilder().setKind(kind).build(), nowNs, nowNs);
    }
  }

  private static AccountId createId(String account) {
    return AccountId.newBuilder().setProvider("p").setAccount(account).build();
  }
}
