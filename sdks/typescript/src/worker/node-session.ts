import type { Socket } from 'node:net';
import protobuf from 'protobufjs/minimal.js';
import { surety } from '../../generated/protocol.js';
import { encodeFrame, FrameReader } from './frames.ts';
import type { ResultSink } from './scheduler.ts';

const HEARTBEAT_INTERVAL_MS = 200;
const SILENCE_TIMEOUT_MS = 3000;
const FULL_MESSAGE_BYTES = 1 << 20;
/** The tags of `NodeMessage.deliveries` and `WorkerMessage.results`, whose elements this thread passes on as bytes. */
const DELIVERY_TAG = (3 << 3) | 2;
const RESULT_TAG = (2 << 3) | 2;
/** Those of `Delivery.events` and `Delivery.state`. */
const CONTENT_TAGS = [(6 << 3) | 2, (8 << 3) | 2];
const LARGE_DELIVERY_BYTES = 4 << 10;

/** `encodedDeliveries` has the bytes of each element of `message.deliveries`. */
export type MessageHandler = (message: surety.NodeMessage, encodedDeliveries: Uint8Array[]) => void;

/** One upgraded connection to a node. */
export class NodeSession implements ResultSink {
  /** Resolves to the reason. */
  readonly closed: Promise<string>;
  isAccepted = false;
  readonly #socket: Socket;
  readonly #hasChecksums: boolean;
  #queuedParts: Uint8Array[] = [];
  #queuedBytes = 0;
  #writeCallbacks: (() => void)[] = [];
  #isFlushScheduled = false;
  #unansweredCount = 0;
  #isDrained = false;

  /** @param hasChecksums TLS detects damaged bytes by itself */
  constructor(socket: Socket, hasChecksums: boolean, handleMessage: MessageHandler) {
    this.#socket = socket;
    this.#hasChecksums = hasChecksums;
    // Unlike a clock, these ticks stop while the process is paused.
    let silentMs = 0;
    const timer = setInterval(() => {
      silentMs += HEARTBEAT_INTERVAL_MS;
      if (silentMs > SILENCE_TIMEOUT_MS) socket.destroy(new Error(`no byte has arrived for ${SILENCE_TIMEOUT_MS} ms`));
      else if (socket.writableLength === 0) this.#flushMessage();
    }, HEARTBEAT_INTERVAL_MS);
    const reader = new FrameReader();
    socket.setNoDelay(true);
    socket.on('data', (chunk: Buffer) => {
      silentMs = 0;
      for (const [message, deliveries] of this.#decodeChunk(reader, chunk)) {
        this.#unansweredCount += deliveries.length;
        this.#isDrained ||= message.drained;
        handleMessage(message, deliveries);
        if (message.drained) this.#flushMessage();
      }
    });
    let reason = 'the node has closed it';
    socket.on('error', (error) => {
      reason = error.message;
    });
    socket.on('end', () => socket.destroy());
    this.closed = new Promise((resolve) => {
      socket.on('close', () => {
        clearInterval(timer);
        resolve(reason);
      });
    });
  }

  get isOpen(): boolean {
    return !this.#socket.destroyed;
  }

  close(): void {
    this.#socket.destroy();
  }

  sendMessage(message: surety.WorkerMessage.$Properties, onWritten?: () => void): void {
    this.#queuedParts.push(surety.WorkerMessage.encode(message).finish());
    if (onWritten) this.#writeCallbacks.push(onWritten);
    this.#flushMessage();
  }

  sendStarted(started: surety.DeliveryStarted.$Properties, onWritten: () => void): void {
    this.sendMessage({ started }, onWritten);
  }

  sendResult(result: Uint8Array, onWritten?: () => void): void {
    this.#queuedParts.push(protobuf.Writer.create().uint32(RESULT_TAG).uint32(result.length).finish(), result);
    this.#queuedBytes += result.length;
    this.#unansweredCount--;
    if (onWritten) this.#writeCallbacks.push(onWritten);
    if (this.#queuedBytes >= FULL_MESSAGE_BYTES) {
      this.#flushMessage();
    } else if (!this.#isFlushScheduled) {
      this.#isFlushScheduled = true;
      setImmediate(() => {
        this.#isFlushScheduled = false;
        if (this.#queuedParts.length > 0) this.#flushMessage();
      });
    }
  }

  #decodeChunk(reader: FrameReader, chunk: Buffer): [surety.NodeMessage, Uint8Array[]][] {
    try {
      return reader.addChunk(chunk).map(decodeMessage);
    } catch (error) {
      this.#socket.destroy(error as Error);
      return [];
    }
  }

  /** Without a queued part, the message is a heartbeat. The callbacks run also if the write fails. */
  #flushMessage(): void {
    const frame = encodeFrame(this.#queuedParts, this.#hasChecksums);
    const callbacks = this.#writeCallbacks;
    const runCallbacks = () => {
      for (const callback of callbacks) callback();
    };
    this.#queuedParts = [];
    this.#queuedBytes = 0;
    this.#writeCallbacks = [];
    if (!this.#socket.writable) {
      setImmediate(runCallbacks);
      return;
    }
    this.#socket.write(frame, (error) => {
      if (error) this.#socket.destroy(error);
      runCallbacks();
    });
    if (this.#isDrained && this.#unansweredCount === 0) this.#socket.end();
  }
}

/** Skips the events and the state of a large delivery, since decoding them would delay the heartbeats. */
export function decodeMessage(bytes: Uint8Array): [surety.NodeMessage, Uint8Array[]] {
  const [deliveries, otherFields] = splitFields(bytes, [DELIVERY_TAG]);
  const message = surety.NodeMessage.decode(otherFields);
  message.deliveries = deliveries.map((delivery) =>
    surety.Delivery.decode(
      delivery.length < LARGE_DELIVERY_BYTES ? delivery : splitFields(delivery, CONTENT_TAGS, false)[1],
    ),
  );
  return [message, deliveries];
}

/** Returns the values of the length-delimited fields with `tags`, if it `keepsValues`, and a message of the others. */
function splitFields(message: Uint8Array, tags: number[], keepsValues = true): [Uint8Array[], Buffer] {
  const values: Uint8Array[] = [];
  const otherFields: Uint8Array[] = [];
  for (const reader = protobuf.Reader.create(message); reader.pos < reader.len;) {
    const start = reader.pos;
    const tag = reader.uint32();
    if (keepsValues && tags.includes(tag)) {
      values.push(reader.bytes());
      continue;
    }
    reader.skipType(tag & 7);
    if (!tags.includes(tag)) otherFields.push(message.subarray(start, reader.pos));
  }
  return [values, Buffer.concat(otherFields)];
}
