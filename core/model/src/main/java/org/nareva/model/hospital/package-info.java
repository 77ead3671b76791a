/** Training of the built-in model under the hospital unit. */
@NullMarked
package org.nareva.model.hospital;

import org.jspecify.annotations.NullMarked;
