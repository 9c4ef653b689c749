import http2 from 'node:http2';
import * as restate from '@restatedev/restate-sdk';
import { type BenchmarkEvent, getSetting, HOST, postEffect } from './common.ts';

const stream = restate.object({
  name: 'Stream',
  handlers: {
    async handleEvent(context: restate.ObjectContext, event: BenchmarkEvent) {
      const counter = ((await context.get<number>('counter')) ?? 0) + 1;
      context.set('counter', counter);
      await context.run('effect', () => postEffect(event.eventId, event.key, counter));
    },
  },
});

// Raised limits: Node.js closes an HTTP/2 session that exceeds them, which aborts its invocations.
const serverOptions = {
  streamResetBurst: 1e9,
  streamResetRate: 1e6,
  maxSessionMemory: 1000,
  maxSessionInvalidFrames: 1e9,
  maxSessionRejectedStreams: 1e9,
};
http2
  .createServer(serverOptions, restate.createEndpointHandler({ services: [stream] }))
  .on('sessionError', (error) => console.error(`HTTP/2 session error: ${error.message}`))
  .listen({ host: HOST, port: getSetting('PORT'), reusePort: true });
