/** The {@code nareva} command: argument parsing, wiring and output. */
@NullMarked
package org.nareva.cli;

import org.jspecify.annotations.NullMarked;
