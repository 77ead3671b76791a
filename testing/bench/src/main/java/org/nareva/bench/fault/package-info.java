/** Fault triggers and actions. */
@NullMarked
package org.nareva.bench.fault;

import org.jspecify.annotations.NullMarked;
