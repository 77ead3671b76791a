/** The workload file, its validation and the seeded choices that follow from it. */
@NullMarked
package org.nareva.bench.workload;

import org.jspecify.annotations.NullMarked;
