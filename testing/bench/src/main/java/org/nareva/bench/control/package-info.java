/** The messages between the runner, its hosts and their child processes. */
@NullMarked
package org.nareva.bench.control;

import org.jspecify.annotations.NullMarked;
