/** The connection between the runner and each child process. */
@NullMarked
package org.nareva.bench.control;

import org.jspecify.annotations.NullMarked;
