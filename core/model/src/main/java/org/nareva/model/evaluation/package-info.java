/** Scores, calibration and comparison of models. */
@NullMarked
package org.nareva.model.evaluation;

import org.jspecify.annotations.NullMarked;
