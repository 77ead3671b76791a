/** The command {@code evaluate}, and the search for its results. */
@NullMarked
package org.nareva.cli.evaluate;

import org.jspecify.annotations.NullMarked;
