import { DBOSClient } from '@dbos-inc/dbos-sdk';
import { getRequiredSetting, getSetting, serveIngress } from './common.ts';

const client = await DBOSClient.create({
  systemDatabaseUrl: getRequiredSetting('DATABASE_URL'),
  systemDatabasePoolSize: 20,
});
serveIngress(getSetting('PORT'), (event) =>
  client.enqueue(
    {
      queueName: 'events',
      workflowName: 'handleEvent',
      workflowID: `event-${event.eventId}`,
      queuePartitionKey: String(event.key),
    },
    event,
  ),
);
