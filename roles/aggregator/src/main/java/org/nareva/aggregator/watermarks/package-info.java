/** Stores the recovery watermark of each group at the tier above it. */
@NullMarked
package org.nareva.aggregator.watermarks;

import org.jspecify.annotations.NullMarked;
