import { X509Certificate } from 'node:crypto';
import { readFileSync } from 'node:fs';

/** How a worker or a client reaches a cluster. */
export interface ConnectionOptions {
  /** URLs such as `https://node-1:7400`. */
  nodes: readonly string[];
  /** A file whose first line is the token. It is read again after a node has refused the token. */
  tokenFile?: string | undefined;
  /** In place of `tokenFile`. */
  token?: string | undefined;
  /** PEM certificates to trust for `https`. Default: those of Node.js. */
  caFile?: string | undefined;
}

export const CONNECTION_PROPERTIES = ['nodes', 'tokenFile', 'token', 'caFile'];

/** Validated `ConnectionOptions`. */
export interface Endpoints {
  /** Without a final slash. */
  urls: string[];
  tokenFile: string | undefined;
  token: string;
  caCertificates: string | undefined;
}

export function resolveEndpoints({ nodes, tokenFile, token, caFile }: ConnectionOptions): Endpoints {
  if (!Array.isArray(nodes) || nodes.length === 0) throw new TypeError('nodes: expected an array of at least one URL');
  for (const url of nodes) {
    if (!isNodeUrl(url)) throw new TypeError(`nodes: expected http://HOST:PORT or https://HOST:PORT, actual "${url}"`);
  }
  const urls = [...new Set(nodes.map(normalizeUrl))];
  if (caFile !== undefined && !urls.every((url) => url.startsWith('https:'))) {
    throw new TypeError('nodes: expected only https URLs with caFile');
  }
  if ((tokenFile === undefined) === (token === undefined)) throw new TypeError('expected either tokenFile or token');
  return {
    urls,
    tokenFile,
    token: tokenFile === undefined ? requireToken(token as string, 'token') : readToken(tokenFile),
    caCertificates: caFile === undefined ? undefined : readCertificates(caFile),
  };
}

export function isNodeUrl(url: string): boolean {
  return /^https?:\/\/[^?#\s@]+$/.test(url) && URL.canParse(url);
}

export function normalizeUrl(url: string): string {
  return new URL(url).href.replace(/\/+$/, '');
}

/** Keeps the previous token while the file is unreadable, as during its replacement. */
export function reloadToken(endpoints: Endpoints): void {
  try {
    if (endpoints.tokenFile !== undefined) endpoints.token = readToken(endpoints.tokenFile);
  } catch {
    // A node's refusal of the previous token reports the problem.
  }
}

function readToken(tokenFile: string): string {
  const [line = ''] = readFileSync(tokenFile, 'utf8').trim().split('\n');
  return requireToken(line.trim(), `tokenFile ${tokenFile}`);
}

function requireToken(token: string, path: string): string {
  if (!/^[!-~]+$/.test(token)) throw new TypeError(`${path}: expected a token of printable ASCII without spaces`);
  return token;
}

function readCertificates(caFile: string): string {
  const text = readFileSync(caFile, 'utf8');
  try {
    new X509Certificate(text);
  } catch (cause) {
    throw new TypeError(`caFile: ${caFile} has no PEM certificate`, { cause });
  }
  return text;
}
