/** Simulated training on local records. */
@NullMarked
package org.nareva.cli.simulate;

import org.jspecify.annotations.NullMarked;
