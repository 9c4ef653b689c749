import { readFileSync } from 'node:fs';
import { parseArgs } from 'node:util';
import { checkHistory, countBy, summarizeHistory, type Violation } from './check.ts';
import { Client } from './client.ts';
import { rereadStreams } from './final-reader.ts';
import { type ClientEntry, groupBy, openLog, type ProviderEntry, readLog } from './history.ts';
import { createProviderServer, formatConfiguration } from './providers.ts';
import { Recorder } from './recorder.ts';
import { Workload } from './workload.ts';

const USAGE = `usage:
  config    --provider-url URL [--burst-provider-url URL]
  providers --provider-url URL --provider-log FILE
  record    --nodes URL,URL --token-file FILE [--ca-file FILE] --client-log FILE --seconds N [--settle-seconds 300]
            [--bursts]
  reread    --nodes URL,URL --token-file FILE [--ca-file FILE] --client-log FILE
  check     --client-log FILE --provider-log FILE`;
const EXAMPLES_PER_KIND = 5;
/** A connection that overflows the accept queue would wait where no probe measures it. */
const LISTEN_BACKLOG = 65_535;
const EXIT_CODE_MOCKS_STALLED = 3;

const { values, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    'provider-url': { type: 'string' },
    'burst-provider-url': { type: 'string' },
    'provider-log': { type: 'string' },
    'client-log': { type: 'string' },
    nodes: { type: 'string' },
    'token-file': { type: 'string' },
    'ca-file': { type: 'string' },
    seconds: { type: 'string' },
    'settle-seconds': { type: 'string', default: '300' },
    bursts: { type: 'boolean', default: false },
  },
});

type TextOption = Exclude<keyof typeof values, 'bursts'>;

function exitWithUsage(message: string): never {
  console.error(`${message}\n${USAGE}`);
  process.exit(2);
}

function getOption(name: TextOption): string {
  return values[name] ?? exitWithUsage(`--${name} is required`);
}

function getDurationMs(name: TextOption): number {
  const seconds = Number(getOption(name));
  return seconds > 0 ? seconds * 1000 : exitWithUsage(`--${name}: expected a positive number, actual ${values[name]}`);
}

function createClient(): Client {
  const token = readFileSync(getOption('token-file'), 'utf8').trim();
  const certificateAuthority = values['ca-file'] && readFileSync(values['ca-file'], 'utf8');
  return new Client(getOption('nodes').split(','), token, certificateAuthority);
}

async function recordClients(): Promise<void> {
  const workload = new Workload(`audit-${Date.now()}/`);
  const recorder = new Recorder(createClient(), workload, openLog(getOption('client-log')));
  await recorder.recordRun(getDurationMs('seconds'), getDurationMs('settle-seconds'), values.bursts);
}

async function recordRereads(): Promise<void> {
  const finals = (await readLog<ClientEntry>(getOption('client-log'))).filter((entry) => entry.kind === 'final');
  await rereadStreams(createClient(), finals, openLog(getOption('client-log'), 'a'));
}

function listExamples(violations: Violation[]): Violation[] {
  return [...groupBy(violations, ({ kind }) => kind).values()].flatMap((group) => group.slice(0, EXAMPLES_PER_KIND));
}

async function checkLogs(): Promise<void> {
  const history = {
    client: await readLog<ClientEntry>(getOption('client-log')),
    provider: await readLog<ProviderEntry>(getOption('provider-log')),
  };
  const allViolations = checkHistory(history);
  const violations = allViolations.filter((violation) => !violation.stall);
  const attributed = allViolations.filter((violation) => violation.stall);
  const report = {
    violations: violations.length,
    violation_counts: countBy(violations, (violation) => violation.kind),
    examples: listExamples(violations),
    attributed_to_stalls: countBy(attributed, (violation) => violation.kind),
    attributed_examples: listExamples(attributed),
    ...summarizeHistory(history),
  };
  console.log(JSON.stringify(report, null, 2));
  process.exitCode = violations.length > 0 ? 1 : attributed.length > 0 ? EXIT_CODE_MOCKS_STALLED : 0;
}

const [command] = positionals;
if (command === 'config') {
  console.log(formatConfiguration(getOption('provider-url'), values['burst-provider-url']));
} else if (command === 'providers') {
  const { port, hostname } = new URL(getOption('provider-url'));
  createProviderServer(openLog(getOption('provider-log'))).listen(Number(port), hostname, LISTEN_BACKLOG);
} else if (command === 'record') {
  await recordClients();
} else if (command === 'reread') {
  await recordRereads();
} else if (command === 'check') {
  await checkLogs();
} else {
  exitWithUsage(`unknown command ${command}`);
}
