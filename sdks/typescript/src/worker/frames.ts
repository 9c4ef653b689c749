import { computeCrc32c } from '../crc32c.ts';

const LENGTH_BYTES = 4;
const CHECKSUM_BYTES = 10;
const CHECKSUM_TAG = 0xf97f;
const MAX_MESSAGE_BYTES = 64 << 20;

/** Returns the frame of the message that `parts` form. */
export function encodeFrame(parts: Uint8Array[], hasChecksum: boolean): Buffer {
  const header = Buffer.allocUnsafe(LENGTH_BYTES + (hasChecksum ? CHECKSUM_BYTES : 0));
  const frame = Buffer.concat([header, ...parts]);
  frame.writeUInt32BE(frame.length - LENGTH_BYTES, 0);
  if (hasChecksum) {
    frame.writeUInt16BE(CHECKSUM_TAG, 4);
    frame.writeUInt32BE(frame.length - LENGTH_BYTES, 6);
    frame.writeUInt32BE(computeCrc32c(frame.subarray(header.length)), 10);
  }
  return frame;
}

/** Splits the bytes of a connection into messages, and verifies their checksums. */
export class FrameReader {
  #chunks: Buffer[] = [];
  #byteCount = 0;
  #neededBytes = LENGTH_BYTES;
  #requiresChecksum = false;

  /** Returns the messages that `chunk` completes. Throws if the bytes are damaged. */
  addChunk(chunk: Buffer): Buffer[] {
    this.#chunks.push(chunk);
    this.#byteCount += chunk.length;
    const messages: Buffer[] = [];
    if (this.#byteCount < this.#neededBytes) return messages;
    let bytes = this.#chunks.length === 1 ? chunk : Buffer.concat(this.#chunks);
    for (;;) {
      this.#neededBytes = LENGTH_BYTES + (bytes.length < LENGTH_BYTES ? 0 : readLength(bytes));
      if (bytes.length < this.#neededBytes) break;
      messages.push(this.#verifyMessage(bytes.subarray(LENGTH_BYTES, this.#neededBytes)));
      bytes = bytes.subarray(this.#neededBytes);
    }
    this.#chunks = bytes.length === 0 ? [] : [bytes];
    this.#byteCount = bytes.length;
    return messages;
  }

  #verifyMessage(message: Buffer): Buffer {
    if (!hasChecksumTag(message, 0)) {
      if (this.#requiresChecksum) throw new Error('a message lacks its checksum');
      return message;
    }
    this.#requiresChecksum = true;
    const body = message.subarray(CHECKSUM_BYTES);
    if (message.readUInt32BE(6) !== computeCrc32c(body)) throw new Error('a message does not match its checksum');
    return body;
  }
}

/** A damaged length would otherwise make the reader wait, while heartbeats keep the connection open. */
function readLength(frame: Buffer): number {
  const length = frame.readUInt32BE(0);
  const isContradicted = length >= CHECKSUM_BYTES && hasChecksumTag(frame, 4) && frame.readUInt32BE(6) !== length;
  if (length > MAX_MESSAGE_BYTES || isContradicted) throw new Error(`a message has the invalid length ${length}`);
  return length;
}

function hasChecksumTag(bytes: Buffer, offset: number): boolean {
  return bytes.length >= offset + CHECKSUM_BYTES && bytes.readUInt16BE(offset) === CHECKSUM_TAG;
}
