/** CRC-32C, which Node.js lacks. Table k advances the checksum of one byte by k further bytes. */
const TABLES = new Int32Array(8 * 256);
for (let index = 0; index < TABLES.length; index++) {
  let crc = index < 256 ? index : (TABLES[index - 256] as number);
  for (let bit = 0; bit < 8; bit++) crc = (crc >>> 1) ^ (crc & 1 ? 0x82f63b78 : 0);
  TABLES[index] = crc;
}

function lookUp(table: number, byte: number): number {
  return TABLES[(table << 8) | (byte & 0xff)] as number;
}

/** @param previous the checksum of the bytes before `bytes` */
export function computeCrc32c(bytes: Uint8Array, previous = 0): number {
  const view = new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
  let crc = ~previous;
  let index = 0;
  for (; index + 8 <= bytes.length; index += 8) {
    const low = crc ^ view.getInt32(index, true);
    const high = view.getInt32(index + 4, true);
    crc = lookUp(7, low) ^ lookUp(6, low >>> 8) ^ lookUp(5, low >>> 16) ^ lookUp(4, low >>> 24);
    crc ^= lookUp(3, high) ^ lookUp(2, high >>> 8) ^ lookUp(1, high >>> 16) ^ lookUp(0, high >>> 24);
  }
  for (; index < bytes.length; index++) crc = (crc >>> 8) ^ lookUp(0, crc ^ view.getUint8(index));
  return ~crc >>> 0;
}
