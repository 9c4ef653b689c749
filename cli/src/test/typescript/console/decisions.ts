// An operator's decisions about obligations and parked events.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import type { Route } from 'playwright-core';
import { appendEvent, confirmAction, getPanel, openPage, openStream, rewriteResponse, usePage } from './support.ts';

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
