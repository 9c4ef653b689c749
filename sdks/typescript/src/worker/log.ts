import { write, writeSync } from 'node:fs';

const STANDARD_ERROR = 2;
const MAX_QUEUED_COUNT = 1000;
const queuedLines: string[] = [];

function formatLine(level: string, message: string): string {
  return `${new Date().toISOString()} ${level.padEnd(5)} worker - ${message}\n`;
}

/** Never blocks, and does not need the main thread. It drops entries if standard error is not read. */
export function writeLog(level: 'INFO' | 'WARN', message: string): void {
  if (queuedLines.length < MAX_QUEUED_COUNT && queuedLines.push(formatLine(level, message)) === 1) writeNextLine();
}

/** For the last entry before the process ends. */
export function writeFinalLog(message: string): void {
  try {
    writeSync(STANDARD_ERROR, formatLine('ERROR', message));
  } catch {
    // Standard error is closed or full.
  }
}

function writeNextLine(): void {
  write(STANDARD_ERROR, queuedLines[0] as string, () => {
    queuedLines.shift();
    if (queuedLines.length > 0) writeNextLine();
  });
}
