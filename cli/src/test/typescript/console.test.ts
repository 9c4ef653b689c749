// Drives the web console in a real browser. Needs the distribution that Maven builds.

import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import type { Browser, Page, Route } from 'playwright-core';
import { type Fixture, launchBrowser, startFixture, TIMEOUT_MS, TOKEN } from './fixture.ts';

const MARKUP = '<img src=x onerror="document.title=1"><b>bold</b>';

let fixture: Fixture;
let browser: Browser;

before(async () => {
  browser = await launchBrowser();
  fixture = await startFixture();
});

after(async () => {
  await browser?.close();
  await fixture?.stop();
});

/** Signs in, runs `steps`, and requires that no script failed and no URL had the token. */
async function usePage(steps: (page: Page) => Promise<void>, token = TOKEN): Promise<void> {
  const page = await browser.newPage();
  page.setDefaultTimeout(TIMEOUT_MS);
  const faults: string[] = [];
  page.on('pageerror', (error) => faults.push(error.message));
  page.on('console', (message) => /Content Security Policy/.test(message.text()) && faults.push(message.text()));
  page.on('request', (request) => request.url().includes(token) && faults.push(request.url()));
  await page.goto(`${fixture.url}/console`);
  await page.getByLabel('Token').fill(token);
  await page.getByRole('button', { name: 'Sign in' }).click();
  await steps(page);
  await page.close();
  assert.deepEqual(faults, []);
}

function appendEvent(stream: string, type: string, dataJson: string): Promise<string> {
  return fixture.post(
    `/v1/streams/${encodeURIComponent(stream)}/events`,
    `{"id":"1","type":"${type}","data":${dataJson}}`,
  );
}

function appendRecords(stream: string, firstId: number, count: number, data = ''): Promise<string> {
  const events = listIntegers(count).map((index) => ({ id: `n${firstId + index}`, type: 'noted', data }));
  return fixture.post(`/v1/streams/${stream}/events`, JSON.stringify(events));
}

function listIntegers(count: number): number[] {
  return [...Array(count).keys()];
}

function getPanel(page: Page, name: string) {
  return page.locator('section', { has: page.getByRole('heading', { name, exact: true }) });
}

async function readOffsets(page: Page): Promise<number[]> {
  return (await getPanel(page, 'Timeline').locator('td:first-child').allTextContents()).map(Number);
}

async function createToken(name: string, scopes: string[], streamPrefix?: string): Promise<string> {
  const response = await fixture.post('/v1/tokens', JSON.stringify({ name, scopes, stream_prefix: streamPrefix }));
  return (JSON.parse(response) as { token: string }).token;
}

async function openStream(page: Page, stream: string): Promise<void> {
  await page.getByLabel('Stream name').fill(stream);
  await page.getByRole('button', { name: 'Open' }).click();
}

async function confirmAction(page: Page, label: string, findingIndex?: number): Promise<void> {
  await page.getByRole('button', { name: label }).first().click();
  if (findingIndex !== undefined) {
    await page.getByLabel('Finding').selectOption({ index: findingIndex });
  }
  await page.getByRole('button', { name: 'Confirm' }).click();
  await page.getByRole('dialog').waitFor({ state: 'detached' });
}

test('a wrong token is refused and asked for again', () =>
  usePage(async (page) => {
    await page.getByRole('alert').getByText('the token is unknown').waitFor();
    await page.getByLabel('Token').waitFor();
  }, 'wrong-token'));

test('a paused provider is diagnosed from the overview, and resumed', async () => {
  await fixture.post('/v1/providers/chat/pause', '');
  await appendEvent('paused', 'message.requested', '{"target":"general","text":"hello"}');
  await usePage(async (page) => {
    const panel = getPanel(page, 'chat');
    await panel.getByText('paused', { exact: true }).waitFor();
    await panel.locator('figure', { hasText: 'Backlog' }).getByRole('link', { name: '1' }).click();
    await page.getByRole('link', { name: /\.1$/ }).click();
    await page.getByText('paused until an operator resumes them').waitFor();
    await page.getByRole('link', { name: 'Overview' }).click();
    await confirmAction(page, 'Resume');
    await panel.getByText('1 fulfilled').waitFor();
    assert.match((await panel.locator('polyline.line').first().getAttribute('points')) ?? '', /,90\.50 .*,100\.00$/);
  });
});

test("users' text stays text, and numbers keep their digits", async () => {
  const stream = `a/b?c#${MARKUP}`;
  const text = JSON.stringify(MARKUP);
  await appendEvent(stream, 'message.requested', `{"target":${text},"text":${text},"big":12345678901234567890.10}`);
  await usePage(async (page) => {
    await openStream(page, stream);
    await page.getByRole('heading', { name: `Stream ${stream}` }).waitFor();
    await page.getByText('12345678901234567890.10').waitFor();
    assert.equal(await page.locator('main img, main b').count(), 0);
    await page
      .getByRole('link', { name: `chat → ${MARKUP}` })
      .first()
      .click();
    await page.getByText('Evidence from attempt 1: applied').waitFor();
    assert.equal(await page.locator('main img, main b').count(), 0);

    await openStream(page, '.');
    await page.getByRole('alert').getByText('Use the CLI').waitFor();
  });
});

