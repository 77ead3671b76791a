/** Commands that run nodes. */
@NullMarked
package org.nareva.cli.node;

import org.jspecify.annotations.NullMarked;
