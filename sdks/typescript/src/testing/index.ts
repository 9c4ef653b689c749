export type { Contract, Effect, FakeProvider, Reply } from './fake-provider.ts';
export { type ProcessorFailure, ProcessorTestKit, type TestKitOptions } from './test-kit.ts';
