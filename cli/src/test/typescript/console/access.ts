// Signing in, and what a token may see and do.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { appendEvent, createToken, openPage, openStream, usePage } from './support.ts';

test('a wrong token is refused and asked for again', () =>
  usePage(async (page) => {
    await page.getByRole('alert').getByText('the token is unknown').waitFor();
    await page.getByLabel('Token').waitFor();
  }, 'wrong-token'));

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