test('the security policy refuses to parse a string as HTML', async () => {
  const page = await browser.newPage();
  await page.goto(`${fixture.url}/console`);
  await assert.rejects(page.evaluate('document.body.innerHTML = "<b></b>"'), /TrustedHTML|Sink type mismatch/);
  await page.close();
});

test('a doubt is released as unknown, listed for attention, and resolved', async () => {
  await appendEvent('doubt', 'charge.requested', '{"target":"customer","amount_cents":100,"currency":"usd"}');
  await usePage(async (page) => {
    await openStream(page, 'doubt');
    await page.getByRole('link', { name: 'payments → customer' }).click();
    await page.getByText('It waits for proof').waitFor();
    await confirmAction(page, 'Resolve', 4);
    await page.getByRole('link', { name: 'Needs attention' }).click();
    await page.getByRole('row', { name: 'failed: outcome unknown' }).getByRole('link').first().click();
    await confirmAction(page, 'Resolve', 1);
    await page.getByText('Later finding, decided by root').waitFor();
    await page.getByText('fulfilled found by root; recorded as outcome unknown').waitFor();
    assert.equal(await page.getByRole('button', { name: 'Resubmit' }).count(), 0);
    await page.evaluate('location.hash = "#/outcomes?outcome=fulfilled&prefix=doubt"');
    await page.getByRole('row', { name: /fulfilled found by root.*Later finding/ }).waitFor();
  });
});

test('resubmitting warns of a duplicate after a dismissal, and a later finding is recorded', async () => {
  await appendEvent('undecided', 'charge.requested', '{"target":"other","amount_cents":100,"currency":"usd"}');
  await usePage(async (page) => {
    await openStream(page, 'undecided');
    await page.getByRole('link', { name: 'payments → other' }).click();
    await page.getByText('It waits for proof').waitFor();
    await confirmAction(page, 'Resolve', 4);
    await page.getByText('Outcome, decided by root').waitFor();
    await confirmAction(page, 'Dismiss');
    await page.getByText('Decision by root: dismiss').waitFor();
    assert.equal(await page.getByRole('button', { name: 'Dismiss' }).count(), 0);
    assert.match((await page.getByRole('button', { name: 'Resubmit' }).getAttribute('title')) ?? '', /can duplicate/);
    await page.getByRole('button', { name: 'Resolve' }).click();
    await page.getByLabel('Finding').selectOption({ index: 1 });
    await page.getByLabel('Comment').fill('found in the ledger');
    await page.getByRole('button', { name: 'Confirm' }).dblclick();
    await page
      .getByRole('listitem')
      .filter({ hasText: /Decision by root: resolve.*found in the ledger/ })
      .waitFor();
    await page.getByText('Later finding, decided by root fulfilled').waitFor();
  });
});

test('a parked event is listed with its error, and skipped', async () => {
  await appendEvent('parked', 'charge.requested', '{"target":"customer","currency":"usd"}');
  await usePage(async (page) => {
    await page.getByRole('link', { name: 'Needs attention' }).first().click();
    await page.getByRole('row', { name: /parked.*amount_cents/ }).waitFor();
    await confirmAction(page, 'Skip');
    await openStream(page, 'parked');
    await page.getByText('"action":"skip"').waitFor();
  });
});

test('a token with a stream prefix gets an overview of only its streams', async () => {
  for (const tenant of ['acme', 'globex']) {
    const charge = `{"target":"${tenant}","amount_cents":100,"currency":"usd"}`;
    await appendEvent(`${tenant}/open`, 'charge.requested', charge);
    await appendEvent(`${tenant}/failing`, 'charge.requested', '{"target":"customer","currency":"usd"}');
  }
  await usePage(async (page) => {
    await page.getByRole('link', { name: 'Obligations' }).click();
    await page.getByRole('link', { name: 'globex/open' }).waitFor();
    await page.getByRole('link', { name: 'Needs attention' }).click();
    await page.getByRole('link', { name: 'globex/failing' }).waitFor();
  });
  const token = await createToken('acme-reader', ['read'], 'acme/');
  await usePage(async (page) => {
    await page.getByRole('heading', { name: 'Your streams' }).waitFor();
    await page.getByRole('link', { name: 'acme/failing' }).waitFor();
    await page.getByRole('link', { name: 'acme/open' }).waitFor();
    assert.equal(await page.getByRole('alert').count(), 0);
    assert.doesNotMatch(await page.content(), /globex|node-1/);
    await page.getByRole('link', { name: 'acme/open' }).click();
    await page.getByRole('link', { name: 'payments → acme' }).click();
    await page.getByText('It waits for proof').waitFor();
    await openStream(page, 'globex/open');
    await page.getByRole('alert').getByText('limited to streams with the prefix "acme/"').waitFor();
    assert.equal(await page.locator('main').innerText(), '');
  }, token);
});

