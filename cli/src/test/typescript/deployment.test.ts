// Checks the Helm chart, the alerts and the dashboard. Needs the distribution that Maven builds.

import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { startFixture, TIMEOUT_MS, TOKEN } from './fixture.ts';

const REPOSITORY_ROOT = join(import.meta.dirname, '../../../..');
const SURETY_HOME = join(REPOSITORY_ROOT, 'cli/target/surety');
const ALERT_TESTS = join(REPOSITORY_ROOT, 'cli/src/test/prometheus/alerts.test.yaml');
const HELM = process.env.SURETY_HELM ?? '';

const alerts = readFileSync(join(REPOSITORY_ROOT, 'docs/alerts.yaml'), 'utf8');
const dashboard = readFileSync(join(SURETY_HOME, 'deploy/grafana-dashboard.json'), 'utf8');

/** The fixture has neither TLS nor zones. */
const OPTIONAL_METRICS = ['surety_node_certificate_expiry_timestamp_seconds', 'surety_zone_majority_groups'];

function runCommand(command: string, ...args: string[]): string {
  return execFileSync(command, args, { encoding: 'utf8', stdio: 'pipe' });
}

function renderChart(settings: string, kubernetesVersion = '1.35.0'): string {
  const options = [`--kube-version=${kubernetesVersion}`, `--set=image.repository=example,${settings}`];
  return runCommand(HELM, 'template', 'surety', join(SURETY_HOME, 'deploy/helm'), ...options);
}

test('each paging rule fires in its case, and not before', () => {
  runCommand('promtool', 'test', 'rules', ALERT_TESTS);
  const cases = readFileSync(ALERT_TESTS, 'utf8');
  const pagingRules = alerts.split('- alert: ').filter((rule) => rule.includes('severity: page'));
  assert.deepEqual(
    pagingRules.map((rule) => rule.split('\n')[0]).filter((name) => !cases.includes(`alertname: ${name}\n`)),
    [],
  );
});

test("the dashboard's queries are valid", () => {
  const { panels } = JSON.parse(dashboard) as { panels: { id: number; targets?: { expr: string }[] }[] };
  const rules = panels.flatMap(({ id, targets = [] }) =>
    targets.map(({ expr }) => ({ record: `panel${id}`, expr: expr.replaceAll('$__rate_interval', '1m') })),
  );
  const input = JSON.stringify({ groups: [{ name: 'dashboard', rules }] });
  const output = execFileSync('sh', ['-c', 'cat | promtool check rules /dev/stdin'], { input, encoding: 'utf8' });
  assert.match(output, /SUCCESS: 18 rules/);
});

test('a node has every metric that the alerts and the dashboard read', async (context) => {
  const fixture = await startFixture();
  context.after(fixture.stop);
  await fixture.post('/v1/streams/s/events', '{"id":"1","type":"noted"}');
  let missingNames = [...new Set((alerts + dashboard).match(/surety_\w+/g))].filter(
    (name) => !OPTIONAL_METRICS.includes(name),
  );
  for (const deadlineMs = Date.now() + TIMEOUT_MS; missingNames.length > 0 && Date.now() < deadlineMs;) {
    const response = await fetch(`${fixture.url}/metrics`, { headers: { authorization: `Bearer ${TOKEN}` } });
    const names = new Set((await response.text()).match(/^surety_\w+/gm));
    missingNames = missingNames.filter((name) => !names.has(name));
    await sleep(500);
  }
  assert.deepEqual(missingNames, []);
});

test('the chart passes only options that the commands have', { skip: !HELM }, () => {
  const manifests = renderChart('nodes.count=6,nodes.replicas=5') + renderChart('archive.restore=true');
  const argumentLists = [...manifests.matchAll(/^ +args:\n((?: +[-#] .*\n)+)/gm)];
  assert.equal(argumentLists.length, 5);
  for (const [, text = ''] of argumentLists) {
    const help = runCommand(join(SURETY_HOME, 'bin/surety'), ...(text.match(/(?<=- )[a-z]+$/gm) ?? []), '--help');
    assert.deepEqual(
      text.match(/--[a-z-]+(?==)/g)?.filter((option) => !new RegExp(`${option}[= ]`).test(help)),
      [],
    );
  }
  assert.match(manifests, /--peers=surety-0=surety-0.surety:7420,.*,surety-5=surety-5.surety:7420\n/);
  const version = runCommand(join(SURETY_HOME, 'bin/surety'), '--version').match(/\d+\.\d+\.\d+/)?.[0];
  assert.ok(manifests.includes(`image: "example:${version}"`));
});

test('the chart refuses settings that cannot work', { skip: !HELM }, () => {
  assert.throws(() => renderChart('nodes.replicas=5'), /nodes.count: expected at least nodes.replicas/);
  assert.throws(() => renderChart('nodes.count=3', '1.34.0'), /zones.enabled: needs Kubernetes 1.35/);
  assert.throws(() => renderChart('archive.url=,archive.restore=true'), /archive.restore: needs archive.url/);
  assert.doesNotMatch(renderChart('archive.url=s3://bucket/surety'), /ReadWriteMany/);
});

test('the image has no other file of the directory than the programs and jars', () => {
  const dockerfile = readFileSync(join(SURETY_HOME, 'deploy/Dockerfile'), 'utf8');
  const sources = [...dockerfile.matchAll(/^(?:COPY|ADD) (.+) \S+$/gm)].flatMap((match) => match[1]?.split(' ') ?? []);
  assert.deepEqual(
    sources.filter((source) => !source.endsWith('.jar')),
    ['bin', 'lib', 'README.md'],
  );
});
