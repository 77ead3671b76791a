/** The steps from a regional seal to the unmasked national total. */
@NullMarked
package org.nareva.aggregator.unmasking;

import org.jspecify.annotations.NullMarked;