test('a token without the read scope is told which scope it lacks', async () => {
  const token = await createToken('acme-writer', ['append'], 'acme/');
  await usePage((page) => page.getByRole('alert').getByText('lacks the scope "read"').waitFor(), token);
});

test('a refresh keeps the selection, the focus and a click in progress', () =>
  usePage(async (page) => {
    await appendRecords('refresh', 0, 1);
    await openStream(page, 'refresh');
    await page.getByText('noted').selectText();
    await appendRecords('refresh', 1, 1);
    await page.getByText('of 2 records').waitFor();
    assert.equal(await page.evaluate('getSelection().toString().trim()'), 'noted');
    await page.getByLabel('offset').fill('1');
    await appendRecords('refresh', 2, 1);
    await page.getByText('of 3 records').waitFor();
    await page.keyboard.press('Enter');
    await page.getByText('Offsets 1 to 2').waitFor();
    await page.getByRole('link', { name: 'Start' }).hover();
    await page.mouse.down();
    await appendRecords('refresh', 3, 1);
    await page.getByText('of 4 records').waitFor();
    await page.mouse.up();
    await page.getByText('Offsets 0 to 3').waitFor();
  }));

test("a stopped node's data is shown with its age", () =>
  usePage(async (page) => {
    await page.getByText('Nodes ready').dblclick();
    fixture.signalNode('SIGSTOP');
    await page
      .getByText(/This data is \d+ s old/)
      .waitFor()
      .finally(() => fixture.signalNode('SIGCONT'));
    await page.locator('main:not(.stale)').waitFor();
  }));

test('following a busy stream shows each record once', () =>
  usePage(async (page) => {
    await appendRecords('busy', 0, 40);
    await openStream(page, 'busy');
    await page.getByText('of 40 records').waitFor();
    for (const firstId of [40, 220]) {
      await appendRecords('busy', firstId, 180);
      await page.getByText(`of ${firstId + 180} records`).waitFor();
    }
    assert.deepEqual(await readOffsets(page), listIntegers(400));
  }));

test('paging back through large events shows each record once', () =>
  usePage(async (page) => {
    await appendRecords('large', 0, 70, 'large '.repeat(25_000));
    await openStream(page, 'large');
    await page.getByText('Offsets 20 to 69').waitFor();
    const lastPage = await readOffsets(page);
    await page.getByRole('link', { name: 'Earlier' }).click();
    await page.getByText('Offsets 0 to').waitFor();
    assert.deepEqual([...(await readOffsets(page)), ...lastPage], listIntegers(70));
  }));

test('a dialog names its obligation, and closes when the page changes', async () => {
  await appendEvent('dialog', 'charge.requested', '{"target":"dialog","amount_cents":100,"currency":"usd"}');
  await usePage(async (page) => {
    await openStream(page, 'dialog');
    await page.getByRole('link', { name: 'payments → dialog' }).click();
    await page.getByRole('button', { name: 'Cancel obligation' }).click();
    await page.getByRole('dialog').getByText('Obligation ZGlhbG9n.1: payments → dialog, in stream dialog').waitFor();
    await page.evaluate('history.back()');
    await page.getByRole('dialog').waitFor({ state: 'detached' });
  });
});

test("a busy stream's open obligation and parked event are one click away, and a mistyped name says so", async () => {
  await appendEvent('buried', 'charge.requested', '{"target":"buried","amount_cents":100,"currency":"usd"}');
  await fixture.post('/v1/streams/buried/events', '{"id":"unparsable","type":"charge.requested","data":{}}');
  await usePage(async (page) => {
    await openStream(page, 'buried');
    await page.getByRole('button', { name: 'Skip' }).waitFor();
    await openStream(page, 'buri');
    await page.getByText('No stream is named "buri"').waitFor();
    await appendRecords('buried', 0, 500);
    await page.getByRole('link', { name: 'List the streams' }).click();
    await page.getByRole('link', { name: 'buried' }).click();
    await page.getByRole('link', { name: 'Event at offset' }).click();
    await page.getByText('unparsable').waitFor();
    await getPanel(page, 'Open obligations').getByRole('link', { name: 'YnVyaWVk.' }).click();
    await page.getByText('Recorded by charge').waitFor();
  });
});

test("the heaviest streams are ranked by a figure, within the token's prefix", async () => {
  await appendEvent('usage/large', 'noted', JSON.stringify('x'.repeat(100_000)));
  for (let count = 0; count < 3; count++) {
    await appendEvent('usage/frequent', 'noted', '{}');
    await appendEvent('hidden/frequent', 'noted', '{}');
  }
  const token = await createToken('usage-reader', ['read'], 'usage/');
  await usePage(async (page) => {
    await page.getByRole('link', { name: 'Usage', exact: true }).click();
    await page.getByRole('row').nth(1).getByText('usage/frequent').waitFor();
    await page.getByRole('link', { name: 'bytes' }).click();
    await page.getByRole('row').nth(1).getByText('usage/large').waitFor();
    assert.doesNotMatch(await page.locator('main').innerText(), /hidden|All streams/);
  }, token);
});

