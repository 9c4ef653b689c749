// Runs each vendor's own SDK against its mock, with the parameters that the connector sends. The
// compiler checks those parameters against the vendor's types. Every client has a loopback URL.
import assert from 'node:assert/strict';
import { after, beforeEach, describe, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { ApiException, CoreV1Api, KubeConfig, type V1Pod } from '@kubernetes/client-node';
import { throttling } from '@octokit/plugin-throttling';
import { Octokit } from '@octokit/rest';
import { ErrorCode, LogLevel, WebClient } from '@slack/web-api';
import Stripe from 'stripe';
import { LOOKUP_LAG_MS, startVendorMocks, TOKEN } from './vendor-mocks.ts';

const mocks = await startVendorMocks();
const origin = mocks.url.origin;
const APPLIED_THEN_500 = { ambiguous_share: 1, endings: ['APPLIED_THEN_500'] };
const THROTTLED = { requests_per_second: 0.001 };

after(() => mocks.stop());

async function pollUntil<T>(read: () => Promise<T>, isDone: (value: T) => boolean): Promise<T> {
  for (let pollCount = 0; pollCount < 300; pollCount++) {
    const value = await read();
    if (isDone(value)) {
      return value;
    }
    await sleep(100);
  }
  throw new Error('the condition is still false after 300 polls');
}

describe('stripe', () => {
  /** The SDK has no setting for a path prefix. */
  function createClient(provider: string, token = TOKEN): Stripe {
    const httpClient = Stripe.createFetchHttpClient((url, init) =>
      fetch(String(url).replace('/v1/', `/${provider}/v1/`), init),
    );
    const { hostname: host, port } = mocks.url;
    return new Stripe(token, { host, port, protocol: 'http', maxNetworkRetries: 0, telemetry: false, httpClient });
  }

  const intents = createClient('stripe').paymentIntents;
  const refunds = createClient('stripe_refund').refunds;
  const confirmation: Stripe.PaymentIntentConfirmParams = { off_session: true };

  function createIntent(key: string, changes: Partial<Stripe.PaymentIntentCreateParams> = {}) {
    const parameters: Stripe.PaymentIntentCreateParams = {
      amount: 500,
      currency: 'usd',
      customer: 'cus_1',
      payment_method: 'pm_card_visa',
      automatic_payment_methods: { enabled: true, allow_redirects: 'never' },
      metadata: { surety_key: key },
    };
    return intents.create({ ...parameters, ...changes }, { idempotencyKey: `${key}:create:0` });
  }

  function waitForSuccess(id: string) {
    return pollUntil(
      () => intents.retrieve(id),
      (intent) => intent.status === 'succeeded',
    );
  }

  beforeEach(() => Promise.all([mocks.setBehavior('stripe'), mocks.setBehavior('stripe_refund')]));

  test('replays a key, and refuses it with other parameters', async () => {
    const first = await createIntent('replay');
    const second = await createIntent('replay');

    assert.equal(second.id, first.id);
    assert.equal(second.lastResponse.headers['idempotent-replayed'], 'true');
    await assert.rejects(createIntent('replay', { amount: 600 }), Stripe.errors.StripeIdempotencyError);
  });

  test('charges, refuses to cancel the charge, and refunds it once', async () => {
    const { id } = await createIntent('charge');
    await intents.confirm(id, confirmation);
    await waitForSuccess(id);

    await assert.rejects(intents.cancel(id), (error: Stripe.errors.StripeError) => {
      assert.equal(error.code, 'payment_intent_unexpected_state');
      return error.payment_intent?.status === 'succeeded';
    });
    const refund = await refunds.create({ payment_intent: id, amount: 500, metadata: { surety_key: 'refund' } });
    const listed = await refunds.list({ payment_intent: id, limit: 100 });
    assert.deepEqual(
      listed.data.map((entry) => [entry.id, entry.metadata?.surety_key]),
      [[refund.id, 'refund']],
    );
    await assert.rejects(refunds.create({ payment_intent: id }), Stripe.errors.StripeInvalidRequestError);
  });

  test('leaves a declined intent open until it is canceled', async () => {
    const { id } = await createIntent('decline', { payment_method: 'pm_card_chargeDeclined' });

    await assert.rejects(intents.confirm(id, confirmation), Stripe.errors.StripeCardError);
    assert.equal((await intents.retrieve(id)).last_payment_error?.code, 'card_declined');
    assert.equal((await intents.cancel(id, { cancellation_reason: 'abandoned' })).status, 'canceled');
    await assert.rejects(intents.confirm(id, confirmation), { code: 'payment_intent_unexpected_state' });
  });

  test('pages through a list, newest first', async () => {
    for (const key of ['a', 'b', 'c']) {
      await createIntent(key, { customer: 'cus_paged' });
    }

    const listed = await intents.list({ customer: 'cus_paged', limit: 2 }).autoPagingToArray({ limit: 10 });

    assert.deepEqual(
      listed.map((intent) => intent.metadata.surety_key),
      ['c', 'b', 'a'],
    );
  });

  test('caches a 500, and has the error types for a limit and a bad key', async () => {
    await mocks.setBehavior('stripe', APPLIED_THEN_500);
    await assert.rejects(createIntent('cached'), Stripe.errors.StripeAPIError);
    await mocks.setBehavior('stripe');
    await assert.rejects(createIntent('cached'), Stripe.errors.StripeAPIError);

    await assert.rejects(
      createClient('stripe', 'other').paymentIntents.list(),
      Stripe.errors.StripeAuthenticationError,
    );
    await mocks.setBehavior('stripe', THROTTLED);
    await assert.rejects(Promise.all([intents.list(), intents.list()]), Stripe.errors.StripeRateLimitError);
  });
});

describe('slack', () => {
  const client = new WebClient(TOKEN, {
    slackApiUrl: `${origin}/slack/`,
    retryConfig: { retries: 0 },
    rejectRateLimitedCalls: true,
    logLevel: LogLevel.ERROR,
  });

  function postMessage(channel: string, key: string) {
    const metadata = { event_type: 'surety_obligation', event_payload: { key } };
    const plainText = { mrkdwn: false, parse: 'none', unfurl_links: false, unfurl_media: false } as const;
    return client.chat.postMessage({ channel, text: 'a &amp; b', metadata, ...plainText });
  }

  beforeEach(() => mocks.setBehavior('slack'));

  test('pages through the history, with metadata only on request', async () => {
    const keys = Array.from({ length: 20 }, (_, index) => `key-${index}`);
    for (const key of keys) {
      assert.match((await postMessage('C0001', key)).ts ?? '', /^\d+\.\d{6}$/);
    }
    await sleep(LOOKUP_LAG_MS);

    const pages: unknown[][] = [];
    const query = { channel: 'C0001', oldest: '1', include_all_metadata: true, limit: 200 };
    for await (const page of client.paginate('conversations.history', query)) {
      const { messages = [] } = page as Awaited<ReturnType<typeof client.conversations.history>>;
      pages.push(messages.map((message) => message.metadata?.event_payload));
    }

    assert.equal(pages.length, 2);
    assert.deepEqual(
      pages.flat(),
      keys.toReversed().map((key) => ({ key })),
    );
    assert.equal(
      (await client.conversations.history({ ...query, include_all_metadata: false })).messages?.[0]?.metadata,
      undefined,
    );
  });

  test('reports errors inside HTTP 200, and a limit as 429', async () => {
    const hasError = (name: string) => (error: { code: string; data: { error: string } }) =>
      error.code === ErrorCode.PlatformError && error.data.error === name;

    await assert.rejects(postMessage('general', 'key'), hasError('channel_not_found'));
    await mocks.setBehavior('slack', APPLIED_THEN_500);
    await assert.rejects(postMessage('C0002', 'key'), hasError('fatal_error'));
    await mocks.setBehavior('slack', THROTTLED);
    await assert.rejects(Promise.all([postMessage('C0002', 'a'), postMessage('C0002', 'b')]), {
      code: ErrorCode.RateLimitedError,
      retryAfter: 1,
    });
  });
});

describe('github', () => {
  const ignoreMessage = () => {};
  const log = { debug: ignoreMessage, info: ignoreMessage, warn: ignoreMessage, error: ignoreMessage };
  const options = { auth: TOKEN, baseUrl: `${origin}/github`, log };
  const client = new Octokit(options);
  const repository = { owner: 'balsa', repo: 'app' };

  function createPullRequest(title: string, branch: string) {
    const body = '<!-- surety-key: key -->\n\n';
    return client.pulls.create({ ...repository, title, head: `balsa:${branch}`, base: 'main', body, draft: false });
  }

  beforeEach(() => mocks.setBehavior('github'));

  test('lists closed pull requests only on request, through Link headers', async () => {
    for (const title of ['[close] a', '[close] b', 'c']) {
      assert.equal((await createPullRequest(title, 'paged')).status, 201);
    }
    await createPullRequest('d', 'other');
    await sleep(LOOKUP_LAG_MS);

    const query = { ...repository, head: 'balsa:paged', sort: 'created', direction: 'asc', per_page: 1 } as const;
    const all = await client.paginate(client.pulls.list, { ...query, state: 'all', page: 1 });
    const open = await client.paginate(client.pulls.list, query);

    assert.deepEqual(
      all.map((pullRequest) => pullRequest.title),
      ['[close] a', '[close] b', 'c'],
    );
    assert.deepEqual(
      open.map((pullRequest) => pullRequest.title),
      ['c'],
    );
  });

  test('refuses a second open pull request for a branch', async () => {
    await createPullRequest('a', 'duplicate');

    await assert.rejects(createPullRequest('b', 'duplicate'), { status: 422, message: /already exists/ });
  });

  test('throttles with a 403 that the official plugin takes for a secondary limit', async () => {
    const delays: number[] = [];
    const throttle = {
      onRateLimit: () => false,
      onSecondaryRateLimit: (retryAfter: number) => {
        delays.push(retryAfter);
        return false;
      },
    };
    const { pulls } = new (Octokit.plugin(throttling))({ ...options, throttle });
    await mocks.setBehavior('github', THROTTLED);

    await assert.rejects(Promise.all([pulls.list(repository), pulls.list(repository)]), { status: 403 });
    assert.equal(delays[0], 1);
  });
});

describe('kubernetes', () => {
  const configuration = new KubeConfig();
  // The client accepts a plain HTTP server only with skipTLSVerify.
  const cluster = { name: 'mock', server: `${origin}/kubernetes`, skipTLSVerify: true };
  configuration.loadFromClusterAndUser(cluster, { name: 'mock', token: TOKEN });
  const client = configuration.makeApiClient(CoreV1Api);
  const namespace = 'sandboxes';

  function createPod(name: string, isTombstone: boolean, podNamespace = namespace) {
    const gate = { schedulerName: 'surety-tombstone', schedulingGates: [{ name: 'surety.dev/tombstone' }] };
    const body: V1Pod = {
      metadata: { name, annotations: { 'surety.dev/key': name } },
      spec: {
        restartPolicy: 'Never',
        automountServiceAccountToken: false,
        enableServiceLinks: false,
        containers: [{ name: 'sandbox', image: 'sandbox:1' }],
        ...(isTombstone ? gate : {}),
      },
    };
    return client.createNamespacedPod({ namespace: podNamespace, body });
  }

  function hasStatus(code: number, reason: string) {
    return (error: unknown) =>
      error instanceof ApiException && error.code === code && JSON.parse(error.body).reason === reason;
  }

  beforeEach(() => mocks.setBehavior('kubernetes'));

  test('starts a pod, never starts a gated one, and keeps each name taken', async () => {
    await createPod('gated', true);
    assert.equal((await createPod('started', false)).status?.phase, 'Pending');

    const pod = await pollUntil(
      () => client.readNamespacedPod({ namespace, name: 'started' }),
      (value) => value.status?.phase === 'Running',
    );

    assert.deepEqual(
      pod.status?.conditions?.map(({ type, status }) => [type, status]),
      [['Ready', 'True']],
    );
    assert.ok(pod.status?.containerStatuses?.[0]?.state?.running?.startedAt instanceof Date);
    assert.equal((await client.readNamespacedPod({ namespace, name: 'gated' })).status?.phase, 'Pending');
    await assert.rejects(createPod('gated', false), hasStatus(409, 'AlreadyExists'));
  });

  test('reports a missing pod, a bad name and a full quota as Status objects', async () => {
    await assert.rejects(client.readNamespacedPod({ namespace, name: 'missing' }), hasStatus(404, 'NotFound'));
    await assert.rejects(createPod('Bad_Name', false), hasStatus(422, 'Invalid'));
    await createPod('only', false, 'full');
    await assert.rejects(createPod('only', false, 'full'), hasStatus(403, 'Forbidden'));
  });
});
