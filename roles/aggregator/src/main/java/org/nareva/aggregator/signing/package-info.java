/** Validation and signatures of summaries and of versions' records. */
@NullMarked
package org.nareva.aggregator.signing;

import org.jspecify.annotations.NullMarked;
