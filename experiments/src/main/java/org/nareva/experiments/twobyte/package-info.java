/** Releases of at most 2 bytes a value. See journal/two-bytes-a-value.md. */
@NullMarked
package org.nareva.experiments.twobyte;

import org.jspecify.annotations.NullMarked;
