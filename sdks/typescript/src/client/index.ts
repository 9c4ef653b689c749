export type { ClientOptions, ObligationDocument, Page, StateReadOptions, WaitResult } from './client.ts';
export { SuretyClient } from './client.ts';
export { SuretyError } from './errors.ts';
export type { NewEvent } from './records.ts';
