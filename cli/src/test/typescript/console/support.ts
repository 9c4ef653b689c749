// The node and the browser that the console's tests share, and their common steps.

import assert from 'node:assert/strict';
import { after, before } from 'node:test';
import type { Browser, Page } from 'playwright-core';
import { type Fixture, launchBrowser, startFixture, TIMEOUT_MS, TOKEN } from '../fixture.ts';

export const MARKUP = '<img src=x onerror="document.title=1"><b>bold</b>';

export let fixture: Fixture;
export let browser: Browser;

before(async () => {
  browser = await launchBrowser();
  fixture = await startFixture();
});

after(async () => {
  await browser?.close();
  await fixture?.stop();
});

/** Signs in, runs `steps`, and requires that no script failed and no URL had the token. */
export async function usePage(steps: (page: Page) => Promise<void>, token = TOKEN): Promise<void> {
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

export function appendEvent(stream: string, type: string, dataJson: string): Promise<string> {
  return fixture.post(
    `/v1/streams/${encodeURIComponent(stream)}/events`,
    `{"id":"1","type":"${type}","data":${dataJson}}`,
  );
}

export function appendRecords(stream: string, firstId: number, count: number, data = ''): Promise<string> {
  const events = listIntegers(count).map((index) => ({ id: `n${firstId + index}`, type: 'noted', data }));
  return fixture.post(`/v1/streams/${stream}/events`, JSON.stringify(events));
}

export function listIntegers(count: number): number[] {
  return [...Array(count).keys()];
}

export function getPanel(page: Page, name: string) {
  return page.locator('section', { has: page.getByRole('heading', { name, exact: true }) });
}

export async function readOffsets(page: Page): Promise<number[]> {
  return (await getPanel(page, 'Timeline').locator('td:first-child').allTextContents()).map(Number);
}

export async function createToken(name: string, scopes: string[], streamPrefix?: string): Promise<string> {
  const response = await fixture.post('/v1/tokens', JSON.stringify({ name, scopes, stream_prefix: streamPrefix }));
  return (JSON.parse(response) as { token: string }).token;
}

export async function openStream(page: Page, stream: string): Promise<void> {
  await page.getByLabel('Stream name').fill(stream);
  await page.getByRole('button', { name: 'Open' }).click();
}

export async function confirmAction(page: Page, label: string, findingIndex?: number): Promise<void> {
  await page.getByRole('button', { name: label }).first().click();
  if (findingIndex !== undefined) {
    await page.getByLabel('Finding').selectOption({ index: findingIndex });
  }
  await page.getByRole('button', { name: 'Confirm' }).click();
  await page.getByRole('dialog').waitFor({ state: 'detached' });
}

/** Answers each request for `path` with its present response, as `change` rewrites it. */
export async function rewriteResponse(page: Page, path: string, change: (body: string) => string): Promise<void> {
  const response = await fetch(fixture.url + path, { headers: { authorization: `Bearer ${TOKEN}` } });
  const body = change(await response.text());
  await page.route(`**${path}?*`, (route) => route.fulfill({ body }));
}

/** Returns once the previous page is gone, and the one at `hash` is shown. */
export async function openPage(page: Page, hash: string): Promise<void> {
  await page.evaluate(`new Promise((resolve) => {
    addEventListener('hashchange', () => resolve(null), { once: true });
    location.hash = ${JSON.stringify(`#/${hash}`)};
  })`);
  await page.locator('main section').first().waitFor();
}
