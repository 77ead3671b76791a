/**
 * The transitions that releases up to 0.4.3 applied to an aggregator's log. An old log must replay
 * to the state that its writer had, so this code never changes, and shares none with the product.
 */
@NullMarked
package org.nareva.migration.format4;

import org.jspecify.annotations.NullMarked;
