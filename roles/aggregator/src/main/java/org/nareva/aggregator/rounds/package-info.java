/** The leader loop of each tier: openings, check-ins, silence and seals. */
@NullMarked
package org.nareva.aggregator.rounds;

import org.jspecify.annotations.NullMarked;
