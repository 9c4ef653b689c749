/** The processor's commits, and promises 2 to 4. */
import { isDeepStrictEqual } from 'node:util';
import type { Report } from './check-streams.ts';
import {
  type ClientEvent,
  EMITTED_TYPE,
  type FinalStream,
  groupBy,
  type Obligation,
  OPERATOR_TYPE,
  type OperatorAction,
  type ProviderDecision,
  type ProviderRequest,
  RECORDED_TYPE,
  REQUESTED_TYPE,
  SETTLED_TYPE,
  type Settlement,
  type StreamRecord,
  TIMER_TYPE,
} from './history.ts';
import { KEY_ONLY_PROVIDER } from './providers.ts';

const EXPECTED_TYPES = [REQUESTED_TYPE, EMITTED_TYPE, TIMER_TYPE, RECORDED_TYPE, SETTLED_TYPE, OPERATOR_TYPE];

/** `decisions` are the providers' decisions about requests that named this stream. */
export function checkEffects(
  final: FinalStream,
  decisions: ProviderDecision[],
  requestsByKey: Map<string, ProviderRequest[]>,
  report: Report,
): void {
  const recordsByType = groupBy(final.records, (record) => record.event.type);
  for (const type of recordsByType.keys()) {
    if (!EXPECTED_TYPES.includes(type)) report('unexpected_record', type);
  }
  const resolvedCount = (recordsByType.get(SETTLED_TYPE) ?? []).filter(
    (record) => getSettlement(record).operator,
  ).length;
  const actionCount = (recordsByType.get(OPERATOR_TYPE) ?? []).filter(
    (record) => (record.event.data as OperatorAction).action !== 'cancel',
  ).length;
  if (actionCount !== resolvedCount)
    report('unexpected_record', `${actionCount} operator actions for ${resolvedCount} outcomes`);
  const obligations = (recordsByType.get(RECORDED_TYPE) ?? []).map((record) => record.event.data as Obligation);
  checkProcessor(final, recordsByType.get(REQUESTED_TYPE) ?? [], obligations, report);

  const settlements = groupBy(recordsByType.get(SETTLED_TYPE) ?? [], (record) => getSettlement(record).obligation_id);
  const decisionsByKey = groupBy(decisions, (decision) => decision.key);
  const lastEffects = new Map<string, ProviderDecision>();
  for (const obligation of obligations) {
    const { obligation_id: id, idempotency_key: key, provider, target, payload } = obligation;
    const ownDecisions = decisionsByKey.get(key) ?? [];
    const ownSettlements = settlements.get(id) ?? [];
    decisionsByKey.delete(key);
    settlements.delete(id);
    if (ownSettlements.length === 0) report('unsettled', `${id} at ${provider}`);
    if (ownSettlements.length > 1) report('duplicate_outcome', id);
    for (const record of ownSettlements) {
      checkOutcome(obligation, getSettlement(record), ownDecisions, report);
      if (getSettlement(record).cause === 'deadline' && !isOverdue(final, obligation, record, requestsByKey.get(key))) {
        report('early_expiry', `${id} expires at ${obligation.expires_at}, and settled at ${record.committed_at}`);
      }
    }

    const effects = ownDecisions.filter((decision) => decision.kind === 'applied');
    if (effects.length > 1) report('duplicate_effect', `${provider} applied key ${key} ${effects.length} times`, key);
    for (const effect of effects) {
      if (effect.provider !== provider || !isDeepStrictEqual(effect.body, { stream: final.stream, target, payload })) {
        report('changed_effect', `${effect.provider} got ${JSON.stringify(effect.body)} for ${id}`);
      }
      const lane = `${provider}/${target}`;
      const last = lastEffects.get(lane);
      if (last && effect.receipt < last.receipt) report('reordered_effect', `key ${key} in lane ${lane}`, last.key);
      lastEffects.set(lane, effect);
    }
  }
  for (const id of settlements.keys()) report('phantom_outcome', `${id} was never recorded`);
  for (const key of decisionsByKey.keys()) report('phantom_effect', `no obligation has key ${key}`);
}

export function getSettlement(record: StreamRecord): Settlement {
  return record.event.data as Settlement;
}

/** `audit-relay` records each event's effects in order, and numbers the events from its state. */
function checkProcessor(final: FinalStream, sources: StreamRecord[], obligations: Obligation[], report: Report): void {
  if (final.eventCount !== sources.length) {
    report('wrong_state', `expected event_count ${sources.length}, actual ${final.eventCount}`);
  }
  const expected = sources.flatMap(({ offset, committed_at, event }, index) =>
    (event as ClientEvent).data.effects.map(({ provider, target, payload, ttl_ms, supersede_key }) => [
      offset,
      supersede_key,
      provider,
      target,
      { event_id: event.id, event_count: index + 1, payload },
      ttl_ms === null ? null : Date.parse(committed_at) + ttl_ms,
    ]),
  );
  const actual = obligations.map(({ source_offset, provider, target, payload, expires_at, supersede_key }) => [
    source_offset,
    supersede_key,
    provider,
    target,
    payload,
    expires_at === null ? null : Date.parse(expires_at),
  ]);
  for (let index = 0; index < Math.max(expected.length, actual.length); index++) {
    if (isDeepStrictEqual(expected[index], actual[index])) continue;
    report('wrong_obligation', `expected ${JSON.stringify(expected[index])}, actual ${JSON.stringify(actual[index])}`);
    return;
  }
}

function checkOutcome(obligation: Obligation, settlement: Settlement, decisions: ProviderDecision[], report: Report) {
  const { outcome, reason, result, operator } = settlement;
  const effect = decisions.find((decision) => decision.kind === 'applied');
  const detail = `${obligation.provider} key ${obligation.idempotency_key}: ${JSON.stringify(settlement)}`;
  if (operator && (obligation.provider !== KEY_ONLY_PROVIDER || reason !== 'invalid'))
    report('needed_operator', detail);
  if (outcome === 'fulfilled') {
    const isReceiptOfRepeat = decisions.some(({ kind, receipt }) => kind === 'applied' && receipt === result?.receipt);
    if (!effect) report('missing_effect', detail);
    else if (result?.receipt !== effect.receipt)
      report('wrong_result', detail, isReceiptOfRepeat ? effect.key : undefined);
  } else if (reason === 'outcome_unknown') {
    report('outcome_unknown', detail);
  } else if (effect) {
    report('effect_without_fulfillment', detail, effect.key);
  } else if (outcome !== 'expired' && (outcome !== 'failed' || !decisions.some(({ kind }) => kind === reason))) {
    report('unjustified_failure', detail);
  }
}

/**
 * Returns whether the outcome's own time is past the deadline, or the provider's clock shows that the whole TTL
 * elapsed between two requests. The second proof is needed when a node's clock steps back after the withdrawal.
 */
function isOverdue(
  final: FinalStream,
  obligation: Obligation,
  outcome: StreamRecord,
  requests: ProviderRequest[] = [],
): boolean {
  if (obligation.expires_at === null) return false;
  const expiresAtMs = Date.parse(obligation.expires_at);
  const ttlMs = expiresAtMs - Date.parse(final.records[obligation.source_offset]?.committed_at);
  return (
    Date.parse(outcome.committed_at) >= expiresAtMs ||
    requests.some(({ timeMs }) => timeMs - requests[0].timeMs >= ttlMs)
  );
}
