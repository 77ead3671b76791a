/** A TCP proxy that limits, delays, counts and cuts the traffic between nodes. */
@NullMarked
package org.nareva.bench.network;

import org.jspecify.annotations.NullMarked;
