/** The aggregator's decisions as pure functions: no I/O, threads or clock. */
@NullMarked
package org.nareva.aggregator.state;

import org.jspecify.annotations.NullMarked;
