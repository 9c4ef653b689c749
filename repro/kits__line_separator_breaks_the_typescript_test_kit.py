#!/usr/bin/env python3
"""A TypeScript test posts a message that has a line separator (U+2028), as text pasted from a document can have. It
reads the provider's effects. A second test, with a new kit in the same process, posts ordinary messages.

Expected: both tests get their own values. Without the trigger, the message has a space there.
The bug needs a Node.js whose readline splits at U+2028. NODE_PROGRAM names it; the default is `node`.
"""
import os
import pathlib
import subprocess

import sdks_support
import support

SOURCE = """
import { defineProcessor, defineStateKey } from '@surety/sdk';
import { ProcessorTestKit } from '@surety/sdk/testing';
import { z } from 'zod';

const LAST = defineStateKey('last', z.string());
const chat = defineProcessor({
  id: 'chat', start: 'earliest',
  process(event, context) {
    context.set(LAST, event.data);
    context.recordObligation({ provider: 'chat', target: 'general', payload: event.data });
  },
});
const text = `first${String.fromCodePoint(Number(process.env.SEPARATOR))}second`;
const results = [];
for (const texts of [[text], ['a', 'b']]) {
  try {
    const kit = await ProcessorTestKit.create([chat]);
    const provider = await kit.addProvider('chat');
    for (const [index, data] of texts.entries()) await kit.append(`project-${index}`, { type: 'posted', data });
    results.push((await provider.getEffects()).map((effect) => effect.payload).join() === texts.join());
  } catch (error) {
    results.push(String(error).slice(0, 70));
  }
}
console.log(results.join('; '));
process.exit();
"""
NODE_PROGRAM = os.environ.get("NODE_PROGRAM", "node")
LINE_PRINTER = "require('readline').createInterface(process.stdin).on('line', () => console.log('line'))"

lines = subprocess.run([NODE_PROGRAM, "-e", LINE_PRINTER], input="a\u2028b\n".encode(), capture_output=True).stdout
support.require_precondition(lines.count(b"line") == 2, "NODE_PROGRAM is a Node.js whose readline splits at U+2028")
with sdks_support.create_cluster(0) as cluster:
    project = sdks_support.Project(cluster, "typescript", SOURCE)
    project.command[0] = NODE_PROGRAM
    result = project.run_program(
        SEPARATOR=str(0x2028 if sdks_support.HAS_TRIGGER else 0x20),
        SURETY_HOME=str(pathlib.Path(support.get_distribution_directory()).resolve()),
    )
support.require_precondition(result.returncode == 0, f"the tests run: {result.stderr}")
actual = result.stdout.strip()
sdks_support.finish_check(actual == "true; true", f"expected true; true, actual {actual}")
