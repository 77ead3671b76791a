/** Opens what releases of formats 1 to 4 stored, and converts it to the current format. */
@NullMarked
package org.nareva.migration;

import org.jspecify.annotations.NullMarked;
