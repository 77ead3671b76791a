/**
 * Masking and packing without the Vector API: slower warm, faster cold. See
 * journal/performance/site-cost.md.
 */
@NullMarked
package org.nareva.experiments.autovector;

import org.jspecify.annotations.NullMarked;
