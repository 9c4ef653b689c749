// The overview of the cluster, its providers and its processors.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { TOKEN } from '../fixture.ts';
import { appendEvent, confirmAction, fixture, getPanel, rewriteResponse, usePage } from './support.ts';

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
