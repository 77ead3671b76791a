/** Checks a history against promises P1 to P7, without the roles' validation code. */
@NullMarked
package org.nareva.bench.checker;

import org.jspecify.annotations.NullMarked;