test('an erasure is listed without the name of its stream', async () => {
  await appendEvent('erased-customer', 'noted', '{}');
  const response = await fetch(`${fixture.url}/v1/streams/erased-customer?force=true`, {
    method: 'DELETE',
    headers: { authorization: `Bearer ${TOKEN}` },
  });
  const { erasure_id } = (await response.json()) as { erasure_id: string };
  await usePage(async (page) => {
    await page.getByRole('link', { name: 'Erasures', exact: true }).click();
    await page.getByRole('row').nth(1).getByText(erasure_id.slice(0, 16)).waitFor();
    assert.doesNotMatch(await page.locator('main').innerText(), /erased-customer/);
  });
});

test('storage shows the rules and prefixes, and a timeline starts after the trimmed records', async () => {
  const setRule = async (seconds: number) => {
    const body = JSON.stringify({ prefix: '<b>log-', retention_seconds: seconds });
    const headers = { authorization: `Bearer ${TOKEN}` };
    assert.equal((await fetch(`${fixture.url}/v1/retention`, { method: 'PUT', body, headers })).status, 200);
  };
  await appendRecords('<b>log-1', 0, 3);
  await setRule(1);
  await usePage(async (page) => {
    await openStream(page, '<b>log-1');
    await page.getByText('Trimmed before offset 3').waitFor();
    await setRule(86_400);
    await appendRecords('<b>log-1', 3, 2);
    await page.getByText('Offsets 3 to 4').waitFor();
    await page.getByRole('link', { name: 'Storage', exact: true }).click();
    await getPanel(page, 'Retention')
      .getByRole('row', { name: /<b>log-.*1 d.*forever/ })
      .waitFor();
    await getPanel(page, 'Disk use by prefix')
      .getByRole('row', { name: /<b>log-.* 1 2 .*%/ })
      .waitFor();
  });
});

test("a provider's accounts are listed by a prefix, with their limits", async () => {
  const changeAccounts = async (method: string, body: string | null) => {
    for (const name of ['<b>acme', 'initech']) {
      const url = `${fixture.url}/v1/providers/chat/accounts/${encodeURIComponent(name)}`;
      assert.equal((await fetch(url, { method, body, headers: { authorization: `Bearer ${TOKEN}` } })).status, 200);
    }
  };
  await changeAccounts('PUT', '{"rate_limit":"5/s"}');
  await usePage(async (page) => {
    await page.getByRole('link', { name: 'accounts: 2' }).click();
    await page.getByRole('row', { name: /<b>acme.*5\/s.*active/ }).waitFor();
    await page.getByLabel('prefix').fill('init');
    await page.getByRole('button', { name: 'Show' }).click();
    await page.getByRole('row', { name: /acme/ }).waitFor({ state: 'detached' });
    await page.getByRole('row', { name: /initech/ }).waitFor();
  });
  await changeAccounts('DELETE', null);
});

test('outcomes are listed across streams, by a filter', async () => {
  await appendEvent('feed/1', 'message.requested', '{"target":"feed","text":"hello"}');
  await usePage(async (page) => {
    await page.getByRole('link', { name: 'Outcomes' }).click();
    await page.getByRole('row', { name: /feed\/1.*fulfilled/ }).waitFor();
    await page.getByLabel('outcome').fill('expired');
    await page.getByRole('button', { name: 'Show' }).click();
    await page.getByText('None.').waitFor();
  });
});

test('a provider that is throttled, misconfigured or unanswered is not ok', async () => {
  await fixture.mocks.setBehavior('slack', { requests_per_second: 0.001 });
  await fixture.mocks.setBehavior('github');
  const effects = [
    ...['C0001', 'C0002', 'C0003'].map((target) => ({ provider: 'slack', target, payload: { text: 'hello' } })),
    { provider: 'github', target: 'balsa/app', payload: { title: 'Update', branch: 'update' } },
    { provider: 'payments', target: 'unanswered', payload: {} },
  ];
  await appendEvent('vendors', 'effect.requested', JSON.stringify({ effects }));
  await usePage(async (page) => {
    for (const [name, state] of Object.entries({
      slack: /Retry-After|throttled/,
      github: /misconfigured/,
      payments: /unanswered/,
    })) {
      await getPanel(page, name).getByText(state).first().waitFor();
      assert.equal(await getPanel(page, name).getByText('ok', { exact: true }).count(), 0);
    }
  });
});

