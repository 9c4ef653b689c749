// The display of users' data, of errors, and of pages that refresh.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import type { Route } from 'playwright-core';
import { appendEvent, appendRecords, browser, fixture, MARKUP, openPage, openStream, usePage } from './support.ts';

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
