/** Options and output shared by the commands. */
@NullMarked
package org.nareva.cli.common;

import org.jspecify.annotations.NullMarked;
