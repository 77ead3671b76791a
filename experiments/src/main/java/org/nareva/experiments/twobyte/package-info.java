/**
 * A rotation that keeps 2 bytes a value at a large epsilon. See
 * journal/privacy/two-bytes-a-value.md.
 */
@NullMarked
package org.nareva.experiments.twobyte;

import org.jspecify.annotations.NullMarked;
