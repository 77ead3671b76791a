/** Runs the built-in trainer or a hospital's own, within a time limit. */
@NullMarked
package org.nareva.site.training;

import org.jspecify.annotations.NullMarked;
