// Drives the web console in a real browser. Needs the distribution that Maven builds.
// The files share one node and one browser. The first two need a node without other tests' failures.

import './console/overview.ts';
import './console/decisions.ts';
import './console/access.ts';
import './console/streams.ts';
import './console/figures.ts';
import './console/rendering.ts';
