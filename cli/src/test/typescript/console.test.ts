// Drives the web console in a real browser. Needs the distribution that Maven builds.

import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import type { Browser, Page } from 'playwright-core';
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

async function createToken(name: string, scopes: string[], streamPrefix: string): Promise<string> {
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
    const panel = page.locator('section', { has: page.getByRole('heading', { name: 'chat' }) });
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
    await assert.rejects(page.evaluate('document.body.innerHTML = "<b></b>"'), /TrustedHTML/);
    await openStream(page, '.');
    await page.getByRole('alert').getByText('Use the CLI').waitFor();
  });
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
    assert.equal(await page.getByRole('button', { name: 'Resubmit' }).count(), 0);
  });
});

test('resubmitting warns of a duplicate after a finding that settled nothing', async () => {
  await appendEvent('undecided', 'charge.requested', '{"target":"other","amount_cents":100,"currency":"usd"}');
  await usePage(async (page) => {
    await openStream(page, 'undecided');
    await page.getByRole('link', { name: 'payments → other' }).click();
    await page.getByText('It waits for proof').waitFor();
    await confirmAction(page, 'Resolve', 4);
    await page.getByText('Outcome, decided by root').waitFor();
    await confirmAction(page, 'Resolve', 4);
    await page.getByText('Later finding, decided by root').waitFor();
    assert.match((await page.getByRole('button', { name: 'Resubmit' }).getAttribute('title')) ?? '', /can duplicate/);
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
