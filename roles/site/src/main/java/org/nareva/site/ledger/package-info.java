/** The durable privacy ledger and its recovery. */
@NullMarked
package org.nareva.site.ledger;

import org.jspecify.annotations.NullMarked;
