/** The backup and restore commands. */
@NullMarked
package org.nareva.cli.backup;

import org.jspecify.annotations.NullMarked;