test('counts that lack a partition, and a full disk, are not shown as zero or ok', () =>
  usePage(async (page) => {
    for (const path of ['/v1/providers', '/v1/cluster']) {
      const response = await fetch(fixture.url + path, { headers: { authorization: `Bearer ${TOKEN}` } });
      const body = (await response.text())
        .replaceAll('"complete":true', '"complete":false')
        .replace('"disk_full":false', '"disk_full":true')
        .replace(/_count":\d+/g, '_count":0');
      await page.route(`**${path}?*`, (route) => route.fulfill({ body }));
    }
    await page.getByText('disk full').waitFor();
    await getPanel(page, 'chat').getByText('counts incomplete').waitFor();
    assert.match(await page.locator('.tiles').innerText(), /Needs attention\s+unknown/);
    assert.equal(await page.getByText('ok', { exact: true }).count(), 0);
    await getPanel(page, 'chat').getByText('fulfilled: unknown').waitFor();
  }));

test('an unreachable node has unknown figures, and makes the workers a lower bound', () =>
  usePage(async (page) => {
    await getPanel(page, 'Processors').getByText('charge', { exact: true }).waitFor();
    await rewriteResponse(page, '/v1/cluster', (body) => {
      const cluster = JSON.parse(body) as { nodes: object[] };
      const figures = { leader_count: null, stored_bytes: null, clock_offset_ms: null };
      const stopped = { ...cluster.nodes[0], ...figures, id: 'node-2', reachable: false, ready: false };
      return JSON.stringify({ ...cluster, nodes: [...cluster.nodes, stopped], workers_complete: false });
    });
    await page.getByRole('row', { name: /^node-2 unreachable .* unknown unknown unknown$/ }).waitFor();
    assert.match(await page.locator('.tiles').innerText(), /Workers\s+at least 1/);
  }));

test('zones are listed, with a warning for one that holds a majority', () =>
  usePage(async (page) => {
    await getPanel(page, 'Processors').getByText('charge', { exact: true }).waitFor();
    const counts = { reachable_node_count: 1, replica_count: 24, leader_count: 4, majority_group_count: 13 };
    const zones = [{ name: '<b>east</b>', nodes: ['node-1', 'node-2'], ...counts }];
    const warnings = ["Zone '<b>east</b>' holds most replicas"];
    await rewriteResponse(page, '/v1/cluster', (body) => JSON.stringify({ ...JSON.parse(body), zones, warnings }));
    await page.getByRole('row', { name: '<b>east</b> node-1, node-2 1 of 2 4 of 24 13' }).waitFor();
    assert.equal(await page.locator('p.warning', { hasText: 'holds most replicas' }).innerText(), warnings[0]);
  }));

test('a rollout shows both versions side by side until its abort', () =>
  usePage(async (page) => {
    await fixture.post('/v1/processors/charge/rollout', '{"version":99,"percent":30}');
    const panel = getPanel(page, 'Rollout of charge');
    await panel.getByRole('columnheader', { name: 'Lost deliveries' }).waitFor();
    await panel.getByText('Version 99 has no worker').waitFor();
    await panel.getByRole('row', { name: '99 30% 0 0 0 0 0 0 0 0 0', exact: true }).waitFor();
    assert.match(await panel.getByRole('row').nth(1).innerText(), /^\d+\s+70%\s+1\s/);
    await fixture.post('/v1/processors/charge/abort', '');
    await panel.waitFor({ state: 'detached' });
  }));

/** Answers each request for `path` with its present response, as `change` rewrites it. */
async function rewriteResponse(page: Page, path: string, change: (body: string) => string): Promise<void> {
  const response = await fetch(fixture.url + path, { headers: { authorization: `Bearer ${TOKEN}` } });
  const body = change(await response.text());
  await page.route(`**${path}?*`, (route) => route.fulfill({ body }));
}

test('an incomplete backlog is unknown, and a paused or removed processor says so', () =>
  usePage(async (page) => {
    await getPanel(page, 'Processors').getByText('charge', { exact: true }).waitFor();
    await rewriteResponse(page, '/v1/providers', (body) =>
      body.replaceAll('"complete":true', '"complete":false').replace(/_count":\d+/g, '_count":0'),
    );
    await rewriteResponse(page, '/v1/cluster', (body) => {
      const cluster = JSON.parse(body) as { processors: object[] };
      const processors = ['paused', 'removed'].map((state, index) => ({ ...cluster.processors[index], state }));
      return JSON.stringify({ ...cluster, processors });
    });
    await getPanel(page, 'Processors').getByText('paused').waitFor();
    await getPanel(page, 'Processors').getByText('removed').waitFor();
    await getPanel(page, 'chat').locator('figure', { hasText: 'Backlog' }).getByText('unknown').waitFor();
  }));

test('a chart has a gap for the time in which the page took no samples', () =>
  usePage(async (page) => {
    const lines = getPanel(page, 'chat').locator('figure', { hasText: 'Backlog' }).locator('polyline.line');
    await lines.first().waitFor({ state: 'attached' });
    await page.evaluate('{ const now = performance.now.bind(performance); performance.now = () => now() + 45_000; }');
    await lines.nth(1).waitFor({ state: 'attached' });
  }));

test('a decision whose reply is lost is not offered again, and a late refusal is shown', async () => {
  await appendEvent('lost', 'charge.requested', '{"target":"lost","amount_cents":100,"currency":"usd"}');
  await usePage(async (page) => {
    await openStream(page, 'lost');
    await page.getByRole('link', { name: 'payments → lost' }).click();
    await page.route('**/cancel?*', (route) => route.abort());
    await page.getByRole('button', { name: 'Cancel obligation' }).click();
    await page.getByRole('button', { name: 'Confirm' }).click();
    await page.getByRole('dialog').getByText('may have taken effect').waitFor();
    assert.ok(await page.getByRole('button', { name: 'Confirm' }).isDisabled());
    await page.getByRole('button', { name: 'Close' }).click();

    await page.unroute('**/cancel?*');
    const pendingRoute = new Promise<Route>((resolve) => void page.route('**/cancel?*', resolve));
    await page.getByRole('button', { name: 'Cancel obligation' }).click();
    await page.getByRole('button', { name: 'Confirm' }).click();
    const route = await pendingRoute;
    assert.match(route.request().headers()['surety-deadline'] ?? '', /^\d+$/);
    await page.getByRole('button', { name: 'Close' }).click();
    await page.getByRole('dialog').waitFor({ state: 'detached' });
    await route.fulfill({ status: 409, body: '{"detail":"It is already settled"}' });
    await page.getByRole('dialog').getByText('It is already settled').waitFor();
  });
});

test('data keeps its order of keys, and no text changes the direction of its neighbors', async () => {
  const data = '{"target":"a\\u202e100","text":"hi","b":1,"10":"ten"," 2":["אב","גד"],"n":9007199254740993}';
  await appendEvent('bidi', 'message.requested', data);
  await usePage(async (page) => {
    await openStream(page, 'bidi');
    await page.getByRole('link', { name: 'chat → a\\u202e100' }).first().waitFor();
    const content = page.locator('pre', { hasText: 'ten' }).first();
    assert.equal(await content.textContent(), data);
    const [first, second] = await Promise.all(['אב', 'גד'].map((text) => content.getByText(text).boundingBox()));
    assert.ok(first && second && (first.y < second.y || first.x < second.x));
  });
});

test('only strings that run from right to left get an element of their own', async () => {
  const ids = Array.from({ length: 500 }, (_, index) => `u${index}`);
  await appendEvent('many-strings', 'noted', JSON.stringify([...ids, 'אב']));
  await usePage(async (page) => {
    await openStream(page, 'many-strings');
    const content = page.locator('pre', { hasText: 'u499' }).first();
    assert.equal(await content.evaluate((element) => element.childNodes.length), 3);
  });
});

test('a followed timeline replaces a record that a restore has removed', async () => {
  await appendEvent('restored', 'noted', '"removed"');
  await usePage(async (page) => {
    await openStream(page, 'restored');
    await page.locator('pre', { hasText: 'removed' }).waitFor();
    await rewriteResponse(page, '/v1/streams/restored/events', (body) => body.replace('"removed"', '"successor"'));
    await page.locator('pre', { hasText: 'successor' }).waitFor();
    assert.equal(await page.locator('pre', { hasText: 'removed' }).count(), 0);
  });
});

test('names that differ in whitespace look different, and an unknown provider is an error', async () => {
  for (const stream of ['space a', 'space  a', 'space a ', 'space\u00a0a']) {
    await appendEvent(stream, 'noted', '1');
  }
  await usePage(async (page) => {
    await page.evaluate('location.hash = "#/streams?prefix=space"');
    await page.getByRole('columnheader', { name: 'Records' }).waitFor();
    const names = await page.locator('td:first-child').allInnerTexts();
    assert.deepEqual(names.sort(), ['space \\u0020a', 'space a', 'space a\\u0020', 'space\\u00a0a']);
    await page.evaluate('location.hash = "#/obligations?provider=paymnts"');
    await page.getByRole('alert').getByText('no provider is named "paymnts"').waitFor();
  });
});

test('a slow page says that it is loading, and an error stays in view', () =>
  usePage(async (page) => {
    await appendRecords('scrolled', 0, 50);
    const pendingRoute = new Promise<Route>((resolve) => void page.route('**/scrolled/events?*', resolve));
    await openStream(page, 'scrolled');
    const route = await pendingRoute;
    await page.getByText('Loading').waitFor();
    await route.continue();
    await page.getByText('of 50 records').waitFor();
    await page.evaluate('scrollTo(0, document.documentElement.scrollHeight)');
    await page.route('**/streams/scrolled?*', (failing) => failing.abort());
    await page.getByRole('alert').waitFor();
    assert.ok(await page.evaluate('scrollY > 0 && document.getElementById("error").getBoundingClientRect().top >= 0'));
  }));

test('an obligation that a rerun has replaced cannot be resubmitted', async () => {
  await appendEvent('replaced', 'charge.requested', '{"target":"replaced","amount_cents":100,"currency":"usd"}');
  await usePage(async (page) => {
    await openStream(page, 'replaced');
    await page.getByRole('link', { name: 'payments → replaced' }).click();
    await page.getByText('It waits for proof').waitFor();
    await confirmAction(page, 'Resolve', 4);
    await page.getByRole('button', { name: 'Resubmit' }).waitFor();
    await rewriteResponse(page, '/v1/obligations/cmVwbGFjZWQ.1', (body) =>
      JSON.stringify({ ...JSON.parse(body), replaced_by_rerun: true }),
    );
    await page.getByRole('button', { name: 'Resubmit' }).waitFor({ state: 'detached' });
  });
});

test("a stream's timers are listed as text, with the count of those that an import has not set", async () => {
  await appendRecords('timed', 0, 1);
  const timer = { processor: 'billing', name: MARKUP, due_at: '2030-01-31T00:00:00Z', unconfirmed: false, data: null };
  await usePage(async (page) => {
    await rewriteResponse(page, '/v1/streams/timed/timers', (body) => body.replace('[]', JSON.stringify([timer])));
    await rewriteResponse(page, '/v1/streams/timed', (body) =>
      body.replace('"discarded_timer_count":0', '"discarded_timer_count":2'),
    );
    await openStream(page, 'timed');
    const panel = getPanel(page, 'Timers');
    await panel.getByText(MARKUP).waitFor();
    await panel.getByText('2030-01-31 00:00:00Z').waitFor();
    await panel.getByText('2 not set by an import').waitFor();
  });
});

test('a mistyped filter is reported beside its form, which keeps the text', () =>
  usePage(async (page) => {
    await appendRecords('filtered', 0, 2);
    for (const [hash, field, text, error] of [
      ['outcomes', 'since', 'yesterdy', /^since: /],
      ['outcomes', 'outcome', 'fulfiled', /^outcome: /],
      ['outcomes', 'provider', 'paymnts', /^provider: /],
      ['outcomes', 'processor', 'chrge', /^processor: /],
      ['outcomes', 'prefix', 'absent', /^prefix: no stream starts with "absent"/],
      ['obligations', 'stream', 'filterd', /^stream: no stream is named "filterd"/],
      ['obligations', 'stream', '..', /Use the CLI/],
      ['streams', 'prefix', 'absent', /^prefix: no stream/],
      ['usage', 'prefix', 'absent', /^prefix: no stream/],
      ['accounts?provider=chat', 'prefix', 'absent', /^prefix: no account/],
      ['stream?name=filtered', 'offset', '1x', /^offset: expected 0 to 1, actual "1x"/],
    ] as const) {
      await openPage(page, hash);
      const input = page.locator('main').getByLabel(field, { exact: true });
      await input.fill(text);
      await input.press('Enter');
      const panel = page.locator('section', { has: page.locator('form') });
      await panel.getByRole('alert').getByText(error).waitFor();
      assert.equal(await input.inputValue(), text);
      assert.equal(await panel.getByText('None.').count(), 0);
    }
    await page.getByLabel('offset').fill('1');
    await page.keyboard.press('Enter');
    await page.getByText('Offsets 1 to 1').waitFor();
    assert.equal(await page.getByRole('alert').count(), 0);
  }));

/** Returns once the previous page is gone, and the one at `hash` is shown. */
async function openPage(page: Page, hash: string): Promise<void> {
  await page.evaluate(`new Promise((resolve) => {
    addEventListener('hashchange', () => resolve(null), { once: true });
    location.hash = ${JSON.stringify(`#/${hash}`)};
  })`);
  await page.locator('main section').first().waitFor();
}

test('a pending action shows its progress, and its result after its dialog is closed', () =>
  usePage(async (page) => {
    const pendingRoute = new Promise<Route>((resolve) => void page.route('**/chat/pause?*', resolve));
    await getPanel(page, 'chat').getByRole('button', { name: 'Pause' }).click();
    await page.getByRole('button', { name: 'Confirm' }).click();
    const route = await pendingRoute;
    assert.ok(await page.getByRole('button', { name: 'Sending' }).isDisabled());
    await page.getByRole('dialog').getByText('Closing this dialog does not cancel the action').waitFor();
    await page.getByRole('button', { name: 'Close' }).click();
    await openPage(page, 'streams');
    await page.getByText('Pause is waiting for the cluster. Calls to chat stop').waitFor();
    await route.fulfill({ body: '{}' });
    await page.getByText('Pause has taken effect. Calls to chat stop').waitFor();
    await page.getByRole('button', { name: 'OK' }).click();
    assert.equal(await page.locator('#actions').innerText(), '');
  }));

test('a token is offered only the actions and pages that it may use', async () => {
  await appendEvent('viewed', 'charge.requested', '{"target":"viewed","amount_cents":100,"currency":"usd"}');
  await appendEvent('viewed/parked', 'charge.requested', '{"target":"customer","currency":"usd"}');
  await usePage(
    async (page) => {
      const actions = page.locator('main button:not(form button)');
      for (const [hash, text] of [
        ['stream?name=viewed/parked', 'behind: parked'],
        ['attention', 'viewed/parked'],
        ['stream?name=viewed', 'payments → viewed'],
        ['obligation?id=dmlld2Vk.1', 'It waits for proof'],
        ['', 'Backlog'],
      ] as const) {
        await openPage(page, hash);
        await page.getByText(text).first().waitFor();
        assert.equal(await actions.count(), 0, hash);
      }
      await page.getByText('read-only').waitFor();
    },
    await createToken('viewer', ['read']),
  );
  await usePage(
    async (page) => {
      await page.getByRole('button', { name: 'Skip' }).waitFor();
      assert.equal(await page.getByRole('link', { name: /^(Storage|Erasures)$/ }).count(), 0);
      assert.ok(await page.getByText('read-only').isHidden());
    },
    await createToken('viewed-admin', ['admin'], 'viewed/'),
  );
});

test('errors and data stay readable beside long names, on a phone and on a desktop', async () => {
  const stream = 'w'.repeat(130);
  await appendEvent(stream, 't'.repeat(130), JSON.stringify({ text: 'data '.repeat(40) }));
  await fixture.post(`/v1/streams/${stream}/events`, '{"id":"2","type":"charge.requested","data":{}}');
  await usePage(async (page) => {
    await openStream(page, stream);
    await page.getByText('behind: parked').waitFor();
    const hashes = ['attention', `stream?name=${stream}`, 'streams', 'obligations', 'outcomes', 'usage', 'storage', ''];
    for (const hash of hashes) {
      await openPage(page, hash);
      for (const width of [375, 1280]) {
        await page.setViewportSize({ width, height: 800 });
        const overflowing = await page
          .locator('html, .panel')
          .evaluateAll((all) =>
            all.filter((each) => each.scrollWidth > each.clientWidth + 1).map((each) => each.textContent),
          );
        assert.deepEqual(overflowing, [], `#/${hash} at ${width} px`);
        const cellWidths = await page.locator('td:has(pre)').evaluateAll((all) => all.map((each) => each.clientWidth));
        assert.ok(
          cellWidths.every((cellWidth) => cellWidth >= 280),
          `#/${hash} at ${width} px: ${cellWidths}`,
        );
      }
    }
  });
});

