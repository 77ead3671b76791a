/** A replica's status, and the replacement of a failing leader. */
@NullMarked
package org.nareva.aggregator.health;

import org.jspecify.annotations.NullMarked;
