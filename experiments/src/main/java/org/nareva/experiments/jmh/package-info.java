/** JMH benchmarks of the arithmetic on one vector of 4,000,000 values. */
@NullMarked
package org.nareva.experiments.jmh;

import org.jspecify.annotations.NullMarked;