test('the overview shows the built-in provider while it has open obligations', () =>
  usePage(async (page) => {
    await getPanel(page, 'chat').waitFor();
    assert.equal(await getPanel(page, 'surety.streams').count(), 0);
    await rewriteResponse(page, '/v1/providers', (body) => {
      const listing = JSON.parse(body) as { sent_events: object };
      return JSON.stringify({ ...listing, providers: [], sent_events: { ...listing.sent_events, open_count: 7 } });
    });
    const link = getPanel(page, 'surety.streams').getByRole('link', { name: '7' });
    await link.waitFor();
    assert.match(await page.locator('.tiles').innerText(), /Open obligations\s+(at least )?7/);
    await link.click();
    await page.getByText('None.').waitFor();
  }));

test('a page that is open drops its stream at the erasure', () =>
  usePage(async (page) => {
    await appendEvent('open-at-erasure', 'noted', '"personal"');
    await openStream(page, 'open-at-erasure');
    await page.getByText('personal').waitFor();
    const headers = { authorization: `Bearer ${TOKEN}` };
    assert.ok((await fetch(`${fixture.url}/v1/streams/open-at-erasure?force=true`, { method: 'DELETE', headers })).ok);
    await page.getByRole('alert').getByText('it was erased').waitFor();
    await page.getByText('personal').waitFor({ state: 'detached' });
  }));

