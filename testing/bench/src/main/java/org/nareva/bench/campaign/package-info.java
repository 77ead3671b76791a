/** Generates random workloads from seeds, runs them and summarizes their reports. */
@NullMarked
package org.nareva.bench.campaign;

import org.jspecify.annotations.NullMarked;
