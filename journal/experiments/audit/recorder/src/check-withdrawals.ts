/** Supersede and cancel: each such outcome has its request, and no request that came in time is ignored. */
import type { Report } from './check-streams.ts';
import {
  type ClientEntry,
  type FinalStream,
  getCommits,
  type Obligation,
  OPERATOR_TYPE,
  type OperatorAction,
  RECORDED_TYPE,
  SETTLED_TYPE,
  type Settlement,
} from './history.ts';

type OpenObligation = { lane: Set<string>; causes: Set<string>; wasWithdrawnBehindHead: boolean };

/** `hasRequest` returns whether a provider got any request with an idempotency key. */
export function checkWithdrawals(
  final: FinalStream,
  entries: ClientEntry[],
  hasRequest: (key: string) => boolean,
  report: Report,
): void {
  const cancelKeys = new Map(getCommits(final).map(({ offset, event }) => [offset, event.data.cancel_key]));
  const unrecordedCancels = new Set(entries.flatMap((entry) => (entry.kind === 'cancel' ? [entry.obligationId] : [])));
  const lanes = new Map<string, Set<string>>();
  const openObligations = new Map<string, OpenObligation & Obligation>();
  const idsBySupersedeKey = new Map<string, string>();
  const withdrawObligation = (id: string | undefined, cause: string) => {
    const open = openObligations.get(id ?? '');
    if (!open) return;
    open.causes.add(cause);
    const [headId] = open.lane;
    open.wasWithdrawnBehindHead ||= headId !== id;
  };

  for (const { offset, event } of final.records) {
    const cancelKey = cancelKeys.get(offset);
    if (cancelKey) withdrawObligation(idsBySupersedeKey.get(cancelKey), 'cancelled');
    if (event.type === RECORDED_TYPE) {
      const obligation = event.data as Obligation;
      const { obligation_id: id, supersede_key: key, provider, target } = obligation;
      if (key) {
        withdrawObligation(idsBySupersedeKey.get(key), 'superseded');
        idsBySupersedeKey.set(key, id);
      }
      const lane = lanes.get(`${provider}/${target}`) ?? new Set();
      lanes.set(`${provider}/${target}`, lane.add(id));
      openObligations.set(id, { ...obligation, lane, causes: new Set(), wasWithdrawnBehindHead: false });
    } else if (event.type === OPERATOR_TYPE && (event.data as OperatorAction).action === 'cancel') {
      const id = (event.data as OperatorAction).obligation_id;
      withdrawObligation(id, 'cancelled');
      unrecordedCancels.delete(id);
    } else if (event.type === SETTLED_TYPE) {
      const settlement = event.data as Settlement;
      const open = openObligations.get(settlement.obligation_id);
      if (!open) continue;
      // The outcome of a processor's cancel can be the first record of its commit, just before the first obligation.
      if (idsBySupersedeKey.get(cancelKeys.get(offset + 1) ?? '') === open.obligation_id) open.causes.add('cancelled');
      checkSettlement(open, settlement, hasRequest(open.idempotency_key), report);
      open.lane.delete(settlement.obligation_id);
      openObligations.delete(settlement.obligation_id);
    }
  }
  for (const id of unrecordedCancels) report('lost_cancel', `the acknowledged cancel of ${id} has no record`);
}

function checkSettlement(open: OpenObligation, settlement: Settlement, wasSent: boolean, report: Report): void {
  const { outcome, cause } = settlement;
  if (outcome === 'expired' && cause !== 'deadline' && !open.causes.has(cause ?? '')) {
    report('unrequested_withdrawal', JSON.stringify(settlement));
  }
  // Only the head of a lane is sent, so a withdrawal behind it is always in time.
  if (open.wasWithdrawnBehindHead && (outcome !== 'expired' || wasSent)) {
    report('ignored_withdrawal', JSON.stringify(settlement));
  }
}
