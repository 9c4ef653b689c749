// Each page shows a figure as the node means it.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { TOKEN } from '../fixture.ts';
import {
  appendEvent,
  appendRecords,
  fixture,
  getPanel,
  listIntegers,
  openPage,
  openStream,
  rewriteResponse,
  usePage,
} from './support.ts';

function replaceFields(fields: object): (body: string) => string {
  return (body) => JSON.stringify({ ...JSON.parse(body), ...fields });
}

test('a trimmed stream counts its remaining records, and its rule is exact', async () => {
  await appendRecords('counted-1', 0, 3);
  await fixture.runCommand('streams', 'retention', '1s', '--prefix=counted-', '--yes');
  await usePage(async (page) => {
    await openStream(page, 'counted-1');
    await page.getByText('Trimmed before offset 3').waitFor();
    await fixture.runCommand('streams', 'retention', '150s', '--prefix=counted-', '--yes');
    await appendRecords('counted-1', 3, 2);
    assert.equal(await page.getByText('Offsets 3 to 4').innerText(), 'Offsets 3 to 4 of 2 records');
    await openPage(page, 'streams?prefix=counted-');
    assert.deepEqual(await page.locator('td').allInnerTexts(), ['counted-1', '2', '0']);
    await openPage(page, 'storage');
    assert.match(await getPanel(page, 'Retention').innerText(), /counted-\s+150 s/);
  });
  assert.match(await fixture.runCommand('streams', 'list', '--prefix=counted-'), /counted-1 +2 +0/);
});

test("the outcomes start with the remaining ones if some of today's are trimmed", () =>
  usePage(async (page) => {
    await page.route(/\/v1\/outcomes\?.*since=2/, (route) => route.fulfill({ status: 410, body: '{"detail":"gone"}' }));
    await openPage(page, 'outcomes');
    assert.equal(await page.locator('main').getByRole('alert').count(), 0);
    await openPage(page, 'outcomes?since=2020-01-01');
    assert.equal(await page.locator('main').getByRole('alert').innerText(), 'gone');
  }));

test("a later page of today's outcomes also continues after a trim", () =>
  usePage(async (page) => {
    await page.route(/\/v1\/outcomes\?/, (route) => {
      const query = new URL(route.request().url()).searchParams;
      return query.get('cursor')
        ? route.fulfill({ status: 410, body: '{"detail":"gone"}' })
        : route.fulfill({ json: { outcomes: [], cursor: 'next', caught_up: !query.get('since') } });
    });
    await openPage(page, 'outcomes');
    await page.getByRole('link', { name: 'Next page' }).click();
    await page.getByText('None.', { exact: true }).waitFor({ timeout: 30_000 });
  }));

test("an operator's denial is not shown as a cancellation", async () => {
  const event = {
    type: 'surety.obligation.settled',
    data: { outcome: 'expired', cause: 'cancelled', operator: 'ada' },
  };
  await appendEvent('denied', 'noted', '{}');
  await usePage(async (page) => {
    await rewriteResponse(page, '/v1/streams/denied/events', (body) =>
      replaceFields({ records: [{ ...JSON.parse(body).records[0], event }] })(body),
    );
    await openPage(page, 'stream?name=denied');
    assert.match(await getPanel(page, 'Timeline').innerText(), /expired, by an operator/);
  });
});

test('the timers that are due first are shown first', async () => {
  const timers = listIntegers(25).map((index) => ({
    name: `timer-${100 + index}`,
    processor: 'billing',
    due_at: `${2100 - index}-01-01T00:00:00.000Z`,
  }));
  await appendEvent('timed', 'noted', '{}');
  await usePage(async (page) => {
    await page.route('**/v1/streams/timed/timers?*', (route) => {
      const limit = Number(new URL(route.request().url()).searchParams.get('limit'));
      return route.fulfill({ json: { timers: timers.slice(0, limit), next_page_token: null } });
    });
    await openPage(page, 'stream?name=timed');
    assert.deepEqual(
      await getPanel(page, 'Timers').locator('td:first-child').allInnerTexts(),
      listIntegers(20).map((index) => `timer-${124 - index}`),
    );
  });
});

test('following the end shows the newest record', async () => {
  await appendRecords('long', 0, 200);
  await usePage(async (page) => {
    await openPage(page, 'stream?name=long&offset=0');
    await page.getByRole('link', { name: 'Follow the end' }).click();
    await page.getByText('Offsets 150 to 199').waitFor();
    assert.ok(await page.evaluate('scrollY > 0 && scrollY + innerHeight >= document.documentElement.scrollHeight - 1'));
  });
});

test("an erased stream's page says so", async () => {
  await appendEvent('gone', 'noted', '{}');
  const headers = { authorization: `Bearer ${TOKEN}` };
  assert.ok((await fetch(`${fixture.url}/v1/streams/gone?force=true`, { method: 'DELETE', headers })).ok);
  await usePage(async (page) => {
    await openStream(page, 'gone');
    await page.getByRole('heading', { name: 'Stream gone was erased' }).waitFor({ timeout: 30_000 });
  });
});

test('usage that no partition has reported is not called idle', () =>
  usePage(async (page) => {
    await rewriteResponse(page, '/v1/usage', replaceFields({ streams: [], complete: false }));
    await openPage(page, 'usage');
    assert.doesNotMatch(await page.locator('main').innerText(), /No stream was active/);
  }));

test("an archive's error is shown once, and no provider is ok beside it", () =>
  usePage(async (page) => {
    const errors = ['node-1', 'node-2', 'node-3'].map((node) => ({ node, message: 'read-only store' }));
    const archive = { url: '/archive', exact_from: '2030-01-01', groups: [{ lag_ms: 60_000 }], errors };
    await rewriteResponse(page, '/v1/cluster', replaceFields({ archive }));
    await openPage(page, '?archive');
    const text = await page.locator('main').innerText();
    assert.equal(text.split('read-only store').length, 2);
    assert.match(await getPanel(page, 'chat').innerText(), /archive failing/);
  }));
