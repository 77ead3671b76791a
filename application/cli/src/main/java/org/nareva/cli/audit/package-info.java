/** The audit command. */
@NullMarked
package org.nareva.cli.audit;

import org.jspecify.annotations.NullMarked;
