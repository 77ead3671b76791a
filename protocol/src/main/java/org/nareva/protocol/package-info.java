/** The wire messages, their hashes and the refusal of one. */
@NullMarked
package org.nareva.protocol;

import org.jspecify.annotations.NullMarked;
