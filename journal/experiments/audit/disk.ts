/** ext4 images. An image file lacks the dirty pages of its mounted file system, as a disk does after a power loss. */
import { deepStrictEqual } from 'node:assert';
import { statSync } from 'node:fs';
import { rm } from 'node:fs/promises';
import { logMessage, runCommand, waitUntil } from './commands.ts';
import { Host } from './host.ts';

export const MOUNT_POINT = 'disk';
export const IMAGE_SIZE = '6G';
/** No periodic journal commit, and no implicit flush on a rename, hides a missing `fsync`. */
const MOUNT_OPTIONS = 'loop,noatime,commit=600,noauto_da_alloc,X-mount.mkdir';

let imageCount = 0;

export async function createImage(): Promise<string> {
  const image = `${imageCount++}.img`;
  await runCommand(`mkfs.ext4 -q -m 0 -E lazy_itable_init=0,lazy_journal_init=0 ${image} ${IMAGE_SIZE}`);
  return image;
}

/** Returns a copy of `image` at one instant: it repeats a copy during which the kernel wrote to `image`. */
export async function copyImage(image: string): Promise<string> {
  const copy = `${imageCount++}.img`;
  await waitUntil(`consistent copy of ${image}`, 30_000, async () => {
    const modifiedMs = statSync(image).mtimeMs;
    await runCommand(`cp --remove-destination --sparse=always ${image} ${copy}`);
    return statSync(image).mtimeMs === modifiedMs;
  });
  return copy;
}

export async function bootFromImage(image: string): Promise<Host> {
  const host = await Host.bootHost();
  await host.runCommand(`mount -o ${MOUNT_OPTIONS} ${image} ${MOUNT_POINT}`);
  return host;
}

/** Returns `path:size` for each file on the disk of `host`. */
export async function listFileSizes(host: Host): Promise<string[]> {
  return (await host.runCommand(`find ${MOUNT_POINT} -type f -printf %P:%s\\n`)).split('\n').filter(Boolean);
}

/** The control: a copy must keep a synced overwrite, and lose an unsynced overwrite and an unsynced append. */
export async function verifyPowerLoss(): Promise<void> {
  const image = await createImage();
  const host = await bootFromImage(image);
  const files = ['synced', 'overwritten', 'appended'].map((name) => `${MOUNT_POINT}/${name}`);
  const writeBlock = (file: string, flags: string) =>
    host.runCommand(`dd if=/dev/urandom of=${file} bs=4096 count=1 ${flags}`);
  const readChecksums = (source: Host) => Promise.all(files.map((file) => source.runCommand(`cksum ${file}`)));

  for (const file of files) await writeBlock(file, 'conv=fsync');
  const initialChecksums = await readChecksums(host);
  await writeBlock(files[1], 'conv=notrunc');
  await writeBlock(files[2], 'conv=notrunc oflag=append');
  await writeBlock(files[0], 'conv=notrunc,fdatasync');
  const [syncedChecksum] = await readChecksums(host);

  const copy = await copyImage(image);
  const rebootedHost = await bootFromImage(copy);
  deepStrictEqual(await readChecksums(rebootedHost), [syncedChecksum, ...initialChecksums.slice(1)]);
  logMessage('control: a power loss kept the synced write, and dropped both unsynced writes');
  await Promise.all([host.destroyNamespaces(), rebootedHost.destroyNamespaces(), rm(image), rm(copy)]);
}
