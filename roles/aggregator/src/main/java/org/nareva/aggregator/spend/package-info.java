/** Both tiers' records of each site's privacy spend. */
@NullMarked
package org.nareva.aggregator.spend;

import org.jspecify.annotations.NullMarked;
