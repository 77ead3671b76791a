/** The benchmark report and the workload's expectations. */
@NullMarked
package org.nareva.bench.report;

import org.jspecify.annotations.NullMarked;
