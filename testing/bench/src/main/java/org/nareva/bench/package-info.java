/** The {@code bench} and {@code demo} commands. */
@NullMarked
package org.nareva.bench;

import org.jspecify.annotations.NullMarked;
