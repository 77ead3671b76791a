/** Checks of a node's installation. */
@NullMarked
package org.nareva.cli.doctor;

import org.jspecify.annotations.NullMarked;
