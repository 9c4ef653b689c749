import { AssertionError } from 'node:assert';
import { type ChildProcessByStdio, spawn } from 'node:child_process';
import type { Socket } from 'node:net';
import { join } from 'node:path';
import type { Readable, Writable } from 'node:stream';
import { surety } from '../../generated/protocol.js';
import type { HostRunner } from '../host/host-runner.ts';

interface ServerMessage {
  value?: unknown;
  error?: string;
  failure?: string;
  delivery?: string;
}

/** `readline` also ends a line at U+2028 and U+2029, which JSON has unescaped. */
export async function* readLines(input: Readable): AsyncGenerator<string, void> {
  let partialLine = '';
  for await (const chunk of input.setEncoding('utf8')) {
    const lines = (chunk as string).split('\n');
    lines[0] = partialLine + lines[0];
    partialLine = lines.pop() as string;
    yield* lines;
  }
}

/** The process `surety test-kit`, which holds every kit of this process and serves one request at a time. */
export class KitServer {
  static #shared: KitServer | undefined;
  readonly #process: ChildProcessByStdio<Writable, Readable, Readable>;
  readonly #lines: AsyncIterator<string>;
  /** Resolves to what is known about the end of the process. */
  readonly #exit: Promise<string>;
  #lastRequest: Promise<unknown> = Promise.resolve();

  static getShared(): KitServer {
    KitServer.#shared ??= new KitServer();
    return KitServer.#shared;
  }

  private constructor() {
    const home = process.env.SURETY_HOME;
    const program = home ? join(home, 'bin', 'surety') : 'surety';
    this.#process = spawn(program, ['test-kit'], { stdio: 'pipe' });
    this.#process.stdin.on('error', () => {}); // The end of the output reports it.
    this.#lines = readLines(this.#process.stdout);
    let log = '';
    this.#process.stderr.on('data', (chunk) => {
      log = (log + chunk).slice(-4000);
    });
    this.#exit = new Promise<string>((resolve) => {
      this.#process.on('error', (error) => resolve(`${error.message}. Set SURETY_HOME to the unpacked distribution`));
      this.#process.on('close', (status) => resolve(`${program} has exited with status ${status}: ${log}`));
    }).finally(() => {
      KitServer.#shared = undefined;
    });
  }

  /** @param getRunner returns what runs the deliveries that the request causes */
  sendRequest(request: object, getRunner: () => HostRunner): Promise<unknown> {
    const response = this.#lastRequest.then(async () => {
      this.#setReferenced(true);
      try {
        return await this.#exchangeMessages(request, getRunner);
      } finally {
        this.#setReferenced(false);
      }
    });
    this.#lastRequest = response.catch(() => {});
    return response;
  }

  async #exchangeMessages(request: object, getRunner: () => HostRunner): Promise<unknown> {
    for (let outgoing = request; ;) {
      this.#process.stdin.write(`${JSON.stringify(outgoing)}\n`);
      const line = await this.#lines.next();
      if (line.done) throw new Error(`The test kit cannot run: ${await this.#exit}`);
      const message: ServerMessage = JSON.parse(line.value);
      if (message.error !== undefined) throw new Error(message.error);
      if (message.failure !== undefined) throw new AssertionError({ message: message.failure });
      if (message.delivery === undefined) return message.value;
      const result = await getRunner().runDelivery(surety.Delivery.decode(Buffer.from(message.delivery, 'base64')));
      outgoing = { result: Buffer.from(surety.DeliveryResult.encode(result).finish()).toString('base64') };
    }
  }

  /** An idle server must not keep the tests' process alive. It exits at the end of its input. */
  #setReferenced(isReferenced: boolean): void {
    const { stdin, stdout, stderr } = this.#process;
    for (const handle of [this.#process, ...([stdin, stdout, stderr] as Socket[])]) {
      if (isReferenced) handle.ref();
      else handle.unref();
    }
  }
}
