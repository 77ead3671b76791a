/** Round time against lost releases, for several site timeouts and outage durations. */
@NullMarked
package org.nareva.experiments.outage;

import org.jspecify.annotations.NullMarked;
