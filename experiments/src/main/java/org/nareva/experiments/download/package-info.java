/** Measures what the compact model download costs in accuracy. */
@NullMarked
package org.nareva.experiments.download;

import org.jspecify.annotations.NullMarked;
