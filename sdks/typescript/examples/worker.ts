import { runWorker } from '@surety/sdk';
import { processors } from './processors.ts';

void runWorker(processors);
