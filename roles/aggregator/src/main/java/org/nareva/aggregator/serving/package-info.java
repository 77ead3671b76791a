/** Bounds on the threads, disk space and streams that readers can occupy in a replica. */
@NullMarked
package org.nareva.aggregator.serving;

import org.jspecify.annotations.NullMarked;
