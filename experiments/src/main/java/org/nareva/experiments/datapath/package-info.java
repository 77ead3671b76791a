/**
 * Compares regional data paths on the product's transport and payload store.
 * journal/performance/data-path.md has the results.
 */
@NullMarked
package org.nareva.experiments.datapath;

import org.jspecify.annotations.NullMarked;
