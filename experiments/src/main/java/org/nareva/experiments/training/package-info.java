/** Simulates training in memory, with the product's trainer, noise scale and server step. */
@NullMarked
package org.nareva.experiments.training;

import org.jspecify.annotations.NullMarked;
