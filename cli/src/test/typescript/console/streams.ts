// Streams, their timelines, and the listings across streams.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { TOKEN } from '../fixture.ts';
import {
  appendEvent,
  appendRecords,
  createToken,
  fixture,
  getPanel,
  listIntegers,
  MARKUP,
  openPage,
  openStream,
  readOffsets,
  rewriteResponse,
  usePage,
} from './support.ts';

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
