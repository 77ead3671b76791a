/** Evaluation on request: a one-round task that scores one or two models on held-out patients. */
@NullMarked
package org.nareva.model.heldout;

import org.jspecify.annotations.NullMarked;