test('an obligation is shown after its source event is trimmed', () =>
  usePage(async (page) => {
    await appendEvent('sourceless', 'message.requested', '{"target":"sourceless","text":"hello"}');
    await page.route('**/sourceless/events?*', (route) => route.fulfill({ status: 410, body: '{}' }));
    await openPage(page, `obligation?id=${Buffer.from('sourceless').toString('base64url')}.1`);
    await page.getByText('Its source event is trimmed').waitFor();
    await page.getByText('Recorded by chat').waitFor();
  }));

test('a stream that is behind shows the reason, in the console and the CLI', () =>
  usePage(async (page) => {
    const processors = getPanel(page, 'Processors');
    await processors.getByText('chat', { exact: true }).waitFor();
    await fixture.post('/v1/processors/chat/pause', '');
    await appendEvent('waiting', 'message.requested', '{"target":"waiting","text":"hello"}');
    await openStream(page, 'waiting');
    await processors.getByRole('row', { name: /^chat .*1 behind: paused.*processors resume/ }).waitFor();
    await fixture.runWithoutWorker(async () => {
      await fixture.post('/v1/processors/chat/resume', '');
      await processors.getByRole('row', { name: /^chat .*1 behind: no worker/ }).waitFor();
      const status = await fixture.runCommand('processors', 'status', 'waiting');
      assert.match(status, /^chat +0 +1 +no_worker /m);
      assert.match(status, /^chat: No worker/m);
    });
    await processors.getByRole('row', { name: /^chat .*up to date/ }).waitFor();
  }));
