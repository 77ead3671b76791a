/** Commands that show and control a running federation. */
@NullMarked
package org.nareva.cli.operator;

import org.jspecify.annotations.NullMarked;
