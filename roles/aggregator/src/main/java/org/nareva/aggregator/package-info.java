/** A replica of a regional or national aggregator group: I/O around the pure state package. */
@NullMarked
package org.nareva.aggregator;

import org.jspecify.annotations.NullMarked;
