import { createHash } from 'node:crypto';
import { existsSync, readdirSync, readFileSync, realpathSync } from 'node:fs';
import { dirname, join } from 'node:path';

const SOURCE_FILE = /\.[cm]?[jt]sx?$|^(package(-lock)?\.json|npm-shrinkwrap\.json|pnpm-lock\.yaml|yarn\.lock)$/;
const MAX_ENTRY_COUNT = 50_000;

export function hashText(text: string): Buffer {
  return createHash('sha256').update(text).digest();
}

/** Hashes the source files and lock files in the package of `script`, without `node_modules`. */
export function hashPackage(script: string | undefined): Buffer {
  const path = [script, `${script}.js`].find((candidate) => candidate && existsSync(candidate));
  if (!path) throw new TypeError('buildId: is required, because this process has no main script');
  const file = realpathSync(path);
  let root = dirname(file);
  while (!existsSync(join(root, 'package.json'))) {
    if (dirname(root) === root) throw new TypeError(`buildId: is required, because no package.json is above ${file}`);
    root = dirname(root);
  }
  // The script itself may be in a directory that is skipped.
  const hash = createHash('sha256').update(readFileSync(file));
  const directories = [''];
  let entryCount = 0;
  for (const directory of directories) {
    const entries = readdirSync(join(root, directory), { withFileTypes: true });
    entryCount += entries.length;
    if (entryCount > MAX_ENTRY_COUNT) {
      throw new RangeError(`buildId: is required, because ${root} has more than ${MAX_ENTRY_COUNT} files`);
    }
    for (const entry of entries.sort((first, second) => (first.name < second.name ? -1 : 1))) {
      const name = `${directory}/${entry.name}`;
      if (entry.isDirectory()) {
        if (entry.name !== 'node_modules' && !entry.name.startsWith('.')) directories.push(name);
      } else if (SOURCE_FILE.test(entry.name)) {
        hash.update(`\0${name}\0`).update(readFileSync(join(root, name)));
      }
    }
  }
  return hash.digest();
}
